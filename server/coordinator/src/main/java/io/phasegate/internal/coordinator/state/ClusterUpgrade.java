package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.UpgradeSnapshot;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.ClusterVersionRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides when the cluster version may rise. It uses only logged ranges and never that of this
 * build, so replicas of different builds agree.
 */
public final class ClusterUpgrade {
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final ChangeRegistry changes;
  private final AuditLog auditLog;
  private final Map<String, ClusterVersionRange> nodeVersions;
  private final Map<String, ClusterVersionRange> spareVersions;
  private final Map<Long, Integer> revertibleVersions;
  private int requestedVersion;

  ClusterUpgrade(
      UpgradeSnapshot snapshot,
      FleetStepProgress steps,
      MemberRegistry members,
      ChangeRegistry changes,
      AuditLog auditLog) {
    this.steps = steps;
    this.members = members;
    this.changes = changes;
    this.auditLog = auditLog;
    nodeVersions = new TreeMap<>(snapshot.getNodeVersionsMap());
    spareVersions = new TreeMap<>(snapshot.getSpareVersionsMap());
    revertibleVersions = new TreeMap<>(snapshot.getRevertibleVersionsMap());
    requestedVersion = snapshot.getRequestedVersion();
  }

  /** Returns the status without what the finalization's step waits for. */
  public UpgradeStatus.Builder createStatus() {
    UpgradeStatus.Builder status = UpgradeStatus.newBuilder();
    if (requestedVersion != 0
        || steps.getIncompleteOperations().stream().anyMatch(ClusterUpgrade::isFinalization)) {
      return status
          .setStage(UpgradeStatus.Stage.FINALIZING)
          .setTargetVersion(Math.max(requestedVersion, getClusterVersion()));
    }
    int targetVersion =
        nodeVersions.values().stream()
            .mapToInt(ClusterVersions::getMaxVersion)
            .reduce(getClusterVersion(), Math::max);
    status.setTargetVersion(targetVersion);
    return targetVersion == getClusterVersion()
        ? status.setStage(UpgradeStatus.Stage.FINALIZED)
        : status
            .setStage(UpgradeStatus.Stage.UNFINALIZED)
            .addAllBlockers(listBlockers(targetVersion));
  }

  /**
   * A request never waits for a build. It could otherwise take effect days later, in the middle of
   * a downgrade.
   */
  AdminResult.Builder requestFinalization() {
    UpgradeStatus.Builder status = createStatus();
    int version = status.getTargetVersion();
    if (status.getStage() == UpgradeStatus.Stage.FINALIZED) {
      return AdminResults.createUnchanged(
          "the cluster has clusterVersion=%d, the highest that any node supports"
              .formatted(version));
    }
    if (status.getStage() == UpgradeStatus.Stage.FINALIZING) {
      return AdminResults.createUnchanged(
          "the finalization of clusterVersion=%d had begun".formatted(version));
    }
    if (status.getBlockersCount() > 0) {
      throw AdminResults.createRefusal(
          "cannot finalize clusterVersion=%d: %s; `phasegate status` lists all blockerCount=%d"
              .formatted(version, status.getBlockers(0).getReason(), status.getBlockersCount()));
    }
    requestedVersion = version;
    return AdminResults.createChanged(
        "finalize the upgrade from clusterVersion=%d to %d"
            .formatted(getClusterVersion(), version));
  }

  Optional<Operation> planFinalization() {
    return requestedVersion > getClusterVersion()
        ? Optional.of(
            Operation.newBuilder()
                .setKind(Operation.Kind.FINALIZE_UPGRADE)
                .setVersion(requestedVersion)
                .build())
        : Optional.empty();
  }

  void recordRegistration(RegisterRequest request) {
    if (request.getKind() == MemberKind.NODE) {
      nodeVersions.put(
          request.getIdentity().getInstance(), request.getIdentity().getClusterVersions());
    }
  }

  /** Returns whether the log has the range of {@code offer}. A spare is no member. */
  public boolean isSpareRecorded(SpareOffer offer) {
    return Objects.equals(offer.getClusterVersions(), spareVersions.get(offer.getSpare().getId()));
  }

  void recordSpare(SpareOffer offer) {
    ClusterVersions.checkSupported(steps.getCommittedState(), offer.getClusterVersions());
    spareVersions.put(offer.getSpare().getId(), offer.getClusterVersions());
  }

  /** Lets the nodes that an operator has declared terminated hold no finalization. */
  void forgetNodes(EvictMembers command, List<String> nodeIds, AdminResult.Builder result) {
    Set<String> selectedIds = new HashSet<>(nodeIds);
    // The cluster file may no longer have the node.
    selectedIds.add(command.getInstance());
    boolean hadSpare = spareVersions.keySet().removeAll(selectedIds);
    if ((nodeVersions.keySet().removeAll(selectedIds) || hadSpare) && !result.getChanged()) {
      result
          .setChanged(true)
          .setMessage("forgot the build of each selected node, which is stopped");
    }
  }

  /**
   * Follows each command, so that the entry that admits an old build also withdraws the request.
   *
   * @param earlierBuilds include any build that the command has replaced while it started a change
   */
  void update(List<ServiceBuild> earlierBuilds, long timeMillis) {
    // A drain has ended the membership of an unknown node.
    nodeVersions.keySet().removeIf(nodeId -> !members.isNodeKnown(nodeId));
    updateRevertibleVersions(earlierBuilds);
    if (requestedVersion == 0) {
      return;
    }
    if (requestedVersion <= getClusterVersion()) {
      auditLog.appendEntry(timeMillis, "", "committed clusterVersion=" + getClusterVersion());
      requestedVersion = 0;
    } else {
      listBlockers(requestedVersion).stream()
          .findFirst()
          .ifPresent(blocker -> withdrawRequest(blocker.getReason(), timeMillis));
    }
  }

  void withdrawRequest(String reason, long timeMillis) {
    if (planFinalization().isEmpty()) {
      return;
    }
    auditLog.appendEntry(
        timeMillis,
        "",
        "withdrew the finalization of clusterVersion=%d: %s".formatted(requestedVersion, reason));
    requestedVersion = 0;
    if (steps.findProposal().stream()
        .flatMap(proposal -> proposal.getOperationsList().stream())
        .anyMatch(ClusterUpgrade::isFinalization)) {
      steps.cancelProposal();
    }
  }

  UpgradeSnapshot toSnapshot() {
    return UpgradeSnapshot.newBuilder()
        .setRequestedVersion(requestedVersion)
        .putAllNodeVersions(nodeVersions)
        .putAllSpareVersions(spareVersions)
        .putAllRevertibleVersions(revertibleVersions)
        .build();
  }

  private void updateRevertibleVersions(List<ServiceBuild> earlierBuilds) {
    List<Change> revertibleChanges = changes.listChangesInRevertWindow();
    revertibleVersions
        .keySet()
        .retainAll(revertibleChanges.stream().map(Change::getId).collect(Collectors.toSet()));
    for (Change change : revertibleChanges) {
      Stream.concat(earlierBuilds.stream(), members.streamBuilds(change.getFormat()))
          .filter(build -> Builds.lacksCodec(build, change.getFormat(), change.getTargetVersion()))
          .map(build -> ClusterVersions.getMaxVersion(build.getClusterVersions()))
          .forEach(version -> revertibleVersions.merge(change.getId(), version, Math::min));
    }
  }

  private List<Blocker> listBlockers(int version) {
    List<Blocker> blockers = new ArrayList<>();
    Map<String, ClusterVersionRange> ranges = new TreeMap<>(spareVersions);
    ranges.putAll(nodeVersions);
    ranges.forEach(
        (nodeId, range) -> {
          if (ClusterVersions.getMaxVersion(range) < version) {
            blockers.add(
                createBlocker(
                    describeRange("nodeId=" + nodeId, range),
                    "start it with the new release, or run `phasegate evict --instance %s` if it is terminated"
                        .formatted(nodeId)));
          }
        });
    Set<String> nodeServices = members.getNodeServices();
    members
        .streamBuilds()
        .filter(build -> ClusterVersions.getMaxVersion(build.getClusterVersions()) < version)
        .filter(build -> !isBlockedAsNode(build, nodeServices, blockers))
        .map(this::describeBuild)
        .sorted(Comparator.comparing(Blocker::getReason))
        .toList()
        .forEach(blockers::add);
    for (Change change : changes.listChangesInRevertWindow()) {
      if (revertibleVersions.getOrDefault(change.getId(), version) < version
          && change.getRevertWindow().getElapsedMillis()
              < change.getRevertWindow().getDurationMillis()) {
        blockers.add(
            createBlocker(
                "the revert window of format=%s to version=%d protects a build without clusterVersion=%d"
                    .formatted(change.getFormat(), change.getTargetVersion(), version),
                "wait for its end, or run `phasegate promote %s --to %d`"
                    .formatted(change.getFormat(), change.getTargetVersion())));
      }
    }
    return blockers;
  }

  /** A node's build counts only if no node is listed, as when an earlier run is still a member. */
  private static boolean isBlockedAsNode(
      ServiceBuild build, Set<String> nodeServices, List<Blocker> nodeBlockers) {
    return !nodeBlockers.isEmpty() && nodeServices.contains(build.getService());
  }

  private Blocker describeBuild(ServiceBuild build) {
    int memberCount = members.countMembers(build);
    String subject =
        "the %s build=%s of service=%s"
            .formatted(
                memberCount > 0 ? "running" : "recorded or last",
                build.getBuild(),
                build.getService());
    return createBlocker(
            describeRange(subject, build.getClusterVersions()),
            memberCount > 0
                ? "deploy a build with the new release of Phasegate"
                : "run `phasegate apply` for a build with the new library, or `phasegate retire %s`"
                    .formatted(build.getService()))
        .toBuilder()
        .setService(build.getService())
        .setBuild(build.getBuild())
        .setMemberCount(memberCount)
        .build();
  }

  private static String describeRange(String subject, ClusterVersionRange range) {
    return subject + " supports only clusterVersion=" + ClusterVersions.formatRange(range);
  }

  private static Blocker createBlocker(String reason, String nextAction) {
    return Blocker.newBuilder()
        .setKind(Blocker.Kind.CLUSTER_VERSION)
        .setReason(reason)
        .setNextAction(nextAction)
        .build();
  }

  private static boolean isFinalization(Operation operation) {
    return operation.getKind() == Operation.Kind.FINALIZE_UPGRADE;
  }

  private int getClusterVersion() {
    return steps.getCommittedState().getClusterVersion();
  }
}
