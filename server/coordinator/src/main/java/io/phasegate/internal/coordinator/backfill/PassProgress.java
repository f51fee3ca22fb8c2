package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.FormatBackfill;
import io.phasegate.internal.protocol.ShardCheckpoint;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.StoreKind;

/** How far a {@link RecordPass} is on one shard. */
final class PassProgress {
  private final BackfillContext context;
  private final RecordPass pass;
  private final ShardId shard;
  private boolean settling;
  boolean scanned;
  boolean settled;

  PassProgress(
      BackfillContext context, RecordPass pass, ShardId shard, ShardCheckpoint checkpoint) {
    this.context = context;
    this.pass = pass;
    this.shard = shard;
    scanned = checkpoint.getScanned();
    settled = checkpoint.getSettled();
  }

  /** Removes a batch of a named job's markers, once the log shows that every row is done. */
  void settleIfDue(Runnable settledListener) {
    if (pass.getKind() != RecordPass.Kind.JOB || !scanned || settled || settling) {
      return;
    }
    FormatBackfill stored = context.state().getStoredBackfill(RecordPasses.formatKey(pass));
    if (stored.getQuarantinedRecordsCount() > 0
        || !stored
            .getCheckpointsOrDefault(shard.getName(), ShardCheckpoint.getDefaultInstance())
            .getScanned()) {
      return;
    }
    settling = true;
    ((TableStore) context.getStore(StoreKind.TABLE))
        .advanceWatermarks(
            AdvanceWatermarksRequest.newBuilder()
                .setShard(shard.index())
                .addWatermarks(RecordPasses.createFinalWatermark(pass))
                .build())
        .whenCompleteAsync(
            (response, error) -> {
              settling = false;
              if (error == null && !response.getTruncated()) {
                settled = true;
                settledListener.run();
              }
            },
            context.executor());
  }
}
