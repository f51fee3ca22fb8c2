package io.phasegate.internal.node.backup;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PauseRequest;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A consistent cut through the logs of all groups. No leader resumes before all have paused, so at
 * one instant each log ended at its position. An entry of the cut was appended before that instant,
 * and so was every entry that caused it, in any group and whatever the clocks did.
 *
 * @param placement the coordinator's at that instant
 */
record RestorePoint(
    Map<ReplicaGroup, LogPosition> positions, PlacementMap placement, long timeMillis) {

  private record Pause(ClusterCalls calls, ReplicaGroup group, NodeConfig leader, long pauseId) {
    /** A later response is useless, and would keep the other leaders paused. */
    CompletableFuture<?> pauseLeader() {
      return group.describeFailure(
          calls.callNode(
              leader, BackupMethods.PAUSE_APPENDS, createRequest(), BackupMethods.MAX_PAUSE));
    }

    CompletableFuture<LogPosition> resumeLeader() {
      Duration timeout = ClusterCalls.CALL_TIMEOUT;
      return group.describeFailure(
          calls.callNode(leader, BackupMethods.RESUME_APPENDS, createRequest(), timeout));
    }

    private PauseRequest createRequest() {
      return PauseRequest.newBuilder().setGroupId(group.groupId()).setPauseId(pauseId).build();
    }
  }

  /** Makes one attempt. It pauses no group unless each has a leader. */
  static CompletableFuture<RestorePoint> create(ClusterCalls calls, List<ReplicaGroup> groups) {
    long pauseId = calls.environment().nextRandomLong();
    return Futures.collectResults(
            groups.stream()
                .map(
                    group ->
                        group
                            .describeFailure(calls.findLeader(group))
                            .thenApply(leader -> new Pause(calls, group, leader, pauseId)))
                .toList())
        .thenCompose(
            pauses ->
                calls
                    .readPlacement()
                    .thenCompose(
                        placement ->
                            readPositions(pauses)
                                .thenCompose(
                                    positions -> confirmPlacement(calls, positions, placement))));
  }

  private static CompletableFuture<Map<ReplicaGroup, LogPosition>> readPositions(
      List<Pause> pauses) {
    return Futures.whenAllComplete(pauses.stream().map(Pause::pauseLeader).toList())
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                pauses.forEach(Pause::resumeLeader);
              }
            })
        .thenCompose(
            unused -> Futures.collectResults(pauses.stream().map(Pause::resumeLeader).toList()))
        .thenApply(
            positions -> {
              Map<ReplicaGroup, LogPosition> positionsByGroup = new HashMap<>();
              for (int index = 0; index < pauses.size(); index++) {
                positionsByGroup.put(pauses.get(index).group(), positions.get(index));
              }
              return positionsByGroup;
            });
  }

  /** Versions only rise, so a map that is equal before and after the pause held during it. */
  private static CompletableFuture<RestorePoint> confirmPlacement(
      ClusterCalls calls, Map<ReplicaGroup, LogPosition> positions, PlacementMap earlierPlacement) {
    long timeMillis = calls.environment().getWallClockMillis();
    return calls
        .readPlacement()
        .thenApply(
            placement -> {
              if (!placement.equals(earlierPlacement)) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE, "the placement has changed during the pause");
              }
              return new RestorePoint(positions, placement, timeMillis);
            });
  }
}
