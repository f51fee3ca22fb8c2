package io.phasegate.internal.relay;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * A store node as its relay sees it: the calls in progress, and whether it answers. Thread-safe.
 */
final class RelayTarget {
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(750).toNanos();

  private final Environment environment;
  private final StoreKind storeKind;
  private final RpcChannel channel;
  private final Map<Priority, Semaphore> permitsByPriority = new ConcurrentHashMap<>();
  private volatile boolean awaitingAnswer;

  /** The time of the latest answer, or of the first call after it. */
  private volatile long silenceStartNanos;

  RelayTarget(Environment environment, StoreKind storeKind, RpcChannel channel) {
    this.environment = environment;
    this.storeKind = storeKind;
    this.channel = channel;
  }

  /** Each priority has its own permits, so that a peer check passes a node's queued requests. */
  Semaphore getCallPermits(Priority priority) {
    return permitsByPriority.computeIfAbsent(
        priority, unused -> new Semaphore(RelayNode.MAX_PENDING_CALLS_PER_NODE));
  }

  CompletableFuture<Empty> call(RpcMethod<Empty, Empty> method, Empty request, Duration timeout) {
    if (!awaitingAnswer) {
      silenceStartNanos = environment.getMonotonicNanos();
      awaitingAnswer = true;
    }
    CompletableFuture<Empty> response = channel.call(method, request, timeout);
    response.whenComplete(
        (result, error) -> {
          if (error == null || PhasegateException.from(error).getCode() == ErrorCode.OVERLOADED) {
            silenceStartNanos = environment.getMonotonicNanos();
            awaitingAnswer = false;
          }
        });
    return response;
  }

  /**
   * Returns the code for a call that finds no permit. A cache client takes UNAVAILABLE for the loss
   * of the replica, and retries OVERLOADED. A table or queue client retries only UNAVAILABLE.
   */
  ErrorCode selectRefusalCode() {
    return storeKind == StoreKind.CACHE
            && environment.getMonotonicNanos() - silenceStartNanos < MAX_SILENCE_NANOS
        ? ErrorCode.OVERLOADED
        : ErrorCode.UNAVAILABLE;
  }
}
