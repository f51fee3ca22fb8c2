package io.phasegate.simulator.random;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.DeliveredCall;

/** Receives the observations of a run, and reports violations to its {@link RunContext}. */
interface Checker {
  default void onCall(DeliveredCall call) {}

  default void onProposal() {}

  /** Called when an epoch is committed; {@code isForward} if it expands, switches or contracts. */
  default void onCommit(FleetState state, boolean isForward) {}

  /** Called when the step of an expand, a switch or a contract completes. */
  default void onForwardCompletion() {}

  /** Called after every event. */
  default void onEvent() {}

  /** The leader decided to commit, fence or complete a forward step. */
  default void onForwardDecision(String leaderHost, LogCommand.ActionCase action) {}
}
