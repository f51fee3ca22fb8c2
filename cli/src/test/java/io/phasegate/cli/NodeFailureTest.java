package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What operators and applications see while nodes fail. */
@Timeout(300)
class NodeFailureTest {
  record Item(String name) {}

  private static final Format<Item> ITEM = Format.define("item", 1, JsonCodec.of(Item.class));

  @TempDir private Path directory;

  @Test
  void statusNamesEachUnreadyNodeUntilItIsReady() throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(directory)) {
      cluster.stopNode("table-1");
      cluster.stopNode("table-2");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.runSuccessfully("status"))
                      .contains("table-1: ", "table-2: ")
                      .containsPattern("table-3: .*no leader is known"));

      cluster.startNode("table-1");
      cluster.startNode("table-2");
      waitUntilAllNodesAreReady(cluster);
    }
  }

  @Test
  void leaderWithCorruptFileFailsOverAndRecovers() throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(directory);
        Phasegate client = cluster.connectClient("web", ITEM)) {
      Table<Item> table = client.getTable(ITEM);
      List<String> keys = IntStream.range(0, 2_000).mapToObj(index -> "key" + index).toList();
      keys.stream()
          .map(
              key ->
                  table.putAsync(
                      key,
                      new Item(new BigInteger(4_000, new Random(key.hashCode())).toString(36))))
          .toList()
          .forEach(write -> write.join().getOrThrow());
      cluster.stopNode("table-1");
      Path shardDirectory = cluster.config.dataDirectory().resolve("table-1/shards/0");
      corruptTableFiles(shardDirectory);
      cluster.startNode("table-1");

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> {
                assertThat(keys.stream().map(table::getAsync).toList())
                    .allSatisfy(
                        read -> assertThat(read.join()).isInstanceOf(ReadResult.Value.class));
                return Files.exists(shardDirectory.resolveSibling("0.corrupt"));
              });
      waitUntilAllNodesAreReady(cluster);
      cluster.stopNode("table-2");
      keys.stream()
          .map(key -> table.updateAsync(key, Optional::orElseThrow))
          .toList()
          .forEach(write -> write.join().getOrThrow());
    }
  }

  private static void corruptTableFiles(Path shardDirectory) throws IOException {
    try (Stream<Path> files = Files.list(shardDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".sst")).toList()) {
        byte[] contents = Files.readAllBytes(file);
        contents[contents.length / 2] ^= 1;
        Files.write(file, contents);
      }
    }
  }

  @Test
  void interruptEndsBlockingCalls() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client = cluster.connectClient("web", ITEM)) {
      Table<Item> table = client.getTable(ITEM);
      cluster.stopNodes();

      assertThat(callAndInterrupt(() -> table.put("key", new Item("tea"))).join())
          .isInstanceOfSatisfying(
              WriteResult.Unknown.class,
              result -> assertThat(result.code()).isEqualTo(ErrorCode.INTERRUPTED));
      assertThatThrownBy(() -> callAndInterrupt(() -> cluster.connectClient("web", ITEM)).join())
          .hasMessageContaining("INTERRUPTED");
    }
  }

  @Test
  void interruptEndsEachKindOfDataCall() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client = cluster.connectClient("web", ITEM)) {
      Item item = new Item("tea");
      Table<Item> table = client.getTable(ITEM);
      Queue<Item> queue = client.getQueue(ITEM, "items");
      cluster.stopNodes();

      List<Supplier<?>> calls =
          List.of(
              () -> table.get("key").getOrThrow(),
              () -> table.update("key", row -> item).getOrThrow(),
              () -> table.delete("key").getOrThrow(),
              () -> client.writeBatch(List.of(RowMutation.put(ITEM, "key", item))).getOrThrow(),
              () -> client.getCache(ITEM).set("key", item).getOrThrow(),
              () -> queue.enqueue(item).getOrThrow(),
              () -> queue.createBatch(List.of(item), Duration.ZERO).send().getOrThrow(),
              () -> queue.getDeadLetters().list(1));

      assertThat(calls)
          .allSatisfy(
              call ->
                  assertThatThrownBy(() -> callAndInterrupt(call).join())
                      .hasMessageContaining("INTERRUPTED"));
    }
  }

  private static <R> CompletableFuture<R> callAndInterrupt(Supplier<R> call) {
    return CompletableFuture.supplyAsync(
        call,
        task -> {
          Thread thread = new Thread(task);
          thread.start();
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> thread.getState() == Thread.State.WAITING);
          thread.interrupt();
        });
  }

  private static void waitUntilAllNodesAreReady(TestCluster cluster) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.runSuccessfully("status")).doesNotContain("Unready nodes"));
  }
}
