package io.phasegate.simulator.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.CoordinatorService;
import io.phasegate.internal.protocol.AddNodes;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.DrainNodes;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.internal.relay.RelayNode;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.cache.SpareCacheNode;
import io.phasegate.internal.store.queue.QueueNode;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.table.TableNode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.driver.StoreConnector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The nodes of the coordinator and of each requested store, on hosts named {@code coordinator-1},
 * {@code table-1} and so on, with an operator on host {@code operator}.
 */
public final class SimulatedCluster {

  private static final int SHARD_COUNT = 2;
  private static final int PORT = 7000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(20);

  private final Simulation simulation;
  private final ClusterConfig config;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final AdminClient admin;
  private final Stores stores;

  /** Starts the nodes, and runs {@code simulation} until all are ready. */
  public SimulatedCluster(Simulation simulation, StoreKind... storeKinds) {
    this(simulation, ClusterOptions.DEFAULT, storeKinds);
  }

  public SimulatedCluster(Simulation simulation, ClusterOptions options, StoreKind... storeKinds) {
    this(simulation, options, createConfig(options, storeKinds));
  }

  /** Starts the nodes of {@code config}, which replaces the topology of {@code options}. */
  SimulatedCluster(Simulation simulation, ClusterOptions options, ClusterConfig config) {
    this.simulation = simulation;
    this.config = config;
    startNodes(
        config.coordinator().nodes(),
        (context, disk) ->
            CoordinatorService.start(
                context,
                disk,
                options.raftOptions(),
                term -> options.termListener().accept(context.node().id(), term)));
    config
        .stores()
        .forEach(
            (kind, store) ->
                startNodes(
                    store.listAllNodes(),
                    (context, disk) -> startStore(kind, context, disk, options.raftOptions())));
    startNodes(config.relay().nodes(), (context, disk) -> RelayNode.start(context));
    SimulatedProcess operator = simulation.startProcess("operator");
    operator.setClusterVersions(SimulatedBuilds.NEXT);
    Transport transport = operator.createTransport();
    this.admin = new AdminClient(operator, new ChannelPool(transport), config, "operator", TIMEOUT);
    this.stores = StoreConnector.openStores(config, operator, transport);
    runUntilNodesAreReady();
  }

  /** Evaluates one node after each event, because a cluster can have hundreds. */
  private void runUntilNodesAreReady() {
    while (!nodes.values().stream().allMatch(SimulatedNode::isReady)) {
      nodes.values().forEach(node -> simulation.runUntil(node::isReady, TIMEOUT));
    }
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public AdminClient getAdmin() {
    return admin;
  }

  /** Returns the operator's store drivers, which bypass the client library. */
  public Stores getStores() {
    return stores;
  }

  public SimulatedNode getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId), () -> "no node has nodeId=" + nodeId);
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  public List<SimulatedNode> getCoordinatorNodes() {
    return config.coordinator().nodes().stream().map(node -> getNode(node.id())).toList();
  }

  /** Returns a builder of a session that runs in {@code process}. Its settings can be replaced. */
  public Phasegate.Builder createClientBuilder(SimulatedProcess process) {
    return Phasegate.builder()
        .cluster(config)
        .service("application")
        .buildName("test")
        .advertisedHost(process.getHost())
        .environment(process)
        .transport(process.createTransport());
  }

  /** Starts a process on {@code host}, and runs the simulation until it is admitted or refused. */
  public SimulatedApplication startApplication(
      String host, Consumer<Phasegate.Builder> configuration) {
    SimulatedProcess process = simulation.startProcess(host);
    Phasegate.Builder builder = createClientBuilder(process);
    configuration.accept(builder);
    return new SimulatedApplication(process, simulation.awaitResult(builder.connectAsync()));
  }

  /** Runs the simulation until {@code command} is in the coordinator's log. */
  public AdminResult executeCommand(AdminCommand.Builder command) {
    return simulation.awaitResult(admin.executeCommand(command));
  }

  /** Starts a change that holds before its contract and at each of {@code holds}. */
  public void startChange(String format, int targetVersion, Hold... holds) {
    executeCommand(
        AdminCommand.newBuilder()
            .setStart(
                StartChange.newBuilder()
                    .setFormat(format)
                    .setTargetVersion(targetVersion)
                    .addAllHolds(List.of(holds))));
  }

  public void contractChange(String format) {
    executeCommand(
        AdminCommand.newBuilder().setContract(ContractChange.newBuilder().setFormat(format)));
  }

  public void rollBackChange(String format) {
    executeCommand(
        AdminCommand.newBuilder().setRollback(RollbackChange.newBuilder().setFormat(format)));
  }

  /** Returns the command that makes {@code nodeIds}, of the table or the queue, members. */
  public AdminCommand.Builder createAddCommand(List<String> nodeIds) {
    AddNodes.Builder command = AddNodes.newBuilder();
    for (String nodeId : nodeIds) {
      config
          .stores()
          .forEach(
              (kind, store) ->
                  store
                      .findNode(nodeId)
                      .ifPresent(
                          node -> command.addNodes(PlacementEntries.describeNode(kind, node))));
    }
    return AdminCommand.newBuilder().setAddNodes(command);
  }

  public static AdminCommand.Builder createDrainCommand(List<String> nodeIds) {
    return AdminCommand.newBuilder().setDrainNodes(DrainNodes.newBuilder().addAllNodeIds(nodeIds));
  }

  public FleetStatus getStatus() {
    return simulation.awaitResult(admin.getStatus(""));
  }

  /** Returns the status of the latest change of {@code format}. */
  public ChangeStatus getChangeStatus(String format) {
    FleetStatus status = simulation.awaitResult(admin.getStatus(format));
    return status.getChanges(status.getChangesCount() - 1);
  }

  /**
   * Runs until the latest change of {@code format} has entered {@code phase}, for at most a minute.
   */
  public void runUntilPhase(String format, Phase phase) {
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    ChangeStatus status = getChangeStatus(format);
    while (status.getChange().getTransitionsList().stream()
        .noneMatch(transition -> transition.getPhase() == phase)) {
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new AssertionError(
            "phase=" + phase + " was not reached within timeout=" + TIMEOUT + ": " + status);
      }
      simulation.runFor(STATUS_POLL_INTERVAL);
      status = getChangeStatus(format);
    }
  }

  private void startNodes(
      List<NodeConfig> configs, BiFunction<NodeContext, Disk, NodeService> serviceFactory) {
    configs.forEach(
        node -> nodes.put(node.id(), new SimulatedNode(simulation, config, node, serviceFactory)));
  }

  private static NodeService startStore(
      StoreKind kind, NodeContext context, Disk disk, RaftOptions raftOptions) {
    return switch (kind) {
      case TABLE -> TableNode.start(context, disk, MemoryStorage::new, raftOptions);
      case QUEUE -> QueueNode.start(context, disk, MemoryStorage::new, raftOptions);
      case CACHE -> SpareCacheNode.startNode(context);
      default -> throw new IllegalArgumentException("kind=" + kind + " is not a store");
    };
  }

  static ClusterConfig createConfig(ClusterOptions options, StoreKind... storeKinds) {
    Map<StoreKind, StoreConfig> stores = new TreeMap<>();
    for (StoreKind kind : storeKinds) {
      int nodeCount = options.nodeCounts().applyAsInt(kind);
      List<NodeConfig> allNodes =
          createNodes(
              kind.name().toLowerCase(Locale.ROOT),
              nodeCount + options.addedNodeCounts().applyAsInt(kind));
      ObjectNode storeOptions = JsonNodeFactory.instance.objectNode();
      if (kind == StoreKind.CACHE) {
        // The default depends on the heap size, and the trace of a seed must not.
        storeOptions.put("maxMebibytes", 512);
      } else {
        options.storeOptions().forEach(storeOptions::put);
      }
      stores.put(
          kind,
          new StoreConfig(
              StoreConfig.BUILT_IN,
              SHARD_COUNT,
              nodeCount,
              allNodes.subList(0, nodeCount),
              storeOptions,
              allNodes.subList(nodeCount, allNodes.size())));
    }
    CoordinatorConfig coordinator =
        new CoordinatorConfig(
                createNodes("coordinator", options.coordinatorNodeCount()),
                options.sessionTimeout())
            .withRepairDelay(options.repairDelay());
    RelayConfig relay =
        new RelayConfig(
            createNodes("relay", options.relayCount()),
            RelayConfig.DEFAULT_GROUP_COUNT,
            Duration.ZERO);
    return new ClusterConfig("simulation", Path.of("/data"), null, coordinator, stores, relay);
  }

  static List<NodeConfig> createNodes(String idPrefix, int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(number -> idPrefix + "-" + number)
        .map(id -> new NodeConfig(id, new Address(id, PORT), 0))
        .toList();
  }
}
