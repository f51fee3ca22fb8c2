package io.phasegate.harness.application;

import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.harness.spec.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Runs a {@link Task.Join}. */
final class JoinTask {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);

  private final Application application;
  private final Task.Join task;
  private final SplittableRandom seeds;

  JoinTask(Application application, Task.Join task) {
    this.application = application;
    this.task = task;
    seeds = application.createSeeds();
  }

  void awaitTriggers(RunnerConnection runner) throws InterruptedException {
    runner.reportReady();
    while (runner.awaitCommand(ProcessProtocol.JOIN)) {
      // The checker judges a recorded refusal.
      Optional<Session> session =
          application
              .sessionOpener
              .openSession(0)
              .handle((opened, error) -> Optional.ofNullable(opened))
              .join();
      if (session.isPresent()) {
        writeAndRead(session.get());
        session.get().closeAsync().join();
      }
    }
  }

  private void writeAndRead(Session session) throws InterruptedException {
    List<LoadGenerator.Sender> senders = new ArrayList<>();
    for (RecordedDataset<?> dataset : application.datasets) {
      OperationSender.listOperations(dataset.definition).stream()
          .limit(2)
          .forEach(
              operation ->
                  senders.add(
                      new OperationSender<>(
                          application, dataset, operation, List.of(session), seeds.nextLong())));
    }
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(task.holdMillis()).toNanos();
    while (System.nanoTime() < deadlineNanos) {
      senders.forEach(sender -> sender.sendOperation(LoadGenerator.UNMEASURED).join());
      Thread.sleep(ROUND_INTERVAL.toMillis());
    }
  }
}
