package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.liveness.Connection;
import io.phasegate.internal.coordinator.liveness.ConnectionTable;
import io.phasegate.internal.coordinator.liveness.FailureDetector;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.term.SessionTiming;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ConfirmRound;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LinkCheck;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells members the barrier's current state, in responses and in pushes. */
public final class Directives {
  /** Below the ID of every round that a proposal awaits. */
  private static final long WARM_UP_ROUND_ID = 1;

  private final CoordinatorState state;
  private final FleetStepProgress steps;
  private final ConnectionTable connections;
  private final FailureDetector detector;
  private final SessionTiming timing;
  private @Nullable Round round;
  private @Nullable LinkCheck linkCheck;
  private Directive lastApplicationPush = Directive.getDefaultInstance();
  private Directive lastNodePush = Directive.getDefaultInstance();

  public Directives(
      CoordinatorState state,
      SessionTiming timing,
      ConnectionTable connections,
      FailureDetector detector) {
    this.state = state;
    this.steps = state.getSteps();
    this.connections = connections;
    this.detector = detector;
    this.timing = timing;
  }

  public Directive createRegistrationResponse(Connection connection) {
    boolean isNode = connection.getMember().isNode();
    Directive.Builder directive = createDirective(isNode, /* includesState= */ true);
    if (isNode) {
      directive.setWatchList(detector.getWatchList());
    }
    return directive.build();
  }

  /**
   * Pushes a round that nothing awaits. A JVM's first push loads classes and so discards the
   * compiled code of all its connections, which must not happen under load.
   */
  public void pushWarmUpRound(Connection connection) {
    connection.push(
        SessionMethods.DIRECT,
        Directive.newBuilder().setRound(ConfirmRound.newBuilder().setId(WARM_UP_ROUND_ID)).build());
  }

  /** Returns the response to a heartbeat, which repeats any push that was lost. */
  public Directive createHeartbeatResponse(Connection connection, Heartbeat heartbeat) {
    Directive.Builder directive =
        createDirective(connection.getMember().isNode(), isBehind(connection));
    if (connection.getMember().isNode()) {
      if (heartbeat.getWatchListId() != detector.getWatchList().getId()) {
        directive.setWatchList(detector.getWatchList());
      }
    } else if (heartbeat.getLatenciesCount() == 0) {
      directive.setHeartbeatIntervalMillis(
          (int) timing.getIdleHeartbeatInterval(connections.getConnections().size()).toMillis());
    }
    return directive.build();
  }

  /** Pushes what members must act on at once. The response to a heartbeat carries the rest. */
  void pushChanges(@Nullable Round currentRound, @Nullable LinkCheck currentCheck) {
    linkCheck = currentCheck;
    round = currentRound;
    Directive nodePush = createDirective(/* isNode= */ true, /* includesState= */ true).build();
    if (hasUrgentChange(lastNodePush, nodePush)) {
      lastNodePush = nodePush;
      for (Connection connection : connections.getConnections()) {
        if (connection.getMember().isNode()) {
          connection.push(SessionMethods.DIRECT, nodePush);
        }
      }
    }
    Directive fullPush = createDirective(/* isNode= */ false, /* includesState= */ true).build();
    if (hasUrgentChange(lastApplicationPush, fullPush)) {
      lastApplicationPush = fullPush;
      Directive shortPush = fullPush.toBuilder().clearCommittedState().build();
      for (Connection connection : connections.getConnections()) {
        if (!connection.getMember().isNode()) {
          connection.push(SessionMethods.DIRECT, isBehind(connection) ? fullPush : shortPush);
        }
      }
    }
  }

  /** A completion is urgent only if it starts the fills of a cache binding. */
  private static boolean hasUrgentChange(Directive previous, Directive next) {
    return next.getCommittedState().getEpoch() != previous.getCommittedState().getEpoch()
        || next.getFence().getEpoch() != previous.getFence().getEpoch()
        || next.getLinkCheck().getId() > previous.getLinkCheck().getId()
        || next.getRound().getId() > previous.getRound().getId()
        || (next.getCompletedEpoch() != previous.getCompletedEpoch()
            && next.getCommittedState().getCacheBindingsList().stream()
                .anyMatch(
                    binding ->
                        binding.getFirstEpoch() > previous.getCompletedEpoch()
                            && binding.getFirstEpoch() <= next.getCompletedEpoch()));
  }

  private boolean isBehind(Connection connection) {
    return connection.getKnownEpoch() < steps.getCommittedEpoch();
  }

  private Directive.Builder createDirective(boolean isNode, boolean includesState) {
    int memberCount = connections.getConnections().size();
    Duration heartbeatInterval =
        isNode ? timing.getNodeHeartbeatInterval() : timing.getHeartbeatInterval(memberCount);
    Directive.Builder directive =
        Directive.newBuilder()
            .setHeartbeatIntervalMillis((int) heartbeatInterval.toMillis())
            .setMaxReconnectDelayMillis((int) timing.getMaxReconnectDelay(memberCount).toMillis())
            .setMemberCount(memberCount)
            .setCompletedEpoch(steps.getCompletedState().getEpoch());
    if (isNode) {
      directive.setFence(steps.getFence()).setStartNumber(state.getStartNumber());
    }
    if (includesState) {
      directive.setCommittedState(steps.getCommittedState());
    }
    if (round != null && (!isNode || round.areNodesIncluded())) {
      directive.setRound(round.getMessage());
    }
    if (linkCheck != null) {
      directive.setLinkCheck(linkCheck);
    }
    return directive;
  }
}
