package io.phasegate.internal.coordinator.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.BackfillCheckpoint;
import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.BackfillSnapshot;
import io.phasegate.internal.protocol.FormatBackfill;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.protocol.ShardCheckpoint;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The replicated part of the backfill: checkpoints and quarantine lists. */
public final class BackfillState {
  /** The limit for each format. A backfill that reaches it stops. */
  static final int MAX_QUARANTINED_RECORDS = 10_000;

  private static final int MAX_JOB_COUNT = 4096;

  /** Matches the key of a {@link RecordPasses#createCheck}. */
  private static final Pattern CHECK_KEY_PATTERN =
      Pattern.compile("(?<format>.+)/(?<name>check:v(?<version>[0-9]+):[0-9a-f]+)");

  private final NavigableMap<String, FormatBackfill> formats = new TreeMap<>();

  /** Applies a committed command and returns its audit description, which may be empty. */
  public String apply(BackfillCommand command) {
    switch (command.getCommandCase()) {
      case CHECKPOINT -> applyCheckpoint(command.getFormat(), command.getCheckpoint());
      case RELEASE -> {
        releaseRecords(command.getFormat(), new HashSet<>(command.getRelease().getIdsList()));
        if (command.getRelease().getRepeatsScan()) {
          restartScan(command.getFormat());
        }
      }
      case BASELINES -> {}
      case REMOVE_PASS -> formats.remove(command.getFormat());
      case HAS_UNCHECKED_FAILURE ->
          formats.put(
              command.getFormat(),
              getStoredBackfill(command.getFormat()).toBuilder()
                  .setHasUncheckedFailure(command.getHasUncheckedFailure())
                  .build());
      case COMMAND_NOT_SET -> {}
    }
    return command.getAuditDescription();
  }

  /** Starts a named job or replaces its settings, and returns whether that changed anything. */
  public boolean configureJob(RecordPass job) {
    String key = RecordPasses.formatKey(job);
    FormatBackfill stored = getStoredBackfill(key);
    if (!stored.hasJob()) {
      Limits.checkSize("jobCount", listJobs().size() + 1L, MAX_JOB_COUNT);
    }
    formats.put(key, stored.toBuilder().setJob(job).clearPausedByRecovery().build());
    return !stored.getJob().equals(job) || stored.getPausedByRecovery();
  }

  /** Pauses the jobs that are not paused, until {@link #resumeRecoveredJobs}, and returns them. */
  public List<RecordPass> pauseRecoveredJobs() {
    List<RecordPass> jobs = listJobs().stream().filter(job -> !job.getPaused()).toList();
    jobs.forEach(job -> setPausedByRecovery(job, /* isPaused= */ true));
    return jobs;
  }

  /** Resumes the jobs of {@code format} that a recovery has paused, and returns their names. */
  public List<String> resumeRecoveredJobs(String format) {
    List<RecordPass> jobs =
        formats.values().stream()
            .filter(FormatBackfill::getPausedByRecovery)
            .map(FormatBackfill::getJob)
            .filter(job -> job.getFormat().equals(format))
            .toList();
    jobs.forEach(job -> setPausedByRecovery(job, /* isPaused= */ false));
    return jobs.stream().map(RecordPass::getName).toList();
  }

  private void setPausedByRecovery(RecordPass job, boolean isPaused) {
    String key = RecordPasses.formatKey(job);
    formats.put(
        key,
        getStoredBackfill(key).toBuilder()
            .setJob(job.toBuilder().setPaused(isPaused))
            .setPausedByRecovery(isPaused)
            .build());
  }

  public List<RecordPass> listJobs() {
    return formats.values().stream()
        .filter(FormatBackfill::hasJob)
        .map(FormatBackfill::getJob)
        .toList();
  }

  /**
   * Returns the number of stored records on which the converters of {@code capability} are known to
   * fail.
   */
  public int countCheckFailures(FormatCapability capability) {
    return getStoredCheck(capability).getQuarantinedRecordsCount();
  }

  /**
   * Like {@link #countCheckFailures}, but also for the converters of a release that lacked the
   * newest versions of {@code capability}.
   */
  public int countFailuresOfChain(FormatCapability capability) {
    return IntStream.rangeClosed(1, capability.getVersionsCount())
        .mapToObj(
            count ->
                capability.toBuilder()
                    .clearVersions()
                    .addAllVersions(capability.getVersionsList().subList(0, count))
                    .build())
        .mapToInt(this::countCheckFailures)
        .max()
        .orElse(0);
  }

  /** Returns whether a client's conversion failed, and the check has not looked for it since. */
  public boolean hasUncheckedFailure(FormatCapability capability) {
    return getStoredCheck(capability).getHasUncheckedFailure();
  }

  /** Returns whether the check has finished, and no client's read has failed since its start. */
  public boolean isCheckCurrent(FormatCapability capability) {
    FormatBackfill check = getStoredCheck(capability);
    return check.getScanFinished() && !check.getHasUncheckedFailure();
  }

  /** Makes the check of {@code capability} visit every record again. */
  public void restartCheck(FormatCapability capability) {
    restartScan(formatCheckKey(capability));
  }

  /** Repeats every check, because a restored store can hold records that no scan has visited. */
  public void restartAllChecks() {
    listCheckKeys().forEach(this::restartScan);
  }

  /**
   * Repeats the scan of every named job, because the table may have lost results. The markers
   * prevent a second result, and a shard that still has the job's watermark needs no scan.
   */
  public void restartAllJobs() {
    for (RecordPass job : listJobs()) {
      String key = RecordPasses.formatKey(job);
      FormatBackfill earlier = getStoredBackfill(key);
      restartScan(key);
      if (earlier.getCheckpointsMap().values().stream().allMatch(ShardCheckpoint::getSettled)) {
        formats.put(
            key,
            getStoredBackfill(key).toBuilder()
                .setConvertedRecordCount(earlier.getConvertedRecordCount())
                .build());
      }
    }
  }

  /**
   * Returns whether a worker has begun a check of the format of {@code capabilities}, and none of
   * their own checks has finished its latest scan.
   */
  public boolean isCheckRunning(List<FormatCapability> capabilities) {
    if (capabilities.isEmpty()) {
      return false;
    }
    // The check of a replaced release counts until it is removed, and has passed on this flag.
    String prefix = capabilities.get(0).getFormat() + "/";
    return formats.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
            .anyMatch(FormatBackfill::getHadWorker)
        && capabilities.stream()
            .map(this::getStoredCheck)
            .noneMatch(FormatBackfill::getScanFinished);
  }

  /**
   * Removes the check with {@code key}. If a worker has run it, a change then waits for the checks
   * of {@code successors}, which find its failures again if their converters have the same fault.
   */
  public void removeCheck(String key, List<FormatCapability> successors) {
    boolean hadWorker = getStoredBackfill(key).getHadWorker();
    formats.remove(key);
    if (hadWorker) {
      successors.forEach(
          capability ->
              formats.put(
                  formatCheckKey(capability),
                  getStoredCheck(capability).toBuilder().setHadWorker(true).build()));
    }
  }

  /** Gives the check of {@code capability} the results of that of {@code source}. */
  public void copyCheck(FormatCapability source, FormatCapability capability) {
    if (formats.containsKey(formatCheckKey(source))) {
      formats.put(formatCheckKey(capability), getStoredCheck(source));
    }
  }

  private void restartScan(String key) {
    FormatBackfill stored = getStoredBackfill(key);
    formats.put(
        key,
        stored.toBuilder()
            .setScanNumber(stored.getScanNumber() + 1)
            .clearScanFinished()
            .clearCheckpoints()
            .clearConvertedRecordCount()
            .build());
  }

  private FormatBackfill getStoredCheck(FormatCapability capability) {
    return getStoredBackfill(formatCheckKey(capability));
  }

  private static String formatCheckKey(FormatCapability capability) {
    return RecordPasses.formatKey(RecordPasses.createCheck(capability));
  }

  /**
   * Returns the failed checks whose version is above the write version, and above every version of
   * {@code capabilities}.
   */
  public List<RecordPass> listRevertedFailedChecks(
      FleetState state, List<FormatCapability> capabilities) {
    List<RecordPass> checks = new ArrayList<>();
    for (String key : listCheckKeys()) {
      FormatBackfill stored = getStoredBackfill(key);
      Matcher parts = CHECK_KEY_PATTERN.matcher(key);
      if (stored.getQuarantinedRecordsCount() == 0 || !parts.matches()) {
        continue;
      }
      String format = parts.group("format");
      int version = Integer.parseInt(parts.group("version"));
      if (state.containsFormats(format)
          && state.getFormatsOrThrow(format).getWriteVersion() < version
          && capabilities.stream()
              .filter(capability -> capability.getFormat().equals(format))
              .flatMap(capability -> capability.getVersionsList().stream())
              .allMatch(layout -> layout.getVersion() < version)) {
        checks.add(RecordPass.newBuilder().setFormat(format).setName(parts.group("name")).build());
      }
    }
    return checks;
  }

  List<String> listCheckKeys() {
    return formats.keySet().stream()
        .filter(key -> key.contains("/") && !getStoredBackfill(key).hasJob())
        .toList();
  }

  public BackfillSnapshot toSnapshot() {
    return BackfillSnapshot.newBuilder().putAllFormats(formats).build();
  }

  public void restore(BackfillSnapshot snapshot) {
    formats.clear();
    formats.putAll(snapshot.getFormatsMap());
  }

  FormatBackfill getStoredBackfill(String format) {
    return formats.getOrDefault(format, FormatBackfill.getDefaultInstance());
  }

  /** Returns the part of the format's state that is valid for a backfill towards {@code target}. */
  FormatBackfill getBackfill(String format, FormatState target) {
    FormatBackfill stored = getStoredBackfill(format);
    if (stored.getTarget().equals(target)) {
      return stored;
    }
    FormatBackfill.Builder valid =
        FormatBackfill.newBuilder()
            .setTarget(target)
            .setLastQuarantineId(stored.getLastQuarantineId());
    if (stored.getTarget().getWriteVersion() == target.getWriteVersion()) {
      valid
          .addAllQuarantinedRecords(stored.getQuarantinedRecordsList())
          .setConvertedRecordCount(stored.getConvertedRecordCount());
    }
    return valid.build();
  }

  private void applyCheckpoint(String format, BackfillCheckpoint checkpoint) {
    FormatBackfill.Builder next = getBackfill(format, checkpoint.getTarget()).toBuilder();
    next.setHadWorker(next.getHadWorker() || checkpoint.getHadWorker());
    if (checkpoint.getScanNumber() == next.getScanNumber()) {
      next.setConvertedRecordCount(checkpoint.getConvertedRecordCount())
          .setScanFinished(checkpoint.getScanFinished());
      checkpoint
          .getCheckpointsMap()
          .forEach(
              (shardName, shard) -> {
                if (shard.equals(ShardCheckpoint.getDefaultInstance())) {
                  next.removeCheckpoints(shardName);
                } else {
                  next.putCheckpoints(shardName, shard);
                }
              });
    }
    if (checkpoint.getQuarantinedRecordsCount() > 0) {
      // A format's name addresses the lists of its conversion and its checks, so they share IDs.
      String formatName = format.split("/", -1)[0];
      next.setLastQuarantineId(getStoredBackfill(formatName).getLastQuarantineId());
      addQuarantinedRecords(next, checkpoint);
      formats.put(
          formatName,
          getStoredBackfill(formatName).toBuilder()
              .setLastQuarantineId(next.getLastQuarantineId())
              .build());
    }
    formats.put(format, next.build());
  }

  /** A record that is reported again keeps its ID only while it has the same revision. */
  private static void addQuarantinedRecords(
      FormatBackfill.Builder backfill, BackfillCheckpoint checkpoint) {
    Map<RecordAddress, QuarantinedRecord> records = new LinkedHashMap<>();
    backfill
        .getQuarantinedRecordsList()
        .forEach(record -> records.put(RecordAddress.of(record), record));
    for (QuarantinedRecord record : checkpoint.getQuarantinedRecordsList()) {
      QuarantinedRecord existing = records.get(RecordAddress.of(record));
      if (existing == null
          ? records.size() < MAX_QUARANTINED_RECORDS
          : existing.getRevision() != record.getRevision()) {
        backfill.setLastQuarantineId(backfill.getLastQuarantineId() + 1);
        records.put(
            RecordAddress.of(record),
            checkpoint.getHasQuarantineIds()
                ? record
                : record.toBuilder().setId(backfill.getLastQuarantineId()).build());
      }
    }
    backfill.clearQuarantinedRecords().addAllQuarantinedRecords(records.values());
  }

  private void releaseRecords(String format, Set<Long> ids) {
    FormatBackfill stored = getStoredBackfill(format);
    List<QuarantinedRecord> kept =
        stored.getQuarantinedRecordsList().stream()
            .filter(record -> !ids.contains(record.getId()))
            .toList();
    FormatBackfill.Builder next =
        stored.toBuilder().clearQuarantinedRecords().addAllQuarantinedRecords(kept);
    if (stored.hasJob()) {
      // In the same entry, so that no leader finishes the job without visiting the released rows
      // again.
      stored
          .getCheckpointsMap()
          .forEach(
              (shardName, shard) -> {
                if (!shard.getSettled()) {
                  next.removeCheckpoints(shardName);
                }
              });
    }
    formats.put(format, next.build());
  }

  private record RecordAddress(StoreKind store, int shard, ByteString locator) {
    static RecordAddress of(QuarantinedRecord record) {
      return new RecordAddress(record.getStore(), record.getShard(), record.getLocator());
    }
  }
}
