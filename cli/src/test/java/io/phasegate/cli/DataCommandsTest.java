package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.cli.plan.DiscardGuard;
import io.phasegate.internal.cli.plan.MessageRemoval;
import io.phasegate.internal.cli.plan.StoredResiduals;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.FleetState;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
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
          assertThat(cluster.runSuccessfully("history cart"))
              .contains("purge fields=[coupon] of version=2", "purge fields=all of version=2");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"built-in", "postgres"})
  void discardsNothingOfReleaseThatRanAfterCommandBegan(String storeType) throws Exception {
    Format<Cart> jobFormat =
        Format.define("job", 1, JsonCodec.of(CartV1.class))
            .addVersion(
                2,
                JsonCodec.of(Cart.class),
                old -> new Cart(old.owner(), "", ""),
                cart -> {
                  if (cart.coupon().equals("REFUND")) {
                    throw new IllegalArgumentException("version=1 has no refunds");
                  }
                  return new CartV1(cart.owner());
                });
    runOnCluster(
        storeType,
        cluster -> {
          cluster.connectClient("web", NEW).close();
          cluster.connectClient("jobs", jobFormat).close();
          cluster.runSuccessfully("retire jobs");
          try (SystemEnvironment environment = new SystemEnvironment();
              NettyTransport transport = NettyTransport.create(cluster.config, Role.OPERATOR, 1);
              ChannelPool channels = new ChannelPool(transport);
              Stores stores = StoreConnector.openStores(cluster.config, environment, transport)) {
            AdminClient admin =
                new AdminClient(environment, channels, cluster.config, "test", TestCluster.TIMEOUT);
            Supplier<FleetState> stateReader = () -> admin.getStatus("").join().getCommittedState();
            DiscardCheck.Builder check = DiscardCheck.newBuilder().setVersion(2);
            DiscardGuard purgeGuard = new DiscardGuard(admin, check.setFormat("cart").build(), "");
            DiscardGuard removalGuard = new DiscardGuard(admin, check.setFormat("job").build(), "");

            try (Phasegate web = cluster.connectClient("web", NEW);
                Phasegate jobs = cluster.connectClient("jobs", jobFormat)) {
              web.getTable(NEW).put("kim", new Cart("Kim", "paid", "")).getOrThrow();
              jobs.getQueue(jobFormat, "jobs").enqueue(new Cart("Kim", "REFUND", "")).getOrThrow();
            }

            assertThatThrownBy(
                    () ->
                        new StoredResiduals(stores, "cart", stateReader)
                            .purgeFields(2, Set.of(), purgeGuard, (state, keys) -> {}))
                .hasMessageContaining("after this command began");
            assertThatThrownBy(
                    new MessageRemoval(stores.getQueue(), "job", 2, stateReader, removalGuard)
                        ::discardMessages)
                .hasMessageContaining("after this command began");
          }
          assertThat(cluster.runSuccessfully("residuals list cart")).contains("coupon");
          cluster.runSuccessfully("retire jobs");
          assertThat(cluster.runSuccessfully("remove messages job 2 --confirm"))
              .contains("messageCount=1");
          assertThat(cluster.runSuccessfully("history job")).contains("discard the messages");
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

  @ParameterizedTest
  @ValueSource(strings = {"built-in", "postgres"})
  void jobTypeIsAddedRevertedAndRemoved(String storeType) throws Exception {
    Format<CartV1> canaryFormat =
        OLD.addVersion(
            2,
            JsonCodec.of(CartV1.class),
            cart -> cart,
            cart -> {
              if (cart.owner().equals("refund")) {
                throw new IllegalArgumentException("version=1 has no refund");
              }
              return cart;
            });
    runOnCluster(
        storeType,
        cluster -> {
          try (Phasegate canary = cluster.connectClient("web", canaryFormat)) {
            cluster.runSuccessfully("start cart --to 2");
            cluster.runSuccessfully("wait cart --until migrated");
            canary
                .getQueue(canaryFormat, "carts")
                .createBatch(List.of(new CartV1("refund"), new CartV1("email")), Duration.ZERO)
                .send()
                .getOrThrow();
            cluster.runSuccessfully("rollback cart");
            cluster.runSuccessfully("wait cart --until rolled-back");
            cluster.runCommand("remove messages cart 2 --confirm").expectExitCode(ExitCode.REFUSED);
          }
          List<String> owners = new CopyOnWriteArrayList<>();
          try (Phasegate old = cluster.connectClient("web", OLD)) {
            old.getQueue(OLD, "carts")
                .consume(
                    ConsumerOptions.DEFAULT, message -> owners.add(message.getValue().owner()));
            TestCluster.waitUntil(
                () ->
                    cluster
                        .runSuccessfully("status")
                        .contains(
                            "1 pending, 0 dead letters; 1 wait for a consumer that decodes version=2"));
          }
          assertThat(owners).containsExactly("email");
          cluster.runSuccessfully("retire web");
          cluster.runCommand("remove queue cart carts").expectExitCode(ExitCode.REFUSED);
          cluster.runCommand("remove format cart").expectExitCode(ExitCode.REFUSED);

          assertThat(cluster.runSuccessfully("remove messages cart 2 --confirm"))
              .contains("messageCount=1");
          assertThat(cluster.runSuccessfully("remove queue cart carts"))
              .contains("removed queue=carts");
          cluster.runSuccessfully("remove format cart");
          assertThat(cluster.runSuccessfully("status")).doesNotContain("cart");

          try (Phasegate next = cluster.connectClient("web", OLD)) {
            next.getTable(OLD).put("kim", new CartV1("Kim")).getOrThrow();
            next.getQueue(OLD, "carts").enqueue(new CartV1("Kim")).getOrThrow();
          }
          cluster.runSuccessfully("retire web");
          assertThat(
                  cluster
                      .runCommand("remove format cart")
                      .expectExitCode(ExitCode.REFUSED)
                      .errors())
              .contains("recordCount=1 in store=TABLE");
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
