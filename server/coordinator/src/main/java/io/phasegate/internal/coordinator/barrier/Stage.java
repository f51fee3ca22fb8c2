package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.state.FleetStepProgress;

/** What the current step waits for. It depends only on the log, so a new leader finds the same. */
enum Stage {
  /** No step is in progress. */
  PROPOSE,
  /** Members and shards answer the proposal. It ends with the commit. */
  CONFIRM,
  /** Sessions finish their operations of older epochs. It ends with the fence's log entry. */
  ADOPT,
  /** Shards store the fence. It ends with the completion. */
  FENCE;

  /** A proposal that overlaps a committed step is confirmed meanwhile, but commits after it. */
  static Stage fromSteps(FleetStepProgress steps) {
    if (!steps.isCommittedEpochFenced()) {
      return ADOPT;
    }
    if (steps.hasIncompleteStep()) {
      return FENCE;
    }
    return steps.findProposal().isPresent() ? CONFIRM : PROPOSE;
  }
}
