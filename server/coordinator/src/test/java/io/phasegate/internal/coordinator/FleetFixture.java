package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.NodeMember;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Three production coordinator replicas and their members, on a simulated network and disk. */
abstract class FleetFixture {
  static final String FORMAT = "cart";
  static final ServiceBuild OLD_BUILD = createBuild("web", FORMAT, 1);
  static final ServiceBuild NEW_BUILD = createBuild("web", FORMAT, 1, 2);
  static final Duration SESSION_TIMEOUT = CoordinatorConfig.DEFAULT_SESSION_TIMEOUT;
  static final Duration LONG_WAIT = SESSION_TIMEOUT.multipliedBy(6);
  static final List<String> COORDINATOR_HOSTS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");
  static final NodeConfig STORE_NODE = createNodeConfig("cache-0");

  final Simulation simulation = new Simulation(1);
  final ControlOnlyStore table = new ControlOnlyStore(4, 4);
  final ControlOnlyStore cache = new ControlOnlyStore(3, 2);
  final Set<String> terminatedHosts = new HashSet<>();
  final Map<String, SimulatedProcess> nodeProcesses = new HashMap<>();
  final Map<String, NodeService> coordinators = new HashMap<>();
  private final Map<String, SimulatedDisk> disks = new HashMap<>();
  private final ClusterConfig cluster =
      new ClusterConfig(
          "test",
          Path.of("/data"),
          null,
          new CoordinatorConfig(
              COORDINATOR_HOSTS.stream().map(FleetFixture::createNodeConfig).toList(),
              SESSION_TIMEOUT),
          Map.of(
              StoreKind.TABLE,
              new StoreConfig("external", 4, 1, List.of(), JsonNodeFactory.instance.objectNode()),
              StoreKind.CACHE,
              new StoreConfig(
                  StoreConfig.BUILT_IN,
                  1,
                  1,
                  List.of(STORE_NODE),
                  JsonNodeFactory.instance.objectNode())));
  final SimulatedPrimaries primaries = new SimulatedPrimaries();
  private final boolean usesPrimaries;
  final AdminClient admin;
  final NodeMember storeMember;

  FleetFixture() {
    this(/* usesPrimaries= */ false);
  }

  /** If {@code usesPrimaries}, {@link #primaries} replaces {@link #cache}. */
  FleetFixture(boolean usesPrimaries) {
    this.usesPrimaries = usesPrimaries;
    for (String host : COORDINATOR_HOSTS) {
      disks.put(host, new SimulatedDisk());
      RaftHost.bootstrapNode(disks.get(host), cluster.dataDirectory().resolve(host));
      startCoordinator(host);
    }
    NodeContext context = createContext(STORE_NODE);
    storeMember = NodeMember.start(context);
    context.transport().listen(STORE_NODE.address(), context.handlers());
    SimulatedProcess operator = simulation.startProcess("operator");
    admin =
        new AdminClient(
            operator, new ChannelPool(operator.createTransport()), cluster, "test", LONG_WAIT);
    waitForStatus(status -> status.getCompletedEpoch() > 0 && status.getBlockersCount() == 0);
  }

  final void startCoordinator(String host) {
    NodeContext context = createContext(createNodeConfig(host));
    NodeService coordinator =
        CoordinatorNode.start(
            context,
            new Stores(
                Map.of(
                    StoreKind.TABLE,
                    table,
                    StoreKind.CACHE,
                    usesPrimaries ? primaries.openCache(context.environment()) : cache)),
            disks.get(host),
            identity ->
                CompletableFuture.completedFuture(terminatedHosts.contains(identity.getHost())));
    coordinators.put(host, coordinator);
    context.transport().listen(context.node().address(), context.handlers());
  }

  void dropPushesAfterFirstRound(SimulatedProcess process) {
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.receiver().equals(process)
                  && call.request() instanceof Directive directive
                  && directive.hasRound()) {
                COORDINATOR_HOSTS.forEach(
                    host -> simulation.getNetwork().dropTraffic(host, process.getHost()));
              }
            });
  }

  void killCoordinators() {
    COORDINATOR_HOSTS.forEach(host -> nodeProcesses.get(host).kill());
  }

  SimulatedApplication launchApplication(String host, ServiceBuild build, int probePort) {
    return new SimulatedApplication(simulation.startProcess(host), cluster, build, probePort);
  }

  /** Launches an application and waits for its admission. */
  SimulatedApplication startApplication(String host, ServiceBuild build) {
    SimulatedApplication application = launchApplication(host, build, 0);
    simulation.runUntil(() -> application.admitted, LONG_WAIT);
    return application;
  }

  /** Starts one application on each of the hosts web-0, web-1 and so on, with one probe port. */
  List<SimulatedApplication> startApplications(int hostCount, ServiceBuild build) {
    List<SimulatedApplication> applications =
        IntStream.range(0, hostCount)
            .mapToObj(index -> launchApplication("web-" + index, build, 9000))
            .toList();
    applications.forEach(application -> simulation.runUntil(() -> application.admitted, LONG_WAIT));
    waitForStatus(status -> status.getCompletedEpoch() == status.getCommittedState().getEpoch());
    return applications;
  }

  AdminResult executeCommand(AdminCommand.Builder command) {
    return simulation.awaitResult(admin.executeCommand(command));
  }

  final FleetStatus getStatus() {
    return simulation.awaitResult(admin.getStatus(""));
  }

  ChangeStatus getChangeStatus() {
    return getStatus().getChanges(0);
  }

  final void waitForStatus(Predicate<FleetStatus> condition) {
    long deadlineNanos = simulation.getNowNanos() + LONG_WAIT.toNanos();
    for (FleetStatus status = getStatus(); !condition.test(status); status = getStatus()) {
      assertThat(simulation.getNowNanos()).as("status: %s", status).isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  /** Returns the simulated time until the first change reached {@code phase}. */
  Duration waitForPhase(Phase phase) {
    long startNanos = simulation.getNowNanos();
    waitForStatus(status -> status.getChanges(0).getChange().getPhase() == phase);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  /** Asserts that no epoch commits or completes, and that status names the cause. */
  void assertBlocked(String expectedHost, String expectedReason) {
    FleetStatus before = getStatus();
    simulation.runFor(LONG_WAIT);
    FleetStatus after = getStatus();
    assertThat(after.getCommittedState()).isEqualTo(before.getCommittedState());
    assertThat(after.getCompletedEpoch()).isEqualTo(before.getCompletedEpoch());
    assertThat(after.getChanges(0).getBlockersList())
        .anyMatch(
            blocker ->
                blocker.getHost().equals(expectedHost)
                    && blocker.getReason().contains(expectedReason));
  }

  private NodeContext createContext(NodeConfig node) {
    SimulatedProcess process = simulation.startProcess(node.address().host());
    nodeProcesses.put(node.id(), process);
    return new NodeContext(cluster, node, process, process.createTransport());
  }

  private static NodeConfig createNodeConfig(String host) {
    return new NodeConfig(host, new Address(host, 7000), 0);
  }
}
