package io.phasegate.internal.node.backup;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.consensus.LocalReplicas;
import io.phasegate.internal.consensus.LogRestorer;
import io.phasegate.internal.consensus.SnapshotFiles;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.consensus.protocol.EntryList;
import io.phasegate.internal.consensus.protocol.GroupBackup;
import io.phasegate.internal.consensus.protocol.GroupExport;
import io.phasegate.internal.coordinator.CoordinatorNode;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.StoredPlacement;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RestoreIdentity;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Writes the data directories that a power failure at a backup's restore point could have left, and
 * marks them as restored. The nodes then begin the recovery from older state. Methods block.
 */
public final class NodeRestorer {
  private final ClusterConfig cluster;
  private final BackupDirectory source;
  private final BackupManifest manifest;
  private final PlacementEntries placement;

  /** Reads the whole backup, and throws unless it is intact and fits {@code cluster}. */
  public NodeRestorer(ClusterConfig cluster, BackupDirectory source) {
    List<ReplicaGroup> groups = ReplicaGroup.listGroups(cluster);
    this.cluster = cluster;
    this.source = source;
    this.manifest = source.readManifest();
    this.placement =
        applyFileAddresses(cluster, PlacementEntries.EMPTY.merge(manifest.getPlacement()));
    ClusterVersions.checkSupported(
        FleetState.newBuilder().setClusterVersion(manifest.getClusterVersion()).build(),
        ClusterVersions.SUPPORTED);
    checkLayout();
    ReplicaGroup.listDurableStores(cluster).forEach(this::checkMembersAreListed);
    for (ReplicaGroup group : groups) {
      GroupBackup backup = manifest.getGroupsOrThrow(group.getName());
      for (int fileIndex = 0; fileIndex < backup.getFilesCount(); fileIndex++) {
        source.readFile(group, backup, fileIndex, chunk -> {});
      }
    }
  }

  /**
   * Adds a newer entry for each node that the file returns to a former address. Every process would
   * otherwise take that address for an outdated one.
   */
  private static PlacementEntries applyFileAddresses(
      ClusterConfig cluster, PlacementEntries stored) {
    PlacementMap.Builder newer = PlacementMap.newBuilder();
    for (NodePlacement entry : stored.getNodes()) {
      Optional.ofNullable(cluster.stores().get(entry.getStore()))
          .flatMap(store -> store.findNode(entry.getId()))
          .map(node -> node.address().toString())
          .filter(entry.getFormerAddressesList()::contains)
          .filter(address -> !address.equals(entry.getAddress()))
          .ifPresent(
              address ->
                  newer.addNodes(
                      entry.toBuilder()
                          .setVersion(stored.getHighestVersion() + 1)
                          .setAddress(address)
                          .clearFormerAddresses()
                          .addAllFormerAddresses(
                              entry.getFormerAddressesList().stream()
                                  .filter(former -> !former.equals(address))
                                  .toList())
                          .addFormerAddresses(entry.getAddress())));
    }
    return stored.merge(newer.build());
  }

  /** Throws FAILED_PRECONDITION if {@code node} has any file on {@code disk}. */
  public static void checkEmpty(ClusterConfig cluster, ClusterNode node, Disk disk) {
    Path directory = cluster.dataDirectory().resolve(node.getId());
    if (!BackupDirectory.isEmpty(disk, directory)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "nodeId=%s has data in directory=%s; stop the cluster, move its data away, and do not run `cluster init`"
              .formatted(node.getId(), directory));
    }
  }

  public BackupManifest getManifest() {
    return manifest;
  }

  /** Restores a coordinator, table or queue node that has passed {@link #checkEmpty}. */
  public void restoreNode(ClusterNode node, Disk disk) {
    Path directory = cluster.dataDirectory().resolve(node.getId());
    StoreKind kind = node.kind() == NodeKind.TABLE ? StoreKind.TABLE : StoreKind.QUEUE;
    boolean isCoordinator = node.kind() == NodeKind.COORDINATOR;
    Map<Integer, Long> assignmentIds = isCoordinator ? Map.of() : listAssignmentIds(kind, node);
    // The restore does not wait for a node without a replica, which may therefore start late.
    new RestoreFile(disk, directory)
        .writeIdentity(
            isCoordinator || !assignmentIds.isEmpty()
                ? createPendingIdentity()
                : RestoreIdentities.UNKNOWN);
    LogRestorer log = new LogRestorer(disk, directory);
    if (isCoordinator) {
      StoredPlacement.restoreMap(
          disk,
          directory,
          PlacementEntries.EMPTY.merge(manifest.getPlacement()).selectNewer(placement.toMap()));
      restoreReplica(
          ReplicaGroup.COORDINATOR, 0, disk, CoordinatorNode.getStateDirectory(directory), log);
      return;
    }
    StoredPlacement.restoreMap(disk, directory, placement.selectStore(kind).toMap());
    assignmentIds.forEach(
        (shard, assignmentId) ->
            restoreReplica(
                new ReplicaGroup(kind, shard),
                assignmentId,
                disk,
                LocalReplicas.getDirectory(
                    StoredPlacement.getShardsDirectory(directory), shard, assignmentId),
                log));
  }

  /** By shard. The target of an unfinished move holds no slot, and copies the shard again. */
  private Map<Integer, Long> listAssignmentIds(StoreKind kind, ClusterNode node) {
    Map<Integer, Long> assignmentIds = new TreeMap<>();
    for (int shard = 0; shard < cluster.getStore(kind).shardCount(); shard++) {
      for (ShardPlacement.Slot slot :
          placement.getShard(kind, cluster.getStore(kind), shard).getSlotsList()) {
        if (slot.getNodeId().equals(node.getId())) {
          assignmentIds.put(shard, slot.getAssignmentId());
        }
      }
    }
    return assignmentIds;
  }

  /** Each export has a random ID, so the manifests of two backups differ. */
  private RestoreIdentity createPendingIdentity() {
    ByteString contents = manifest.toByteString().concat(placement.toMap().toByteString());
    return RestoreIdentity.newBuilder()
        .setState(RestoreIdentity.State.PENDING)
        .setBackupId(UUID.nameUUIDFromBytes(contents.toByteArray()).getMostSignificantBits())
        .setBackupTimeMillis(manifest.getTimeMillis())
        .addTokens(new SecureRandom().nextLong())
        .build();
  }

  private void restoreReplica(
      ReplicaGroup group, long assignmentId, Disk disk, Path stateDirectory, LogRestorer log) {
    GroupBackup backup = manifest.getGroupsOrThrow(group.getName());
    GroupExport export = backup.getExport();
    int stateFileCount = backup.getFilesCount() - export.getLogFileCount();
    for (int fileIndex = 0; fileIndex < stateFileCount; fileIndex++) {
      Path file =
          SnapshotFiles.resolveFile(stateDirectory, export.getSnapshot().getFiles(fileIndex));
      try (DiskFile output = disk.openFile(file)) {
        source.readFile(
            group,
            backup,
            fileIndex,
            chunk -> output.write(output.getSize(), chunk.asReadOnlyByteBuffer()));
        output.sync();
      }
    }
    log.restoreGroup(
        group.groupId(),
        assignmentId,
        export,
        IntStream.range(stateFileCount, backup.getFilesCount())
            .mapToObj(fileIndex -> readEntries(group, backup, fileIndex)));
  }

  private EntryList readEntries(ReplicaGroup group, GroupBackup backup, int fileIndex) {
    List<ByteString> chunks = new ArrayList<>();
    source.readFile(group, backup, fileIndex, chunks::add);
    return Messages.parseMessage(EntryList.parser(), ByteString.copyFrom(chunks));
  }

  /** Only the cache may differ. A further store would need a bootstrap. */
  private void checkLayout() {
    Map<String, String> expected = manifest.getCluster().getLayoutMap();
    Map<String, String> actual = ClusterLayouts.describeLayout(cluster);
    Optional<String> difference =
        ClusterLayouts.findForbiddenChange(expected, actual)
            .or(
                () ->
                    ClusterLayouts.findForbiddenChange(actual, expected)
                        .map(unused -> "a further store"));
    if (difference.isPresent()) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "the cluster file has %s; the backup has layout=%s"
              .formatted(difference.get(), expected));
    }
  }

  /** The backup's address of a node that the file lacks would lead to the original cluster. */
  private void checkMembersAreListed(StoreKind kind) {
    List<String> missingIds =
        Placement.of(cluster, placement).listNodes(kind).stream()
            .map(NodeConfig::id)
            .filter(nodeId -> cluster.getStore(kind).findNode(nodeId).isEmpty())
            .toList();
    if (!missingIds.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "the backup has nodes=%s; list them under %s.addedNodes"
              .formatted(missingIds, ClusterLayouts.getSectionName(kind)));
    }
  }
}
