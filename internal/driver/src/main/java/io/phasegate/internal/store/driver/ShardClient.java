package io.phasegate.internal.store.driver;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.driver.protocol.DeduplicatedResponse;
import io.phasegate.internal.store.driver.protocol.HistoryPositionRequest;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Calls the leader of one table or queue shard. Thread-safe. */
final class ShardClient {
  private static final Duration FOREGROUND_PROBE_DELAY = Duration.ofMillis(300);
  private static final Duration BACKGROUND_PROBE_DELAY = Duration.ofSeconds(3);
  private static final Duration FOREGROUND_TOTAL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration BACKGROUND_TOTAL_TIMEOUT = Duration.ofSeconds(30);

  /** Keeps requests well inside the shard's history. Safety does not depend on this duration. */
  private static final Duration MAX_POSITION_AGE = Duration.ofSeconds(10);

  private record HistoryPosition(long position, long requestNanos) {}

  private final Environment environment;
  private final LeaderClient leader;
  private final int shard;
  private final long driverId;
  private final AtomicLong nextSequence = new AtomicLong();
  private volatile @Nullable HistoryPosition knownPosition;

  ShardClient(Environment environment, LeaderClient leader, int shard) {
    this.environment = environment;
    this.leader = leader;
    this.shard = shard;
    this.driverId = environment.nextRandomLong();
  }

  LeaderClient getLeader() {
    return leader;
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request) {
    if (method.priority() != Priority.BACKGROUND) {
      return leader.call(method, request, FOREGROUND_PROBE_DELAY, FOREGROUND_TOTAL_TIMEOUT);
    }
    return leader.call(method, request, BACKGROUND_PROBE_DELAY, BACKGROUND_TOTAL_TIMEOUT);
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration probeDelay) {
    return leader.call(method, request, probeDelay, FOREGROUND_TOTAL_TIMEOUT.plus(probeDelay));
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callDeduplicated(
      RpcMethod<Q, R> method, Q request) {
    return sendWithPosition(method, request)
        .exceptionallyCompose(
            error ->
                isPositionLost(PhasegateException.from(error))
                    ? sendWithPosition(method, request)
                    : CompletableFuture.failedFuture(error))
        .thenApply(
            response -> Messages.parseMessage(method.responseParser(), response.getResponse()));
  }

  private CompletableFuture<DeduplicatedResponse> sendWithPosition(
      RpcMethod<?, ?> method, MessageLite request) {
    return getHistoryPosition()
        .thenCompose(position -> sendWithRequestId(method, request, position));
  }

  /** Returns whether a recovered shard has refused the position, and no attempt can take effect. */
  private static boolean isPositionLost(PhasegateException failure) {
    return failure.getCode() == ErrorCode.HISTORY_EXPIRED && !failure.isOutcomeUnknown();
  }

  private CompletableFuture<Long> getHistoryPosition() {
    HistoryPosition known = knownPosition;
    if (known != null
        && environment.getMonotonicNanos() - known.requestNanos() < MAX_POSITION_AGE.toNanos()) {
      return CompletableFuture.completedFuture(known.position());
    }
    return callAndRecordPosition(
            Deduplication.GET_HISTORY_POSITION,
            HistoryPositionRequest.newBuilder().setShard(shard).build())
        .thenApply(DeduplicatedResponse::getHistoryPosition)
        .exceptionally(
            error -> {
              throw convertToRefusal(PhasegateException.from(error));
            });
  }

  private CompletableFuture<DeduplicatedResponse> sendWithRequestId(
      RpcMethod<?, ?> method, MessageLite request, long historyPosition) {
    DeduplicatedRequest wrapped =
        DeduplicatedRequest.newBuilder()
            .setHistoryPosition(historyPosition)
            .setDriverId(driverId)
            .setSequence(nextSequence.incrementAndGet())
            .setRequest(request.toByteString())
            .build();
    return callAndRecordPosition(Deduplication.wrapMethod(method), wrapped)
        .exceptionally(
            error -> {
              // The shard looks for an earlier attempt before it checks the fence, and the fence
              // only rises. So STALE_EPOCH proves that no attempt took effect, and that none will.
              PhasegateException failure = PhasegateException.from(error);
              if (failure.getCode() == ErrorCode.HISTORY_EXPIRED) {
                // A shard that was recovered from older state has a lower position.
                knownPosition = null;
              }
              throw failure.getCode() == ErrorCode.STALE_EPOCH
                  ? convertToRefusal(failure)
                  : failure;
            });
  }

  private <Q extends MessageLite> CompletableFuture<DeduplicatedResponse> callAndRecordPosition(
      RpcMethod<Q, DeduplicatedResponse> method, Q request) {
    long requestNanos = environment.getMonotonicNanos();
    return call(method, request)
        .thenApply(
            response -> {
              knownPosition = new HistoryPosition(response.getHistoryPosition(), requestNanos);
              return response;
            });
  }

  private static PhasegateException convertToRefusal(PhasegateException failure) {
    return new PhasegateException(
        failure.getFailure().toBuilder().setOutcomeUnknown(false).build(), failure.getCause());
  }
}
