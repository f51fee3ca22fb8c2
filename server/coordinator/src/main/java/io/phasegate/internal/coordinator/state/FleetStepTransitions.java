package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Completion;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.Proposal;
import io.phasegate.internal.coordinator.log.ZeroCount;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Applies the stages of a step to the epochs, the versions and the phases of the changes. */
final class FleetStepTransitions {
  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final VersionRegistry versions;
  private final ChangeRegistry changes;
  private final FleetStepPlanner planner;

  FleetStepTransitions(
      LogEncoding encoding,
      FleetStepProgress steps,
      VersionRegistry versions,
      ChangeRegistry changes,
      FleetStepPlanner planner) {
    this.encoding = encoding;
    this.steps = steps;
    this.versions = versions;
    this.changes = changes;
    this.planner = planner;
  }

  void proposeReadyStep(long timeMillis) {
    if (steps.isIdle()) {
      List<Operation> operations = planner.planStep(timeMillis);
      if (!operations.isEmpty()) {
        steps.proposeStep(operations);
      }
    }
  }

  /**
   * Proposes the switch of an incomplete expand, so that members confirm the one while they adopt
   * the other. It commits only after the expand is complete. A seal, a contract or a finalization,
   * which cannot be undone, is left to a later step.
   */
  void proposeOverlappingStep(long timeMillis) {
    List<Operation> operations =
        planner.planStep(timeMillis).stream()
            .filter(
                operation ->
                    Operations.hasChange(operation)
                        && operation.getKind() != Operation.Kind.SEAL
                        && operation.getKind() != Operation.Kind.CONTRACT)
            .toList();
    if (steps.findProposal().isEmpty()
        && operations.stream()
            .anyMatch(
                operation ->
                    steps.hasIncompleteOperation(changes.getChange(operation.getChangeId())))) {
      steps.proposeStep(operations);
    }
  }

  /** Commits a confirmed proposal if its preconditions still hold, and otherwise cancels it. */
  void commitProposal(long proposalId, long timeMillis) {
    Proposal proposal = steps.findProposal().orElse(null);
    if (proposal == null || proposal.getId() != proposalId || steps.hasIncompleteStep()) {
      return;
    }
    if (!planner.planStep(timeMillis).containsAll(proposal.getOperationsList())) {
      steps.cancelProposal();
      return;
    }
    FleetState previousState = steps.getCommittedState();
    steps.commitProposal(proposal);
    for (Operation operation : proposal.getOperationsList()) {
      if (Operations.hasChange(operation)) {
        recordCommit(operation, previousState, timeMillis);
      }
    }
  }

  /** Commits an operation of a rollback, which needs no confirmation. */
  void commitRollbackOperation(Operation operation, long timeMillis) {
    FleetState previousState = steps.getCommittedState();
    List<Operation> operations = List.of(operation);
    steps.commitState(Operations.applyOperations(previousState, operations), operations);
    recordCommit(operation, previousState, timeMillis);
  }

  void completeStep(Completion completion, long timeMillis) {
    for (Operation operation : steps.completeStep(completion)) {
      long changeId = operation.getChangeId();
      switch (operation.getKind()) {
        case EXPAND -> changes.setPhase(changeId, Phase.EXPANDED, timeMillis);
        case SWITCH -> changes.setPhase(changeId, Phase.MIGRATING, timeMillis);
        case CONTRACT -> changes.setPhase(changeId, Phase.STABLE, timeMillis);
        case ROLLBACK_CONTRACT -> changes.setPhase(changeId, Phase.ROLLED_BACK, timeMillis);
        case REGISTER -> BindingRemoval.removeBinding(steps, operation.getDisabledBinding());
        case SEAL_REPLICA_MAP -> publishReplicaMap(operation.getReplacement());
        default -> {}
      }
    }
    RecoveryCommands.resumeCacheIfDue(steps);
    KeyRenewal.resumePrefixesIfDue(steps);
    changes.listChangingFormats().forEach(format -> advanceDrainedChanges(format, timeMillis));
  }

  void recordZeroCount(ZeroCount count, long timeMillis) {
    versions.recordZeroCount(count);
    advanceDrainedChanges(count.getFormat(), timeMillis);
  }

  /** Commits the first step of a replacement. Its completion commits the second. */
  void sealReplicaMap(ReplaceCacheReplica replacement) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    state
        .getCacheReplicaMapBuilder()
        .setSealed(true)
        .setReplacedNodeId(encoding.isLegacy() ? "" : replacement.getNodeId());
    steps.commitState(
        state,
        List.of(
            Operation.newBuilder()
                .setKind(Operation.Kind.SEAL_REPLICA_MAP)
                .setReplacement(replacement)
                .build()));
  }

  /**
   * Publishes the next map before the seal's step is complete, which needs every other store too.
   */
  void completeSeal(long fenceEpoch) {
    steps
        .findSeal(fenceEpoch)
        .ifPresent(
            seal -> {
              steps.abandonReplacement();
              publishReplicaMap(seal.getReplacement());
            });
  }

  private void publishReplicaMap(ReplaceCacheReplica replacement) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    CacheReplicaMap.Builder replicaMap = state.getCacheReplicaMapBuilder();
    replicaMap
        .setGeneration(replicaMap.getGeneration() + 1)
        .setSealed(false)
        .clearReplacedNodeId()
        .putReplacedAddresses(replacement.getNodeId(), replacement.getAddress());
    if (!encoding.isLegacy()) {
      replicaMap.putAddressGenerations(replacement.getNodeId(), replicaMap.getGeneration());
    }
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.PUBLISH_REPLICA_MAP).build()));
  }

  private void recordCommit(Operation operation, FleetState previousState, long timeMillis) {
    String format = operation.getFormat();
    FormatState previous = previousState.getFormatsOrThrow(format);
    switch (operation.getKind()) {
      case EXPAND -> recordExpand(changes.getChange(operation.getChangeId()), previous, timeMillis);
      case SWITCH, ROLLBACK_SWITCH -> {
        versions.switchVersion(format, previous, operation.getVersion(), steps.getCommittedEpoch());
        resumeUnstagedChanges(format, timeMillis);
      }
      default -> {}
    }
  }

  private void recordExpand(Change change, FormatState previous, long timeMillis) {
    versions.addVersion(
        change.getFormat(),
        planner.findTargetLayout(change).orElseThrow(),
        steps.getCommittedEpoch());
    changes.putChange(
        change.toBuilder().setFromVersion(Collections.max(previous.getLiveVersionsList())).build());
    for (Change other : changes.listUnfinishedChanges(change.getFormat())) {
      if (other.getPhase() == Phase.PENDING && other.getId() < change.getId()) {
        changes.setPhase(other.getId(), Phase.SUPERSEDED, timeMillis);
        if (!encoding.isLegacy()) {
          changes.putChange(
              ChangeHolds.inheritRestrictions(changes.getChange(change.getId()), other));
        }
      }
    }
  }

  /** A later version's switch discards the staged copy that made a change MIGRATED. */
  private void resumeUnstagedChanges(String format, long timeMillis) {
    for (Change change : changes.listUnfinishedChanges(format)) {
      if (change.getPhase() == Phase.MIGRATED
          && !steps.getFormatState(format).getSealed()
          && !isMigratedBelow(format, change.getTargetVersion())) {
        changes.setPhase(change.getId(), Phase.MIGRATING, timeMillis);
      }
    }
  }

  private void advanceDrainedChanges(String format, long timeMillis) {
    // Newest first, because a rollback contracts only the newest live version.
    List<Change> chain = new ArrayList<>(changes.listUnfinishedChanges(format));
    Collections.reverse(chain);
    for (Change change : chain) {
      int targetVersion = change.getTargetVersion();
      if (change.getPhase() == Phase.ROLLING_BACK
          && steps.getNewestLiveVersion(format) == targetVersion
          && versions.getRecord(format, targetVersion).getDrained()) {
        commitRollbackOperation(
            Operations.createOperation(Operation.Kind.ROLLBACK_CONTRACT, change, targetVersion),
            timeMillis);
      } else if (change.getPhase() == Phase.MIGRATING && isMigratedBelow(format, targetVersion)) {
        changes.setPhase(change.getId(), Phase.MIGRATED, timeMillis);
      }
    }
  }

  private boolean isMigratedBelow(String format, int targetVersion) {
    return steps.getFormatState(format).getLiveVersionsList().stream()
        .filter(version -> version < targetVersion)
        .map(version -> versions.getRecord(format, version))
        .allMatch(record -> record.getDrained() || record.getStaged());
  }
}
