package io.phasegate.harness.setup;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.harness.spec.Task;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Application processes with the same task. Rates are totals over the group.
 *
 * @param datasets the datasets whose formats the processes register; empty for all
 * @param joinDuration if set, a process holds a session only for this long after a join action
 */
public record FleetGroup(
    String service,
    Integer processes,
    Integer sessionsPerProcess,
    Integer sendingSessionsPerProcess,
    boolean separateSessions,
    int poolSize,
    int backfillThreadsPerProcess,
    double churnPerSecond,
    List<Task.Traffic> traffic,
    double staleWritesPerSecond,
    Integer maxInFlightCount,
    Duration warmup,
    @Nullable Duration joinDuration,
    List<String> datasets,
    List<String> jvmOptions,
    int memoryLimitMiB)
    implements ProcessGroup {
  public FleetGroup {
    service = requireNonNullElse(service, "application");
    processes = requireNonNullElse(processes, 1);
    sessionsPerProcess = requireNonNullElse(sessionsPerProcess, 1);
    traffic = requireNonNullElse(traffic, List.of());
    sendingSessionsPerProcess =
        requireNonNullElse(sendingSessionsPerProcess, traffic.isEmpty() ? 0 : sessionsPerProcess);
    maxInFlightCount = requireNonNullElse(maxInFlightCount, 4096);
    warmup = requireNonNullElse(warmup, Duration.ZERO);
    datasets = requireNonNullElse(datasets, List.of());
    jvmOptions = requireNonNullElse(jvmOptions, List.of());
    checkRange("processes", processes, 1, MAX_INSTANCE_COUNT);
    checkRange("backfillThreadsPerProcess", backfillThreadsPerProcess, 0, 1024);
    checkRange(
        "poolSize", poolSize, 0, separateSessions && backfillThreadsPerProcess == 0 ? 1024 : 0);
    checkRange("churnPerSecond", churnPerSecond, 0, 100_000);
    checkRange("staleWritesPerSecond", staleWritesPerSecond, 0, 10_000_000);
    checkRange("memoryLimitMiB", memoryLimitMiB, 0, Integer.MAX_VALUE);
    traffic.forEach(stream -> requireSetting("traffic.operation", stream.operation()));
  }

  @Override
  public int getInstanceCount() {
    return processes;
  }

  /** Returns the task of each process. */
  public Task createTask() {
    if (joinDuration != null) {
      return new Task.Join(joinDuration.toMillis());
    }
    return new Task.Serve(
        sessionsPerProcess,
        sendingSessionsPerProcess,
        separateSessions,
        poolSize,
        churnPerSecond / processes,
        backfillThreadsPerProcess,
        traffic.stream()
            .map(
                total ->
                    new Task.Traffic(
                        total.dataset(), total.operation(), total.ratePerSecond() / processes))
            .toList(),
        warmup.toMillis(),
        staleWritesPerSecond / processes,
        maxInFlightCount);
  }
}
