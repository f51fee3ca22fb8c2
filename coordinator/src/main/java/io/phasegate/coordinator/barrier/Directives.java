package io.phasegate.coordinator.barrier;

import io.phasegate.coordinator.liveness.Connection;
import io.phasegate.coordinator.liveness.ConnectionTable;
import io.phasegate.coordinator.liveness.FailureDetector;
import io.phasegate.coordinator.state.CoordinatorState;
import io.phasegate.coordinator.state.Steps;
import io.phasegate.coordinator.term.SessionTiming;
import io.phasegate.membership.SessionMethods;
import io.phasegate.protocol.ConfirmRound;
import io.phasegate.protocol.Directive;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells members the barrier's current state, in responses and in pushes. */
public final class Directives {
  private final CoordinatorState state;
  private final Steps steps;
  private final ConnectionTable connections;
  private final FailureDetector detector;
  private final SessionTiming timing;
  private @Nullable ConfirmRound round;
  private Directive lastPush = Directive.getDefaultInstance();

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
    return createDirective(connection.getMember().isNode(), /* includesState= */ true).build();
  }

  /** Returns the response to a heartbeat, which repeats any push that was lost. */
  public Directive createHeartbeatResponse(Connection connection) {
    Directive.Builder directive =
        createDirective(connection.getMember().isNode(), isBehind(connection));
    if (connection.getMember().isNode()) {
      directive.addAllWatchedSessionIds(detector.getWatchedSessionIds());
    }
    return directive.build();
  }

  /** Pushes to every member if an epoch has risen or {@code currentRound} is new. */
  void pushChanges(@Nullable ConfirmRound currentRound) {
    round = currentRound;
    if (lastPush.getCommittedState().getEpoch() == steps.getCommittedEpoch()
        && lastPush.getCompletedEpoch() == steps.getCompletedState().getEpoch()
        && (currentRound == null || currentRound.getId() == lastPush.getRound().getId())) {
      return;
    }
    lastPush = createDirective(/* isNode= */ false, /* includesState= */ true).build();
    Directive shortPush = createDirective(/* isNode= */ false, /* includesState= */ false).build();
    Directive nodePush = createDirective(/* isNode= */ true, /* includesState= */ true).build();
    for (Connection connection : connections.getConnections()) {
      Directive applicationPush = isBehind(connection) ? lastPush : shortPush;
      connection.push(
          SessionMethods.DIRECT, connection.getMember().isNode() ? nodePush : applicationPush);
    }
  }

  private boolean isBehind(Connection connection) {
    return connection.getKnownEpoch() < steps.getCommittedEpoch();
  }

  private Directive.Builder createDirective(boolean isNode, boolean includesState) {
    Duration heartbeatInterval =
        isNode
            ? timing.getNodeHeartbeatInterval()
            : timing.getHeartbeatInterval(connections.getConnections().size());
    Directive.Builder directive =
        Directive.newBuilder()
            .setHeartbeatIntervalMillis((int) heartbeatInterval.toMillis())
            .setCompletedEpoch(steps.getCompletedState().getEpoch());
    if (isNode) {
      directive.setFence(steps.getFence()).setStartNumber(state.getStartNumber());
    }
    if (includesState) {
      directive.setCommittedState(steps.getCommittedState());
    }
    if (round != null) {
      directive.setRound(round);
    }
    return directive;
  }
}
