package io.phasegate.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Calls the leader of one replica group, and repeats the unchanged request after each retryable
 * failure. Requests must therefore be idempotent or deduplicated. Thread-safe.
 */
public final class LeaderClient {
  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long BULK_BACKOFF_MILLIS = 500;
  private static final int MAX_OVERLOADED_ATTEMPTS = 4;

  private final Environment environment;
  private final List<NodeConfig> replicas;
  private final List<RpcChannel> channels;
  private final AtomicInteger leaderIndex = new AtomicInteger();

  public LeaderClient(Environment environment, ChannelPool channelPool, List<NodeConfig> replicas) {
    this.environment = environment;
    this.replicas = List.copyOf(replicas);
    this.channels = replicas.stream().map(node -> channelPool.getChannel(node.address())).toList();
  }

  /**
   * Calls {@code method} until it succeeds, is refused for good, or {@code totalTimeout} passes. A
   * failure has an unknown outcome if any attempt had one.
   *
   * @param attemptTimeout how long to wait for a silent replica before trying another; doubles
   *     after every second timeout, so that a slow leader can still answer
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration attemptTimeout, Duration totalTimeout) {
    Call<Q, R> call = new Call<>(method, request, attemptTimeout, totalTimeout);
    call.sendAttempt();
    return call.result;
  }

  private void selectNextReplica(int failedIndex, String leaderNodeId) {
    int nextIndex =
        IntStream.range(0, replicas.size())
            .filter(index -> replicas.get(index).id().equals(leaderNodeId))
            .findFirst()
            .orElse((failedIndex + 1) % replicas.size());
    leaderIndex.compareAndSet(failedIndex, nextIndex);
  }

  private final class Call<Q extends MessageLite, R extends MessageLite> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final long deadlineNanos;
    private long attemptTimeoutNanos;
    private int failureCount;
    private int timeoutCount;
    private int overloadedCount;
    private boolean outcomeUnknown;

    Call(RpcMethod<Q, R> method, Q request, Duration attemptTimeout, Duration totalTimeout) {
      this.method = method;
      this.request = request;
      this.attemptTimeoutNanos = attemptTimeout.toNanos();
      this.deadlineNanos = environment.getMonotonicNanos() + totalTimeout.toNanos();
    }

    void sendAttempt() {
      int index = leaderIndex.get();
      Duration timeout = Duration.ofNanos(Math.min(attemptTimeoutNanos, getRemainingNanos()));
      channels
          .get(index)
          .call(method, request, timeout)
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  result.complete(response);
                } else {
                  handleFailure(index, PhasegateException.from(error));
                }
              });
    }

    private long getRemainingNanos() {
      return Math.max(0, deadlineNanos - environment.getMonotonicNanos());
    }

    private Duration computeBackoff(ErrorCode code) {
      if (code == ErrorCode.OVERLOADED && method.priority() == Priority.BACKGROUND) {
        // A node receives a whole batch before refusing it, so quick retries would take all its
        // CPU.
        long minMillis = BULK_BACKOFF_MILLIS << overloadedCount;
        return Duration.ofMillis(
            minMillis + Math.floorMod(environment.nextRandomLong(), minMillis));
      }
      return Duration.ofMillis(
          Math.min(MAX_BACKOFF_MILLIS, (1L << Math.min(failureCount++, 8)) - 1));
    }

    private void handleFailure(int index, PhasegateException failure) {
      outcomeUnknown |= failure.isOutcomeUnknown();
      switch (failure.getCode()) {
        case NOT_LEADER, UNAVAILABLE, TIMEOUT ->
            selectNextReplica(index, failure.getFailure().getLeaderNodeId());
        case OVERLOADED -> overloadedCount++;
        default -> {}
      }
      if (failure.getCode() == ErrorCode.TIMEOUT && ++timeoutCount % 2 == 0) {
        attemptTimeoutNanos *= 2;
      }
      Duration backoff = computeBackoff(failure.getCode());
      if (!failure.isRetryable()
          || overloadedCount >= MAX_OVERLOADED_ATTEMPTS
          || getRemainingNanos() <= backoff.toNanos()) {
        result.completeExceptionally(outcomeUnknown ? failure.withUnknownOutcome() : failure);
      } else {
        environment.schedule(backoff, this::sendAttempt);
      }
    }
  }
}
