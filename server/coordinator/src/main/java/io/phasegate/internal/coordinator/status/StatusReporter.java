package io.phasegate.internal.coordinator.status;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.coordinator.backfill.BackfillService;
import io.phasegate.internal.coordinator.barrier.Barrier;
import io.phasegate.internal.coordinator.barrier.BarrierProgress;
import io.phasegate.internal.coordinator.barrier.LinkMonitor;
import io.phasegate.internal.coordinator.liveness.ConfiguredNodes;
import io.phasegate.internal.coordinator.liveness.Connection;
import io.phasegate.internal.coordinator.liveness.FailureDetector;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.MemberStatus;
import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Describes the fleet, and what each change waits for. */
public final class StatusReporter {
  private static final int MAX_FINISHED_CHANGE_COUNT = 64;

  /** Each round begins by awaiting every member, and listing them would delay their answers. */
  private static final int MAX_AWAITED_MEMBER_COUNT = 1024;

  private final LeaderTerm term;
  private final CoordinatorState state;
  private final ConfiguredNodes roster;
  private final FailureDetector detector;
  private final Barrier barrier;
  private final LinkMonitor links;
  private final BackfillService backfill;

  public StatusReporter(
      LeaderTerm term,
      ConfiguredNodes roster,
      FailureDetector detector,
      Barrier barrier,
      LinkMonitor links,
      BackfillService backfill) {
    this.term = term;
    this.state = term.getState();
    this.roster = roster;
    this.detector = detector;
    this.barrier = barrier;
    this.links = links;
    this.backfill = backfill;
  }

  /** Returns the status with the changes of {@code format}, or of all formats if it is empty. */
  public FleetStatus.Builder createStatus(String format) {
    FleetStepProgress steps = state.getSteps();
    MemberRegistry members = state.getMembers();
    if (!format.isEmpty()) {
      steps.checkFormat(format);
    }
    List<Blocker> verdictBlockers = listVerdictBlockers();
    FleetStatus.Builder status =
        FleetStatus.newBuilder()
            .setCommittedState(steps.getCommittedState())
            .setFenceEpoch(steps.getFence().getEpoch())
            .setCompletedEpoch(steps.getCompletedState().getEpoch())
            .setSessionCount(members.countApplicationSessions())
            .addAllBlockers(verdictBlockers)
            .addAllBlockers(listFenceBlockers())
            .addAllPasses(backfill.listPasses(format))
            .setLastConfirmRoundMicros(
                TimeUnit.MICROSECONDS.convert(barrier.getLastRoundDuration()))
            .putAllForegroundP99Micros(backfill.getForegroundP99Micros());
    for (Change change :
        format.isEmpty()
            ? state.getChanges().listRecentChanges(MAX_FINISHED_CHANGE_COUNT)
            : state.getChanges().listChanges(format)) {
      if (steps.getCommittedState().containsFormats(change.getFormat())) {
        status.addChanges(describeChange(change, verdictBlockers));
      }
    }
    members.streamBuildsAndReaders().forEach(build -> status.addBuilds(describeBuild(build)));
    UpgradeStatus.Builder upgrade = state.getUpgrade().createStatus();
    if (upgrade.getStage() == UpgradeStatus.Stage.FINALIZING) {
      upgrade.addAllBlockers(verdictBlockers).addAllBlockers(listStepBlockers());
    }
    return status.setUpgrade(upgrade);
  }

  public MemberStatus describeMember(Connection connection) {
    Member member = connection.getMember();
    return MemberStatus.newBuilder()
        .setIdentity(member.identity())
        .setKind(member.kind())
        .setVerdict(detector.getVerdict(member.getSessionId()))
        .setAdoptedEpoch(connection.getAdoptedEpoch())
        .setSilenceMillis(connection.getSilence(term.getNowNanos()).toMillis())
        .build();
  }

  private BuildStatus describeBuild(ServiceBuild build) {
    ServiceBuild.Builder summary = build.toBuilder();
    summary
        .getCapabilitiesBuilderList()
        .forEach(
            capability ->
                capability
                    .getVersionsBuilderList()
                    .forEach(
                        layout ->
                            layout
                                .clearFields()
                                .clearEncodings()
                                .clearRefinements()
                                .clearConverter()
                                .clearRoundTripDigests()
                                .clearColumnChange()));
    return BuildStatus.newBuilder()
        .setBuild(summary)
        .addAllDeletableCodecs(listDeletableCodecs(build))
        .setSessionCount(state.getMembers().countMembers(build))
        .build();
  }

  private List<FormatCapability> listDeletableCodecs(ServiceBuild build) {
    FleetState completedState = state.getSteps().getCompletedState();
    List<FormatCapability> deletable = new ArrayList<>();
    for (FormatCapability capability : build.getCapabilitiesList()) {
      FormatState format = completedState.getFormatsMap().get(capability.getFormat());
      List<VersionLayout> versions =
          capability.getVersionsList().stream()
              .filter(layout -> format != null && layout.getVersion() < format.getLiveVersions(0))
              .map(layout -> VersionLayout.newBuilder().setVersion(layout.getVersion()).build())
              .toList();
      if (!versions.isEmpty()) {
        deletable.add(
            FormatCapability.newBuilder()
                .setFormat(capability.getFormat())
                .addAllVersions(versions)
                .build());
      }
    }
    return deletable;
  }

  private ChangeStatus describeChange(Change change, List<Blocker> verdictBlockers) {
    ChangeStatus.Builder status = ChangeStatus.newBuilder().setChange(change);
    if (ChangePhases.isFinished(change)) {
      return status.build();
    }
    status
        .setBackfill(backfill.getProgress(change.getFormat()))
        .putAllRecordCounts(backfill.getRecordCounts(change.getFormat()));
    if (state.getSteps().hasIncompleteOperation(change)
        || state.getSteps().hasProposedOperation(change)) {
      status
          .addAllBlockers(ChangeBlockers.listPauses(state, status.build()))
          .addAllBlockers(change.getPhase() == Phase.ROLLING_BACK ? List.of() : verdictBlockers)
          .addAllBlockers(listStepBlockers());
    } else {
      status.addAllBlockers(
          ChangeBlockers.listBlockers(state, status.build(), term.getWallClockMillis()));
      if (status.getBlockersCount() == 0) {
        // The change is ready, and waits for the step of another format.
        status.addAllBlockers(verdictBlockers).addAllBlockers(listStepBlockers());
      }
    }
    long contractDelayMillis =
        change.getPhase() == Phase.MIGRATED
            ? state.getContractDelays().getRemainingMillis(change, term.getWallClockMillis())
            : change.getContractDelayMillis();
    Optional<BackfillProgress> check =
        backfill.listPasses(change.getFormat()).stream()
            .filter(pass -> !pass.getFinished() && pass.getPass().getKind() != RecordPass.Kind.JOB)
            .map(PassStatus::getProgress)
            .findFirst();
    return status
        .setForecast(ChangeForecast.createForecast(status.build(), check, contractDelayMillis))
        .build();
  }

  private List<Blocker> listVerdictBlockers() {
    Blockers blockers = new Blockers();
    MemberRegistry members = state.getMembers();
    detector.listSuspects().stream()
        .collect(
            Collectors.groupingBy(
                member -> detector.getVerdict(member.getSessionId()),
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (verdict, suspects) ->
                blockers.addMembers(
                    suspects,
                    Blocker.Kind.VERDICT,
                    "verdict=" + verdict,
                    describeNextAction(verdict)));
    links
        .findFailedLinks()
        .forEach(
            (nodeId, cutMembers) ->
                blockers.addMembers(
                    cutMembers,
                    Blocker.Kind.VERDICT,
                    "verdict=PARTITIONED: cannot reach nodeId=" + nodeId,
                    describeNextAction(Verdict.PARTITIONED)));
    for (String serverId : links.listUnreachableServerIds()) {
      blockers.add(
          Blocker.Kind.VERDICT,
          "the leader cannot reach nodeId=" + serverId,
          "restore the server, or run `phasegate evict --instance "
              + serverId
              + "` if it is a cache server that is terminated");
    }
    for (NodeConfig node : roster.listUnknownNodes(members)) {
      blockers.add(
          Blockers.createBlocker(
                  Blocker.Kind.VERDICT,
                  "nodeId=" + node.id() + " has never registered",
                  "start the node, or run `phasegate evict` if it is terminated")
              .setHost(node.address().host()));
    }
    return blockers.toList();
  }

  /** A step that belongs to no change, such as a build's registration, blocks every later one. */
  private List<Blocker> listFenceBlockers() {
    Blockers blockers = new Blockers();
    for (StoreKind kind : roster.listBuiltInStores()) {
      barrier
          .findFenceFailure(kind)
          .ifPresent(
              failure ->
                  blockers.add(
                      Blocker.Kind.SHARD,
                      "store=%s lacks the fence (%s)".formatted(kind, failure),
                      kind == StoreKind.CACHE
                          ? "start its unready nodes"
                          : "start its unready nodes; if a node has moved, run `phasegate node add` with its address in the cluster file"));
    }
    return blockers.toList();
  }

  private List<Blocker> listStepBlockers() {
    Blockers blockers = new Blockers();
    BarrierProgress progress = barrier.getProgress();
    blockers.addMembers(
        listLiveMembers(progress.unconfirmedSessionIds()),
        Blocker.Kind.CONFIRMATION,
        "has not confirmed the proposal",
        "wait for its next heartbeat");
    blockers.addMembers(
        listLiveMembers(progress.unadoptedSessionIds()),
        Blocker.Kind.ADOPTION,
        "has operations below epoch=" + state.getSteps().getCommittedEpoch(),
        "wait at most one session timeout");
    blockers.addMembers(
        links
            .streamUnreportedMembers()
            .filter(
                member ->
                    detector.getVerdict(member.getSessionId()) == Verdict.LIVE
                        && !progress.unconfirmedSessionIds().contains(member.getSessionId()))
            .limit(MAX_AWAITED_MEMBER_COUNT)
            .toList(),
        Blocker.Kind.CONFIRMATION,
        "has not reported the latest link checks",
        "check its connection to the leader");
    progress
        .missingShards()
        .ifPresent(
            shards ->
                blockers.add(
                    Blocker.Kind.SHARD,
                    "waiting for " + shards,
                    "correct the store's error, or start its unready nodes; the step then continues"));
    return blockers.toList();
  }

  private List<Member> listLiveMembers(Set<Long> sessionIds) {
    return sessionIds.stream()
        .filter(sessionId -> detector.getVerdict(sessionId) == Verdict.LIVE)
        .flatMap(sessionId -> state.getMembers().findMember(sessionId).stream())
        .limit(MAX_AWAITED_MEMBER_COUNT)
        .toList();
  }

  private static String describeNextAction(Verdict verdict) {
    return switch (verdict) {
      case PARTITIONED -> "repair the network, or stop the process";
      case UNREACHABLE -> "repair the network, or run `phasegate evict` if the machine is gone";
      case PAUSED -> "resume the process, or run `phasegate evict`";
      default -> "wait for the member to reconnect or be evicted";
    };
  }
}
