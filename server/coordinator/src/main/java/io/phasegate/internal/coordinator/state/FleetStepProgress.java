package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.log.Completion;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.Proposal;
import io.phasegate.internal.coordinator.log.StepsSnapshot;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The progress of the barrier: completed epoch &le; fence epoch &le; committed epoch. */
public final class FleetStepProgress {
  private final List<Operation> incompleteOperations;
  private final Map<String, FormatState> removedFormats;
  private FleetState committedState;
  private FleetState fence;
  private FleetState completedState;
  private long proposalId;
  private @Nullable Proposal proposal;

  FleetStepProgress(StepsSnapshot snapshot) {
    incompleteOperations = new ArrayList<>(snapshot.getIncompleteOperationsList());
    removedFormats = new TreeMap<>(snapshot.getRemovedFormatsMap());
    committedState = snapshot.getCommittedState();
    fence = snapshot.getFence();
    completedState = snapshot.getCompletedState();
    proposalId = snapshot.getProposalId();
    proposal = snapshot.hasProposal() ? snapshot.getProposal() : null;
  }

  public FleetState getCommittedState() {
    return committedState;
  }

  /**
   * Returns the committed state, with each removed format of {@code capabilities} as it was. So a
   * record that outlives a removal is never read with another version.
   */
  public FleetState getStateForBuild(List<FormatCapability> capabilities) {
    FleetState state = committedState;
    for (FormatCapability capability : capabilities) {
      FormatState removed = removedFormats.get(capability.getFormat());
      if (removed != null) {
        state = state.toBuilder().putFormats(capability.getFormat(), removed).build();
      }
    }
    return state;
  }

  boolean isFormatRemoved(String format) {
    return removedFormats.containsKey(format);
  }

  public long getCommittedEpoch() {
    return committedState.getEpoch();
  }

  public FleetState getFence() {
    return fence;
  }

  public FleetState getCompletedState() {
    return completedState;
  }

  /**
   * Returns whether the stores hold data of release 0.1.0, which recorded no layout, and have not
   * all accepted a fence with one.
   */
  public boolean isLayoutProvisional() {
    return completedState.getEpoch() > 0 && completedState.getCluster().getLayoutCount() == 0;
  }

  /** Returns a number that rises with each proposal and each cancellation. */
  public long getProposalId() {
    return proposalId;
  }

  public Optional<Proposal> findProposal() {
    return Optional.ofNullable(proposal);
  }

  /** Returns the committed operations whose step has not completed, oldest first. */
  public List<Operation> getIncompleteOperations() {
    return Collections.unmodifiableList(incompleteOperations);
  }

  public boolean hasIncompleteStep() {
    return !incompleteOperations.isEmpty();
  }

  /** Returns whether the log has the fence of the committed epoch. */
  public boolean isCommittedEpochFenced() {
    return fence.getEpoch() == getCommittedEpoch();
  }

  /** Returns whether no step is proposed or incomplete. */
  public boolean isIdle() {
    return proposal == null && incompleteOperations.isEmpty();
  }

  /** Returns whether an operation of {@code change} is committed and incomplete. */
  public boolean hasIncompleteOperation(Change change) {
    return containsChange(incompleteOperations, change);
  }

  public boolean hasProposedOperation(Change change) {
    return proposal != null && containsChange(proposal.getOperationsList(), change);
  }

  /** Throws UNKNOWN_FORMAT unless {@code format} is registered. */
  public void checkFormat(String format) {
    if (!committedState.containsFormats(format)) {
      throw new PhasegateException(
          ErrorCode.UNKNOWN_FORMAT,
          "no process has registered format=%s; the formats are %s"
              .formatted(format, new TreeSet<>(committedState.getFormatsMap().keySet())));
    }
  }

  /** Returns the committed state of {@code format}, or throws UNKNOWN_FORMAT. */
  public FormatState getFormatState(String format) {
    checkFormat(format);
    return committedState.getFormatsOrThrow(format);
  }

  public boolean isSqlTable(String format) {
    return SqlTableRules.isSqlTable(committedState, format);
  }

  int getNewestLiveVersion(String format) {
    return Collections.max(getFormatState(format).getLiveVersionsList());
  }

  void proposeStep(List<Operation> operations) {
    proposal =
        Proposal.newBuilder()
            .setId(++proposalId)
            .setState(
                Operations.applyOperations(committedState, operations)
                    .setEpoch(getCommittedEpoch() + 1))
            .addAllOperations(operations)
            .build();
  }

  void cancelProposal() {
    if (proposal != null) {
      proposal = null;
      proposalId++;
    }
  }

  void commitProposal(Proposal confirmedProposal) {
    proposal = null;
    commitState(confirmedProposal.getState().toBuilder(), confirmedProposal.getOperationsList());
  }

  /** Commits {@code state} as the next epoch. A proposal named that epoch, so it is cancelled. */
  void commitState(FleetState.Builder state, List<Operation> operations) {
    commitState(state, getCommittedEpoch() + 1, operations);
  }

  private void commitState(FleetState.Builder state, long epoch, List<Operation> operations) {
    cancelProposal();
    removedFormats.putAll(committedState.getFormatsMap());
    removedFormats.keySet().removeAll(state.getFormatsMap().keySet());
    state.getFormatsMap().keySet().forEach(state::removeRemovedFormats);
    committedState = state.setEpoch(epoch).build();
    for (Operation operation : operations) {
      incompleteOperations.add(operation.toBuilder().setEpoch(getCommittedEpoch()).build());
    }
  }

  /** Commits {@code state} as {@code epoch}, the first of its generation. */
  void commitGeneration(FleetState.Builder state, long epoch) {
    commitState(
        state, epoch, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
    // A shard ignores a proposal with a lower ID than that of a lost one.
    proposalId = Math.max(proposalId, Generations.getSequenceFloor(getCommittedEpoch()));
  }

  /** Takes {@code storedFence}, which is above the committed epoch, from a shard. */
  void restoreFence(FleetState storedFence) {
    if (!storedFence.getCacheReplicaMap().equals(committedState.getCacheReplicaMap())) {
      incompleteOperations.removeIf(Operation::hasReplacement);
    }
    removedFormats.putAll(storedFence.getRemovedFormatsMap());
    committedState = storedFence;
    fence = storedFence;
    // The backfill has no target until the next step is complete.
    completedState = FleetState.getDefaultInstance();
  }

  /** Ignores an epoch that is no longer the committed one, whose adoption is still to come. */
  void recordFence(long epoch) {
    if (epoch == getCommittedEpoch()) {
      fence = committedState;
    }
  }

  /** Returns the operations that {@code completion} completes. */
  List<Operation> completeStep(Completion completion) {
    if (completion.getEpoch() != fence.getEpoch()) {
      return List.of();
    }
    completedState = fence;
    List<Operation> completedOperations =
        incompleteOperations.stream()
            .filter(operation -> operation.getEpoch() <= completion.getEpoch())
            .filter(
                operation -> completion.getIncludesForward() || !Operations.isForward(operation))
            .toList();
    incompleteOperations.removeAll(completedOperations);
    return completedOperations;
  }

  /** Drops the incomplete operations of a change that is rolled back, so they show no phase. */
  void abandonOperations(Change change) {
    incompleteOperations.removeIf(operation -> operation.getChangeId() == change.getId());
  }

  /** Returns the incomplete seal of the replica map that the fence of {@code fenceEpoch} has. */
  public Optional<Operation> findSeal(long fenceEpoch) {
    return incompleteOperations.stream()
        .filter(operation -> operation.hasReplacement() && operation.getEpoch() <= fenceEpoch)
        .findFirst();
  }

  /** Drops an incomplete replacement of a cache replica, so that no step publishes its address. */
  void abandonReplacement() {
    incompleteOperations.removeIf(Operation::hasReplacement);
  }

  StepsSnapshot toSnapshot() {
    StepsSnapshot.Builder snapshot =
        StepsSnapshot.newBuilder()
            .setCommittedState(committedState)
            .setFence(fence)
            .setCompletedState(completedState)
            .setProposalId(proposalId)
            .putAllRemovedFormats(removedFormats)
            .addAllIncompleteOperations(incompleteOperations);
    findProposal().ifPresent(snapshot::setProposal);
    return snapshot.build();
  }

  private static boolean containsChange(List<Operation> operations, Change change) {
    return operations.stream().anyMatch(operation -> operation.getChangeId() == change.getId());
  }
}
