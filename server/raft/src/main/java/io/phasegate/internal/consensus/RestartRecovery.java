package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link VoteFloor} of a restarted replica, which takes no part in Raft until it has one.
 * Confined to the group's loop. The floor comes from one of three sources:
 *
 * <ol>
 *   <li>Surveys of the peers that satisfy the {@link RestartRule}.
 *   <li>A new entry that the leader commits without this replica. A majority of other replicas then
 *       holds everything that this one acknowledged, and refuses any candidate that it voted for.
 *   <li>An operator's decision to trust the disk, with a survey of the peers that answer.
 * </ol>
 *
 * <p>The target of a move needs no floor if it has run since before it got its slot, because it
 * then has no vote or counted acknowledgement to forget. Its join token proves that.
 *
 * <p>Surveys continue until the local log reaches the floor, because the floor may name an
 * uncommitted entry that its only holder has since lost.
 */
final class RestartRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SURVEY_INTERVAL = Duration.ofMillis(100);

  private final GroupContext group;
  private final SurveyAdvice advice = new SurveyAdvice();
  private final Supplier<ReplicaReport> localReport;
  private final IntConsumer engineStarter;
  private final Consumer<GroupPlacement> placementConsumer;
  private @Nullable VoteFloor floor;
  private String waitReason = "waiting for the reports of the other replicas";
  private boolean surveyed;
  private boolean trusted;
  private boolean startsEmpty;
  private boolean hasSurveyedLog;
  private boolean emptyEntryRequested;
  private boolean complete;
  private boolean hasBegunRecoveryTerm;
  private long joinToken;

  /** {@code engineStarter} starts or restarts the engine in at least the given term. */
  RestartRecovery(
      GroupContext group,
      Supplier<ReplicaReport> localReport,
      IntConsumer engineStarter,
      Consumer<GroupPlacement> placementConsumer) {
    this.group = group;
    this.localReport = localReport;
    this.engineStarter = engineStarter;
    this.placementConsumer = placementConsumer;
  }

  void queryPeers() {
    if (complete) {
      return;
    }
    Map<String, CompletableFuture<ReplicaReport>> calls = new LinkedHashMap<>();
    GroupMembers members = group.getMembers();
    members.listHolderPeerIds().forEach(id -> calls.put(id, callPeer(id, RaftMethods.GET_REPORT)));
    Futures.whenAllComplete(calls.values())
        .whenCompleteAsync((unused, error) -> evaluateSurvey(members, calls), group.loop());
  }

  /** Makes the surveys in progress have no effect. */
  void cancel() {
    complete = true;
  }

  boolean hasFloor() {
    return complete || floor != null;
  }

  /** Call once the log of a move's target can replace that of its source. Never returns 0. */
  long issueJoinToken() {
    if (joinToken == 0) {
      joinToken = group.host().environment().nextRandomLong() | 1;
      clearDataLoss();
    }
    return joinToken;
  }

  /** Ends the recovery if this object has issued {@code token}. */
  void redeemJoinToken(long token) {
    if (!complete && token != 0 && token == joinToken) {
      completeRecovery();
    }
  }

  boolean allowsMessage(PeerMessage message) {
    return complete || (floor != null && floor.allowsMessage(message));
  }

  /** Ends the recovery if the local log has reached the floor. */
  void checkCompletion() {
    GroupLog log = group.log();
    if (!complete && floor != null && floor.isReachedBy(log.getPosition(log.getLastIndex()))) {
      completeRecovery();
    }
  }

  private void completeRecovery() {
    complete = true;
    clearDataLoss();
    if (group.host().restoreMarker().isPending(group.groupId())) {
      group
          .log()
          .whenSynced()
          .thenRunAsync(
              () -> group.host().restoreMarker().resolveGroup(group.groupId()),
              group.host().backgroundPool());
    }
  }

  boolean isRestored() {
    return !complete
        && !hasBegunRecoveryTerm
        && group.host().restoreMarker().isPending(group.groupId());
  }

  Optional<String> findWaitReason() {
    return complete ? Optional.empty() : Optional.of(waitReason);
  }

  /** Returns whether neither this replica nor a peer of its latest survey has a log. */
  boolean isWaitingWithoutLog() {
    return !complete && !hasSurveyedLog && group.log().getLastIndex() == 0;
  }

  /**
   * Exempts the next survey from the restart rule, but one that finds no log only with {@code
   * startsEmpty}. Returns whether the replica was waiting.
   */
  boolean trustDisk(boolean startsEmpty) {
    this.startsEmpty = startsEmpty;
    group.host().restoreMarker().recordTrustedDisk();
    trusted = !complete;
    return trusted;
  }

  /** One record, so that no peer proceeds on this replica's report without the new term. */
  private void beginRecoveryTerm(List<ReplicaReport> reports, boolean dataLost) {
    hasBegunRecoveryTerm = true;
    int recoveryId = RecoveryTerms.getRecoveryId(VoteFloor.fromReports(reports).term()) + 1;
    int term =
        isRestore(reports)
            ? RecoveryTerms.getFirstRestoreTerm(recoveryId)
            : RecoveryTerms.getFirstTerm(recoveryId);
    group.log().saveState(group.log().getState().toBuilder().setTerm(term).setDataLost(dataLost));
    if (floor != null) {
      engineStarter.accept(term);
    }
  }

  /**
   * Returns whether a replica runs on a copy. One that has begun its recovery term no longer
   * reports that, so a restore also continues while its term has no entry yet, or has a leader.
   */
  private static boolean isRestore(List<ReplicaReport> reports) {
    VoteFloor highest = VoteFloor.fromReports(reports);
    return reports.stream().anyMatch(ReplicaReport::getRestored)
        || (RecoveryTerms.isRestore(highest.term())
            && (RecoveryTerms.getRecoveryId(highest.position().getTerm())
                    < RecoveryTerms.getRecoveryId(highest.term())
                || reports.stream().anyMatch(ReplicaReport::getLeader)));
  }

  /** Returns whether an acknowledged write may have been only on disks that were since replaced. */
  private static boolean isMajorityRestored(List<ReplicaReport> reports) {
    return reports.stream().anyMatch(ReplicaReport::getRestored)
        && reports.stream().filter(report -> report.getRestored() || report.getDataLost()).count()
            > reports.size() / 2;
  }

  /**
   * Names the replicas whose logs would win the election, and so undo the restore of a majority.
   * One that has just begun the term of this restore no longer reports its copy.
   */
  private static Optional<String> findUnrestoredPeers(List<ReplicaReport> reports) {
    List<ReplicaReport> restored = reports.stream().filter(ReplicaReport::getRestored).toList();
    if (restored.size() <= reports.size() / 2) {
      return Optional.empty();
    }
    LogPosition restoredEnd = VoteFloor.fromReports(restored).position();
    List<String> nodeIds =
        reports.stream()
            .filter(
                report -> VoteFloor.POSITION_ORDER.compare(report.getPosition(), restoredEnd) > 0)
            .filter(
                report ->
                    RecoveryTerms.getRecoveryId(report.getPosition().getTerm())
                        == RecoveryTerms.getRecoveryId(report.getTerm()))
            .map(ReplicaReport::getNodeId)
            .toList();
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a majority runs on copies, but nodes=%s have later writes; restore or empty their data directories, or keep those writes by trusting each disk"
                .formatted(nodeIds));
  }

  /**
   * Counts each replica that is still in term 0 as a lost disk, once any has a log. It can have
   * been bootstrapped again. Founding replicas in term 0 are a minority then, since a majority has
   * voted.
   */
  private void markMissingLogs(List<ReplicaReport> reports) {
    if (!hasSurveyedLog) {
      return;
    }
    reports.replaceAll(
        report -> report.getTerm() == 0 ? report.toBuilder().setDataLost(true).build() : report);
    GroupState state = group.log().getState();
    if (!complete && state.getTerm() == 0 && !state.getDataLost()) {
      group.log().saveState(state.toBuilder().setDataLost(true));
    }
  }

  private void clearDataLoss() {
    group.log().saveState(group.log().getState().toBuilder().setDataLost(false));
  }

  private void evaluateSurvey(
      GroupMembers members, Map<String, CompletableFuture<ReplicaReport>> calls) {
    List<ReplicaReport> reports = new ArrayList<>(List.of(localReport.get()));
    List<String> silentNodeIds = new ArrayList<>();
    long nowNanos = group.host().environment().getMonotonicNanos();
    calls.forEach(
        (id, call) ->
            call.whenComplete(
                (report, error) -> {
                  if (error == null) {
                    reports.add(report);
                  } else {
                    silentNodeIds.add(id);
                    advice.recordFailure(id, PhasegateException.from(error), nowNanos);
                  }
                }));
    reports.forEach(report -> placementConsumer.accept(report.getPlacement()));
    if (complete) {
      return;
    }

    if (group.getMembers().getVersion() != members.getVersion()) {
      surveyed = false;
      queryPeers();
      return;
    }
    for (ReplicaReport report : List.copyOf(reports)) {
      // That node has yet to replace its replica of an earlier assignment.
      if (report.getAssignmentId() != members.getAssignmentId(report.getNodeId())) {
        reports.remove(report);
        silentNodeIds.add(report.getNodeId());
        advice.recordRefusal(
            report.getNodeId(), "it keeps an earlier replica; see its unready reason", nowNanos);
      }
    }
    List<Long> heardIds =
        reports.stream().flatMap(report -> report.getHeardIncarnationIdsList().stream()).toList();
    if (!group.host().incarnations().supersedeProcesses(heardIds)) {
      waitReason = "no peer has reached this node; check its address in their cluster files";
      group.loop().schedule(SURVEY_INTERVAL, this::queryPeers);
      return;
    }
    hasSurveyedLog = reports.stream().anyMatch(report -> report.getPosition().getIndex() > 0);
    trusted &= hasSurveyedLog || startsEmpty;
    markMissingLogs(reports);
    Optional<String> reason =
        group
            .host()
            .options()
            .restartRule()
            .findWaitReason(reports, silentNodeIds)
            .or(() -> hasFloor() ? Optional.empty() : findUnrestoredPeers(reports));
    if (trusted || (reason.isEmpty() && surveyed)) {
      if (trusted && !complete) {
        beginRecoveryTerm(reports, /* dataLost= */ false);
      } else if (!complete && floor == null && isMajorityRestored(reports)) {
        beginRecoveryTerm(reports, group.log().getState().getDataLost());
      }
      trusted = false;
      establishFloor(reports);
      requestEntryIfStalled(reports);
    } else if (reason.isEmpty()) {
      // One survey is not atomic. (1) Peer D answers. (2) The leader commits an entry with D and
      // an acknowledgement that this replica has forgotten. (3) The leader restarts from an old
      // disk and answers. Only a survey that starts after (3) finds the entry on D.
      surveyed = true;
      queryPeers();
      return;
    } else {
      waitReason = reason.get() + "; " + advice.getNextAction(silentNodeIds, nowNanos);
      reports.stream().filter(ReplicaReport::getLeader).forEach(this::requestEmptyEntry);
    }
    group.loop().schedule(SURVEY_INTERVAL, this::queryPeers);
  }

  /**
   * After a corruption, the log can end at the floor's index with a base term that is too low. Only
   * a further entry then reaches the floor, and an idle group appends none.
   */
  private void requestEntryIfStalled(List<ReplicaReport> reports) {
    if (!complete && floor != null && group.log().getLastIndex() >= floor.position().getIndex()) {
      reports.stream()
          .filter(ReplicaReport::getLeader)
          .forEach(leader -> callPeer(leader.getNodeId(), RaftMethods.COMMIT_EMPTY_ENTRY));
    }
  }

  private void requestEmptyEntry(ReplicaReport leader) {
    if (floor != null || emptyEntryRequested) {
      return;
    }
    emptyEntryRequested = true;
    callPeer(leader.getNodeId(), RaftMethods.COMMIT_EMPTY_ENTRY)
        .whenCompleteAsync(
            (report, error) -> {
              emptyEntryRequested = false;
              if (error == null) {
                placementConsumer.accept(report.getPlacement());
              }
              // With a floor, this replica may have acknowledged the empty entry itself.
              if (error == null && floor == null) {
                establishFloor(List.of(report));
              }
            },
            group.loop());
  }

  private void establishFloor(List<ReplicaReport> reports) {
    if (complete) {
      return;
    }
    VoteFloor newFloor = VoteFloor.fromReports(reports);
    if (floor != null && floor.isReachedBy(newFloor.position())) {
      // Every floor is safe, and one that rose with the leader's log might never be reached.
      waitReason = describeFloor(floor);
      return;
    }
    boolean first = floor == null;
    floor = newFloor;
    waitReason = describeFloor(floor);
    if (first) {
      engineStarter.accept(floor.term());
    }
    checkCompletion();
  }

  private static String describeFloor(VoteFloor floor) {
    return "catching up to logTerm=%d, logIndex=%d"
        .formatted(floor.position().getTerm(), floor.position().getIndex());
  }

  private CompletableFuture<ReplicaReport> callPeer(
      String peerId, RpcMethod<GroupRequest, ReplicaReport> method) {
    Incarnations incarnations = group.host().incarnations();
    return group
        .getChannel(peerId)
        .call(
            method,
            group.createRequest().toBuilder()
                .setPlacement(group.getMembers().getPlacement())
                .build(),
            CALL_TIMEOUT)
        .thenApply(
            report -> {
              if (incarnations.isSuperseded(peerId, report.getIncarnationId())) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE, "a former process of node=" + peerId + " answered");
              }
              return report;
            });
  }
}
