package io.phasegate.store.conformance;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Three nodes of a table or queue on a simulated network, with no coordinator running. */
public final class SimulatedStoreCluster implements AutoCloseable {
  private static final int REPLICA_COUNT = 3;

  private final Simulation simulation;
  private final StoreConfig store;
  private final StoreKind kind;
  private final Path dataDirectory;
  private final CoordinatorConfig coordinator;
  private final Supplier<Disk> diskFactory;
  private final BiFunction<NodeContext, Disk, NodeService> nodeFactory;
  private final Map<NodeConfig, Disk> disks = new HashMap<>();
  private final Map<NodeConfig, RunningNode> runningNodes = new LinkedHashMap<>();

  private record RunningNode(SimulatedProcess process, NodeService service) {}

  /** Bootstraps and starts the nodes, each on a disk from {@code diskFactory}. */
  public SimulatedStoreCluster(
      Simulation simulation,
      StoreKind kind,
      int shardCount,
      Path dataDirectory,
      Supplier<Disk> diskFactory,
      BiFunction<NodeContext, Disk, NodeService> nodeFactory) {
    this.simulation = simulation;
    this.kind = kind;
    this.dataDirectory = dataDirectory;
    this.diskFactory = diskFactory;
    this.nodeFactory = nodeFactory;
    List<NodeConfig> nodes =
        IntStream.range(0, REPLICA_COUNT).mapToObj(index -> createNode("store-" + index)).toList();
    store =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            shardCount,
            REPLICA_COUNT,
            nodes,
            JsonNodeFactory.instance.objectNode());
    coordinator =
        new CoordinatorConfig(
            List.of(createNode("coordinator")), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);

    for (NodeConfig node : nodes) {
      disks.put(node, diskFactory.get());
      RaftHost.bootstrapNode(getDisk(node), dataDirectory.resolve(node.id()));
      startNode(node);
    }
    waitUntilReady();
  }

  public StoreConfig getStoreConfig() {
    return store;
  }

  public Disk getDisk(NodeConfig node) {
    return requireNonNull(disks.get(node));
  }

  public SimulatedProcess getProcess(NodeConfig node) {
    return requireNonNull(runningNodes.get(node)).process();
  }

  public Optional<String> findUnreadyReason(NodeConfig node) {
    return requireNonNull(runningNodes.get(node)).service().findUnreadyReason();
  }

  /** Starts a node that holds no replica, and whose cluster file alone lists it. */
  public NodeConfig addNode(String id) {
    NodeConfig node = createNode(id);
    disks.put(node, diskFactory.get());
    startNode(node);
    return node;
  }

  public void startNode(NodeConfig node) {
    SimulatedProcess process = simulation.startProcess(node.address().host());
    NodeService service =
        process.startNode(
            createClusterFile(node), node, context -> nodeFactory.apply(context, getDisk(node)));
    runningNodes.put(node, new RunningNode(process, service));
  }

  /** Ends the node with no shutdown, so its storage loses the writes that it has not flushed. */
  public void killNode(NodeConfig node) {
    requireNonNull(runningNodes.remove(node)).process().kill();
  }

  /** Shuts the node down, which releases its files. */
  public void stopNode(NodeConfig node) {
    requireNonNull(runningNodes.get(node)).service().close();
    killNode(node);
  }

  /** Runs the simulation until every running node is ready. */
  public void waitUntilReady() {
    simulation.runUntil(
        () ->
            runningNodes.values().stream()
                .allMatch(node -> node.service().findUnreadyReason().isEmpty()),
        Duration.ofMinutes(2));
  }

  @Override
  public void close() {
    List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
  }

  private ClusterConfig createClusterFile(NodeConfig node) {
    StoreConfig listed =
        new StoreConfig(
            store.type(),
            store.shardCount(),
            store.replicaCount(),
            store.nodes(),
            store.options(),
            store.nodes().contains(node) ? List.of() : List.of(node));
    return new ClusterConfig("test", dataDirectory, null, coordinator, Map.of(kind, listed));
  }

  private static NodeConfig createNode(String id) {
    return new NodeConfig(id, new Address(id, 7000), 0);
  }
}
