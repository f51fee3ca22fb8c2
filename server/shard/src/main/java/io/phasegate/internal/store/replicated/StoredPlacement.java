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
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
    this.file = getFile(disk, context.getDataDirectory());
    this.knownPlacement = context.transport().getPlacement();
    PlacementMap map = readMap(disk, context.getDataDirectory());
    placement = Placement.of(context.cluster()).merge(map);
    groupPlacements = convertShards(placement);
    knownPlacement.merge(map);
  }

  /** Returns the map in {@code dataDirectory}, which is empty without the file. */
  public static PlacementMap readMap(Disk disk, Path dataDirectory) {
    return getFile(disk, dataDirectory)
        .readContents()
        .map(contents -> Messages.parseMessage(PlacementMap.parser(), contents))
        .orElse(PlacementMap.getDefaultInstance());
  }

  /** Stores {@code map} for the first start of the node of {@code dataDirectory}. */
  public static void restoreMap(Disk disk, Path dataDirectory, PlacementMap map) {
    if (map.getSerializedSize() > 0) {
      getFile(disk, dataDirectory).replaceContents(map.toByteString());
    }
  }

  /** Returns the parent of the directories of a node's replicas. */
  public static Path getShardsDirectory(Path dataDirectory) {
    return dataDirectory.resolve("shards");
  }

  private static ChecksummedFile getFile(Disk disk, Path dataDirectory) {
    return new ChecksummedFile(disk, dataDirectory.resolve(FILE_NAME));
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

  /** Returns the entry that {@code group} was converted from, if the stored one is older. */
  Optional<ShardPlacement> findNewerEntry(int shard, GroupPlacement group) {
    ShardPlacement stored = placement.getShard(kind, shard);
    if (group.getVersion() <= stored.getVersion()) {
      return Optional.empty();
    }
    ShardPlacement.Builder entry =
        stored.toBuilder().setVersion(group.getVersion()).clearSlots().clearMove();
    for (GroupPlacement.Assignment holder : group.getSlotsList()) {
      entry.addSlotsBuilder().setNodeId(holder.getNodeId()).setAssignmentId(holder.getId());
    }
    if (group.hasTarget()) {
      int slot = group.getMovingSlot();
      entry.setMove(
          createMove(slot, entry.getSlots(slot), group.getTarget())
              .setStage(
                  group.getSourceFenced() ? ReplicaMove.Stage.FENCING : ReplicaMove.Stage.COPYING));
    } else if (group.getJoinToken() != 0) {
      // The group's placement no longer names the source, and the target has the latest assignment.
      int slot =
          IntStream.range(0, group.getSlotsCount())
              .boxed()
              .max(Comparator.comparingLong(index -> group.getSlots(index).getId()))
              .orElseThrow();
      entry.setMove(
          createMove(slot, stored.getSlots(slot), group.getSlots(slot))
              .setStage(ReplicaMove.Stage.JOINING)
              .setJoinToken(group.getJoinToken()));
    }
    return Optional.of(entry.build());
  }

  private static ReplicaMove.Builder createMove(
      int slot, ShardPlacement.Slot source, GroupPlacement.Assignment target) {
    return ReplicaMove.newBuilder()
        .setSlot(slot)
        .setSourceNodeId(source.getNodeId())
        .setTargetNodeId(target.getNodeId())
        .setAssignmentId(target.getId());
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
