package io.phasegate.internal.node;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Prepares the files of a new or reconfigured cluster. */
public final class ClusterInitializer {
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
    Path tlsDirectory = cluster.tlsDirectory();
    if (tlsDirectory != null) {
      CertificateAuthority.createCertificates(tlsDirectory);
    }
    Path markerFile = Files.createDirectories(cluster.dataDirectory()).resolve(MARKER_FILE_NAME);
    if (Files.exists(markerFile)) {
      return false;
    }
    for (ClusterNode node : nodes) {
      if (node.kind().isDurable()) {
        RaftHost.bootstrapNode(new SystemDisk(), cluster.dataDirectory().resolve(node.getId()));
      }
    }
    Files.createFile(markerFile);
    return true;
  }

  /**
   * Lets the stopped {@code nodes} start with the layout of {@code cluster}, which may have another
   * cache or a further store.
   *
   * @return false if their directories already had that layout
   */
  public static boolean reconfigureNodes(ClusterConfig cluster, List<ClusterNode> nodes)
      throws IOException {
    for (ClusterNode node : nodes) {
      if (PidFile.readContents(cluster, node.getId()).isPresent()) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "nodeId=" + node.getId() + " is running; stop it with `phasegate cluster down`");
      }
    }
    boolean changed = false;
    for (ClusterNode node : nodes) {
      changed |= new IdentityFile(cluster, node).replaceLayout();
    }
    return changed;
  }
}
