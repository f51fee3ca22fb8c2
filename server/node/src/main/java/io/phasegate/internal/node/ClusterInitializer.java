package io.phasegate.internal.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.node.backup.BackupDirectory;
import io.phasegate.internal.node.backup.NodeRestorer;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.store.driver.StoreConnector;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Prepares the files of a new, restored or reconfigured cluster. */
public final class ClusterInitializer {
  /** Lists the IDs of the nodes that the cluster has had. Releases 0.1 and 0.2 left it empty. */
  private static final String MARKER_FILE_NAME = ".initialized";

  private ClusterInitializer() {}

  /** Writes a cluster file with three nodes of each kind on loopback. */
  public static void writeDefaultFile(Path clusterFile) throws IOException {
    try (InputStream template =
        requireNonNull(ClusterInitializer.class.getResourceAsStream("cluster.yaml"))) {
      Files.createDirectories(clusterFile.toAbsolutePath().getParent());
      Files.copy(template, clusterFile);
    }
  }

  /**
   * Creates missing certificates and bootstraps {@code nodes}. A second call bootstraps nothing,
   * because a node that has lost its data must recover from its peers instead.
   *
   * @return false if the data directory was already initialized
   */
  public static boolean initializeNodes(ClusterConfig cluster, List<ClusterNode> nodes)
      throws IOException {
    createMissingCertificates(cluster);
    Path markerFile = Files.createDirectories(cluster.dataDirectory()).resolve(MARKER_FILE_NAME);
    if (Files.exists(markerFile)) {
      return false;
    }
    for (ClusterNode node : nodes) {
      if (node.isFounder(cluster)) {
        RaftHost.bootstrapNode(new SystemDisk(), cluster.dataDirectory().resolve(node.getId()));
      }
    }
    writeMarker(cluster, List.of(), ClusterNode.listNodes(cluster));
    return true;
  }

  /**
   * Fills the empty data directories of {@code nodes} from a backup, and creates missing
   * certificates. A refusal changes nothing.
   */
  public static BackupManifest restoreNodes(
      ClusterConfig cluster, List<ClusterNode> nodes, Path backupDirectory) throws IOException {
    Disk disk = new SystemDisk();
    List<ClusterNode> durableNodes =
        nodes.stream().filter(node -> node.kind().isDurable()).toList();
    durableNodes.forEach(node -> NodeRestorer.checkEmpty(cluster, node, disk));
    NodeRestorer restorer = new NodeRestorer(cluster, new BackupDirectory(disk, backupDirectory));
    createMissingCertificates(cluster);
    writeMarker(cluster, List.of(), ClusterNode.listNodes(cluster));
    for (ClusterNode node : durableNodes) {
      OwnerOnlyFiles.createDirectory(cluster.dataDirectory().resolve(node.getId()));
      restorer.restoreNode(node, disk);
      new IdentityFile(cluster, node).confirmIdentity(restorer.getManifest().getCluster().getId());
    }
    return restorer.getManifest();
  }

  private static void createMissingCertificates(ClusterConfig cluster) throws IOException {
    Path tlsDirectory = cluster.tlsDirectory();
    if (tlsDirectory != null) {
      CertificateAuthority.createCertificates(tlsDirectory);
    }
  }

  /**
   * Lets the stopped {@code nodes} start with the layout of {@code cluster}, which may have another
   * cache or a further store. Retires the servers of {@code formerCache}, and bootstraps the nodes
   * of a further store.
   *
   * @return false if their directories already had that layout
   */
  public static boolean reconfigureNodes(
      ClusterConfig cluster, List<ClusterNode> nodes, FormerCache formerCache) throws IOException {
    for (ClusterNode node : nodes) {
      if (PidFile.readContents(cluster, node.getId()).isPresent()) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "nodeId=" + node.getId() + " is running; stop it with `phasegate cluster down`");
      }
    }
    StoreConnector.checkStores(cluster);
    List<IdentityFile> files = nodes.stream().map(node -> new IdentityFile(cluster, node)).toList();
    List<IdentityFile.Contents> identities =
        files.stream().flatMap(file -> file.readReplaceableContents().stream()).toList();
    for (IdentityFile.Contents identity : identities) {
      if (ClusterNode.getNode(cluster, identity.nodeId()).kind() == NodeKind.COORDINATOR) {
        CacheServersFile.retireRemovedServers(cluster, identity, formerCache);
      }
    }
    boolean changed =
        bootstrapAddedNodes(
            cluster, nodes, identities.stream().map(IdentityFile.Contents::layout).toList());
    for (IdentityFile file : files) {
      changed |= file.replaceLayout();
    }
    return changed;
  }

  /**
   * Bootstraps the nodes that are in neither the marker file nor {@code storedLayouts}. A host with
   * no such record may replace a lost one, whose nodes must recover from their peers.
   */
  private static boolean bootstrapAddedNodes(
      ClusterConfig cluster, List<ClusterNode> nodes, List<Map<String, String>> storedLayouts)
      throws IOException {
    Path markerFile = cluster.dataDirectory().resolve(MARKER_FILE_NAME);
    List<String> knownNodeIds =
        Files.exists(markerFile) ? Files.readAllLines(markerFile) : List.of();
    if (knownNodeIds.isEmpty() && storedLayouts.isEmpty()) {
      return false;
    }
    boolean bootstrapped = false;
    for (ClusterNode node : nodes) {
      if (node.isFounder(cluster)
          && !knownNodeIds.contains(node.getId())
          && storedLayouts.stream().noneMatch(node.kind()::isInLayout)) {
        RaftHost.bootstrapNode(new SystemDisk(), cluster.dataDirectory().resolve(node.getId()));
        bootstrapped = true;
      }
    }
    // Another host's added node is left out, because a corrected file can still move it here.
    writeMarker(cluster, knownNodeIds, nodes);
    return bootstrapped;
  }

  private static void writeMarker(
      ClusterConfig cluster, List<String> earlierNodeIds, List<ClusterNode> nodes) {
    Set<String> nodeIds = new TreeSet<>(earlierNodeIds);
    nodes.forEach(node -> nodeIds.add(node.getId()));
    new SystemDisk()
        .replaceFile(
            cluster.dataDirectory().resolve(MARKER_FILE_NAME),
            ByteString.copyFromUtf8(String.join("\n", nodeIds) + "\n"));
  }
}
