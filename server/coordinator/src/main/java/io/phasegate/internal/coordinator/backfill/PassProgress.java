package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.FormatBackfill;
import io.phasegate.internal.protocol.ShardCheckpoint;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.util.concurrent.CompletableFuture;

/** How far a {@link RecordPass} is on one shard. */
final class PassProgress {
  private final BackfillContext context;
  private final RecordPass pass;
  private final ShardId shard;
  private boolean needsProbe;
  private boolean probing;
  private boolean settling;
  boolean scanned;
  boolean settled;

  /** {@code isRepeated} tells that an earlier scan was discarded, as after a recovery. */
  PassProgress(
      BackfillContext context,
      RecordPass pass,
      ShardId shard,
      ShardCheckpoint checkpoint,
      boolean isRepeated) {
    this.context = context;
    this.pass = pass;
    this.shard = shard;
    scanned = checkpoint.getScanned();
    settled = checkpoint.getSettled();
    needsProbe = isRepeated && checkpoint.equals(ShardCheckpoint.getDefaultInstance());
  }

  boolean isScanDue() {
    return !scanned && !needsProbe;
  }

  /**
   * Delays a repeated scan until the shard has resumed, so that no worker begins it on a former
   * server. A job needs no scan of a shard that has its watermark, and so no worker with its code.
   */
  void probeShardIfDue(Runnable scannedListener) {
    if (!needsProbe || probing) {
      return;
    }
    probing = true;
    CompletableFuture<?> probe;
    if (pass.getKind() == RecordPass.Kind.JOB) {
      probe =
          getTable()
              .fenceDeliveries(
                  RecordPasses.createWatermarkProbe(pass)
                      .setHeader(createHeader())
                      .setShard(shard.index())
                      .build())
              .thenAcceptAsync(
                  response -> {
                    needsProbe = false;
                    scanned = response.getSuperseded();
                    scannedListener.run();
                  },
                  context.executor());
    } else {
      probe =
          context
              .getStore(shard.store())
              .getRecoveryState(shard.index())
              .thenAcceptAsync(state -> needsProbe = state.getSuspended(), context.executor());
    }
    probe.whenCompleteAsync((unused, error) -> probing = false, context.executor());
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
    // The header keeps a delayed request from settling a shard that has since lost results.
    getTable()
        .advanceWatermarks(
            AdvanceWatermarksRequest.newBuilder()
                .setHeader(createHeader())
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

  private TableStore getTable() {
    return (TableStore) context.getStore(StoreKind.TABLE);
  }

  private RequestHeader createHeader() {
    return RequestHeader.newBuilder().setEpoch(context.host().getCommittedEpoch()).build();
  }
}
