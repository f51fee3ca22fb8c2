package io.phasegate.internal.node;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.node.backup.RestoreFile;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.replicated.StoredPlacement;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The file in a node's data directory that names the directory's node, cluster and layout. A
 * reconfigured layout stays in a second file, and can be corrected, until the coordinator has it.
 */
final class IdentityFile {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  record Contents(int formatVersion, String nodeId, String clusterId, Map<String, String> layout) {}

  private final Disk disk = new SystemDisk();
  private final ClusterConfig cluster;
  private final ClusterNode node;
  private final Path directory;
  private final Path file;
  private final Path nextFile;
  private final Map<String, String> layout;

  IdentityFile(ClusterConfig cluster, ClusterNode node) {
    this.cluster = cluster;
    this.node = node;
    directory = cluster.dataDirectory().resolve(node.getId());
    file = directory.resolve("identity.json");
    nextFile = directory.resolve("identity.next.json");
    layout = ClusterLayouts.describeLayout(cluster);
  }

  /**
   * Throws CLUSTER_MISMATCH unless the directory was written by this node under this layout, and
   * creates the file in a new directory. The layout of existing data is known only from {@link
   * #confirmIdentity}.
   *
   * @return the stored cluster ID, or 0 if the node has not learned it
   */
  long claimDirectory() {
    if (!disk.exists(file)) {
      checkStoredShards();
      // Release 0.1.0 created this directory at a node's first start.
      if (!disk.exists(directory.resolve("raft/transfers"))) {
        RestoreFile restoreFile = new RestoreFile(disk, directory);
        if (restoreFile.readIdentity().isEmpty()) {
          restoreFile.writeIdentity(RestoreIdentities.UNKNOWN);
        }
        writeContents(file, createContents(0));
      }
      return 0;
    }
    Contents contents = readPermittedContents();
    Optional<String> difference = ClusterLayouts.findDifference(readNextLayout(contents), layout);
    if (difference.isPresent()) {
      throw createRefusal(
          "the cluster file has %s; to change the cache or add a store, stop all nodes and run `phasegate cluster reconfigure` on each host"
              .formatted(difference.get()));
    }
    return HexFormat.fromHexDigitsToLong(contents.clusterId());
  }

  /** Returns the confirmed contents, or throws if the cluster file's layout would hide data. */
  Optional<Contents> readReplaceableContents() {
    return disk.exists(file) ? Optional.of(readPermittedContents()) : Optional.empty();
  }

  /** Stores the cluster file's layout, unless it would hide data. Returns whether it differed. */
  boolean replaceLayout() {
    if (!disk.exists(file)) {
      return false;
    }
    Contents contents = readPermittedContents();
    boolean changed = !readNextLayout(contents).equals(layout);
    writeContents(nextFile, createContents(HexFormat.fromHexDigitsToLong(contents.clusterId())));
    return changed;
  }

  /** Records that the coordinator of {@code clusterId} has the cluster file's layout. */
  void confirmIdentity(long clusterId) {
    Contents contents = createContents(clusterId);
    if (!disk.exists(file) || !readContents(file).equals(contents)) {
      writeContents(file, contents);
    }
    if (disk.exists(nextFile)) {
      disk.deleteRecursively(nextFile);
    }
  }

  private Map<String, String> readNextLayout(Contents confirmed) {
    return (disk.exists(nextFile) ? readContents(nextFile) : confirmed).layout();
  }

  private Contents createContents(long clusterId) {
    return new Contents(
        FORMAT_VERSION, node.getId(), ClusterIdentities.formatId(clusterId), layout);
  }

  private void writeContents(Path target, Contents contents) {
    disk.replaceFile(
        target, ByteString.copyFromUtf8(MAPPER.valueToTree(contents).toPrettyString() + "\n"));
  }

  private Contents readContents(Path source) {
    Contents contents;
    try {
      contents = MAPPER.readValue(disk.readFile(source).toByteArray(), Contents.class);
    } catch (IOException e) {
      throw createRefusal("file=" + source + " is malformed");
    }
    if (contents.formatVersion() != FORMAT_VERSION) {
      throw createRefusal(
          "file=%s has unknown formatVersion=%d".formatted(source, contents.formatVersion()));
    }
    return contents;
  }

  private Contents readPermittedContents() {
    Contents contents = readContents(file);
    if (!contents.nodeId().equals(node.getId())) {
      throw createRefusal("it belongs to nodeId=" + contents.nodeId());
    }
    Optional<String> change = ClusterLayouts.findForbiddenChange(contents.layout(), layout);
    if (change.isPresent()) {
      throw createRefusal(
          "the cluster file has %s, which would hide stored data".formatted(change.get()));
    }
    return contents;
  }

  /** Release 0.1.0 wrote no identity file, so its shard directories stand in for the layout. */
  private void checkStoredShards() {
    if (disk.exists(directory.resolve(StoredPlacement.FILE_NAME))) {
      // Replicas may have moved.
      return;
    }
    List<Integer> storedShards =
        disk.listNames(directory.resolve("shards")).stream()
            .filter(name -> name.matches("[0-9]{1,9}"))
            .map(Integer::valueOf)
            .sorted()
            .toList();
    cluster
        .stores()
        .forEach(
            (kind, store) -> {
              if (!storedShards.isEmpty() && store.nodes().contains(node.config())) {
                List<Integer> assignedShards = store.listShards(node.config());
                if (!assignedShards.equals(storedShards)) {
                  throw createRefusal(
                      "it holds shards=%1$s, but %2$s.shards, %2$s.replicas and %2$s.nodes assign it shards=%3$s"
                          .formatted(
                              storedShards, ClusterLayouts.getSectionName(kind), assignedShards));
                }
              }
            });
  }

  private PhasegateException createRefusal(String reason) {
    return new PhasegateException(
        ErrorCode.CLUSTER_MISMATCH,
        "nodeId=%s cannot use directory=%s: %s".formatted(node.getId(), directory, reason));
  }
}
