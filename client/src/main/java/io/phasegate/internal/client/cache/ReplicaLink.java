package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FillToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private final List<EncodedCommand> deferredWrites = new ArrayList<>();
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

  /** Returns whether the next request will probably get no reply in time. */
  boolean isSuspected() {
    return overdue || lagging.get() || isLost();
  }

  boolean isLost() {
    return liveness.isLost(environment.getMonotonicNanos());
  }

  boolean hasAnsweredRecently() {
    return liveness.hasAnsweredRecently(environment.getMonotonicNanos());
  }

  long getAnswerNanos() {
    return liveness.getAnswerNanos();
  }

  FillToken getLatestToken() {
    return latestToken;
  }

  /** Sends {@code batch} with this replica's shard, and passes the outcome to a handler. */
  void sendBatch(
      List<EncodedCommand> batch,
      Consumer<BatchResponse> responseHandler,
      Consumer<PhasegateException> failureHandler) {
    if (sentBatchCount.get() - lastAnsweredBatchNumber.get() >= MAX_LAG_BATCH_COUNT) {
      lagging.set(true);
    }
    if (lagging.get()) {
      deferWrites(batch).forEach(this::sendDeferredBatch);
      failureHandler.accept(
          PhasegateException.createUnknownOutcome(
              ErrorCode.TIMEOUT,
              "cache shard=" + shard + " is behind by batchCount=" + MAX_LAG_BATCH_COUNT));
      return;
    }
    liveness.recordRequest(environment.getMonotonicNanos());
    long batchNumber = sentBatchCount.incrementAndGet();
    unansweredBatchCount.incrementAndGet();
    runBatch(batch)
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

  private CompletableFuture<BatchResponse> runBatch(List<EncodedCommand> batch) {
    int commandCount = batch.size();
    return store
        .runEncodedBatch(shard, EncodedCommand.encodeBatch(shard, batch))
        .thenApply(response -> BatchResponse.parseResponse(response.toByteArray(), commandCount));
  }

  /** Returns the batches to send: each full one, and a probe if one is due. */
  private synchronized List<List<EncodedCommand>> deferWrites(List<EncodedCommand> commands) {
    List<List<EncodedCommand>> batches = new ArrayList<>();
    for (EncodedCommand command : commands) {
      if (command.kind != EntryCommand.Kind.READ
          && command.kind != EntryCommand.Kind.RESERVE
          && command.kind != EntryCommand.Kind.ANNOUNCE
          && command.kind != EntryCommand.Kind.FILL) {
        deferredWrites.add(command);
        if (deferredWrites.size() == CacheStore.MAX_COMMAND_COUNT) {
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

  private synchronized List<EncodedCommand> takeDeferredWrites() {
    List<EncodedCommand> batch = List.copyOf(deferredWrites);
    deferredWrites.clear();
    return batch;
  }

  private void sendDeferredBatch(List<EncodedCommand> batch) {
    liveness.recordRequest(environment.getMonotonicNanos());
    long batchNumber = sentBatchCount.get();
    runBatch(batch).whenComplete((response, error) -> recordOutcome(batchNumber, response, error));
  }

  /** An external store reports the failure of its connection in each reply. */
  private void updateLiveness(@Nullable BatchResponse response, @Nullable Throwable error) {
    long nowNanos = environment.getMonotonicNanos();
    Failure firstFailure = response == null ? null : response.findFirstFailure();
    if (error != null) {
      liveness.recordFailure(PhasegateException.from(error).getCode(), nowNanos);
    } else if (firstFailure != null && !firstFailure.hasFence()) {
      liveness.recordFailure(firstFailure.getCode(), nowNanos);
    } else {
      liveness.recordAnswer(nowNanos);
    }
  }

  private void recordOutcome(
      long batchNumber, @Nullable BatchResponse response, @Nullable Throwable error) {
    updateLiveness(response, error);
    if (response != null && response.token != null) {
      latestToken = response.token;
    }
    boolean answered = error == null || PhasegateException.from(error).getFailure().hasFence();

    if (answered
        && lastAnsweredBatchNumber.accumulateAndGet(batchNumber, Math::max) == sentBatchCount.get()
        && lagging.getAndSet(false)) {
      sendDeferredBatch(takeDeferredWrites());
    }
  }
}
