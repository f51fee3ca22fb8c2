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
  private final List<String> nodeIds;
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
      Consumer<Confirmation> confirmationListener) {
    this.environment = environment;
    this.probeRequest = LeaderProbeRequest.newBuilder().setGroupId(groupId).build();
    this.nodeIds = replicas.stream().map(NodeConfig::id).toList();
    this.confirmationListener = confirmationListener;
    this.routes = new LeaderRoute[replicas.size()][replicas.size()];
    long nowNanos = environment.getMonotonicNanos();
    for (int entryIndex = 0; entryIndex < replicas.size(); entryIndex++) {
      RpcChannel channel = channelPool.getChannel(replicas.get(entryIndex).address());
      for (int index = 0; index < replicas.size(); index++) {
        routes[index][entryIndex] =
            new LeaderRoute(index, nodeIds.get(index), channel, index == entryIndex, nowNanos);
      }
    }
    this.currentRoute = new AtomicReference<>(routes[0][0]);
    this.lastDirectProbeNanos = nowNanos;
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
    }
  }

  private static void recordRefusal(LeaderRoute route, PhasegateException failure) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.TIMEOUT) {
      route.recordResponse();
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
