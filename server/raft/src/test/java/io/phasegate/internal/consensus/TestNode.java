package io.phasegate.internal.consensus;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** A listening node. Group g starts on the first nodes, and prefers node g as its leader. */
final class TestNode<S extends HeapStateMachine.State<Integer>> implements AutoCloseable {
  private record TestReplica(RaftGroup<Integer> group, Runnable closeListener)
      implements LocalReplicas.OpenReplica {
    @Override
    public void closeStorage() {
      closeListener.run();
    }
  }

  final RaftHost host;
  final Map<Integer, RaftGroup<Integer>> groups = new TreeMap<>();
  final Map<Integer, S> states = new TreeMap<>();
  final List<Boolean> leadershipChanges = new CopyOnWriteArrayList<>();
  private final EventLoop loop;
  private final LocalReplicas<TestReplica> replicas;
  private final List<ChecksummedFile> placementFiles = new ArrayList<>();
  private final Listener listener;

  /** Starts with a replica of every group. */
  TestNode(
      NodeContext context,
      Disk disk,
      RaftOptions options,
      int groupCount,
      Supplier<S> stateFactory) {
    this(context, disk, options, groupCount, listNodes(context.cluster()).size(), stateFactory);
  }

  TestNode(
      NodeContext context,
      Disk disk,
      RaftOptions options,
      int groupCount,
      int replicaCount,
      Supplier<S> stateFactory) {
    host = RaftHost.open(context, disk, options);
    loop = context.environment().createEventLoop("placement");
    replicas =
        new LocalReplicas<>(
            host,
            context.node().id(),
            disk,
            context.getDataDirectory().resolve("state"),
            loop,
            (groupId, placement, directory) -> {
              S state = stateFactory.get();
              RaftGroup<Integer> group =
                  host.addGroup(
                      groupId,
                      placement,
                      new HeapStateMachine<>(disk, directory, state),
                      leadershipChanges::add);
              states.put(groupId, state);
              groups.put(groupId, group);
              return new TestReplica(
                  group,
                  () -> {
                    states.remove(groupId);
                    groups.remove(groupId);
                  });
            });
    for (int groupId = 0; groupId < groupCount; groupId++) {
      placementFiles.add(
          new ChecksummedFile(disk, context.getDataDirectory().resolve("placement-" + groupId)));
      replicas.applyPlacement(
          groupId,
          placementFiles
              .get(groupId)
              .readContents()
              .map(TestNode::parsePlacement)
              .orElse(
                  createPlacement(listNodes(context.cluster()).subList(0, replicaCount), groupId)));
    }
    host.start();
    loop.execute(replicas::scheduleDeletion);
    listener = context.transport().listen(context.node().address(), context.handlers());
  }

  /** Stores and applies the placement of each group, unless the disk fails. */
  void sendPlacements(List<GroupPlacement> placements) {
    loop.execute(
        () -> {
          for (int groupId = 0; groupId < placements.size(); groupId++) {
            ByteString contents = placements.get(groupId).toByteString();
            try {
              if (!placementFiles.get(groupId).readContents().equals(Optional.of(contents))) {
                placementFiles.get(groupId).replaceContents(contents);
              }
            } catch (UncheckedIOException e) {
              return;
            }
            replicas.applyPlacement(groupId, placements.get(groupId));
          }
        });
  }

  private static GroupPlacement parsePlacement(ByteString contents) {
    try {
      return GroupPlacement.parseFrom(contents);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  static GroupPlacement createPlacement(List<NodeConfig> nodes, int groupId) {
    return GroupPlacements.createInitial(getReplicas(nodes, groupId));
  }

  static List<NodeConfig> getReplicas(List<NodeConfig> nodes, int groupId) {
    List<NodeConfig> replicas = new ArrayList<>(nodes);
    Collections.rotate(replicas, -groupId);
    return replicas;
  }

  static ClusterConfig createCluster(List<NodeConfig> nodes, Path dataDirectory) {
    CoordinatorConfig coordinator =
        new CoordinatorConfig(nodes, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    return new ClusterConfig("test", dataDirectory, null, coordinator, Map.of());
  }

  /** Like {@link #createCluster}, whose nodes are coordinators, with table nodes. */
  static ClusterConfig createTableCluster(List<NodeConfig> nodes, Path dataDirectory) {
    CoordinatorConfig coordinator =
        new CoordinatorConfig(List.of(), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    StoreConfig table =
        new StoreConfig(
            StoreConfig.BUILT_IN, 1, nodes.size(), nodes, JsonNodeFactory.instance.objectNode());
    return new ClusterConfig(
        "test", dataDirectory, null, coordinator, Map.of(StoreKind.TABLE, table));
  }

  private static List<NodeConfig> listNodes(ClusterConfig cluster) {
    StoreConfig table = cluster.stores().get(StoreKind.TABLE);
    return table == null ? cluster.coordinator().nodes() : table.nodes();
  }

  static NodeContext createContext(
      ClusterConfig cluster, int nodeIndex, Environment environment, Transport transport) {
    return new NodeContext(cluster, listNodes(cluster).get(nodeIndex), environment, transport);
  }

  boolean isReady() {
    return host.findUnreadyReason().isEmpty();
  }

  @Override
  public void close() {
    listener.close();
    loop.close();
    host.close();
  }
}
