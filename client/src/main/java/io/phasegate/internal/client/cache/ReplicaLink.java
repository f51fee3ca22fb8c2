package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a group's batches to one replica. A replica that is many batches behind gets only the
 * writes, in full batches for which no call waits, until it has caught up. Otherwise seconds of
 * reads would queue on its connection, ahead of the link checks that every step needs. Thread-safe.
 */
final class ReplicaLink {
  private static final int MAX_LAG_BATCH_COUNT = 1024;

  /** A probe that was lost can take seconds to time out, so the next does not wait for it. */
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  private final Environment environment;
  private final ReplicaLiveness liveness;
  private final CacheStore store;
  private final int shard;
  private final AtomicLong sentBatchCount = new AtomicLong();
  private final AtomicLong lastAnsweredBatchNumber = new AtomicLong();
  private final AtomicBoolean lagging = new AtomicBoolean();
  private final AtomicInteger unansweredBatchCount = new AtomicInteger();
  private volatile FillToken latestToken = FillToken.getDefaultInstance();
  private volatile boolean overdue;

  private final EntryBatch.Builder deferredWrites = EntryBatch.newBuilder();
  private long lastProbeNanos;

  ReplicaLink(Environment environment, CacheStore store, int shard) {
    this.environment = environment;
    this.liveness = new ReplicaLiveness(environment.getMonotonicNanos());
    this.store = store;
    this.shard = shard;
    this.lastProbeNanos = environment.getMonotonicNanos();
  }

  /** Returns whether a wait for the replica has timed out since it last kept up. */
  boolean isOverdue() {
    return overdue;
  }

  void setOverdue(boolean overdue) {
    if (this.overdue != overdue) {
      this.overdue = overdue;
    }
  }

  boolean isLost() {
    return liveness.isLost(environment.getMonotonicNanos());
  }

  boolean hasAnsweredRecently() {
    return liveness.hasAnsweredRecently(environment.getMonotonicNanos());
  }

  FillToken getLatestToken() {
    return latestToken;
  }

  /** Sends {@code batch} with this replica's shard, and passes the outcome to a handler. */
  void sendBatch(
      EntryBatch.Builder batch,
      Consumer<EntryBatchResponse> responseHandler,
      Consumer<PhasegateException> failureHandler) {
    if (sentBatchCount.get() - lastAnsweredBatchNumber.get() >= MAX_LAG_BATCH_COUNT) {
      lagging.set(true);
    }
    if (lagging.get()) {
      deferWrites(batch.getCommandsList()).forEach(this::sendDeferredBatch);
      failureHandler.accept(
          PhasegateException.createUnknownOutcome(
              ErrorCode.TIMEOUT,
              "cache shard=" + shard + " is behind by batchCount=" + MAX_LAG_BATCH_COUNT));
      return;
    }
    liveness.recordRequest(environment.getMonotonicNanos());
    long batchNumber = sentBatchCount.incrementAndGet();
    unansweredBatchCount.incrementAndGet();
    store
        .runBatch(batch.setShard(shard).build())
        .whenComplete(
            (response, error) -> {
              recordOutcome(batchNumber, response, error);
              if (unansweredBatchCount.decrementAndGet() == 0 && error == null) {
                setOverdue(false);
              }
              if (error == null) {
                responseHandler.accept(response);
              } else {
                failureHandler.accept(PhasegateException.from(error));
              }
            });
  }

  /** Returns the batches to send: each full one, and a probe if one is due. */
  private synchronized List<EntryBatch> deferWrites(List<EntryCommand> commands) {
    List<EntryBatch> batches = new ArrayList<>();
    for (EntryCommand command : commands) {
      if (command.getKind() != EntryCommand.Kind.READ
          && command.getKind() != EntryCommand.Kind.RESERVE
          && command.getKind() != EntryCommand.Kind.FILL) {
        if (deferredWrites.addCommands(command).getCommandsCount()
            == CacheStore.MAX_COMMAND_COUNT) {
          batches.add(takeDeferredWrites());
        }
      }
    }
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      lastProbeNanos = nowNanos;
      batches.add(takeDeferredWrites());
    }
    return batches;
  }

  private synchronized EntryBatch takeDeferredWrites() {
    EntryBatch batch = deferredWrites.setShard(shard).build();
    deferredWrites.clearCommands();
    return batch;
  }

  private void sendDeferredBatch(EntryBatch batch) {
    liveness.recordRequest(environment.getMonotonicNanos());
    long batchNumber = sentBatchCount.get();
    store
        .runBatch(batch)
        .whenComplete((response, error) -> recordOutcome(batchNumber, response, error));
  }

  /** An external store reports the failure of its connection in each reply. */
  private void updateLiveness(@Nullable EntryBatchResponse response, @Nullable Throwable error) {
    long nowNanos = environment.getMonotonicNanos();
    if (error != null) {
      liveness.recordFailure(PhasegateException.from(error).getCode(), nowNanos);
    } else if (response != null
        && response.getRepliesCount() > 0
        && response.getReplies(0).hasFailure()
        && !response.getReplies(0).getFailure().hasFence()) {
      liveness.recordFailure(response.getReplies(0).getFailure().getCode(), nowNanos);
    } else {
      liveness.recordAnswer(nowNanos);
    }
  }

  private void recordOutcome(
      long batchNumber, @Nullable EntryBatchResponse response, @Nullable Throwable error) {
    updateLiveness(response, error);
    if (response != null && response.hasToken()) {
      latestToken = response.getToken();
    }
    boolean answered = error == null || PhasegateException.from(error).getFailure().hasFence();

    if (answered
        && lastAnsweredBatchNumber.accumulateAndGet(batchNumber, Math::max) == sentBatchCount.get()
        && lagging.getAndSet(false)) {
      sendDeferredBatch(takeDeferredWrites());
    }
  }
}
