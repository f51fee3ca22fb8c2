package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.protocol.FleetState;
import java.util.Optional;

/**
 * The newest state that a directive has carried, which is the base of the leader's deltas. A state
 * from a store is no base, because it has no digest. Confined to its session's executor.
 */
final class DirectedState {
  private FleetState state = FleetState.getDefaultInstance();
  private long digest;

  FleetState getState() {
    return state;
  }

  long getDigest() {
    return digest;
  }

  /** Takes the committed state of {@code directive}, if it is not older and has a known base. */
  void recordDirective(Directive directive) {
    Optional<FleetState> committed =
        directive.hasCommittedState()
            ? Optional.of(directive.getCommittedState())
            : applyDelta(directive.getCommittedDelta());
    if (committed.isPresent() && committed.get().getEpoch() >= state.getEpoch()) {
      state = committed.get();
      digest = directive.getCommittedDigest();
    }
  }

  /** Returns the result of {@code delta}, or empty if it has another base. */
  Optional<FleetState> applyDelta(FleetStateDelta delta) {
    return isBaseOf(delta) ? Optional.of(StateDeltas.applyDelta(state, delta)) : Optional.empty();
  }

  /** Returns whether a recorded {@code directive} has a newer state whose base was missing. */
  boolean lacksBaseOf(Directive directive) {
    FleetStateDelta proposed = directive.getRound().getProposedDelta();
    return directive.getCommittedDelta().getEpoch() > state.getEpoch()
        || (proposed.getEpoch() > state.getEpoch() && !isBaseOf(proposed));
  }

  private boolean isBaseOf(FleetStateDelta delta) {
    return digest != 0 && delta.getBaseDigest() == digest;
  }
}
