package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.store.cache.CacheNode;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheClientTest extends AccountFixture {
  @Test
  void returnsNewValueWhenOtherBuildUpdatesCachedRow() {
    Application<AccountV1> oldBuild = startCachingApplication("old", OLD_BUILD);
    Application<AccountV2> newBuild = startCachingApplication("new", DUAL_BUILD);
    ReadThroughCache<AccountV1> oldCache = oldBuild.client.getReadThroughCache(OLD_BUILD, "");
    ReadThroughCache<AccountV2> newCache = newBuild.client.getReadThroughCache(DUAL_BUILD, "");
    newBuild.put("key", new AccountV2(1, "email")).getOrThrow();
    assertCached(newCache, new AccountV2(1, "email"));

    oldBuild.put("key", new AccountV1(2, "fax")).getOrThrow();
    assertCached(oldCache, new AccountV1(2, "fax"));
    assertCached(newCache, new AccountV2(2, "email"));

    newBuild.put("key", new AccountV2(3, "email")).getOrThrow();
    assertCached(oldCache, new AccountV1(3, "fax"));
    assertRefused(
        simulation.awaitResult(
            oldBuild.client.getCache(OLD_BUILD).setAsync("key", new AccountV1(4, ""))),
        ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void keepsCacheOnlyEntryThroughWholeRollout() {
    Application<AccountV1> oldBuild = startApplication("old", OLD_BUILD);
    Cache<AccountV1> oldCache = oldBuild.client.getCache(OLD_BUILD);
    Cache<AccountV2> newCache = startCache("dual", DUAL_BUILD);
    setEntry(newCache, new AccountV2(1, "email"));
    setEntry(oldCache, new AccountV1(2, "fax"));
    assertThat(getEntry(newCache)).contains(new AccountV2(2, "email"));
    setEntry(newCache, new AccountV2(3, "email"));
    assertThat(getEntry(oldCache)).contains(new AccountV1(3, "fax"));

    oldBuild.stop();
    runUpgrade();

    assertThat(getEntry(startCache("new", NEW_BUILD))).contains(new AccountV2(3, "email"));
  }

  @Test
  void servesNoOldEntryFromReplicaPausedThroughUpgrade() {
    startApplication("old", OLD_BUILD).stop();
    Application<AccountV2> application = startApplication("dual", DUAL_BUILD);
    long sessionId = application.client.getSessionId();
    Cache<AccountV2> cache = application.client.getCache(DUAL_BUILD);
    setEntry(cache, new AccountV2(1, ""));
    cluster.getNode("cache-1").getProcess().pause();
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance("cache-1")));
    runUpgrade();
    cluster.getNode("cache-1").getProcess().resume();
    Cache<AccountV2> newCache = startCache("new", NEW_BUILD);
    assertThat(getEntry(newCache)).contains(new AccountV2(1, ""));

    cluster.getNode("cache-2").getProcess().kill();

    assertThat(getEntry(newCache)).isIn(Optional.empty(), Optional.of(new AccountV2(1, "")));
    setEntry(cache, new AccountV2(2, ""));
    assertThat(getEntry(newCache)).contains(new AccountV2(2, ""));
    assertThat(application.client.getSessionId()).isEqualTo(sessionId);
  }

  @Test
  void readsWhileRoundTripsTakeSeveralSeconds() {
    Cache<AccountV2> cache = startCache("dual", DUAL_BUILD);
    setEntry(cache, new AccountV2(1, ""));
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 1);
    simulation.getNetwork().setMaxReorderDelay(Duration.ofSeconds(3));

    for (int index = 0; index < 5; index++) {
      assertThat(getEntry(cache)).contains(new AccountV2(1, ""));
    }
  }

  @Test
  void convertsEachEntryOnceForAllReplicas() {
    startApplication("old", OLD_BUILD).stop();
    Cache<AccountV2> cache = startCache("dual", DUAL_BUILD);
    int entryCount = 30_000;
    AccountV2 account = new AccountV2(1, "e".repeat(200));
    IntStream.range(0, entryCount)
        .forEach(
            index -> simulation.awaitResult(cache.setAsync("key-" + index, account)).getOrThrow());
    AtomicInteger scannedCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addCallObserver(
            call ->
                call.response()
                    .thenAccept(
                        response ->
                            scannedCount.addAndGet(
                                response instanceof ScanResponse scan
                                    ? StoredGroups.listRecords(scan).size()
                                    : 0)));

    runUpgrade();

    // Concurrent scans of two replicas can meet in a segment.
    assertThat(scannedCount.get()).isBetween(entryCount, entryCount * 3 / 2);
  }

  @Test
  void reportsStaleWriteButNotStaleRead() {
    startApplication("web", OLD_BUILD);
    simulation.runFor(Duration.ofSeconds(1));
    EntryCommand.Builder write = EntryCommand.newBuilder().setKind(EntryCommand.Kind.RESERVE);
    EntryBatch batch =
        EntryBatch.newBuilder()
            .addCommands(write.setHeader(RequestHeader.newBuilder().setSessionId(1)))
            .addCommands(
                write
                    .setHeader(RequestHeader.newBuilder().setSessionId(2))
                    .setKind(EntryCommand.Kind.READ))
            .build();

    cluster.getStores().getCache().runBatch(batch);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getStatus().getStaleWritersList())
        .extracting(writer -> writer.getSessionId())
        .containsExactly(1L);
  }

  @Test
  void refillsEachReplicaOfRollingRestart() {
    Application<AccountV1> application = startCachingApplication("web", OLD_BUILD);
    ReadThroughCache<AccountV1> cache = application.client.getReadThroughCache(OLD_BUILD, "");
    application.put("key", new AccountV1(1, "")).getOrThrow();
    assertCached(cache, new AccountV1(1, ""));
    for (int number = 1; number <= 3; number++) {
      assertThat(simulation.awaitResult(cache.lookUpAsync("key")).cacheHit()).isTrue();
      simulation.runFor(Duration.ofSeconds(1));
      cluster.getNode("cache-" + number).restart();
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(simulation.awaitResult(cache.lookUpAsync("key")).cacheHit()).isTrue();
  }

  @Test
  void invalidatesReplacementReplicaForWriterWithOldMap() {
    Application<AccountV1> writer = startCachingApplication("writer", OLD_BUILD);
    ReadThroughCache<AccountV1> cache =
        startCachingApplication("reader", OLD_BUILD).client.getReadThroughCache(OLD_BUILD, "");
    writer.put("key", new AccountV1(1, "")).getOrThrow();
    SimulatedNetwork network = simulation.getNetwork();
    network.partitionHosts(
        List.of("writer"), List.of("coordinator-1", "coordinator-2", "coordinator-3", "cache-2"));
    network.partitionHosts(List.of("reader"), List.of("cache-1", "cache-3"));
    network.partitionHosts(
        List.of("cache-3"), List.of("coordinator-1", "coordinator-2", "coordinator-3"));
    replaceThirdReplica();
    simulation.runFor(Duration.ofSeconds(40));
    assertCached(cache, new AccountV1(1, ""));

    writer.put("key", new AccountV1(2, "")).getOrThrow();

    assertCached(cache, new AccountV1(2, ""));
  }

  @Test
  void replicaThatReturnsToTheMapDropsWhatWasWrittenOver() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    setEntry(cache, new AccountV1(1, ""));
    SimulatedNode replacement = replaceThirdReplica();
    simulation.runFor(Duration.ofSeconds(10));
    setEntry(cache, new AccountV1(2, ""));
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId("cache-3")
                    .setAddress(cluster.getNode("cache-3").getAddress().toString())));
    simulation.runFor(Duration.ofSeconds(10));
    replacement.getProcess().kill();

    ScanResponse scan =
        simulation.awaitResult(
            cluster
                .getStores()
                .getCache()
                .scanRecords(
                    ScanRequest.newBuilder()
                        .setHeader(
                            RequestHeader.newBuilder()
                                .setEpoch(cluster.getStatus().getCommittedState().getEpoch()))
                        .setShard(2)
                        .setFormat(FORMAT)
                        .setTargetVersion(2)
                        .setMaxBytes(8192)
                        .addReadableVersions(1)
                        .build()));
    assertThat(scan.getRecordsList())
        .singleElement()
        .satisfies(
            record ->
                assertThat(record.getEnvelope().getPayload().toStringUtf8())
                    .contains("\"balance\":2"));
  }

  @Test
  void convergesOnUnreplacedValueOfHotKeyUnderDuplicatesAndReordering() {
    List<Cache<AccountV1>> caches =
        IntStream.range(0, 8).mapToObj(index -> startCache("web-" + index, OLD_BUILD)).toList();
    simulation.getNetwork().setFaultRates(0, 0.2, 0.2);
    for (int burst = 0; burst < 100; burst++) {
      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      for (int index = 0; index < 24; index++) {
        writes.add(
            caches
                .get(index % caches.size())
                .setAsync("key", new AccountV1(burst, "writer-" + index)));
        simulation.runFor(Duration.ofNanos(40_000));
      }
      writes.forEach(write -> simulation.awaitResult(write).getOrThrow());
      assertThat(getEntry(caches.get(0)).map(AccountV1::balance))
          .isIn(Optional.empty(), Optional.of((long) burst));
    }
    simulation.getNetwork().setFaultRates(0, 0, 0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getEntry(caches.get(0)).map(AccountV1::balance)).contains(99L);
  }

  @Test
  void completesEverySetOfContinuouslyWrittenKeyInFewRounds() {
    List<Cache<AccountV1>> caches =
        IntStream.range(0, 20).mapToObj(index -> startCache("web-" + index, OLD_BUILD)).toList();
    // Every message takes up to 30 ms, so a round takes up to 60 ms and overlaps 60 other writes.
    simulation.getNetwork().setFaultRates(0, 0, 1);
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      long startNanos = simulation.getNowNanos();
      latencies.add(
          caches
              .get(index % caches.size())
              .setAsync("key", new AccountV1(index, ""))
              .thenApply(WriteResult::getOrThrow)
              .thenApply(revision -> Duration.ofNanos(simulation.getNowNanos() - startNanos)));
      simulation.runFor(Duration.ofMillis(1));
    }
    List<Duration> sorted = latencies.stream().map(simulation::awaitResult).sorted().toList();
    assertThat(sorted.get(sorted.size() - 1)).isLessThan(Duration.ofMillis(6 * 60));
  }

  @Test
  void sendsAboutTwoRoundsForEachSetOfHotKey() {
    List<Cache<AccountV1>> caches =
        IntStream.range(0, 4).mapToObj(index -> startCache("web-" + index, OLD_BUILD)).toList();
    List<EntryCommand.Kind> kinds = recordCommandKinds(/* shard= */ 0);
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 1);
    int setCount = 3000;

    for (int index = 0; index < setCount; index++) {
      caches.get(index % caches.size()).setAsync("key", new AccountV1(index, ""));
      simulation.runFor(Duration.ofMillis(1));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat((double) kinds.size() / setCount).isBetween(1.0, 2.5);
  }

  @Test
  void convertsEntryThatIsReadWithCommandOfOrdinaryBatch() {
    startApplication("old", OLD_BUILD).stop();
    Cache<AccountV2> cache =
        new Application<>(
                cluster.startApplication(
                    "web", builder -> builder.format(DUAL_BUILD).backfill(false)),
                DUAL_BUILD)
            .client.getCache(DUAL_BUILD);
    setEntry(cache, new AccountV2(1, "email"));
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    simulation.runFor(Duration.ofSeconds(3));
    List<EntryCommand.Kind> kinds = recordCommandKinds(/* shard= */ 0);

    for (int expectedVersion : List.of(1, 2)) {
      assertThat(simulation.awaitResult(cache.getAsync("key")))
          .isInstanceOfSatisfying(
              ReadResult.Value.class,
              hit -> assertThat(hit.storedVersion()).isEqualTo(expectedVersion));
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(kinds)
        .containsExactly(EntryCommand.Kind.READ, EntryCommand.Kind.CONVERT, EntryCommand.Kind.READ);
    assertThat(getEntry(cache)).contains(new AccountV2(1, "email"));
  }

  @Test
  void refusesBindingWhoseKeysOverlapAnother() {
    cluster.startApplication(
        "first", builder -> builder.format(OLD_BUILD).cacheBinding(OLD_BUILD, OLD_BUILD, "card"));

    // Row "27" under "card" and row "7" under "card2" would share the entry "card27".
    for (List<String> prefixes : List.of(List.of("card2"), List.of("car"), List.of("a", "ab"))) {
      assertThatThrownBy(
              () ->
                  cluster.startApplication(
                      "second",
                      builder -> {
                        builder.format(OLD_BUILD);
                        prefixes.forEach(
                            prefix -> builder.cacheBinding(OLD_BUILD, OLD_BUILD, prefix));
                      }))
          .hasMessageContainingAll("INVALID_ARGUMENT", "overlaps");
    }
    assertThat(cluster.getStatus().getCommittedState().getCacheBindingsList()).hasSize(1);
  }

  @Test
  void refusesDeleteThatReachesNoMajority() {
    Cache<AccountV1> readerCache = startCache("reader", OLD_BUILD);
    setEntry(readerCache, new AccountV1(1, ""));
    simulation.getNetwork().rejectTraffic("writer", "cache-2");
    Cache<AccountV1> writerCache = startCache("writer", OLD_BUILD);
    cluster.getNode("cache-3").getProcess().kill();
    assertThat(getEntry(readerCache)).isPresent();

    WriteResult result = simulation.awaitResult(writerCache.deleteAsync("key"));

    assertThat(getEntry(readerCache)).isPresent();
    assertRefused(result, ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsUnknownOutcomeOfDeleteThatOneReplicaApplied() {
    Cache<AccountV1> readerCache = startCache("reader", OLD_BUILD);
    Cache<AccountV1> writerCache = startCache("writer", OLD_BUILD);
    setEntry(readerCache, new AccountV1(1, ""));
    cluster.getNode("cache-3").getProcess().kill();
    confineNextWriteToFirstReplica("writer");

    WriteResult result = simulation.awaitResult(writerCache.deleteAsync("key"));

    assertThat(getEntry(readerCache)).isEmpty();
    assertThat(result).isInstanceOf(WriteResult.Unknown.class);
  }

  @Test
  void doesNotCountFenceThatReplicaLostInRestart() {
    List<String> coordinators = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    Cache<AccountV2> cache = startCache("stale", DUAL_BUILD);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    SimulatedNetwork network = simulation.getNetwork();
    network.partitionHosts(coordinators, List.of("stale", "cache-2", "cache-3"));
    network.partitionHosts(List.of("stale"), List.of("cache-2"));
    cluster.rollBackChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(15));

    // Only cache-1 has the rollback's fence. It recovers the previous one from its peers.
    network.partitionHosts(coordinators, List.of("cache-1"));
    cluster.getNode("cache-1").restart();
    simulation.runUntil(cluster.getNode("cache-1")::isReady, Duration.ofSeconds(5));
    for (String coordinator : coordinators) {
      network.restoreTraffic(coordinator, "cache-2");
      network.restoreTraffic("cache-2", coordinator);
    }
    simulation.runFor(Duration.ofSeconds(30));

    FleetStatus status = cluster.getStatus();
    assertThat(simulation.awaitResult(cache.setAsync("key", new AccountV2(1, ""))))
        .isInstanceOfSatisfying(
            WriteResult.Acknowledged.class,
            write -> assertThat(write.epoch()).isGreaterThanOrEqualTo(status.getCompletedEpoch()));
    network.healPartitions();
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
  }

  private SimulatedNode replaceThirdReplica() {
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
    SimulatedNode node =
        new SimulatedNode(
            simulation,
            new ClusterConfig(
                config.name(),
                config.dataDirectory(),
                null,
                config.coordinator(),
                Map.of(StoreKind.CACHE, editedCache)),
            replacement,
            (context, disk) -> CacheNode.start(context));
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId(replacement.id())
                    .setAddress(replacement.address().toString())));
    return node;
  }

  private <T> Application<T> startCachingApplication(String host, Format<T> format) {
    Application<T> application =
        new Application<>(
            cluster.startApplication(
                host,
                builder ->
                    builder
                        .buildName(format.toString())
                        .format(format)
                        .cacheBinding(format, format, "")),
            format);
    simulation.runFor(Duration.ofSeconds(1));
    return application;
  }

  /**
   * Asserts that a read returns {@code expected}, and that the next one is a hit with that value.
   */
  private <T> void assertCached(ReadThroughCache<T> cache, T expected) {
    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).contains(expected);
    simulation.runFor(Duration.ofMillis(100));
    ReadThroughCache.Lookup<T> lookup = simulation.awaitResult(cache.lookUpAsync("key"));
    assertThat(lookup.cacheHit()).isTrue();
    assertThat(lookup.result().getOrThrow()).contains(expected);
  }

  private <T> Optional<T> getEntry(Cache<T> cache) {
    return simulation.awaitResult(cache.getAsync("key")).getOrThrow();
  }
}
