package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataCommandsTest {
  record CartV1(String owner) {}

  record Cart(String owner, String coupon, String note) {}

  private static final Format<CartV1> OLD = Format.define("cart", 1, JsonCodec.of(CartV1.class));
  private static final Format<Cart> NEW =
      OLD.addVersion(
          2,
          JsonCodec.of(Cart.class),
          old -> new Cart(old.owner(), "", ""),
          cart -> new CartV1(cart.owner()));

  @TempDir Path directory;

  interface ClusterBody {
    void run(TestCluster cluster) throws Exception;
  }

  @ParameterizedTest
  @ValueSource(strings = {"built-in", "postgres"})
  void purgedFieldDoesNotReachNextRelease(String storeType) throws Exception {
    runOnCluster(
        storeType,
        cluster -> {
          try (Phasegate faulty = cluster.connectClient("web", NEW)) {
            faulty.getTable(NEW).put("kim", new Cart("Kim", "wrong", "gift")).getOrThrow();
            faulty.getQueue(NEW, "carts").enqueue(new Cart("Kim", "wrong", "")).getOrThrow();
            cluster.runCommand("residuals purge cart 2 --confirm").expectExitCode(ExitCode.REFUSED);
          }
          assertThat(cluster.runSuccessfully("residuals list cart"))
              .containsPattern("2 +coupon +2")
              .containsPattern("2 +note +1");
          cluster.runCommand("residuals purge cart 1 --confirm").expectExitCode(ExitCode.REFUSED);

          assertThat(cluster.runSuccessfully("residuals purge cart 2 --field coupon --confirm"))
              .contains("recordCount=2");

          try (Phasegate next = cluster.connectClient("web", NEW)) {
            assertThat(next.getTable(NEW).get("kim").getOrThrow())
                .contains(new Cart("Kim", "", "gift"));
          }
          cluster.runSuccessfully("residuals purge cart 2 --confirm");
          assertThat(cluster.runSuccessfully("residuals list cart"))
              .doesNotContain("coupon", "note");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"built-in", "postgres"})
  void namedJobChangesEveryRowOnce(String storeType) throws Exception {
    runOnCluster(
        storeType,
        cluster -> {
          List<String> keys = IntStream.range(0, 300).mapToObj(index -> "key-" + index).toList();
          try (Phasegate client =
              Phasegate.builder()
                  .clusterFile(cluster.clusterFile)
                  .service("web")
                  .buildName("job")
                  .backfillJob(OLD, "append-key", (key, cart) -> new CartV1(cart.owner() + key))
                  .connect()) {
            keys.forEach(key -> client.getTable(OLD).put(key, new CartV1("")).getOrThrow());

            cluster.runSuccessfully("job start cart append-key");
            await()
                .atMost(TestCluster.TIMEOUT)
                .untilAsserted(
                    () ->
                        assertThat(cluster.runSuccessfully("status"))
                            .contains("cart/append-key: finished"));

            keys.forEach(
                key ->
                    assertThat(client.getTable(OLD).get(key).getOrThrow())
                        .contains(new CartV1(key)));
          }
        });
  }

  private void runOnCluster(String storeType, ClusterBody body) throws Exception {
    if (storeType.equals("built-in")) {
      try (TestCluster cluster = TestCluster.start(directory)) {
        body.run(cluster);
      }
      return;
    }
    ServerAssumptions.assumeServersInstalled();
    try (PostgresServer postgres =
        PostgresServer.start(directory, ProcessBuilder::start, List.of())) {
      String store = "{type: postgres, options: {url: '%s'}}".formatted(postgres.getUri());
      String settings =
          "{coordinator: {nodes: %s}, table: %s, queue: %s}"
              .formatted(TestCluster.formatNodes("coordinator", 1), store, store);
      try (TestCluster cluster =
          new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings))) {
        body.run(cluster.startAllNodes());
      }
    }
  }
}
