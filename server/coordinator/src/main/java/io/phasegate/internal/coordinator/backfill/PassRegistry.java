package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.FormatBackfill;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecordPass;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The checks and named jobs that one leader runs beside the conversions. */
final class PassRegistry {
  private static final Duration MIN_RECHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FIRST_LEASE_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than a long stop of the budget. */
  private static final Duration NEXT_LEASE_TIMEOUT = Duration.ofSeconds(10);

  private final BackfillContext context;
  private final LeaseScheduler scheduler;
  private final Map<String, RecordPass> passes = new TreeMap<>();
  private final Map<String, FormatJob> jobs = new TreeMap<>();
  private final Map<String, Long> recheckNanos = new HashMap<>();

  /** The checks whose latest scan began after the latest failure that a client has reported. */
  private final Set<String> recheckedKeys = new HashSet<>();

  PassRegistry(BackfillContext context, LeaseScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  void updatePasses(FleetState state, Collection<RecordPass> requestedPasses) {
    passes.clear();
    requestedPasses.stream()
        .filter(pass -> state.containsFormats(pass.getFormat()))
        .forEach(pass -> passes.put(RecordPasses.formatKey(pass), pass));
    for (FormatJob job : List.copyOf(jobs.values())) {
      if (!passes.containsKey(job.key)
          || !job.target.equals(state.getFormatsOrThrow(job.format))
          || job.scanNumber != context.state().getStoredBackfill(job.key).getScanNumber()) {
        job.close();
        jobs.remove(job.key);
        recheckedKeys.remove(job.key);
        recheckNanos.remove(job.key);
      }
    }
    passes.forEach(
        (key, pass) ->
            jobs.computeIfAbsent(
                    key,
                    unused ->
                        new FormatJob(
                            context,
                            pass.getFormat(),
                            state.getFormatsOrThrow(pass.getFormat()),
                            pass,
                            null,
                            scheduler::offerRanges))
                .updateSettings(
                    state.getEpoch(),
                    new BackfillPolicy(
                        pass.getPaused() ? "paused" : "", pass.getMaxRecordsPerSecond(), false)));
  }

  Collection<FormatJob> getJobs() {
    return jobs.values();
  }

  /** Returns the pass with {@code key}, or a check with failures of the format of that name. */
  Optional<FormatJob> findQuarantineOwner(String key) {
    return Optional.ofNullable(jobs.get(key))
        .or(
            () ->
                streamChecks(key)
                    .filter(job -> !job.quarantine.getRecords().isEmpty())
                    .findFirst());
  }

  void saveCheckpoints() {
    for (FormatJob job : jobs.values()) {
      job.saveCheckpointIfChanged();
      job.sampleRate();
      if (!job.isNamedJob()) {
        job.getShards().forEach(shard -> job.quarantine.releaseReplacedRecords(shard.id));
        advanceRecheck(job);
      }
    }
    context.state().listCheckKeys().stream()
        .filter(key -> !jobs.containsKey(key))
        .forEach(
            key ->
                context
                    .host()
                    .submitCommand(
                        BackfillCommand.newBuilder()
                            .setFormat(key)
                            .setRemovePass(Empty.getDefaultInstance())
                            .build()));
  }

  boolean hasUncheckedFailures(RecordPass check) {
    FormatJob job = jobs.get(RecordPasses.formatKey(check));
    return job != null && hasUncheckedFailure(job) && scheduler.lacksWorker(job);
  }

  /**
   * Returns whether {@code check} is unfinished, and a worker runs it or may be about to. A paused
   * check has no end to wait for.
   */
  boolean isCheckInProgress(RecordPass check) {
    FormatJob job = jobs.get(RecordPasses.formatKey(check));
    if (job == null || !job.isRunnable()) {
      return false;
    }
    FormatBackfill stored = context.state().getStoredBackfill(job.key);
    if (job.isFinished()) {
      // The failed records count only once they are in the log, where they precede the scan's end.
      return !stored.getScanFinished();
    }
    return scheduler.isLastWorkerActive(job)
        || scheduler.isWaitingForStaging(job)
        || !context.hasElapsed(
            job.lastLeaseNanos, stored.getHadWorker() ? NEXT_LEASE_TIMEOUT : FIRST_LEASE_TIMEOUT);
  }

  /** Marks the checks of {@code format} for another scan, after a client's failed conversion. */
  void repeatFinishedChecks(String format) {
    for (FormatJob job : streamChecks(format).toList()) {
      // A command that clears the mark may be in flight for a rechecked key.
      boolean wasRechecked = recheckedKeys.remove(job.key);
      if (job.quarantine.getRecords().isEmpty() && (wasRechecked || !hasUncheckedFailure(job))) {
        submitUncheckedFailure(job, /* hasFailure= */ true);
      }
    }
  }

  /** Repeats a marked check, because the failed record may be behind its scan, and unmarks it. */
  private void advanceRecheck(FormatJob job) {
    if (!hasUncheckedFailure(job) || !job.isFinished()) {
      return;
    }
    Long lastNanos = recheckNanos.get(job.key);
    if (recheckedKeys.contains(job.key) || !job.quarantine.getRecords().isEmpty()) {
      submitUncheckedFailure(job, /* hasFailure= */ false);
    } else if (lastNanos == null || context.hasElapsed(lastNanos, MIN_RECHECK_INTERVAL)) {
      recheckNanos.put(job.key, context.getNowNanos());
      recheckedKeys.add(job.key);
      job.getShards().forEach(ShardJob::restartWithoutDelay);
    }
  }

  private boolean hasUncheckedFailure(FormatJob job) {
    return context.state().getStoredBackfill(job.key).getHasUncheckedFailure();
  }

  private void submitUncheckedFailure(FormatJob job, boolean hasFailure) {
    context
        .host()
        .submitCommand(
            BackfillCommand.newBuilder()
                .setFormat(job.key)
                .setHasUncheckedFailure(hasFailure)
                .build());
  }

  List<PassStatus> listStatuses(String format, ToLongFunction<FormatJob> remainingCounter) {
    return jobs.values().stream()
        .filter(job -> format.isEmpty() || job.format.equals(format))
        .map(
            job ->
                PassStatus.newBuilder()
                    .setPass(Objects.requireNonNull(passes.get(job.key)))
                    .setFinished(job.isFinished())
                    .setProgress(
                        job.getProgress(remainingCounter.applyAsLong(job))
                            .setWorkerCount(scheduler.countWorkers(job))
                            .setLacksWorker(scheduler.hasLackedWorker(job))
                            .setThrottleReason(
                                scheduler.hasLackedWorker(job)
                                    ? "no backfill worker has its code"
                                    : scheduler.describeLimit(job)))
                    .build())
        .toList();
  }

  private Stream<FormatJob> streamChecks(String format) {
    return jobs.values().stream().filter(job -> job.format.equals(format) && !job.isNamedJob());
  }
}
