package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.protocol.ReleaseQuarantine;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One format's list of records that failed to convert. The records themselves stay in their stores.
 */
final class Quarantine {
  private static final int HALT_RECORD_COUNT = 1_000;
  private static final double HALT_FAILURE_RATIO = 0.01;
  private static final int MAX_INSPECTIONS_PER_COUNT = 32;

  private final BackfillContext context;
  private final String format;
  private final String key;
  private final FormatState target;
  private final boolean isCheck;
  private int acknowledgedCount;

  Quarantine(
      BackfillContext context, String format, String key, FormatState target, boolean isCheck) {
    this.isCheck = isCheck;
    this.key = key;
    this.context = context;
    this.format = format;
    this.target = target;
    this.acknowledgedCount = context.state().getBackfill(key, target).getQuarantinedRecordsCount();
  }

  List<QuarantinedRecord> getRecords() {
    return context.state().getBackfill(key, target).getQuarantinedRecordsList();
  }

  List<QuarantinedRecord> getRecords(ShardId shard) {
    return getRecords().stream().filter(record -> ShardId.of(record).equals(shard)).toList();
  }

  /** After an operator resumes a halted change, only further failures halt it again. */
  void haltIfFailuresRise(long convertedCount) {
    List<QuarantinedRecord> records = getRecords();
    if (records.size() - acknowledgedCount >= HALT_RECORD_COUNT
        && records.size() > convertedCount * HALT_FAILURE_RATIO) {
      acknowledgedCount = records.size();
      context
          .host()
          .haltChange(
              format,
              "quarantinedRecordCount=%d against convertedRecordCount=%d; the latest failure is %s"
                  .formatted(
                      records.size(), convertedCount, records.get(records.size() - 1).getReason()));
    }
  }

  CompletableFuture<InspectRecordResponse> inspectRecord(QuarantinedRecord record) {
    return context
        .getStore(record.getStore())
        .inspectRecord(
            InspectRecordRequest.newBuilder()
                .setShard(record.getShard())
                .setFormat(format)
                .setLocator(record.getLocator())
                .build());
  }

  static boolean isReplaced(QuarantinedRecord record, InspectRecordResponse stored) {
    return !stored.hasRecord()
        || stored.getRecord().getRevision() != record.getRevision()
        || stored.getRecord().getEnvelope().getVersion() != record.getVersion();
  }

  /** Releases the records of the cache shards that {@code cluster reconfigure} has removed. */
  void releaseRemovedShards(Set<ShardId> existingShards) {
    List<QuarantinedRecord> records =
        getRecords().stream()
            .filter(record -> !existingShards.contains(ShardId.of(record)))
            .toList();
    if (!records.isEmpty()) {
      releaseRecords(records);
    }
  }

  /** Releases the records of a shard that has nothing left to convert. */
  void releaseShard(ShardId shard) {
    List<QuarantinedRecord> records = getRecords(shard);
    if (!records.isEmpty()) {
      releaseRecords(records);
    }
  }

  /**
   * Releases those of a sample of the shard's records that applications have rewritten or deleted.
   */
  void releaseReplacedRecords(ShardId shard) {
    List<QuarantinedRecord> records = getRecords(shard);
    long offset = context.environment().nextRandomLong();
    for (int index = 0; index < Math.min(records.size(), MAX_INSPECTIONS_PER_COUNT); index++) {
      QuarantinedRecord record = records.get(Math.floorMod(offset + index, records.size()));
      inspectRecord(record)
          .thenAcceptAsync(
              stored -> {
                if (isReplaced(record, stored)) {
                  // An earlier change's backfill, or an edit of another field, repairs nothing.
                  releaseRecords(List.of(record), /* canStillFail= */ stored.hasRecord());
                }
              },
              context.executor());
    }
  }

  /** Removes {@code records} from the list. The future completes on the event loop. */
  CompletableFuture<Void> releaseRecords(List<QuarantinedRecord> records) {
    return releaseRecords(records, /* canStillFail= */ false);
  }

  /** A check scans again if the records can still fail, or if a full list has left others out. */
  CompletableFuture<Void> releaseRecords(List<QuarantinedRecord> records, boolean canStillFail) {
    ReleaseQuarantine.Builder release =
        ReleaseQuarantine.newBuilder()
            .setRepeatsScan(
                isCheck
                    && (canStillFail
                        || getRecords().size() >= BackfillState.MAX_QUARANTINED_RECORDS));
    records.forEach(record -> release.addIds(record.getId()));
    return context
        .host()
        .submitCommand(BackfillCommand.newBuilder().setFormat(key).setRelease(release).build())
        .thenRunAsync(
            () -> acknowledgedCount = Math.min(acknowledgedCount, getRecords().size()),
            context.executor());
  }
}
