package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.client.Phasegate;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.node.JavaCommand;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shard on three table processes, whose capacity or disk space is used up. */
@Timeout(400)
class ExhaustedNodesTest {
  record Item(String text) {}

  private static final Format<Item> ITEM = Format.define("item", 1, JsonCodec.of(Item.class));
  private static final Item SMALL_ITEM = new Item("small");

  /** Random, so that it does not compress. */
  private static final Item LARGE_ITEM =
      new Item(new BigInteger(150_000, new Random(1)).toString(32));

  private static final List<String> NODE_IDS = List.of("table-1", "table-2", "table-3");

  /** Runs its other arguments with a file system of 400 MiB at the first, which keeps its files. */
  private static final String SMALL_DISK_SCRIPT =
      "cp -a \"$0\" \"$0.copy\" && mount -t tmpfs -o size=400m,mode=700 tmpfs \"$0\" && cp -a \"$0.copy/.\" \"$0\" && exec \"$@\"";

  @TempDir private Path directory;
  private final List<Process> processes = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void startCoordinator() throws IOException {
    cluster =
        new TestCluster(
            Files.writeString(
                directory.resolve("cluster.yaml"),
                """
                dataDirectory: data
                coordinator: {nodes: %s}
                table: {shards: 1, nodes: %s}
                """
                    .formatted(
                        TestCluster.formatNodes("coordinator", 1),
                        TestCluster.formatNodes("table", 3))));
    cluster.startNode("coordinator-1");
  }

  @AfterEach
  void stopNodes() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    cluster.close();
  }

  @Test
  void floodingSessionCausesNoRefusalForAnotherService() throws Exception {
    for (String nodeId : NODE_IDS) {
      startTableNode(nodeId, List.of());
    }
    try (Phasegate flooder = cluster.connectClient("batch", ITEM);
        Phasegate client = cluster.connectClient("web", ITEM)) {
      Table<Item> table = client.getTable(ITEM);
      waitUntilWritable(table);
      AtomicInteger refusalCount = new AtomicInteger();
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> flood =
          CompletableFuture.runAsync(
              () -> floodTable(flooder.getTable(ITEM), refusalCount, stopped),
              task -> new Thread(task).start());
      try {
        TestCluster.waitUntil(() -> refusalCount.get() > 0);
        for (int index = 0; index < 20; index++) {
          table.put("own" + index, SMALL_ITEM).getOrThrow();
          table.update("own" + index, Optional::orElseThrow).getOrThrow();
        }
      } finally {
        stopped.set(true);
        flood.join();
      }
    }
  }

  @Test
  void fullDisksRefuseOnlyWritesUntilSpaceReturns() throws Exception {
    assumeTrue(
        new ProcessBuilder(
                    "sh", "-c", "unshare -rm mount -t tmpfs tmpfs \"$0\"", directory.toString())
                .start()
                .waitFor()
            == 0,
        "needs mount namespaces");
    List<Path> fillerFiles = new ArrayList<>();
    for (String nodeId : NODE_IDS) {
      Path dataDirectory = cluster.config.dataDirectory().resolve(nodeId);
      Process node =
          startTableNode(
              nodeId,
              List.of("unshare", "-rm", "sh", "-c", SMALL_DISK_SCRIPT, dataDirectory.toString()));
      fillerFiles.add(Path.of("/proc/" + node.pid() + "/root" + dataDirectory, "filler"));
    }
    try (Phasegate client = cluster.connectClient("web", ITEM)) {
      Table<Item> table = client.getTable(ITEM);
      waitUntilWritable(table);
      for (int index = 0; index < 20; index++) {
        table.put("key" + index, LARGE_ITEM).getOrThrow();
      }

      for (Path file : fillerFiles) {
        TestCluster.waitUntil(() -> Files.exists(file.resolveSibling("raft/ballast")));
        new ProcessBuilder("cp", "/dev/zero", file.toString()).start().waitFor();
      }

      TestCluster.waitUntil(() -> isRefused(table.put("new", SMALL_ITEM), ErrorCode.DISK_FULL));
      for (int index = 0; index < 20; index++) {
        assertThat(table.get("key" + index)).isInstanceOf(ReadResult.Value.class);
        table.delete("key" + index).getOrThrow();
        assertThat(table.get("key" + index)).isInstanceOf(ReadResult.Miss.class);
      }
      assertThat(table.put("refused", SMALL_ITEM).toString())
          .contains("DISK_FULL", "add disk space");

      for (Path file : fillerFiles) {
        Files.delete(file);
      }
      waitUntilWritable(table);
      assertThat(table.get("refused")).isInstanceOf(ReadResult.Miss.class);
    }
  }

  /** Keeps 30 MB of puts in flight, which is twice the limit of a shard. */
  private static void floodTable(
      Table<Item> table, AtomicInteger refusalCount, AtomicBoolean stopped) {
    Semaphore permits = new Semaphore(1000);
    for (int index = 0; !stopped.get(); index++) {
      permits.acquireUninterruptibly();
      table
          .putAsync("flood" + index % 5000, LARGE_ITEM)
          .thenAccept(
              result -> refusalCount.addAndGet(isRefused(result, ErrorCode.OVERLOADED) ? 1 : 0))
          .whenComplete((unused, error) -> permits.release());
    }
  }

  private static boolean isRefused(WriteResult result, ErrorCode code) {
    return result instanceof WriteResult.Refused refused && refused.code() == code;
  }

  private static void waitUntilWritable(Table<Item> table) throws Exception {
    TestCluster.waitUntil(() -> table.put("probe", SMALL_ITEM) instanceof WriteResult.Acknowledged);
  }

  private Process startTableNode(String nodeId, List<String> commandPrefix) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(
        JavaCommand.createCommand(
            List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            PhasegateCommand.class.getName(),
            List.of("node", nodeId, "--cluster=" + cluster.clusterFile)));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(nodeId + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }
}
