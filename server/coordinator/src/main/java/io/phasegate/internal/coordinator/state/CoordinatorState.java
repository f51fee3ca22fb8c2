package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.backfill.BackfillState;
import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.log.Eviction;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.VersionLayout;
import io.phasegate.protocol.WritePosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Everything that the coordinator replicates. Confined to the coordinator's loop; only {@link
 * #applyCommand} changes it. Heartbeats, confirmations and verdicts are not part of it, so a new
 * leader collects them again.
 */
public final class CoordinatorState {
  /**
   * The version of log commands and snapshots. It no longer rises: a later change is a {@link
   * ClusterVersion} of the committed state.
   */
  public static final int ENCODING_VERSION = 3;

  /** Assumed to exceed the leader changes of a generation that a recovery can lose. */
  private static final long LOST_TERMS_PER_GENERATION = 4096;

  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final VersionRegistry versions;
  private final AuditLog auditLog;
  private final ChangeRegistry changes;
  private final RecentIds recentRequestIds;
  private final ContractDelays contractDelays;
  private final FleetStepPlanner planner;
  private final Admission admission;
  private final FleetStepTransitions transitions;
  private final ChangeCommands changeCommands;
  private final FleetCommands fleetCommands;
  private final Releases releases;
  private final PlacementRegistry placement;
  private final ClusterUpgrade upgrade;
  private final BackfillState backfill = new BackfillState();
  private final RecoveryCommands recoveryCommands;
  private final Map<String, WritePosition> writePositions = new TreeMap<>();
  private final Map<String, Long> standbyDepartureCounts = new TreeMap<>();
  private long termCount;
  private int recoveryId;
  private boolean behindStores;
  private long witnessedEpoch;

  /**
   * Not in snapshots: only a leader reads it, and a leader has applied every command of its term.
   */
  private long startCountInTerm;

  /** Creates the state of a new cluster. */
  public CoordinatorState() {
    this(CoordinatorSnapshot.newBuilder().setEncodingVersion(ENCODING_VERSION).build());
  }

  public CoordinatorState(CoordinatorSnapshot snapshot) {
    encoding = new LogEncoding(snapshot.getEncodingVersion());
    termCount = snapshot.getTermCount();
    recoveryId = snapshot.getRecoveryId();
    behindStores = snapshot.getBehindStores();
    witnessedEpoch = snapshot.getWitnessedEpoch();
    writePositions.putAll(snapshot.getWritePositionsMap());
    standbyDepartureCounts.putAll(snapshot.getStandbyDepartureCountsMap());
    steps = new FleetStepProgress(snapshot.getSteps());
    members = new MemberRegistry(snapshot.getMembers());
    versions = new VersionRegistry(snapshot.getVersionsList());
    auditLog = new AuditLog(snapshot.getAuditEntriesList(), steps);
    changes = new ChangeRegistry(snapshot.getChangesList(), steps, auditLog);
    recentRequestIds = new RecentIds(snapshot.getRecentRequestIdsList());
    contractDelays = new ContractDelays(snapshot);
    upgrade = new ClusterUpgrade(snapshot.getUpgrade(), steps, members, changes, auditLog);
    planner =
        new FleetStepPlanner(
            encoding, contractDelays, steps, members, versions, changes, backfill, upgrade);
    admission = new Admission(encoding, steps, members, versions, changes, auditLog);
    transitions = new FleetStepTransitions(encoding, steps, versions, changes, planner);
    changeCommands = new ChangeCommands(encoding, steps, members, changes, transitions);
    fleetCommands = new FleetCommands(steps, members, transitions);
    releases = new Releases(encoding, steps, members, changes, admission, changeCommands, planner);
    recoveryCommands = new RecoveryCommands(encoding, steps, versions, changes, auditLog);
    placement = new PlacementRegistry(snapshot, members, auditLog);
    backfill.restore(snapshot.getBackfill());
  }

  public FleetStepProgress getSteps() {
    return steps;
  }

  public MemberRegistry getMembers() {
    return members;
  }

  public PlacementRegistry getPlacement() {
    return placement;
  }

  public ClusterUpgrade getUpgrade() {
    return upgrade;
  }

  public VersionRegistry getVersions() {
    return versions;
  }

  public BackfillState getBackfill() {
    return backfill;
  }

  public ChangeRegistry getChanges() {
    return changes;
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public ContractDelays getContractDelays() {
    return contractDelays;
  }

  public FleetStepPlanner getPlanner() {
    return planner;
  }

  public SqlTableChanges getSqlTables() {
    return new SqlTableChanges(steps, members, changes);
  }

  public Admission getAdmission() {
    return admission;
  }

  /** Returns the Raft log's recovery ID at the latest recovery of this state. */
  public int getRecoveryId() {
    return recoveryId;
  }

  /** Returns whether a shard has reported an epoch that this state has not committed. */
  public boolean isBehindStores() {
    return behindStores;
  }

  /** Returns the highest uncommitted epoch that a member has reported, or 0. */
  public long getWitnessedEpoch() {
    return witnessedEpoch;
  }

  /** Returns the latest logged position of a shard, or the default instance. */
  public WritePosition getWritePosition(String shardKey) {
    return writePositions.getOrDefault(shardKey, WritePosition.getDefaultInstance());
  }

  /** Returns the highest logged {@code standby_departure_count} of a shard, or 0. */
  public long getStandbyDepartureCount(String shardKey) {
    return standbyDepartureCounts.getOrDefault(shardKey, 0L);
  }

  /** Returns a number that rises each time that a leader begins to serve. */
  public long getTermCount() {
    return termCount;
  }

  /**
   * Returns the start number for a cache replica, which rises with each node's registration and
   * each PROPOSE command. The low 16 bits are left to replicas that restart without the
   * coordinator.
   */
  public long getStartNumber() {
    return (termCount << 40) + (startCountInTerm << 16);
  }

  /**
   * Applies {@code command}, then proposes the next step if one is ready. So the entry that removes
   * the last old process also proposes the expand.
   *
   * @throws PhasegateException if the command is refused, which leaves the state unchanged
   */
  public AdminResult applyCommand(LogCommand command) {
    boolean wasLegacy = encoding.isLegacy();
    encoding.setVersion(command.getEncodingVersion());
    if (wasLegacy && !encoding.isLegacy()) {
      planner.renameLegacyChecks();
    }
    long timeMillis = command.getTimeMillis();
    Map<Long, List<VersionLayout>> earlierConverters = releases.getAgreedConverters();
    List<MemberIdentity> earlierHeardProcesses = members.listHeardApplications();
    List<ServiceBuild> earlierBuilds =
        command.getAdmin().hasApply() ? members.streamBuilds().toList() : List.of();
    AdminResult result = AdminResult.getDefaultInstance();
    switch (command.getActionCase()) {
      case BEGIN_TERM -> {
        termCount++;
        startCountInTerm = 0;
        contractDelays.beginTerm(command);
        if (command.hasCluster()) {
          new ClusterBinding(encoding, steps, auditLog)
              .bindCluster(command.getCluster(), command.getInitialClusterVersion(), timeMillis);
        }
        admission.commitInitialState();
      }
      case REGISTER -> {
        ClusterVersions.checkSupported(
            steps.getCommittedState(), command.getRegister().getIdentity().getClusterVersions());
        if (command.getRegister().getKind() == MemberKind.NODE) {
          placement.admitNode(command.getRegister().getIdentity().getInstance());
        }
        admission.registerMember(
            RegistrationReferences.decodeRequest(members, command), timeMillis);
        upgrade.recordRegistration(command.getRegister());
        startCountInTerm += command.getRegister().getKind() == MemberKind.NODE ? 1 : 0;
      }
      case IMPORT_PROCESS -> admission.importProcess(command.getImportProcess());
      case DEREGISTER_SESSION_ID -> members.deregisterMember(command.getDeregisterSessionId());
      case EVICT -> evictMember(command.getEvict(), timeMillis);
      case SEALED_CACHE_EPOCH -> transitions.completeSeal(command.getSealedCacheEpoch());
      case HEARD_PROCESS -> members.recordHeardProcess(command.getHeardProcess());
      case RESTORED_SERVER_ID -> members.markNodeUnknown(command.getRestoredServerId());
      case CONTRACT_DELAY_PROGRESS ->
          contractDelays.recordProgress(command.getContractDelayProgress());
      case PROPOSE -> startCountInTerm++;
      case COMMIT_PROPOSAL_ID -> {
        transitions.commitProposal(command.getCommitProposalId(), timeMillis);
        transitions.proposeOverlappingStep(timeMillis);
      }
      case FENCE_EPOCH -> steps.recordFence(command.getFenceEpoch());
      case COMPLETE -> transitions.completeStep(command.getComplete(), timeMillis);
      case CANCEL_PROPOSAL_ID -> {
        if (command.getCancelProposalId() == steps.getProposalId()) {
          steps.cancelProposal();
        }
      }
      case ZERO_COUNT -> transitions.recordZeroCount(command.getZeroCount(), timeMillis);
      case BACKFILL -> applyBackfillCommand(command.getBackfill(), timeMillis);
      case COLUMNS_READY -> getSqlTables().recordReadyColumns(command.getColumnsReady());
      case ALTERED_TABLE_FORMAT ->
          KeyRenewal.suspendPrefixes(steps, auditLog, command.getAlteredTableFormat(), timeMillis);
      case PENDING_PAUSES ->
          changes.setPendingPauses(
              command.getPendingPauses().getChangeId(),
              command.getPendingPauses().getReasonsList());
      case WINDOW_PROGRESS -> releases.recordProgress(command.getWindowProgress());
      case NEW_GENERATION -> {
        recoveryCommands.recoverShards(command.getNewGeneration(), timeMillis);
        restartScans(command.getNewGeneration().getIncludesTableShard());
      }
      case OBSERVED_FENCE_EPOCH -> {
        behindStores |= command.getObservedFenceEpoch() > steps.getCommittedEpoch();
        if (command.getObservedByMember()
            && command.getObservedFenceEpoch() > steps.getCommittedEpoch()) {
          witnessedEpoch = Math.max(witnessedEpoch, command.getObservedFenceEpoch());
        }
        writePositions.putAll(command.getWritePositionsMap());
      }
      case WITNESSED_TERM_COUNT -> termCount = Math.max(termCount, command.getWitnessedTermCount());
      case STANDBY_DEPARTURE ->
          standbyDepartureCounts.merge(
              command.getStandbyDeparture().getShardKey(),
              command.getStandbyDeparture().getHeartbeatCount(),
              Math::max);
      case PLACEMENT -> placement.applyChange(command.getPlacement(), timeMillis);
      case GRANT_CHANGE ->
          new GrantCommands(steps, auditLog).changeGrant(command.getGrantChange(), timeMillis);
      case SPARE_OFFER -> upgrade.recordSpare(command.getSpareOffer());
      case RECOVERY -> recoverState(command.getRecovery(), timeMillis);
      case ADMIN -> result = applyAdminCommand(command);
      case ACTION_NOT_SET ->
          throw new IllegalStateException("the log has a command that this release does not know");
    }
    releases.updateWindows(earlierConverters);
    releases.restartChecksAfterDeparture(earlierHeardProcesses);
    upgrade.update(earlierBuilds, timeMillis);
    transitions.proposeReadyStep(timeMillis);
    return result;
  }

  public CoordinatorSnapshot toSnapshot() {
    return contractDelays
        .addTo(placement.addTo(CoordinatorSnapshot.newBuilder()))
        .setEncodingVersion(encoding.getVersion())
        .setTermCount(termCount)
        .setRecoveryId(recoveryId)
        .setBehindStores(behindStores)
        .setWitnessedEpoch(witnessedEpoch)
        .putAllWritePositions(writePositions)
        .putAllStandbyDepartureCounts(standbyDepartureCounts)
        .setSteps(steps.toSnapshot())
        .setMembers(members.toSnapshot())
        .addAllVersions(versions.getRecords())
        .addAllChanges(changes.listChanges())
        .addAllAuditEntries(auditLog.getEntries())
        .addAllRecentRequestIds(recentRequestIds.toList())
        .setBackfill(backfill.toSnapshot())
        .setUpgrade(upgrade.toSnapshot())
        .build();
  }

  private void recoverState(CoordinatorRecovery recovery, long timeMillis) {
    long previousGeneration = Generations.getGeneration(steps.getCommittedEpoch());
    recoveryCommands.recoverCoordinator(recovery, timeMillis);
    // Members remember round and check IDs, and cache replicas start numbers, of the lost terms.
    termCount +=
        LOST_TERMS_PER_GENERATION
            * (Generations.getGeneration(steps.getCommittedEpoch()) - previousGeneration);
    // A recovery of the table may be among the lost commands.
    restartScans(/* hasLostRows= */ true);
    if (!encoding.isLegacy()) {
      // Like the changes, because a `job pause` may be among the lost commands.
      for (RecordPass job : backfill.pauseRecoveredJobs()) {
        auditLog.appendEntry(
            timeMillis,
            job.getFormat(),
            "the recovery paused job=%s; unless it is finished, run `phasegate resume %s`"
                .formatted(job.getName(), job.getFormat()));
      }
    }
    placement.recordRecovery(timeMillis);
    // Its withdrawal may be among the lost commands.
    upgrade.withdrawRequest("the coordinator was recovered from older state", timeMillis);
    recoveryId = recovery.getRecoveryId();
    behindStores = false;
    witnessedEpoch = 0;
  }

  /** Discards the progress that no count verifies, because it may rest on lost state. */
  private void restartScans(boolean hasLostRows) {
    if (!encoding.isLegacy()) {
      backfill.restartAllChecks();
    }
    if (hasLostRows && !encoding.isBeforeRelease4()) {
      backfill.restartAllJobs();
    }
  }

  private void applyBackfillCommand(BackfillCommand command, long timeMillis) {
    if (command.hasRemovePass() && !encoding.isLegacy()) {
      backfill.removeCheck(
          command.getFormat(),
          planner.listCheckedCapabilities().stream()
              .filter(capability -> command.getFormat().startsWith(capability.getFormat() + "/"))
              .toList());
    } else {
      backfill.apply(command);
    }
    if (!command.getAuditDescription().isEmpty()) {
      auditLog.appendEntry(
          timeMillis, command.getOperator(), command.getFormat(), command.getAuditDescription());
    }
  }

  private AdminResult.Builder configureJob(RecordPass job) {
    steps.checkFormat(job.getFormat());
    return AdminResults.createUnchanged(
            "job=%s is %s with maxRecordsPerSecond=%d"
                .formatted(
                    RecordPasses.formatKey(job),
                    job.getPaused() ? "paused" : "started",
                    job.getMaxRecordsPerSecond()))
        .setChanged(backfill.configureJob(job));
  }

  private AdminResult.Builder resumeFormat(ResumeChange command) {
    String format = command.getFormat();
    steps.checkFormat(format);
    List<String> jobNames =
        command.getOnlyHalt() ? List.of() : backfill.resumeRecoveredJobs(format);
    if (jobNames.isEmpty()) {
      boolean hasOnlyJobs =
          !encoding.isLegacy()
              && changes.listChanges(format).isEmpty()
              && backfill.listJobs().stream().anyMatch(job -> job.getFormat().equals(format));
      return hasOnlyJobs
          ? AdminResults.createUnchanged(
              "format=%s has no change, and no job that a recovery has paused".formatted(format))
          : changeCommands.resumeChange(command);
    }
    AdminResult.Builder result =
        changes.listChanges(format).isEmpty()
            ? AdminResult.newBuilder()
            : changeCommands.resumeChange(command);
    return result
        .setMessage(
            (result.getChanged() ? "resumed the changes and jobs=" : "resumed jobs=") + jobNames)
        .setChanged(true)
        .addAffectedFormats(format);
  }

  private void evictMember(Eviction eviction, long timeMillis) {
    Optional<Member> member = members.findMember(eviction.getSessionId());
    if (eviction.getVerdict() == Verdict.CRASHED) {
      member.ifPresent(members::removeMember);
    } else {
      member.ifPresent(members::evictMember);
      if (eviction.getVerdict() == Verdict.PAUSED && !encoding.isLegacy()) {
        member
            .filter(Member::isNode)
            .ifPresent(node -> members.markNodePaused(node.identity().getInstance()));
      }
    }
    members
        .getNonMembers()
        .evictHeardProcesses(identity -> identity.getSessionId() == eviction.getSessionId());
    // Application crashes are routine, and would displace every other entry.
    member
        .filter(evicted -> evicted.isNode() || eviction.getVerdict() != Verdict.CRASHED)
        .ifPresent(
            evicted ->
                auditLog.appendEntry(
                    timeMillis,
                    "",
                    "evicted " + evicted + " with verdict=" + eviction.getVerdict()));
  }

  private AdminResult applyAdminCommand(LogCommand logCommand) {
    AdminCommand command = logCommand.getAdmin();
    long timeMillis = logCommand.getTimeMillis();
    if (recentRequestIds.contains(command.getRequestId())) {
      return AdminResults.createUnchanged("an earlier attempt of this command was applied").build();
    }
    AdminResult.Builder result =
        switch (command.getActionCase()) {
          case START -> changeCommands.startChange(command.getStart(), timeMillis);
          case APPLY -> releases.applyBuild(command.getApply(), timeMillis);
          case CONFIGURE_JOB -> configureJob(command.getConfigureJob());
          case PROMOTE -> changeCommands.promoteChange(command.getPromote());
          case CONTRACT -> changeCommands.contractChange(command.getContract());
          case ROLLBACK -> changeCommands.rollBackChange(command.getRollback(), timeMillis);
          case PAUSE -> changeCommands.pauseChange(command.getPause());
          case RESUME -> resumeFormat(command.getResume());
          case THROTTLE -> changeCommands.throttleChange(command.getThrottle());
          case EVICT -> {
            AdminResult.Builder evicted =
                fleetCommands.evictMembers(command.getEvict(), logCommand.getEvictedNodeIdsList());
            upgrade.forgetNodes(command.getEvict(), logCommand.getEvictedNodeIdsList(), evicted);
            yield placement.recordEvictions(logCommand.getTerminatedNodeIdsList(), evicted);
          }
          case ADD_NODES, DRAIN_NODES ->
              placement.placeNodes(logCommand.getPlacedNodes(), timeMillis);
          case FINALIZE_UPGRADE -> upgrade.requestFinalization();
          case RETIRE_SERVICE -> fleetCommands.retireService(command.getRetireService(), encoding);
          case DECLARE_UNUSED_TABLE ->
              fleetCommands.declareUnusedTable(command.getDeclareUnusedTable());
          case RECORD_BUILD -> {
            AdminResult.Builder recorded =
                logCommand.getKeepsRecordedBuild()
                    ? fleetCommands.recordBuild(command.getRecordBuild())
                    : fleetCommands.replaceRememberedBuild(command.getRecordBuild());
            if (recorded.getChanged()) {
              releases.recordRevert(command.getRecordBuild());
            }
            yield recorded;
          }
          case RECORD_READER ->
              members.getReaders().recordReader(command.getRecordReader(), steps, changes);
          case REMOVE_FORMAT ->
              FormatRemoval.removeFormat(
                  this, command.getRemoveFormat(), logCommand.getFencesRemovedFormat());
          // The queue shards hold the removal, so this entry only reaches the audit log.
          case REMOVE_QUEUE ->
              AdminResults.createChanged(
                  "removed queue=%s of format=%s"
                      .formatted(
                          command.getRemoveQueue().getQueue(),
                          command.getRemoveQueue().getFormat()));
          case REMOVE_CACHE_BINDING ->
              BindingRemoval.disableBinding(steps, command.getRemoveCacheBinding(), encoding);
          case RECORD_STORE_ACTION ->
              AdminResults.createChanged(command.getRecordStoreAction().getDescription());
          case FINISH_RESTORE ->
              AdminResults.createChanged("finished the restore; the restored shards resume");
          case REPLACE_CACHE_REPLICA ->
              fleetCommands.replaceCacheReplica(command.getReplaceCacheReplica());
          case ACTION_NOT_SET ->
              throw new IllegalStateException(
                  "the log has an operator command that this release does not know");
        };
    if (command.getRequestId() != 0) {
      recentRequestIds.add(command.getRequestId());
    }
    if (result.getChanged()) {
      auditLog.appendCommand(timeMillis, command, result.build());
    }
    return result.build();
  }
}
