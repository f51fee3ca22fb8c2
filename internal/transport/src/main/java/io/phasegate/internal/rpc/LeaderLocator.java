package io.phasegate.internal.rpc;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.LeaderProbeRequest;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the route to one group's leader, from refusals and from probes. Thread-safe. */
final class LeaderLocator {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final long DIRECT_PROBE_INTERVAL_NANOS = 1_000_000_000;

  /**
   * A leader's response to the probe that was sent at {@code probeNanos}.
   *
   * @param isIdle whether the leader had no command waiting for its commit
   */
  record Confirmation(LeaderRoute route, long probeNanos, boolean isIdle) {}

  private final Environment environment;
  private final LeaderProbeRequest probeRequest;
  private final List<NodeConfig> replicas;
  private final List<String> nodeIds;
  private final @Nullable PlacementFetcher fetcher;
  private final Consumer<Confirmation> confirmationListener;

  /** By the index of the target, then by that of the replica that the client connects to. */
  private final LeaderRoute[][] routes;

  private final AtomicReference<LeaderRoute> currentRoute;
  private volatile long lastDirectProbeNanos;

  LeaderLocator(
      Environment environment,
      ChannelPool channelPool,
      int groupId,
      List<NodeConfig> replicas,
      @Nullable PlacementFetcher fetcher,
      Consumer<Confirmation> confirmationListener) {
    this.environment = environment;
    this.probeRequest = LeaderProbeRequest.newBuilder().setGroupId(groupId).build();
    this.nodeIds = replicas.stream().map(NodeConfig::id).toList();
    this.replicas = replicas;
    this.fetcher = fetcher;
    this.confirmationListener = confirmationListener;
    this.routes = new LeaderRoute[replicas.size()][replicas.size()];
    long nowNanos = environment.getMonotonicNanos();
    for (int entryIndex = 0; entryIndex < replicas.size(); entryIndex++) {
      RpcChannel channel = channelPool.getChannel(replicas.get(entryIndex).address());
      for (int index = 0; index < replicas.size(); index++) {
        routes[index][entryIndex] =
            new LeaderRoute(index, replicas.get(index), channel, index == entryIndex, nowNanos);
      }
    }
    this.currentRoute = new AtomicReference<>(routes[0][0]);
    this.lastDirectProbeNanos = nowNanos;
  }

  boolean hasReplicas(List<NodeConfig> expected) {
    return replicas.equals(expected);
  }

  /** Starts at the leader that {@code previous} has found, if that is still a replica. */
  void inheritLeader(LeaderLocator previous) {
    currentRoute.set(
        getDirectRoute(Math.max(0, nodeIds.indexOf(previous.getCurrentRoute().target.id()))));
  }

  /** Returns the route for the next attempt of {@code method}. */
  LeaderRoute selectRoute(RpcMethod<?, ?> method) {
    LeaderRoute route = getCurrentRoute();
    if (route.isDirect) {
      return route;
    }
    LeaderRoute directRoute = getDirectRoute(route.targetIndex);
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastDirectProbeNanos >= DIRECT_PROBE_INTERVAL_NANOS) {
      // Forwarding ends when this probe succeeds.
      lastDirectProbeNanos = nowNanos;
      probeRoute(directRoute);
    }
    return LeaderMethods.isForwardable(method) ? route : directRoute;
  }

  /** Moves to the hinted or the next replica, if {@code failure} rules out the current route. */
  void handleFailure(LeaderRoute route, PhasegateException failure) {
    recordRefusal(route, failure);
    if (failure.getCode() == ErrorCode.NOT_LEADER || failure.getCode() == ErrorCode.UNAVAILABLE) {
      int leaderIndex = findLeaderIndex(failure);
      currentRoute.compareAndSet(
          route,
          getDirectRoute(leaderIndex >= 0 ? leaderIndex : (route.targetIndex + 1) % routes.length));
    } else if (failure.getCode() == ErrorCode.TIMEOUT) {
      probeReplicas();
    }
  }

  /** Asks each replica whether it leads, unless it has just been asked. */
  void probeReplicas() {
    probeRoute(getCurrentRoute());
    for (int index = 0; index < routes.length; index++) {
      probeRoute(getDirectRoute(index));
    }
    long nowNanos = environment.getMonotonicNanos();
    if (fetcher != null
        && IntStream.range(0, routes.length)
            .allMatch(index -> getDirectRoute(index).isSilent(nowNanos))) {
      fetcher.searchCluster();
    }
  }

  private void probeRoute(LeaderRoute route) {
    long probeNanos = environment.getMonotonicNanos();
    if (!route.tryStartProbe(probeNanos)) {
      return;
    }
    route
        .call(LeaderMethods.PROBE, probeRequest, PROBE_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              route.finishProbe();
              if (error == null) {
                applyRoute(new Confirmation(route, probeNanos, !response.getHasPendingCommands()));
              } else {
                handleProbeFailure(route, PhasegateException.from(error));
              }
            });
  }

  private void applyRoute(Confirmation confirmation) {
    LeaderRoute route = confirmation.route();
    LeaderRoute current = getCurrentRoute();
    route.recordResponse();
    if (route.isDirect
        || route.equals(current)
        || route.targetIndex != current.targetIndex
        || current.isSilent(environment.getMonotonicNanos())) {
      currentRoute.set(route);
      confirmationListener.accept(confirmation);
    }
  }

  private void handleProbeFailure(LeaderRoute route, PhasegateException failure) {
    recordRefusal(route, failure);
    int leaderIndex = findLeaderIndex(failure);
    if (route.isDirect
        && leaderIndex >= 0
        && getDirectRoute(leaderIndex).isSilent(environment.getMonotonicNanos())) {
      probeRoute(routes[leaderIndex][route.targetIndex]);
      // The leader may have another address.
      queryPlacement(route);
    }
  }

  /**
   * A replica that knows no leader counts as silent. If the others name it as their leader, its
   * address is that of a replaced machine, and only they reach the successor.
   */
  private void recordRefusal(LeaderRoute route, PhasegateException failure) {
    boolean knowsNoLeader =
        failure.getCode() == ErrorCode.NOT_LEADER && findLeaderIndex(failure) < 0;
    if (failure.getCode() != ErrorCode.UNAVAILABLE
        && failure.getCode() != ErrorCode.TIMEOUT
        && !knowsNoLeader) {
      route.recordResponse();
    }
    if (knowsNoLeader) {
      // The node may have lost its slot, or have named a leader that has gained one.
      queryPlacement(route);
    }
  }

  private void queryPlacement(LeaderRoute route) {
    if (fetcher != null) {
      fetcher.queryReplica(route.channel);
    }
  }

  /** Returns the index of the leader that {@code failure} names, or a negative value. */
  private int findLeaderIndex(PhasegateException failure) {
    return nodeIds.indexOf(failure.getFailure().getLeaderNodeId());
  }

  private LeaderRoute getCurrentRoute() {
    return Objects.requireNonNull(currentRoute.get());
  }

  private LeaderRoute getDirectRoute(int index) {
    return routes[index][index];
  }
}
