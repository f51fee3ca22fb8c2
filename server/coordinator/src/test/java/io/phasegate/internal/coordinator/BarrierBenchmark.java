package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createRegisterRequest;
import static io.phasegate.internal.coordinator.TestRequests.createStart;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.MemberListener;
import io.phasegate.internal.membership.MemberSession;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Times confirm rounds and switches on real sockets, with three coordinator processes that fsync,
 * six processes of sessions, and 50 joins and exits a second. The 2,000 shards are in the leader's
 * memory, so the figures exclude the stores' own commits.
 *
 * <p>Arguments: an empty data directory, the session count and the change count.
 */
public final class BarrierBenchmark {
  private static final String FORMAT = "cart";
  private static final String HOST = "127.0.0.1";
  private static final int SHARD_COUNT = 2000;
  private static final int SESSION_PROCESS_COUNT = 6;
  private static final int CHURN_PER_SECOND = 50;

  private final SystemEnvironment environment = new SystemEnvironment();
  private final ClusterConfig cluster;
  private final TrackingTransport transport;

  private BarrierBenchmark(Path clusterFile) {
    cluster = ClusterFile.load(clusterFile);
    transport = new TrackingTransport(cluster, NettyTransport.create(cluster, Role.COORDINATOR, 4));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length == 3) {
      runBenchmark(
          Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    } else {
      BarrierBenchmark child = new BarrierBenchmark(Path.of(arguments[0]));
      int value = Integer.parseInt(arguments[2]);
      if (arguments[1].equals("coordinator")) {
        child.startCoordinator(value);
      } else {
        child.startSessions(value, Integer.parseInt(arguments[3]));
      }
      // Standard input ends when the parent exits.
      System.in.readAllBytes();
    }
    System.exit(0);
  }

  private static void runBenchmark(Path directory, int sessionCount, int changeCount)
      throws IOException, InterruptedException {
    List<NodeConfig> nodes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      nodes.add(
          new NodeConfig("coordinator-" + index, new Address(HOST, FreePorts.allocatePort()), 0));
    }
    Path clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.save(
        clusterFile,
        new ClusterConfig(
            "benchmark",
            directory,
            null,
            new CoordinatorConfig(nodes, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
            Map.of()));
    for (int index = 0; index < nodes.size(); index++) {
      startChild(clusterFile, "coordinator", index, changeCount);
    }
    BarrierBenchmark benchmark = new BarrierBenchmark(clusterFile);
    AdminClient admin =
        new AdminClient(
            benchmark.environment,
            new ChannelPool(benchmark.transport),
            benchmark.cluster,
            "benchmark",
            Duration.ofMinutes(1));
    admin.getStatus("").join();
    for (int index = 0; index < SESSION_PROCESS_COUNT; index++) {
      startChild(
          clusterFile, "sessions", (sessionCount + index) / SESSION_PROCESS_COUNT, changeCount);
    }
    while (admin.getStatus("").join().getSessionCount() < sessionCount) {
      Thread.sleep(500);
    }
    benchmark.measureChanges(admin, changeCount);
  }

  private static void startChild(Path clusterFile, String role, int value, int changeCount)
      throws IOException {
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-cp",
            System.getProperty("java.class.path"),
            BarrierBenchmark.class.getName(),
            clusterFile.toString(),
            role,
            Integer.toString(value),
            Integer.toString(changeCount + 1))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private void startCoordinator(int index) {
    NodeContext context =
        new NodeContext(cluster, cluster.coordinator().nodes().get(index), environment, transport);
    RaftHost.bootstrapNode(new SystemDisk(), context.getDataDirectory());
    CoordinatorNode.start(
        context,
        new Stores(Map.of(StoreKind.TABLE, new ControlOnlyStore(SHARD_COUNT, SHARD_COUNT))));
    transport.listen(context.node().address(), context.handlers());
  }

  private void startSessions(int sessionCount, int newestVersion) {
    ServiceBuild build = createBuildUpTo(newestVersion);
    for (int index = 0; index < sessionCount; index++) {
      startAdmittedSession(build, new Observer());
    }
    replaceSessionRepeatedly(build);
  }

  private void replaceSessionRepeatedly(ServiceBuild build) {
    MemberSession session = startSession(build, new Observer());
    environment.schedule(
        Duration.ofSeconds(SESSION_PROCESS_COUNT).dividedBy(CHURN_PER_SECOND),
        () -> {
          session.closeAsync();
          replaceSessionRepeatedly(build);
        });
  }

  private void measureChanges(AdminClient admin, int changeCount) throws InterruptedException {
    Observer observer = new Observer();
    startAdmittedSession(createBuildUpTo(changeCount + 1), observer);
    List<Double> switchMillis = new ArrayList<>();
    List<Double> roundMillis = new ArrayList<>();
    for (int version = 2; version <= changeCount + 1; version++) {
      MemberSession oldSession = startAdmittedSession(createBuildUpTo(version - 1), new Observer());
      admin.executeCommand(createStart(FORMAT, version)).join();
      long startNanos = System.nanoTime();
      oldSession.closeAsync();
      switchMillis.add((observer.getSwitchAdoption(version).join() - startNanos) / 1e6);
      FleetStatus status;
      do {
        Thread.sleep(100);
        status = admin.getStatus("").join();
      } while (status.getChanges(status.getChangesCount() - 1).getChange().getPhase()
          != Phase.STABLE);
      roundMillis.add(status.getLastConfirmRoundMicros() / 1e3);
    }
    printPercentiles("confirm round", roundMillis);
    printPercentiles("last old session to the switch of one session", switchMillis);
  }

  private static void printPercentiles(String name, List<Double> millis) {
    List<Double> sorted = millis.stream().sorted().toList();
    int count = sorted.size();
    System.out.printf(
        "%s: first=%.1f median=%.1f p99=%.1f max=%.1f ms%n",
        name,
        millis.get(0),
        sorted.get(count / 2),
        sorted.get((count * 99 - 1) / 100),
        sorted.get(count - 1));
  }

  private static ServiceBuild createBuildUpTo(int newestVersion) {
    return createBuild("web", FORMAT, IntStream.rangeClosed(1, newestVersion).toArray()).toBuilder()
        .setBuild("release-" + newestVersion)
        .build();
  }

  private MemberSession startAdmittedSession(ServiceBuild build, Observer observer) {
    MemberSession session = startSession(build, observer);
    observer.admission.join();
    return session;
  }

  private MemberSession startSession(ServiceBuild build, Observer observer) {
    MemberSession session =
        new MemberSession(
            environment,
            transport,
            cluster.coordinator(),
            createRegisterRequest(environment, build, new Address(HOST, 0)),
            transport.getPeerChecker(),
            observer);
    session.start();
    return session;
  }

  private static final class Observer implements MemberListener {
    final CompletableFuture<Directive> admission = new CompletableFuture<>();
    private final Map<Integer, CompletableFuture<Long>> switchAdoptions = new HashMap<>();

    /** Returns when this session started to write {@code version}. */
    synchronized CompletableFuture<Long> getSwitchAdoption(int version) {
      return switchAdoptions.computeIfAbsent(version, key -> new CompletableFuture<>());
    }

    @Override
    public CompletableFuture<Void> adoptState(FleetState state) {
      getSwitchAdoption(state.getFormatsOrThrow(FORMAT).getWriteVersion())
          .complete(System.nanoTime());
      return CompletableFuture.allOf();
    }

    @Override
    public void handleResponse(Directive response) {
      admission.complete(response);
    }
  }
}
