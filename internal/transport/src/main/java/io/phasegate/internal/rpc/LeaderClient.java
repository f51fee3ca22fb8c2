package io.phasegate.internal.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.LeaderLocator.Confirmation;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the leader of one replica group. It may repeat the unchanged request, so requests must be
 * idempotent or deduplicated. Thread-safe.
 *
 * <p>A slow response alone never repeats a request, because each copy would make a busy leader
 * slower. An overdue call probes the replicas instead. It is repeated after a retryable failure, if
 * another replica leads, or if the leader is idle and so has not received it. Earlier attempts stay
 * open, and the first response completes the call.
 */
public final class LeaderClient {
  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long BULK_BACKOFF_MILLIS = 500;
  private static final int MAX_OVERLOADED_ATTEMPTS = 4;
  private static final Duration MIN_CONCLUSIVE_ATTEMPT = Duration.ofSeconds(1);

  private final Environment environment;
  private final Function<List<NodeConfig>, LeaderLocator> locatorFactory;
  private final CallMonitor<Call<?, ?>> monitor;
  private volatile LeaderLocator locator;

  /** Creates a client of the only group of {@code replicas}, such as the coordinator. */
  public LeaderClient(Environment environment, ChannelPool channelPool, List<NodeConfig> replicas) {
    this(environment, channelPool, 0, replicas, /* fetcher= */ null);
  }

  /** Creates a client that uses {@code fetcher} whenever {@code replicas} seem outdated. */
  public LeaderClient(
      Environment environment,
      ChannelPool channelPool,
      int groupId,
      List<NodeConfig> replicas,
      @Nullable PlacementFetcher fetcher) {
    this.environment = environment;
    this.locatorFactory =
        nodes ->
            new LeaderLocator(environment, channelPool, groupId, nodes, fetcher, this::resendCalls);
    this.locator = locatorFactory.apply(replicas);
    this.monitor = new CallMonitor<>(environment, () -> locator.probeReplicas());
  }

  /** Continues with the result of {@code replicas}, also for the calls in progress. */
  public void updateReplicas(Supplier<List<NodeConfig>> replicas) {
    synchronized (this) {
      List<NodeConfig> nodes = replicas.get();
      if (locator.hasReplicas(nodes)) {
        return;
      }
      LeaderLocator successor = locatorFactory.apply(nodes);
      successor.inheritLeader(locator);
      locator = successor;
    }
    if (!monitor.listCalls().isEmpty()) {
      locator.probeReplicas();
    }
  }

  /**
   * Calls {@code method} until it succeeds, is refused for good, or {@code totalTimeout} passes. A
   * failure has an unknown outcome if any attempt had one or is still open.
   *
   * @param probeDelay how long the call waits for a response before it probes the replicas
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration probeDelay, Duration totalTimeout) {
    long nowNanos = environment.getMonotonicNanos();
    Call<Q, R> call = new Call<>(method, request, nowNanos, probeDelay, totalTimeout);
    monitor.addCall(call);
    call.sendAttempt(nowNanos);
    return call.result;
  }

  private void resendCalls(Confirmation confirmation) {
    for (Call<?, ?> call : monitor.listCalls()) {
      if (call.supersedeAttempt(confirmation)) {
        call.resendRequest();
      }
    }
  }

  private final class Call<Q extends MessageLite, R extends MessageLite> extends CallMonitor.Entry {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final long deadlineNanos;

    /** The route of the latest attempt, or null between attempts. */
    private @Nullable LeaderRoute attemptRoute;

    private long attemptNanos;
    private int attemptCount;
    private long resendDelayNanos;
    private int lostAttemptCount;
    private int failureCount;
    private int overloadedCount;
    private boolean outcomeUnknown;
    private @Nullable PhasegateException previousFailure;

    Call(
        RpcMethod<Q, R> method,
        Q request,
        long nowNanos,
        Duration probeDelay,
        Duration totalTimeout) {
      super(nowNanos, probeDelay);
      this.method = method;
      this.request = request;
      this.resendDelayNanos = probeDelay.toNanos();
      this.deadlineNanos = nowNanos + totalTimeout.toNanos();
    }

    void sendAttempt(long nowNanos) {
      LeaderRoute route = locator.selectRoute(method);
      int attemptNumber = beginAttempt(route, nowNanos);
      route
          .call(method, request, Duration.ofNanos(Math.max(0, deadlineNanos - nowNanos)))
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  route.recordResponse();
                  monitor.removeCall(this);
                  result.complete(response);
                } else if (endAttempt(attemptNumber)) {
                  handleFailure(route, PhasegateException.from(error));
                }
              });
    }

    void resendRequest() {
      if (result.isDone()) {
        monitor.removeCall(this);
      } else {
        sendAttempt(environment.getMonotonicNanos());
      }
    }

    private synchronized int beginAttempt(LeaderRoute route, long nowNanos) {
      attemptRoute = route;
      attemptNanos = nowNanos;
      return ++attemptCount;
    }

    /** Returns false if the attempt was superseded, so that its failure no longer matters. */
    private synchronized boolean endAttempt(int attemptNumber) {
      if (attemptRoute == null || attemptNumber != attemptCount) {
        return false;
      }
      attemptRoute = null;
      return true;
    }

    /** Returns true if the leader will not answer the latest attempt; the caller then resends. */
    synchronized boolean supersedeAttempt(Confirmation confirmation) {
      LeaderRoute route = attemptRoute;
      if (route == null) {
        return false;
      }
      if (route.target.equals(confirmation.route().target)) {
        boolean isLost =
            route.equals(confirmation.route())
                ? confirmation.isIdle()
                : LeaderMethods.isForwardable(method);
        if (!isLost || confirmation.probeNanos() - attemptNanos < resendDelayNanos) {
          return false;
        }
        // A leader counts as idle while it runs a scan, so the copies must become rarer.
        if (method.priority() == Priority.BACKGROUND && ++lostAttemptCount % 2 == 0) {
          resendDelayNanos *= 2;
        }
      }
      attemptRoute = null;
      outcomeUnknown = true;
      return true;
    }

    /** Runs between attempts, when no other thread uses the call's counters. */
    private void handleFailure(LeaderRoute route, PhasegateException failure) {
      locator.handleFailure(route, failure);
      outcomeUnknown |= failure.isOutcomeUnknown();
      if (isAtCapacity(failure.getCode())) {
        overloadedCount++;
      }
      Duration backoff = computeBackoff(failure.getCode());
      if (!failure.isRetryable()
          || overloadedCount >= getMaxOverloadedAttempts()
          || deadlineNanos - environment.getMonotonicNanos() <= backoff.toNanos()) {
        monitor.removeCall(this);
        PhasegateException cause = selectCause(failure);
        result.completeExceptionally(outcomeUnknown ? cause.withUnknownOutcome() : cause);
      } else {
        if (previousFailure == null || !isRedirect(failure)) {
          previousFailure = failure;
        }
        environment.schedule(backoff, this::resendRequest);
      }
    }

    /**
     * A follower's redirect, or the timeout of an attempt that began just before the deadline,
     * would hide the real cause.
     */
    private synchronized PhasegateException selectCause(PhasegateException lastFailure) {
      boolean isInconclusive =
          isRedirect(lastFailure)
              || (lastFailure.getCode() == ErrorCode.TIMEOUT
                  && deadlineNanos - attemptNanos < MIN_CONCLUSIVE_ATTEMPT.toNanos());
      return previousFailure != null && isInconclusive ? previousFailure : lastFailure;
    }

    private static boolean isAtCapacity(ErrorCode code) {
      return code == ErrorCode.OVERLOADED || code == ErrorCode.DISK_FULL;
    }

    private static boolean isRedirect(PhasegateException failure) {
      return !failure.getFailure().getLeaderNodeId().isEmpty();
    }

    /** Retries of application requests would multiply the load on a node that is refusing it. */
    private int getMaxOverloadedAttempts() {
      return method.priority() == Priority.FOREGROUND ? 1 : MAX_OVERLOADED_ATTEMPTS;
    }

    private Duration computeBackoff(ErrorCode code) {
      if (isAtCapacity(code) && method.priority() == Priority.BACKGROUND) {
        // A node receives a whole batch before refusing it, so quick retries would use all its CPU.
        long minMillis = BULK_BACKOFF_MILLIS << overloadedCount;
        return Duration.ofMillis(
            minMillis + Math.floorMod(environment.nextRandomLong(), minMillis));
      }
      return Duration.ofMillis(
          Math.min(MAX_BACKOFF_MILLIS, (1L << Math.min(failureCount++, 8)) - 1));
    }
  }
}
