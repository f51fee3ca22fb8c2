package io.phasegate.internal.store.table.benchmark;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.store.table.TableNode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Three table nodes on loopback, each in its own JVM, with fsync and no coordinator. */
final class BenchmarkCluster implements AutoCloseable {
  private final StoreConfig store;
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  BenchmarkCluster(int shardCount, List<String> jvmOptions) throws IOException {
    directory = Files.createTempDirectory("table-benchmark");
    List<NodeConfig> nodes =
        List.of(createNode("table-0"), createNode("table-1"), createNode("table-2"));
    store =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            shardCount,
            nodes.size(),
            nodes,
            JsonNodeFactory.instance.objectNode());
    CoordinatorConfig coordinator =
        new CoordinatorConfig(
            List.of(createNode("coordinator-0")), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    Path clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.save(
        clusterFile,
        new ClusterConfig(
            "benchmark", directory, null, coordinator, Map.of(StoreKind.TABLE, store)));
    for (NodeConfig node : nodes) {
      RaftHost.bootstrapNode(new SystemDisk(), directory.resolve(node.id()));
      List<String> command =
          new ArrayList<>(
              List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
      command.addAll(jvmOptions);
      command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
      command.addAll(
          List.of(
              "-cp",
              System.getProperty("java.class.path"),
              BenchmarkCluster.class.getName(),
              clusterFile.toString(),
              Integer.toString(processes.size())));
      processes.add(
          new ProcessBuilder(command)
              .inheritIO()
              .redirectInput(ProcessBuilder.Redirect.PIPE)
              .start());
    }
  }

  /** Runs one node until its standard input closes. Arguments: cluster file, node index. */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig cluster = ClusterFile.load(Path.of(arguments[0]));
    NodeConfig node = cluster.getStore(StoreKind.TABLE).nodes().get(Integer.parseInt(arguments[1]));
    NodeContext context =
        new NodeContext(cluster, node, new SystemEnvironment(), new NettyTransport(4));
    NodeService service = TableNode.start(context);
    context.transport().listen(node.address(), context.handlers());
    System.in.readAllBytes();
    context.transport().close();
    service.close();
  }

  StoreConfig getStoreConfig() {
    return store;
  }

  double getNodeCpuSeconds() {
    return processes.stream().mapToDouble(process -> getCpuSeconds(process.toHandle())).sum();
  }

  static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
  }

  /** Waits until flushes and compactions have ended, so that their CPU time is counted. */
  void waitUntilIdle() throws InterruptedException {
    double previousSeconds;
    do {
      previousSeconds = getNodeCpuSeconds();
      Thread.sleep(500);
    } while (getNodeCpuSeconds() - previousSeconds > 0.2);
  }

  /** Returns the size of one node's RocksDB files. */
  long getShardBytes() throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("table-0").resolve("shards"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    new SystemDisk().deleteRecursively(directory);
  }

  private static NodeConfig createNode(String id) throws IOException {
    return new NodeConfig(id, new Address("127.0.0.1", FreePorts.allocatePort()), 0);
  }
}
