package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.store.cache.CacheNode;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loses the coordinator in the middle of {@code cache replace}. */
class SealedCacheTest extends AccountFixture {
  private static final List<String> COORDINATOR_HOSTS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  private final SimulatedNetwork network = simulation.getNetwork();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesEntriesAndCachedRowsWhileTheMapIsSealed(boolean isReplacedNodeLost) {
    Application<AccountV1> application = startCachingApplication("web");
    Cache<AccountV1> cache = application.client.getCache(OLD_BUILD);
    ReadThroughCache<AccountV1> rows = application.client.getReadThroughCache(OLD_BUILD, "row:");
    setEntry(cache, new AccountV1(1, ""));
    simulation.runFor(Duration.ofSeconds(1));
    application.put("cached", new AccountV1(1, "")).getOrThrow();
    simulation.awaitResult(rows.getAsync("cached")).getOrThrow();
    SimulatedNode replacement = startReplacement();
    if (isReplacedNodeLost) {
      cluster.getNode("cache-3").getProcess().kill();
    }

    sealWithoutPublication();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(readEntry(cache)).contains(new AccountV1(1, ""));
    setEntry(cache, new AccountV1(2, ""));
    application.put("cached", new AccountV1(2, "")).getOrThrow();
    assertThat(simulation.awaitResult(rows.getAsync("cached")).getOrThrow())
        .contains(new AccountV1(2, ""));
    assertMapIsSealed();

    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(replacement.isReady()).isTrue();
    cluster.getNode("cache-1").getProcess().kill();
    assertThat(readEntry(cache)).contains(new AccountV1(2, ""));
  }

  @Test
  void replacedNodeCountsTowardsNoMajorityOfASealedMap() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    startReplacement();
    sealWithoutPublication();
    setEntry(cache, new AccountV1(1, ""));

    network.partitionHosts(List.of("web"), List.of("cache-2"));

    assertThat(simulation.awaitResult(cache.setAsync("key", new AccountV1(2, ""))))
        .isNotInstanceOf(WriteResult.Acknowledged.class);
    assertMapIsSealed();
  }

  @Test
  @ExpectedToFail("Its peers cannot tell whether the sealed map has a successor")
  void replicaThatRestartsUnderSealedMapServesWithoutCoordinator() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    setEntry(cache, new AccountV1(1, ""));
    startReplacement();
    sealWithoutPublication();

    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(readEntry(cache)).contains(new AccountV1(1, ""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedReplicaReturnsNoEntryThatTheNextMapHasReplaced(boolean readerHasNextMap) {
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    setEntry(writer, new AccountV1(1, ""));
    startReplacement();
    sealWithoutPublication();
    if (!readerHasNextMap) {
      network.partitionHosts(COORDINATOR_HOSTS, List.of("reader"));
    }
    // Of the replicas, only cache-1 and the replacement receive the next map.
    network.partitionHosts(COORDINATOR_HOSTS, List.of("cache-2"));
    network.addCallObserver(
        call -> {
          // The seal needs this answer, and the next map is committed only after it.
          if (call.method().equals(CacheMethods.CHECK_FENCE_RECOVERABLE)
              && call.receiver().getHost().equals("cache-3")) {
            COORDINATOR_HOSTS.forEach(host -> network.dropTraffic(host, "cache-3"));
          }
        });
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getStatus().getCommittedState().getCacheReplicaMap().getGeneration())
        .isOne();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    // cache-2 receives the reservation, but not the write.
    network.addCallObserver(
        call -> {
          if (call.request() instanceof EntryBatch && call.receiver().getHost().equals("cache-2")) {
            network.dropTraffic("writer", "cache-2");
          }
        });
    setEntry(writer, new AccountV1(2, ""));

    cluster.getNode("cache-1").restart();
    network.partitionHosts(List.of("reader"), List.of("replacement"));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(simulation.awaitResult(reader.getAsync("key")))
        .isInstanceOf(ReadResult.Refusal.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 12, 20})
  void readsLatestWriteWheneverTheCoordinatorIsLost(int writeCountBeforeLoss) {
    List<Cache<AccountV1>> caches =
        List.of(startCache("web-1", OLD_BUILD), startCache("web-2", OLD_BUILD));
    startReplacement();
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<?> unused = cluster.getAdmin().executeCommand(createReplacement());

    for (int index = 0; index < 60; index++) {
      if (index == writeCountBeforeLoss) {
        cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
      } else if (index == 40) {
        cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
      }
      AccountV1 value = new AccountV1(index, "");
      simulation.awaitResult(caches.get(index % 2).setAsync("key", value)).getOrThrow();
      assertThat(readEntry(caches.get(1 - index % 2))).contains(value);
      simulation.runFor(Duration.ofMillis(index > writeCountBeforeLoss ? 300 : 0));
    }
  }

  /**
   * Kills the coordinators when the seal reaches its first replica, and is in transit to the rest.
   */
  private void sealWithoutPublication() {
    AtomicBoolean isSealed = new AtomicBoolean();
    network.addCallObserver(
        call -> {
          if (call.request() instanceof RaiseFenceRequest request
              && call.receiver().getHost().startsWith("cache")
              && request.getState().getCacheReplicaMap().getSealed()) {
            isSealed.set(true);
          }
        });
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<?> unused = cluster.getAdmin().executeCommand(createReplacement());
    simulation.runUntil(isSealed::get, Duration.ofSeconds(30));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(1));
    assertMapIsSealed();
  }

  private void assertMapIsSealed() {
    for (int shard : List.of(0, 1)) {
      CacheReplicaMap replicaMap =
          simulation
              .awaitResult(cluster.getStores().getCache().getRecoveryState(shard))
              .getFence()
              .getCacheReplicaMap();
      assertThat(replicaMap.getSealed()).as("the map of shard=%d is sealed", shard).isTrue();
      assertThat(replicaMap.getGeneration()).isZero();
    }
  }

  private static AdminCommand.Builder createReplacement() {
    return AdminCommand.newBuilder()
        .setReplaceCacheReplica(
            ReplaceCacheReplica.newBuilder().setNodeId("cache-3").setAddress("replacement:7000"));
  }

  private Optional<AccountV1> readEntry(Cache<AccountV1> cache) {
    return simulation.awaitResult(cache.getAsync("key")).getOrThrow();
  }

  private Application<AccountV1> startCachingApplication(String host) {
    return new Application<>(
        cluster.startApplication(
            host, builder -> builder.format(OLD_BUILD).cacheBinding(OLD_BUILD, OLD_BUILD, "row:")),
        OLD_BUILD);
  }

  private SimulatedNode startReplacement() {
    ClusterConfig config = cluster.getConfig();
    StoreConfig cache = config.getStore(StoreKind.CACHE);
    NodeConfig replacement = new NodeConfig("cache-3", new Address("replacement", 7000), 0);
    StoreConfig editedCache =
        new StoreConfig(
            cache.type(),
            1,
            3,
            List.of(cache.nodes().get(0), cache.nodes().get(1), replacement),
            cache.options());
    return new SimulatedNode(
        simulation,
        new ClusterConfig(
            config.name(),
            config.dataDirectory(),
            null,
            config.coordinator(),
            Map.of(StoreKind.CACHE, editedCache)),
        replacement,
        (context, disk) -> CacheNode.start(context));
  }
}
