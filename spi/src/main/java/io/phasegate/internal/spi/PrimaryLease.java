package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A process's newest grants, and its lease on them. The lease starts when the process sends a call
 * that a shard of the lease store accepts at its epoch. The coordinator ends a grant only {@link
 * #EXPIRY_WAIT} after every such shard has the seal, so no lease outlasts its grant. Thread-safe.
 */
public final class PrimaryLease {
  public static final Duration DURATION = Duration.ofSeconds(2);

  /** Allows the coordinator's clock to run 10% faster than a client's. */
  public static final Duration EXPIRY_WAIT = Duration.ofMillis(2_200);

  static final Duration RENEWAL_AGE = Duration.ofMillis(500);

  /** A renewal that is pending for this long is repeated on the next shard. */
  private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(200);

  /** A process without a session learns of a seal's end only from a shard. */
  static final Duration SEALED_POLL_INTERVAL = Duration.ofMillis(50);

  /** The monotonic clock stops while a machine is suspended, and the wall clock can jump. */
  private record Start(long monotonicNanos, long wallClockMillis) {
    static Start readClocks(Environment environment) {
      return new Start(environment.getMonotonicNanos(), environment.getWallClockMillis());
    }

    boolean isWithin(Duration duration, Environment environment) {
      return environment.getMonotonicNanos() - monotonicNanos < duration.toNanos()
          && Math.abs(environment.getWallClockMillis() - wallClockMillis) < duration.toMillis();
    }
  }

  private record LeaseStore(
      int shardCount, Function<CheckFenceRequest, CompletableFuture<?>> fenceCheck) {}

  private final Environment environment;
  private final Runnable grantListener;
  private volatile @Nullable LeaseStore leaseStore;
  private volatile FleetState state = FleetState.getDefaultInstance();
  private volatile @Nullable Start leaseStart;
  private CompletableFuture<Void> nextRenewal = new CompletableFuture<>();
  private long lastAttemptNanos;
  private final Set<Integer> pendingShards = new HashSet<>();

  /** The shard that renews, until it is silent or fails. */
  private volatile int preferredShard;

  /** {@code grantListener} runs after each adopted change of a grant. */
  public PrimaryLease(Environment environment, Runnable grantListener) {
    this.environment = environment;
    this.grantListener = grantListener;
    this.lastAttemptNanos = environment.getMonotonicNanos() - ATTEMPT_INTERVAL.toNanos();
  }

  /** Returns the kind of the store whose fence renews leases, or throws INVALID_ARGUMENT. */
  public static StoreKind selectLeaseStore(Set<StoreKind> kinds) {
    return Stream.of(StoreKind.TABLE, StoreKind.QUEUE)
        .filter(kinds::contains)
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a cache on primaries with replicas needs a table or a queue, whose fence renews its leases"));
  }

  public static PrimaryGrant getGrant(FleetState state, int group) {
    return state
        .getCacheReplicaMap()
        .getPrimaryGrantsOrDefault(group, PrimaryGrant.getDefaultInstance());
  }

  public static CheckFenceRequest createFenceCheck(FleetState state, int shard) {
    return CheckFenceRequest.newBuilder()
        .setShard(shard)
        .setHeader(
            RequestHeader.newBuilder()
                .setEpoch(state.getEpoch())
                .setClusterId(state.getCluster().getId()))
        .build();
  }

  /** {@code fenceCheck} is {@code FencedStore.checkFence} of the store that renews leases. */
  public void setLeaseStore(
      int shardCount, Function<CheckFenceRequest, CompletableFuture<?>> fenceCheck) {
    preferredShard = Math.floorMod(environment.nextRandomLong(), shardCount);
    leaseStore = new LeaseStore(shardCount, fenceCheck);
  }

  public FleetState getState() {
    return state;
  }

  /**
   * Like {@link #getState}, but a process without a session first reads the state from a shard.
   * That call also opens the connection, and has only the lease store's own timeout.
   */
  public CompletableFuture<FleetState> loadState() {
    FleetState current = state;
    return current.getEpoch() > 0
        ? CompletableFuture.completedFuture(current)
        : renewLease(preferredShard);
  }

  /** Ignores a state that is not newer than the present one. */
  public void adoptState(FleetState next) {
    CacheReplicaMap previousMap;
    synchronized (this) {
      if (next.getEpoch() <= state.getEpoch()) {
        return;
      }
      previousMap = state.getCacheReplicaMap();
      state = next;
    }
    if (!previousMap.equals(next.getCacheReplicaMap())) {
      grantListener.run();
    }
  }

  /** Returns whether no other server can have answered for {@code group} since {@code grant}. */
  boolean coversGrant(int group, PrimaryGrant grant) {
    // A renewal follows the adoption of its state, so the lease is read first.
    if (!isYoungerThan(DURATION)) {
      return false;
    }
    PrimaryGrant current = getGrant(state, group);
    return current.getMode() == PrimaryGrant.Mode.ACTIVE
        && current.getGrantEpoch() == grant.getGrantEpoch();
  }

  private boolean isYoungerThan(Duration age) {
    Start start = leaseStart;
    return start != null && start.isWithin(age, environment);
  }

  /**
   * Also finds newer grants while the coordinator is unreachable. An idle process sends nothing.
   */
  void renewIfDue() {
    if (!isYoungerThan(RENEWAL_AGE)) {
      startRenewal(ATTEMPT_INTERVAL);
    }
  }

  /** Renews more often than {@link #renewIfDue}, for a row write that waits in a seal. */
  void pollGrants() {
    startRenewal(SEALED_POLL_INTERVAL);
  }

  private void startRenewal(Duration minInterval) {
    reserveShard(minInterval)
        .ifPresent(shard -> renewLease(shard).whenComplete((unused, error) -> releaseShard(shard)));
  }

  /** Returns a shard with no pending renewal, unless one began within {@code minInterval}. */
  private synchronized OptionalInt reserveShard(Duration minInterval) {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastAttemptNanos < minInterval.toNanos()
        || pendingShards.size() == getLeaseStore().shardCount()) {
      return OptionalInt.empty();
    }
    lastAttemptNanos = nowNanos;
    while (!pendingShards.add(preferredShard)) {
      avoidShard(preferredShard);
    }
    return OptionalInt.of(preferredShard);
  }

  private synchronized void releaseShard(int shard) {
    pendingShards.remove(shard);
  }

  private synchronized void avoidShard(int shard) {
    if (preferredShard == shard) {
      preferredShard = (shard + 1) % getLeaseStore().shardCount();
    }
  }

  /** Completes once the lease is valid, or else after {@link #RENEWAL_AGE}. */
  CompletableFuture<Void> awaitRenewal() {
    CompletableFuture<Void> renewal;
    synchronized (this) {
      if (isYoungerThan(DURATION)) {
        return CompletableFuture.allOf();
      }
      renewal = nextRenewal;
    }
    renewIfDue();
    return Futures.createDelay(environment, RENEWAL_AGE)
        .applyToEither(renewal, Function.identity());
  }

  /**
   * Completes with a state whose epoch a shard has accepted after this call began. No later grant
   * was installed before that, so the state suits the invalidation of any earlier commit.
   */
  public CompletableFuture<FleetState> confirmState() {
    int shard = preferredShard;
    CompletableFuture<FleetState> confirmed = renewLease(shard);
    Cancellable timer =
        environment.schedule(
            DURATION,
            () -> {
              avoidShard(shard);
              confirmed.completeExceptionally(
                  new PhasegateException(
                      ErrorCode.TIMEOUT,
                      "no shard confirmed the grants of the cache within timeout=" + DURATION));
            });
    return confirmed.whenComplete((unused, error) -> timer.cancel());
  }

  private CompletableFuture<FleetState> renewLease(int shard) {
    LeaseStore store = getLeaseStore();
    FleetState sentState = state;
    Start start = Start.readClocks(environment);
    return store
        .fenceCheck()
        .apply(createFenceCheck(sentState, shard))
        .thenApply(
            unused -> {
              recordRenewal(start).complete(null);
              return sentState;
            })
        .exceptionallyCompose(
            error -> {
              PhasegateException failure = PhasegateException.from(error);
              if (failure.getCode() == ErrorCode.STALE_EPOCH
                  && failure.getFailure().getFence().getEpoch() > sentState.getEpoch()) {
                adoptState(failure.getFailure().getFence());
                return renewLease(shard);
              }
              avoidShard(shard);
              throw failure;
            });
  }

  /** Returns the future for which earlier calls wait. */
  private synchronized CompletableFuture<Void> recordRenewal(Start start) {
    Start previous = leaseStart;
    if (previous == null || start.monotonicNanos() - previous.monotonicNanos() >= 0) {
      leaseStart = start;
    }
    CompletableFuture<Void> renewal = nextRenewal;
    nextRenewal = new CompletableFuture<>();
    return renewal;
  }

  private LeaseStore getLeaseStore() {
    return Objects.requireNonNull(leaseStore, "the cache was opened without its lease store");
  }
}
