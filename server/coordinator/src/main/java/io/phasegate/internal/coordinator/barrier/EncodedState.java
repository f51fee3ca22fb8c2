package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.membership.StateDeltas;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.protocol.FleetState;

/**
 * A committed state in the two forms in which a directive can carry it.
 *
 * @param delta the difference from the state that this leader directed before, at {@code baseEpoch}
 */
record EncodedState(FleetState state, long digest, FleetStateDelta delta, long baseEpoch) {
  /** How a directive carries the committed state. */
  enum Form {
    ABSENT,
    DELTA,
    WHOLE
  }

  static EncodedState createFirst(FleetState state) {
    return new EncodedState(
        state,
        StateDeltas.computeDigest(state),
        FleetStateDelta.getDefaultInstance(),
        /* baseEpoch= */ 0);
  }

  EncodedState createSuccessor(FleetState next) {
    return new EncodedState(
        next, StateDeltas.computeDigest(next), createDeltaTo(next), state.getEpoch());
  }

  FleetStateDelta createDeltaTo(FleetState next) {
    return StateDeltas.createDelta(state, digest, next);
  }

  /** Returns the form for a member that has reported {@code memberDigest}. */
  Form selectFormByDigest(long memberDigest) {
    if (memberDigest == digest) {
      return Form.ABSENT;
    }
    return baseEpoch > 0 && memberDigest == delta.getBaseDigest() ? Form.DELTA : Form.WHOLE;
  }

  /** Returns the form for a member that was sent {@code memberEpoch}, which may have been lost. */
  Form selectFormByEpoch(long memberEpoch) {
    if (memberEpoch >= state.getEpoch()) {
      return Form.ABSENT;
    }
    return baseEpoch > 0 && memberEpoch == baseEpoch ? Form.DELTA : Form.WHOLE;
  }

  Directive.Builder addToDirective(Directive.Builder directive, Form form) {
    return switch (form) {
      case ABSENT -> directive;
      case DELTA -> directive.setCommittedDelta(delta).setCommittedDigest(digest);
      case WHOLE -> directive.setCommittedState(state).setCommittedDigest(digest);
    };
  }
}
