package io.phasegate.coordinator.backfill;

import io.phasegate.core.store.RecordPasses;
import io.phasegate.protocol.BackfillCommand;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PassStatus;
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
import java.util.stream.Stream;

/** The checks and named jobs that one leader runs beside the conversions. */
final class PassRegistry {
  private static final Duration MIN_RECHECK_INTERVAL = Duration.ofSeconds(10);

  private final BackfillContext context;
  private final LeaseScheduler scheduler;
  private final Map<String, RecordPass> passes = new TreeMap<>();
  private final Map<String, FormatJob> jobs = new TreeMap<>();
  private final Map<String, Long> recheckNanos = new HashMap<>();

  /** The checks during whose existence a client has reported a failed conversion. */
  private final Set<String> keysWithClientFailures = new HashSet<>();

  PassRegistry(BackfillContext context, LeaseScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  void updatePasses(FleetState state, Collection<RecordPass> requestedPasses) {
    passes.clear();
    requestedPasses.stream()
        .filter(pass -> state.containsFormats(pass.getFormat()))
        .forEach(pass -> passes.put(RecordPasses.formatKey(pass), pass));
    keysWithClientFailures.retainAll(passes.keySet());
    for (FormatJob job : List.copyOf(jobs.values())) {
      if (!passes.containsKey(job.key) || !job.target.equals(state.getFormatsOrThrow(job.format))) {
        job.close();
        jobs.remove(job.key);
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
    return job != null
        && keysWithClientFailures.contains(job.key)
        && !isFinished(job)
        && scheduler.lacksWorker(job);
  }

  void repeatFinishedChecks(String format) {
    streamChecks(format).forEach(job -> keysWithClientFailures.add(job.key));
    Long lastNanos = recheckNanos.get(format);
    if (lastNanos == null || context.hasElapsed(lastNanos, MIN_RECHECK_INTERVAL)) {
      recheckNanos.put(format, context.getNowNanos());
      streamChecks(format)
          .filter(job -> isFinished(job) && job.quarantine.getRecords().isEmpty())
          .forEach(job -> job.getShards().forEach(ShardJob::restartWithoutDelay));
    }
  }

  List<PassStatus> listStatuses(String format) {
    return jobs.values().stream()
        .filter(job -> format.isEmpty() || job.format.equals(format))
        .map(
            job ->
                PassStatus.newBuilder()
                    .setPass(Objects.requireNonNull(passes.get(job.key)))
                    .setFinished(isFinished(job))
                    .setProgress(
                        job.getProgress()
                            .clearEtaSeconds()
                            .setWorkerCount(scheduler.countWorkers(job))
                            .setLacksWorker(scheduler.lacksWorker(job))
                            .setThrottleReason(
                                scheduler.lacksWorker(job)
                                    ? "no backfill worker has its code"
                                    : scheduler.describeLimit(job)))
                    .build())
        .toList();
  }

  private Stream<FormatJob> streamChecks(String format) {
    return jobs.values().stream().filter(job -> job.format.equals(format) && !job.isNamedJob());
  }

  private static boolean isFinished(FormatJob job) {
    return job.getShards().stream()
        .map(ShardJob::getCheckpoint)
        .allMatch(
            checkpoint -> job.isNamedJob() ? checkpoint.getSettled() : checkpoint.getScanned());
  }
}
