package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.NewGeneration;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ReplacedServer;
import io.phasegate.protocol.VersionLayout;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Starts a generation after a shard or the coordinator was recovered from older state. */
record RecoveryCommands(
    LogEncoding encoding,
    FleetStepProgress steps,
    VersionRegistry versions,
    ChangeRegistry changes,
    AuditLog auditLog) {
  private static final String PAUSE_REASON =
      "the coordinator was recovered from older state; repeat any lost command, then resume";

  /**
   * Refuses until every table and queue shard has the previous generation, so that at most one
   * generation is unknown to the shards.
   */
  void recoverShards(NewGeneration command, long timeMillis) {
    long generation = Generations.getGeneration(steps.getCommittedEpoch());
    if (Generations.getGeneration(steps.getCompletedState().getEpoch()) < generation
        && command.getStoredGeneration() < generation) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "generation=" + generation + " is not complete");
    }
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    state.setCacheSuspended(state.getCacheSuspended() || command.getIncludesTableShard());
    if (command.getIncludesTableShard()) {
      state
          .clearUnverifiedSqlTables()
          .addAllUnverifiedSqlTables(
              state.getFormatsMap().keySet().stream()
                  .filter(format -> state.getFormatsOrThrow(format).getColumnChangesCount() > 0)
                  .sorted()
                  .toList());
    }
    state.clearRecoveryIds().putAllRecoveryIds(command.getRecoveryIdsMap());
    for (ReplacedServer server : command.getReplacedServersList()) {
      ReplacedServers.addServer(state, server.toBuilder().setGeneration(generation + 1).build());
    }
    // The offset orders the epochs that follow two restores of one backup.
    long offset =
        command.getKeepsEpochOffset()
            ? steps.getCommittedEpoch() - Generations.getFirstEpoch(generation)
            : 0;
    beginGeneration(
        state, Generations.getFirstEpoch(generation + 1) + offset, "a shard", timeMillis);
  }

  /** Catches up with the highest fence of any shard. */
  void recoverCoordinator(CoordinatorRecovery recovery, long timeMillis) {
    FleetState storedFence = recovery.getFence();
    FleetState ownState = steps.getCommittedState();
    long ageMillis = timeMillis - auditLog.getLatestTimeMillis().orElse(timeMillis);
    if (storedFence.getEpoch() > ownState.getEpoch()) {
      steps.restoreFence(
          storedFence.hasCluster() || !ownState.hasCluster()
              ? storedFence
              : storedFence.toBuilder().setCluster(ownState.getCluster()).build());
      new TreeMap<>(storedFence.getFormatsMap())
          .forEach(
              (format, state) -> {
                restoreLayouts(format, state);
                if (!hasSameVersions(state, ownState.getFormatsMap().get(format))) {
                  List<Change> laterChanges = listUnexpandedChanges(format, state, ownState);
                  replaceChanges(format, state, timeMillis);
                  restartChanges(laterChanges, state, timeMillis);
                }
              });
      if (recovery.getSkipsLostEpochs()) {
        restoreRemovedFormats(storedFence, timeMillis);
      }
    }
    FleetState.Builder state = steps.getCommittedState().toBuilder().clearRecoveryIds();
    if (state.getCacheReplicaMap().getSealed()
        && steps.getIncompleteOperations().stream().noneMatch(Operation::hasReplacement)) {
      // The replacement that sealed the map is lost, so nothing else would publish a successor.
      state
          .getCacheReplicaMapBuilder()
          .setSealed(false)
          .clearReplacedNodeId()
          .setGeneration(state.getCacheReplicaMap().getGeneration() + 1);
    }
    moveReplacedCacheNodes(state, recovery.getCacheAddressesMap());
    // Sessions may have adopted one generation more than any shard has stored.
    long epoch =
        recovery.getSkipsLostEpochs()
            ? Generations.getRecoveryEpoch(
                Math.max(state.getEpoch(), recovery.getWitnessedEpoch()), ageMillis)
            : Generations.getFirstEpoch(Generations.getGeneration(state.getEpoch()) + 2);
    // Writers may have skipped invalidations in a lost vacancy.
    GrantCommands.revokeGrants(state, epoch);
    beginGeneration(state, epoch, "the coordinator", timeMillis);
    // A lost pause or rollback must not be overtaken by a contract.
    for (Change change : changes.listUnfinishedChanges()) {
      if (!recovery.getHoldsContracts() || storedFence.getEpoch() > ownState.getEpoch()) {
        changes.putChange(change.toBuilder().setPauseReason(PAUSE_REASON).clearHaltCause().build());
      } else if (change.getPhase() != Phase.ROLLING_BACK
          && !change.getHoldsList().contains(Hold.BEFORE_CONTRACT)) {
        changes.putChange(change.toBuilder().addHolds(Hold.BEFORE_CONTRACT).build());
        auditLog.appendEntry(
            timeMillis,
            change.getFormat(),
            "the restore added hold=%s; repeat any lost rollback, or run `phasegate promote %s --to %d --hold before-contract`"
                .formatted(Hold.BEFORE_CONTRACT, change.getFormat(), change.getTargetVersion()));
      }
    }
  }

  /**
   * Publishes the address of each replaced cache node that a full restore has started elsewhere.
   * The entry stays in the map, because an application's file can still have the original address.
   */
  private void moveReplacedCacheNodes(FleetState.Builder state, Map<String, String> addresses) {
    CacheReplicaMap earlier = state.getCacheReplicaMap();
    long generation = earlier.getGeneration() + 1;
    new TreeMap<>(addresses)
        .forEach(
            (nodeId, address) -> {
              if (!earlier.getReplacedAddressesOrDefault(nodeId, address).equals(address)) {
                state
                    .getCacheReplicaMapBuilder()
                    .setGeneration(generation)
                    .putReplacedAddresses(nodeId, address)
                    .putAddressGenerations(nodeId, generation)
                    .clearSealed()
                    .clearReplacedNodeId();
                steps.abandonReplacement();
              }
            });
  }

  /** Takes the versions of the formats that lost commands have removed, and ends their changes. */
  private void restoreRemovedFormats(FleetState storedFence, long timeMillis) {
    new TreeMap<>(storedFence.getRemovedFormatsMap())
        .forEach(
            (format, state) -> {
              restoreLayouts(format, state);
              versions.discardZeroCounts(format, state, storedFence.getEpoch());
              replaceChanges(format, state, timeMillis);
            });
    // A removal by release 0.2.0 has left no state in the fence.
    for (Change change : changes.listUnfinishedChanges()) {
      if (!storedFence.containsFormats(change.getFormat())) {
        steps.abandonOperations(change);
        changes.setPhase(change.getId(), Phase.SUPERSEDED, timeMillis);
      }
    }
  }

  /**
   * Gives the table-backed entries new keys once their suspension is complete. No reader then uses
   * the old keys, which writers stop invalidating.
   */
  static void resumeCacheIfDue(FleetStepProgress steps) {
    FleetState committed = steps.getCommittedState();
    FleetState completed = steps.getCompletedState();
    if (committed.getCacheSuspended()
        && Generations.getGeneration(completed.getEpoch())
            == Generations.getGeneration(committed.getEpoch())) {
      steps.commitState(
          committed.toBuilder().clearCacheSuspended().setCacheKeyEpoch(committed.getEpoch() + 1),
          List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
    }
  }

  private void beginGeneration(
      FleetState.Builder state, long epoch, String subject, long timeMillis) {
    long generation = Generations.getGeneration(epoch);
    steps.commitGeneration(state, epoch);
    state
        .getFormatsMap()
        .forEach(
            (format, formatState) ->
                versions.discardZeroCounts(format, formatState, steps.getCommittedEpoch()));
    auditLog.appendEntry(
        timeMillis,
        "",
        "%s was recovered from older state; began generation=%d".formatted(subject, generation));
    for (Change change : changes.listUnfinishedChanges()) {
      if (change.getColumnsReady()) {
        changes.putChange(change.toBuilder().clearColumnsReady().build());
      }
      if (change.getPhase() == Phase.MIGRATED && !steps.hasIncompleteOperation(change)) {
        changes.setPhase(change.getId(), Phase.MIGRATING, timeMillis);
      }
    }
  }

  private void restoreLayouts(String format, FormatState state) {
    for (VersionLayout layout : state.getRegisteredVersionsList()) {
      VersionLayout.Builder restored = layout.toBuilder().clearAbandoned();
      if (!encoding.isLegacy()) {
        // The registry takes the predecessor from the converter, which a fence has only if pinned.
        restored.getConverterBuilder().setSourceVersion(layout.getPredecessorVersion());
      }
      versions.reserveVersion(format, restored.build());
    }
    for (int version : state.getLiveVersionsList()) {
      versions.reserveVersion(format, VersionLayout.newBuilder().setVersion(version).build());
    }
  }

  private static boolean hasSameVersions(FormatState stored, @Nullable FormatState own) {
    return own != null
        && stored.getWriteVersion() == own.getWriteVersion()
        && stored.getLiveVersionsList().equals(own.getLiveVersionsList());
  }

  /** Returns the changes whose versions are above the live ones of both states. */
  private List<Change> listUnexpandedChanges(
      String format, FormatState stored, FleetState ownState) {
    if (encoding.isLegacy() || stored.getSqlTable() || !ownState.containsFormats(format)) {
      return List.of();
    }
    FormatState own = ownState.getFormatsOrThrow(format);
    int newestVersion = Collections.max(stored.getLiveVersionsList());
    if (newestVersion < Collections.max(own.getLiveVersionsList())
        || stored.getWriteVersion() < own.getWriteVersion()) {
      // A lost rollback has ended the later changes too.
      return List.of();
    }
    return changes.listUnfinishedChanges(format).stream()
        .filter(
            change ->
                change.getPhase() == Phase.PENDING && change.getTargetVersion() > newestVersion)
        .toList();
  }

  /**
   * Adds {@code superseded} again, with their windows and holds, after the changes of the fence.
   */
  private void restartChanges(List<Change> superseded, FormatState state, long timeMillis) {
    int fromVersion = Collections.max(state.getLiveVersionsList());
    for (Change change : superseded) {
      changes.addChange(
          change.toBuilder().setFromVersion(fromVersion).clearTransitions(), timeMillis);
      fromVersion = change.getTargetVersion();
    }
  }

  /** Ends the outdated changes of {@code format}, and adds one for each later live version. */
  private void replaceChanges(String format, FormatState state, long timeMillis) {
    for (Change change : changes.listUnfinishedChanges(format)) {
      steps.abandonOperations(change);
      changes.setPhase(
          change.getId(),
          change.getTargetVersion() == state.getLiveVersions(0) ? Phase.STABLE : Phase.SUPERSEDED,
          timeMillis);
    }
    for (int index = 1; index < state.getLiveVersionsCount(); index++) {
      int version = state.getLiveVersions(index);
      boolean isSwitched = version <= state.getWriteVersion();
      Change change =
          changes.addChange(
              Change.newBuilder()
                  .setFormat(format)
                  .setFromVersion(state.getLiveVersions(index - 1))
                  .setTargetVersion(version)
                  // The fence of an expand equals that of a rollback in progress.
                  .addAllHolds(isSwitched ? List.of() : List.of(Hold.BEFORE_SWITCH))
                  .addHolds(Hold.BEFORE_CONTRACT),
              timeMillis);
      changes.setPhase(change.getId(), isSwitched ? Phase.MIGRATING : Phase.EXPANDED, timeMillis);
    }
  }
}
