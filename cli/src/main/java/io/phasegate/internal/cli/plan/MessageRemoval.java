package io.phasegate.internal.cli.plan;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Discards the queued messages of one version. It blocks, and needs no codec. */
public record MessageRemoval(
    QueueStore queue,
    String format,
    int version,
    Supplier<FleetState> stateReader,
    DiscardGuard guard) {
  /** Returns the number of discarded messages. */
  public long discardMessages() {
    LongAdder discardedCount = new LongAdder();
    return GenerationScans.runInOneGeneration(
        stateReader,
        unusedState -> {
          for (int shard = 0; shard < queue.getShardCount(); shard++) {
            boolean complete = false;
            while (!complete) {
              complete = discardInShard(shard, discardedCount);
            }
          }
          return discardedCount.sum();
        });
  }

  /** Returns false if the epoch or a message has changed meanwhile. */
  private boolean discardInShard(int shard, LongAdder discardedCount) {
    FleetState state = stateReader.get();
    RepairRecordRequest.Builder request =
        RepairRecordRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(state.getEpoch()))
            .setShard(shard)
            .setFormat(format);
    try {
      ShardReader.forAllRecords(StoreKind.QUEUE, queue, shard, format, state)
          .readDiscardedRecords(
              state.getEpoch(),
              message -> message.getEnvelope().getVersion() == version,
              guard,
              message -> {
                queue
                    .repairRecord(
                        request
                            .setLocator(message.getLocator())
                            .setExpectedRevision(message.getRevision())
                            .build())
                    .join();
                discardedCount.increment();
              });
      return true;
    } catch (CompletionException e) {
      ErrorCode code = PhasegateException.from(e).getCode();
      if (code != ErrorCode.CONFLICT && code != ErrorCode.STALE_EPOCH) {
        throw e;
      }
      return false;
    }
  }
}
