package io.phasegate.internal.node;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.stream.Stream;

/** A node of a cluster file, with its kind. */
public record ClusterNode(NodeKind kind, NodeConfig config) {
  public static List<ClusterNode> listNodes(ClusterConfig cluster) {
    return Stream.of(NodeKind.values())
        .flatMap(kind -> kind.getNodes(cluster).stream().map(node -> new ClusterNode(kind, node)))
        .toList();
  }

  /** Returns the node with {@code nodeId}, or throws INVALID_ARGUMENT. */
  public static ClusterNode getNode(ClusterConfig cluster, String nodeId) {
    List<ClusterNode> nodes = listNodes(cluster);
    return nodes.stream()
        .filter(node -> node.getId().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.INVALID_ARGUMENT,
                    "nodeId=%s is not in the cluster file; expected one of %s"
                        .formatted(nodeId, nodes.stream().map(ClusterNode::getId).toList())));
  }

  /** Returns whether the node creates its Raft groups. An added node only copies existing ones. */
  boolean isFounder(ClusterConfig cluster) {
    return kind.isDurable()
        && cluster.stores().values().stream()
            .noneMatch(store -> store.addedNodes().contains(config));
  }

  public String getId() {
    return config.id();
  }
}
