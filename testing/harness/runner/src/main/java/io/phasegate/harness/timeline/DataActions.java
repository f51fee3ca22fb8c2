package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.harness.deployment.Program;
import io.phasegate.harness.setup.Release;
import io.phasegate.harness.spec.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Actions that run one process over all the data, and wait for it. */
final class DataActions {
  private static final int DEFAULT_THREAD_COUNT = 2;
  private static final int DEFAULT_DRAIN_CONCURRENCY = 256;

  private DataActions() {}

  record Load(
      Release release,
      Integer threads,
      int delayedMessages,
      int inFlightMessages,
      int deadLetters,
      Duration delay,
      boolean individualWrites,
      List<String> datasets,
      List<String> jvmOptions)
      implements Action.WithRelease {
    Load {
      threads = requireNonNullElse(threads, DEFAULT_THREAD_COUNT);
      delay = requireNonNullElse(delay, Duration.ZERO);
      datasets = requireNonNullElse(datasets, List.of());
      jvmOptions = requireNonNullElse(jvmOptions, List.of());
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.printProgress("Loading " + branch.setup.data().records() + " with release " + release);
      Task task =
          new Task.Load(
              threads,
              delayedMessages,
              inFlightMessages,
              deadLetters,
              delay.toMillis(),
              individualWrites);
      branch
          .getFleet()
          .startProgram("load", new Program(release, task, datasets, jvmOptions))
          .waitForExit(0);
    }
  }

  record Drain(
      Release release,
      Integer concurrency,
      boolean replayDeadLetters,
      List<String> datasets,
      List<String> jvmOptions)
      implements Action.WithRelease {
    Drain {
      concurrency = requireNonNullElse(concurrency, DEFAULT_DRAIN_CONCURRENCY);
      datasets = requireNonNullElse(datasets, List.of());
      jvmOptions = requireNonNullElse(jvmOptions, List.of());
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.printProgress("Handling every remaining message with release " + release);
      Task task = new Task.Drain(concurrency, replayDeadLetters);
      branch
          .getFleet()
          .startProgram("drain", new Program(release, task, datasets, jvmOptions))
          .waitForExit(0);
    }
  }

  record Verify(
      Release release,
      Integer threads,
      Integer sampleInterval,
      boolean checksums,
      List<String> datasets,
      List<String> jvmOptions)
      implements Action.WithRelease {
    Verify {
      sampleInterval = requireNonNullElse(sampleInterval, 1);
      checkRange("sampleInterval", sampleInterval, 1, Integer.MAX_VALUE);
      threads = requireNonNullElse(threads, DEFAULT_THREAD_COUNT);
      datasets = requireNonNullElse(datasets, List.of());
      jvmOptions = requireNonNullElse(jvmOptions, List.of());
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.printProgress("Reading every record with release " + release);
      branch
          .getFleet()
          .startProgram(
              "verify",
              new Program(
                  release,
                  new Task.Verify(threads, sampleInterval, checksums),
                  datasets,
                  jvmOptions))
          .waitForExit(0);
    }
  }
}
