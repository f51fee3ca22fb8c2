package io.phasegate.harness.application;

import io.phasegate.harness.history.Operation;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.harness.spec.Task;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/** Runs a {@link Task.Serve}. */
final class ServeTask {
  private static final int MAX_OPENING_SESSION_COUNT = 32;

  private final Application application;
  private final Task.Serve task;
  private final SplittableRandom seeds;
  private final List<Session> permanentSessions = new ArrayList<>();
  private final Deque<Session> churningSessions = new ConcurrentLinkedDeque<>();
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final List<PacedConsumer> consumers = new ArrayList<>();

  ServeTask(Application application, Task.Serve task) {
    this.application = application;
    this.task = task;
    seeds = application.createSeeds();
  }

  void serveTraffic(RunnerConnection runner) throws InterruptedException {
    openSessions();
    Session firstSession = permanentSessions.get(0);
    FleetState initialState = firstSession.client().getState();
    startTraffic();
    LoadGenerator churn = addGenerator("session-churn");
    churn.addStream(task.churnPerSecond(), scheduledMicros -> replaceSession());
    churn.start(Duration.ZERO);
    Thread.sleep(task.warmupMillis());
    runner.reportReady();

    while (runner.awaitCommand(ProcessProtocol.START_STALE_WRITES)) {
      LoadGenerator staleWrites = addGenerator("stale-writes");
      staleWrites.addStream(
          task.staleWritesPerSecond(),
          new StaleWriter(
              application,
              firstSession,
              initialState,
              /* minRefusalCount= */ Math.round(task.staleWritesPerSecond()),
              seeds.nextLong()));
      staleWrites.start(Duration.ZERO);
    }

    for (LoadGenerator generator : generators) {
      generator.stop();
    }
    consumers.forEach(PacedConsumer::close);
    Stream.concat(churningSessions.stream(), permanentSessions.stream())
        .map(Session::closeAsync)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void openSessions() {
    permanentSessions.add(application.sessionOpener.openSession(task.backfillThreadCount()).join());
    InFlightLimit opening = new InFlightLimit(MAX_OPENING_SESSION_COUNT);
    for (int index = 1; index < task.sessionCount(); index++) {
      opening.startOperation(this::openChurningSession);
    }
    opening.awaitCompletion();
    while (permanentSessions.size() < task.sendingSessionCount()) {
      permanentSessions.add(churningSessions.remove());
    }
  }

  private void startTraffic() {
    LoadGenerator generator = addGenerator("traffic");
    for (Task.Traffic traffic : task.traffic()) {
      if (traffic.ratePerSecond() > 0) {
        generator.addStream(traffic.ratePerSecond(), createSender(traffic));
      }
    }
    generator.start(Duration.ofMillis(task.warmupMillis()));
  }

  private LoadGenerator.Sender createSender(Task.Traffic traffic) {
    RecordedDataset<?> dataset = application.getDataset(traffic.dataset());
    if (traffic.operation() != Operation.CONSUME) {
      return new OperationSender<>(
          application, dataset, traffic.operation(), permanentSessions, seeds.nextLong());
    }
    PacedConsumer consumer =
        new PacedConsumer(
            permanentSessions.stream()
                .limit(task.separateSessions() ? task.sendingSessionCount() : 1)
                .<RecordedConsumer<?>>map(session -> new RecordedConsumer<>(dataset, session))
                .toList(),
            traffic.ratePerSecond());
    consumers.add(consumer);
    return consumer;
  }

  private LoadGenerator addGenerator(String threadName) {
    LoadGenerator generator =
        new LoadGenerator(
            threadName, application.recorder.clock, seeds.nextLong(), task.maxInFlightCount());
    generators.add(generator);
    return generator;
  }

  /** Opens a session and then closes the oldest. The checker judges a recorded refusal. */
  private CompletableFuture<?> replaceSession() {
    return openChurningSession()
        .thenCompose(unused -> churningSessions.remove().closeAsync())
        .exceptionally(error -> null);
  }

  private CompletableFuture<Void> openChurningSession() {
    return application.sessionOpener.openSession(0).thenAccept(churningSessions::add);
  }
}
