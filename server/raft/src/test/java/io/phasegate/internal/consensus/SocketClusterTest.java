package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes on real threads, sockets and files. */
final class SocketClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int VALUES_PER_ROUND = 200;
  private static final RaftOptions OPTIONS =
      new RaftOptions(64 << 10, 2, RaftOptions.DEFAULT.restartRule());

  @TempDir private Path directory;
  private final SystemEnvironment environment = new SystemEnvironment();
  private final Disk disk = new SystemDisk();
  private final List<NodeConfig> configs = new ArrayList<>();
  private final Map<Integer, TestNode<ValueList>> nodes = new TreeMap<>();
  private final Map<Integer, Transport> transports = new TreeMap<>();
  private long nextValue;

  @AfterEach
  void stopCluster() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    environment.close();
  }

  @Test
  void keepsValuesWhileEveryMachineIsReplacedAndThroughFullRestart() throws Exception {
    for (int index = 0; index < 3; index++) {
      configs.add(
          new NodeConfig("replica" + index, new Address("127.0.0.1", FreePorts.allocatePort()), 0));
      RaftHost.bootstrapNode(disk, directory.resolve("replica" + index));
    }
    startMissingNodes();

    for (int index = 0; index < 3; index++) {
      stopNode(index);
      disk.deleteRecursively(directory.resolve("replica" + index));
      commitValues();
      startMissingNodes();
    }
    List.of(0, 1, 2).forEach(this::stopNode);
    startMissingNodes();

    List<Long> values =
        callLeader(
            node ->
                node.groups.get(0).readLinearizable(() -> List.copyOf(node.states.get(0).values)));
    // A retry after an unknown outcome may repeat a value.
    assertThat(values.stream().distinct())
        .containsExactlyElementsOf(LongStream.range(0, nextValue).boxed().toList());
  }

  private void startMissingNodes() throws InterruptedException {
    for (int index = 0; index < configs.size(); index++) {
      if (!nodes.containsKey(index)) {
        ClusterConfig cluster = TestNode.createCluster(configs, directory);
        transports.put(index, NettyTransport.create(cluster, Role.COORDINATOR, 1));
        NodeContext context =
            TestNode.createContext(cluster, index, environment, transports.get(index));
        nodes.put(index, new TestNode<>(context, disk, OPTIONS, 2, ValueList::new));
      }
    }
    waitUntil(() -> nodes.values().stream().allMatch(TestNode::isReady));
  }

  private void stopNode(int index) {
    nodes.remove(index).close();
    transports.remove(index).close();
  }

  private void commitValues() throws InterruptedException {
    for (int index = 0; index < VALUES_PER_ROUND; index++) {
      ByteString command = ValueList.encodeCommand(nextValue++, 8 << 10);
      callLeader(node -> node.groups.get(0).proposeCommand(command, Priority.FOREGROUND));
    }
  }

  private <T> T callLeader(Function<TestNode<ValueList>, CompletableFuture<T>> request)
      throws InterruptedException {
    List<T> results = new ArrayList<>();
    waitUntil(
        () ->
            nodes.values().stream()
                .anyMatch(
                    node ->
                        request
                            .apply(node)
                            .thenApply(results::add)
                            .exceptionally(error -> false)
                            .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                            .join()));
    return results.get(0);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(10);
    }
  }
}
