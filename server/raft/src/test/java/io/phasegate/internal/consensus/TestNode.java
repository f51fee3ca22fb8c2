package io.phasegate.internal.consensus;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.rpc.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** A listening node with a replica of every group. Group g prefers node g as its leader. */
final class TestNode<S extends HeapStateMachine.State<Integer>> implements AutoCloseable {
  final RaftHost host;
  final List<RaftGroup<Integer>> groups = new ArrayList<>();
  final List<S> states = new ArrayList<>();
  final List<Boolean> leadershipChanges = new CopyOnWriteArrayList<>();
  private final Listener listener;

  TestNode(
      NodeContext context,
      Disk disk,
      RaftOptions options,
      int groupCount,
      Supplier<S> stateFactory) {
    host = RaftHost.open(context, disk, options);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<NodeConfig> replicas = getReplicas(context.cluster(), groupId);
      S state = stateFactory.get();
      Path directory = context.getDataDirectory().resolve("state-" + groupId);
      states.add(state);
      groups.add(
          host.addGroup(
              groupId,
              replicas,
              new HeapStateMachine<>(disk, directory, state),
              leadershipChanges::add));
    }
    host.start();
    listener = context.transport().listen(context.node().address(), context.handlers());
  }

  static List<NodeConfig> getReplicas(ClusterConfig cluster, int groupId) {
    List<NodeConfig> replicas = new ArrayList<>(cluster.coordinator().nodes());
    Collections.rotate(replicas, -groupId);
    return replicas;
  }

  static ClusterConfig createCluster(List<NodeConfig> nodes, Path dataDirectory) {
    CoordinatorConfig coordinator =
        new CoordinatorConfig(nodes, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    return new ClusterConfig("test", dataDirectory, null, coordinator, Map.of());
  }

  static NodeContext createContext(
      ClusterConfig cluster, int nodeIndex, Environment environment, Transport transport) {
    return new NodeContext(
        cluster, cluster.coordinator().nodes().get(nodeIndex), environment, transport);
  }

  boolean isReady() {
    return host.findUnreadyReason().isEmpty();
  }

  @Override
  public void close() {
    listener.close();
    host.close();
  }
}
