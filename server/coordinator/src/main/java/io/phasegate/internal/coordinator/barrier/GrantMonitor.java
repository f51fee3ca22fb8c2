package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.coordinator.log.GrantChange;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.PrimaryGrant.Mode;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Observes the primary of one cache group, and commits what {@link GrantRules} decide. A new leader
 * repeats the observations and the wait for leases. Confined to the coordinator's loop.
 */
final class GrantMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrantMonitor.class);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /**
   * With the wait for leases, a row write then continues within 3 s. So it also limits a first
   * check, which opens the connection. A wrong seal is undone.
   */
  private static final Duration CHECK_TIMEOUT = Duration.ofMillis(300);

  private static final Duration ACTIVE_DISCOVERY_INTERVAL = Duration.ofMillis(400);
  private static final Duration URGENT_DISCOVERY_INTERVAL = Duration.ofMillis(100);

  /** One repeated call, of which at most one is pending. */
  private final class Poll {
    long startNanos = term.getNowNanos() - ACTIVE_DISCOVERY_INTERVAL.toNanos();
    boolean pending;

    boolean isOlderThan(Duration age) {
      return term.getNowNanos() - startNanos >= age.toNanos();
    }

    <T> void startIfDue(
        Duration interval,
        Supplier<CompletableFuture<T>> call,
        BiConsumer<@Nullable T, @Nullable Throwable> handler) {
      if (!pending && isOlderThan(interval)) {
        pending = true;
        startNanos = term.getNowNanos();
        call.get()
            .whenCompleteAsync(
                (result, error) -> {
                  pending = false;
                  handler.accept(result, error);
                },
                term);
      }
    }
  }

  /** What is known about one grant, or about the vacancy after it. */
  private final class Observations {
    final Poll check = new Poll();
    final Poll discovery = new Poll();
    boolean hasStartedInstallation;
    @Nullable String checkFailure;
    @Nullable Topology topology;
  }

  private final LeaderTerm term;
  private final CachePrimaries primaries;
  private final FenceSender fenceSender;
  private final int group;
  private PrimaryGrant grant = PrimaryGrant.getDefaultInstance();
  private Observations observations;

  /**
   * Shows that no shard was ahead of this leader's log. A restored leader would otherwise reuse a
   * lost epoch for a seal, which the shards ignore.
   */
  private final ShardBroadcast initialCheck;

  /**
   * Follows the fence of the present seal. A promoted database stores a fence while it is
   * suspended, but its former primary renews leases until it resumes.
   */
  private @Nullable ShardBroadcast sealCheck;

  /** The time at which {@link #sealCheck} has passed. */
  private OptionalLong sealStoredNanos = OptionalLong.empty();

  private boolean appending;

  private GrantMonitor(
      LeaderTerm term,
      CachePrimaries primaries,
      FenceSender fenceSender,
      ShardBroadcast initialCheck,
      int group) {
    this.initialCheck = initialCheck;
    this.term = term;
    this.primaries = primaries;
    this.fenceSender = fenceSender;
    this.group = group;
    this.observations = new Observations();
  }

  /** Monitors each group until {@code term} ends, if {@code cache} runs on primaries. */
  static void startMonitors(LeaderTerm term, CacheStore cache, FenceSender fenceSender) {
    cache
        .findPrimaries()
        .ifPresent(
            primaries -> {
              ShardBroadcast initialCheck = fenceSender.createLeaseStoreCheck();
              initialCheck.start(() -> {});
              for (int group = 0; group < cache.getShardCount(); group++) {
                new GrantMonitor(term, primaries, fenceSender, initialCheck, group).runTick();
              }
            });
  }

  private void runTick() {
    term.schedule(TICK_INTERVAL, this::runTick);
    adoptCommittedGrant();
    pollServers(observations);
    boolean isFenceStored = grant.getChangeEpoch() <= fenceSender.getLeaseStoreEpoch();
    if (grant.getChangeEpoch() > fenceSender.getMinRenewableEpoch()) {
      // The end of the wait for adoption is otherwise noticed a whole tick of the leader later.
      if (term.getState().getSteps().getFence().getEpoch() < grant.getChangeEpoch()) {
        term.requestEvaluation();
      }
    } else if (grant.getMode() == Mode.SEALED && sealCheck == null) {
      sealCheck = fenceSender.createLeaseStoreCheck();
      sealCheck.start(() -> sealStoredNanos = OptionalLong.of(term.getNowNanos()));
    } else if (grant.getMode() == Mode.ACTIVE
        && isFenceStored
        && !observations.hasStartedInstallation) {
      observations.hasStartedInstallation = true;
      fenceSender.restoreCacheFence(group);
    }
    // A vacancy answers reads and deletes, but a grant that waits for its installation does not.
    boolean keepsVacancy = grant.getMode() == Mode.VACANT && !isFenceStored;
    if (!appending && initialCheck.hasQuorum() && !keepsVacancy) {
      new GrantRules(grant, findFailure(), observations.topology, haveLeasesEnded())
          .decideChange()
          .ifPresent(this::appendChange);
    }
  }

  private void adoptCommittedGrant() {
    FleetState committed = term.getState().getSteps().getCommittedState();
    primaries.getLease().adoptState(committed);
    PrimaryGrant previous = grant;
    grant = PrimaryLease.getGrant(committed, group);
    if (grant.getChangeEpoch() != previous.getChangeEpoch()) {
      if (sealCheck != null) {
        sealCheck.cancel();
        sealCheck = null;
      }
      sealStoredNanos = OptionalLong.empty();
      if (grant.getGrantEpoch() != previous.getGrantEpoch() || grant.getMode() == Mode.VACANT) {
        observations = new Observations();
        // A new leader undoes a seal only once the server has answered.
        observations.checkFailure = grant.getMode() == Mode.SEALED ? "it is not checked" : null;
      }
    }
  }

  private void pollServers(Observations current) {
    if (grant.getMode() != Mode.VACANT) {
      current.check.startIfDue(
          CHECK_INTERVAL,
          () -> primaries.checkGrantedServer(group, grant),
          (unused, error) ->
              current.checkFailure =
                  error == null ? null : PhasegateException.from(error).getFailure().getMessage());
    }
    current.discovery.startIfDue(
        grant.getMode() == Mode.ACTIVE ? ACTIVE_DISCOVERY_INTERVAL : URGENT_DISCOVERY_INTERVAL,
        () -> primaries.discoverTopology(group, grant),
        (topology, error) -> current.topology = topology);
  }

  private @Nullable String findFailure() {
    return observations.check.pending && observations.check.isOlderThan(CHECK_TIMEOUT)
        ? "it has not answered within timeoutMillis=" + CHECK_TIMEOUT.toMillis()
        : observations.checkFailure;
  }

  private boolean haveLeasesEnded() {
    return sealStoredNanos.isPresent()
        && term.getNowNanos() - sealStoredNanos.getAsLong() >= PrimaryLease.EXPIRY_WAIT.toNanos();
  }

  private void appendChange(GrantChange.Builder change) {
    LOGGER.info(
        "Changing cache group={} to mode={} with address={}: {}",
        group + 1,
        change.getGrant().getMode(),
        change.getGrant().getAddress(),
        change.getReason());
    appending = true;
    term.appendCommand(LogCommand.newBuilder().setGrantChange(change.setGroup(group)))
        .whenComplete(
            (result, error) -> {
              appending = false;
              term.requestEvaluation();
            });
  }
}
