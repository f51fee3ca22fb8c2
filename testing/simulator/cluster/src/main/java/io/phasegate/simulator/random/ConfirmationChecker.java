package io.phasegate.simulator.random;

import com.google.protobuf.MessageLite;
import io.phasegate.internal.membership.StateDeltas;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.DeliveredCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * P7: every live process has confirmed each forward step, and has codecs for every live version.
 */
final class ConfirmationChecker implements Checker {
  private record Confirmation(long sessionId, long roundId) {}

  private final RunContext run;
  private final FleetObserver fleet;
  private final FleetStepParticipants step;
  private final Map<Long, FleetState> proposedStates = new HashMap<>();
  private final Set<Confirmation> confirmations = new HashSet<>();

  ConfirmationChecker(RunContext run, FleetObserver fleet, FleetStepParticipants step) {
    this.run = run;
    this.fleet = fleet;
    this.step = step;
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof Heartbeat heartbeat) {
      confirmations.add(new Confirmation(heartbeat.getSessionId(), heartbeat.getConfirmedRound()));
      call.response().thenAccept(this::recordRound);
    } else if (call.request() instanceof RegisterRequest) {
      call.response().thenAccept(this::recordRound);
    } else {
      recordRound(call.request());
    }
  }

  @Override
  public void onCommit(FleetState state, boolean isForward) {
    fleet.streamParticipants().forEach(this::checkCodecs);
    if (isForward) {
      for (Participant participant : step.listParticipants()) {
        run.checkProperty(
            Property.P7,
            hasConfirmed(participant, state),
            () ->
                "epoch=%d committed without the confirmation of %s"
                    .formatted(state.getEpoch(), participant));
      }
    }
  }

  /** Checks a process against the committed state. Call it when the process is admitted. */
  void checkCodecs(Participant participant) {
    Build build = participant.build;
    FleetState state = fleet.getCommittedState();
    if (build != null && participant.connected && participant.isLive(fleet.getState())) {
      run.checkProperty(
          Property.P7,
          build.isCapable(state),
          () ->
              "%s is admitted but lacks a codec at epoch=%d"
                  .formatted(participant, state.getEpoch()));
    }
  }

  private boolean hasConfirmed(Participant participant, FleetState state) {
    return proposedStates.entrySet().stream()
        .anyMatch(
            round ->
                round.getValue().equals(state)
                    && confirmations.contains(
                        new Confirmation(participant.sessionId, round.getKey())));
  }

  private void recordRound(MessageLite message) {
    if (message instanceof Directive directive
        && directive.hasRound()
        && !proposedStates.containsKey(directive.getRound().getId())) {
      FleetState committed = fleet.getCommittedState();
      FleetStateDelta delta = directive.getRound().getProposedDelta();
      if (delta.getEpoch() == committed.getEpoch() + 1) {
        proposedStates.put(directive.getRound().getId(), StateDeltas.applyDelta(committed, delta));
      }
    }
  }
}
