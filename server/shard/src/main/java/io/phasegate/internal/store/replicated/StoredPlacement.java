package io.phasegate.internal.store.replicated;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.consensus.ChecksummedFile;
import io.phasegate.internal.consensus.GroupPlacements;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The placement map of a store node, which its process learns only once it is durable. A node
 * without the file has the cluster file's placement. Not thread-safe.
 */
public final class StoredPlacement {
  /** In the node's data directory. */
  public static final String FILE_NAME = "placement";

  private final StoreKind kind;
  private final int shardCount;
  private final ChecksummedFile file;
  private final KnownPlacement knownPlacement;
  private Placement placement;
  private List<GroupPlacement> groupPlacements;

  StoredPlacement(NodeContext context, StoreKind kind, Disk disk) {
    this.kind = kind;
    this.shardCount = context.cluster().getStore(kind).shardCount();
    this.file = new ChecksummedFile(disk, context.getDataDirectory().resolve(FILE_NAME));
    this.knownPlacement = context.transport().getPlacement();
    PlacementMap map =
        file.readContents()
            .map(contents -> Messages.parseMessage(PlacementMap.parser(), contents))
            .orElse(PlacementMap.getDefaultInstance());
    placement = Placement.of(context.cluster()).merge(map);
    groupPlacements = convertShards(placement);
    knownPlacement.merge(map);
  }

  Placement getPlacement() {
    return placement;
  }

  /** Returns the placement of each shard's Raft group, by shard. */
  List<GroupPlacement> getGroupPlacements() {
    return groupPlacements;
  }

  /** Stores the newer entries of {@code map}, and returns whether it had any. May block. */
  boolean mergeMap(PlacementMap map) {
    Placement merged = placement.merge(map);
    if (merged.getRevision() == placement.getRevision()) {
      return false;
    }
    // Converted first, because the node could not start with a stored map that is invalid.
    List<GroupPlacement> mergedGroups = convertShards(merged);
    file.replaceContents(merged.toMap().toByteString());
    placement = merged;
    groupPlacements = mergedGroups;
    knownPlacement.merge(map);
    return true;
  }

  private List<GroupPlacement> convertShards(Placement source) {
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> convertShard(source, source.getShard(kind, shard)))
        .toList();
  }

  private static GroupPlacement convertShard(Placement source, ShardPlacement shard) {
    GroupPlacement.Builder group = GroupPlacement.newBuilder().setVersion(shard.getVersion());
    for (ShardPlacement.Slot slot : shard.getSlotsList()) {
      group.addSlots(createAssignment(source, slot.getNodeId(), slot.getAssignmentId()));
    }
    ReplicaMove move = shard.getMove();
    if (move.getStage() == ReplicaMove.Stage.JOINING) {
      group.setJoinToken(move.getJoinToken());
    } else if (shard.hasMove()) {
      group
          .setTarget(createAssignment(source, move.getTargetNodeId(), move.getAssignmentId()))
          .setMovingSlot(move.getSlot())
          .setSourceFenced(move.getStage() == ReplicaMove.Stage.FENCING);
    }
    return GroupPlacements.checkPlacement(group.build());
  }

  private static GroupPlacement.Assignment createAssignment(
      Placement source, String nodeId, long assignmentId) {
    NodeConfig node =
        source
            .findNode(nodeId)
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.INVALID_ARGUMENT,
                        "neither the placement map nor the cluster file has node=" + nodeId));
    return GroupPlacements.createAssignment(node, assignmentId);
  }
}
