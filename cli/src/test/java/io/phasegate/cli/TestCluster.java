package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.protocol.ClusterVersionRange;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** One node of each kind in this JVM, on real sockets and with HTTP ports. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Path clusterFile;
  final ClusterConfig config;

  private final SystemEnvironment environment = new SystemEnvironment();
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private boolean isNew;

  /** Writes a cluster file, to which {@code settings} are appended, and starts no node. */
  TestCluster(Path directory, int coordinatorCount, String settings) throws IOException {
    this(
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
            name: test
            dataDirectory: data
            coordinator: {nodes: %s}
            table: {shards: 2, replicas: 1, nodes: %s}
            queue: {shards: 1, replicas: 1, nodes: %s}
            cache: {replicas: 1, nodes: %s}
            %s
            """
                .formatted(
                    formatNodes("coordinator", coordinatorCount),
                    formatNodes("table", 1),
                    formatNodes("queue", 1),
                    formatNodes("cache", 1),
                    settings)));
  }

  /** Initializes the nodes of {@code clusterFile}, and starts none. */
  TestCluster(Path clusterFile) throws IOException {
    this.clusterFile = clusterFile;
    config = ClusterFile.load(clusterFile);
    isNew = Files.notExists(config.dataDirectory());
    ClusterInitializer.initializeNodes(config, ClusterNode.listNodes(config));
  }

  static TestCluster start(Path directory) throws IOException, InterruptedException {
    return new TestCluster(directory, 1, "").startAllNodes();
  }

  /** Starts three nodes of each kind. */
  static TestCluster startReplicated(Path directory) throws IOException, InterruptedException {
    StringBuilder settings = new StringBuilder("name: benchmark\ndataDirectory: data\n");
    for (String kind : List.of("coordinator", "table", "queue", "cache")) {
      settings.append("%s: {nodes: %s}%n".formatted(kind, formatNodes(kind, 3)));
    }
    return new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings))
        .startAllNodes();
  }

  /**
   * Waits until the nodes are ready. A new cluster is ready before its nodes have its ID and its
   * stores their first fence, so the first start also waits for those.
   */
  TestCluster startAllNodes() throws InterruptedException {
    ClusterNode.listNodes(config).forEach(node -> startNode(node.getId()));
    for (Node node : nodes.values()) {
      node.waitUntilReady(reason -> {});
    }
    if (isNew) {
      isNew = false;
      waitUntilStepsAreComplete();
      waitUntilClusterIdIsStored();
    }
    return this;
  }

  /** {@code connect} and most commands return before the step that they have committed ends. */
  void waitUntilStepsAreComplete() {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              JsonNode status =
                  runCommand("status --json").expectExitCode(ExitCode.SUCCESS).parseJson();
              long epoch = status.at("/committedState/epoch").asLong();
              return epoch > 0 && status.path("completedEpoch").asLong() == epoch;
            });
  }

  private void waitUntilClusterIdIsStored() {
    for (ClusterNode node : ClusterNode.listNodes(config)) {
      if (node.kind().isDurable()) {
        Path file = config.dataDirectory().resolve(node.getId()).resolve("identity.json");
        await()
            .pollDelay(Duration.ZERO)
            .atMost(TIMEOUT)
            .until(() -> !Files.readString(file).contains("0".repeat(16)));
      }
    }
  }

  void startNode(String nodeId) {
    nodes.put(nodeId, Node.start(config, ClusterNode.getNode(config, nodeId), environment));
  }

  /** Starts a node whose build supports only {@code range}. */
  Node startNode(String nodeId, ClusterVersionRange range) {
    Node node = Node.start(config, ClusterNode.getNode(config, nodeId), createEnvironment(range));
    nodes.put(nodeId, node);
    return node;
  }

  Environment createEnvironment(ClusterVersionRange range) {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) ->
                method.getName().equals("getClusterVersions")
                    ? range
                    : method.invoke(environment, arguments));
  }

  void waitUntilReady(String nodeId) throws InterruptedException {
    nodes.get(nodeId).waitUntilReady(reason -> {});
  }

  URI getHttpUri(String nodeId, String path) {
    String scheme = config.tlsDirectory() == null ? "http" : "https";
    return URI.create(
        scheme + "://127.0.0.1:" + ClusterNode.getNode(config, nodeId).config().httpPort() + path);
  }

  Phasegate connectClient(String service, Format<?> format) {
    return Phasegate.builder()
        .clusterFile(clusterFile)
        .service(service)
        .buildName(format.toString())
        .format(format)
        .backfill(true)
        .connect();
  }

  CommandResult runCommand(String commandLine) {

    List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
    arguments.add("--cluster=" + clusterFile);
    if (!arguments.contains("--timeout")) {
      arguments.add("--timeout=" + TIMEOUT.toSeconds() + "s");
    }
    return CommandResult.runCommand(arguments.toArray());
  }

  String runSuccessfully(String commandLine) {
    return runCommand(commandLine).expectExitCode(ExitCode.SUCCESS).output();
  }

  /** Sends a cache write with epoch 0, as a process would that was paused before any step. */
  void sendStaleWrite(String format, long sessionId) {
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(EntryCommand.Kind.SET)
            .setFormat(format)
            .setKey(ByteString.copyFromUtf8("key"))
            .setRevision(1);
    command.getHeaderBuilder().setSessionId(sessionId);
    command.getEnvelopeBuilder().setVersion(1);
    EntryBatch batch = EntryBatch.newBuilder().addCommands(command).build();
    assertThatThrownBy(() -> callStores(stores -> stores.getCache().runBatch(batch).join()))
        .hasMessageContaining("STALE_EPOCH");
  }

  <R> R callStores(Function<Stores, R> operation) {
    try (NettyTransport transport = NettyTransport.create(config, Role.OPERATOR, 1);
        Stores stores = StoreConnector.openStores(config, environment, transport)) {
      return operation.apply(stores);
    }
  }

  @Override
  public void close() {
    stopNodes();
    environment.close();
  }

  void stopNode(String nodeId) {
    nodes.remove(nodeId).close();
  }

  void stopNodes() {
    nodes.values().forEach(Node::close);
    nodes.clear();
  }

  static List<String> formatNodes(String kind, int nodeCount) throws IOException {
    List<String> nodes = new ArrayList<>();
    for (int number = 1; number <= nodeCount; number++) {
      nodes.add(
          "{id: %s-%d, address: '127.0.0.1:%d', httpPort: %d}"
              .formatted(kind, number, FreePorts.allocatePort(), FreePorts.allocatePort()));
    }
    return nodes;
  }

  /** Polls {@code condition}, and fails if it does not hold within {@link #TIMEOUT}. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("the condition did not hold within timeout=" + TIMEOUT);
      }
      Thread.sleep(50);
    }
  }
}
