package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CacheBindingTest extends AccountFixture {
  private static final int KEY_COUNT = 100;
  private static final AccountV1 ROW = new AccountV1(1, "");

  @Test
  void hitsEqualMissesOfEachDerivingBuild() {
    Application<AccountV1> old = startCachingApplication("old", OLD_BUILD);
    ReadThroughCache<AccountV1> oldCache =
        old.client.getReadThroughCache(
            OLD_BUILD, OLD_BUILD, "row:", row -> new AccountV1(row.balance(), "fax"));
    ReadThroughCache<AccountV2> newCache =
        startCachingApplication("dual", DUAL_BUILD)
            .client
            .getReadThroughCache(
                DUAL_BUILD, DUAL_BUILD, "row:", row -> new AccountV2(row.balance(), "email"));

    for (int balance = 1; balance <= 2; balance++) {
      old.put("key", new AccountV1(balance, "")).getOrThrow();
      for (boolean expectsHit : List.of(false, true)) {
        assertLookup(oldCache, new AccountV1(balance, "fax"), expectsHit);
        assertLookup(newCache, new AccountV2(balance, "email"), expectsHit);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "the ID of a derived entry does not cover its function",
      withExceptions = AssertionError.class)
  void missesEntryOfEarlierDeriveFunction() {
    ReadThroughCache<AccountV1> corrected =
        correctDeriveFunction(startCachingApplication("first", OLD_BUILD));

    assertThat(simulation.awaitResult(corrected.getAsync("key")).getOrThrow())
        .contains(new AccountV1(200, ""));
  }

  @Test
  void usesCorrectedDeriveFunctionOnceTheRowChanges() {
    Application<AccountV1> first = startCachingApplication("first", OLD_BUILD);
    ReadThroughCache<AccountV1> corrected = correctDeriveFunction(first);

    first.put("key", ROW).getOrThrow();

    assertThat(simulation.awaitResult(corrected.getAsync("key")).getOrThrow())
        .contains(new AccountV1(200, ""));
  }

  /** Lets {@code first} derive an entry, and returns the cache of a build that derives another. */
  private ReadThroughCache<AccountV1> correctDeriveFunction(Application<AccountV1> first) {
    first.put("key", ROW).getOrThrow();
    simulation.awaitResult(
        first
            .client
            .getReadThroughCache(OLD_BUILD, OLD_BUILD, "row:", row -> new AccountV1(100, ""))
            .getAsync("key"));
    simulation.runFor(Duration.ofSeconds(1));
    return startCachingApplication("hotfix", OLD_BUILD)
        .client
        .getReadThroughCache(OLD_BUILD, OLD_BUILD, "row:", row -> new AccountV1(200, ""));
  }

  @Test
  void derivedEntryOfOldBuildGivesNoPlaceholderAfterContract() {
    Application<AccountV1> old = startCachingApplication("old", OLD_BUILD);
    ReadThroughCache<AccountV1> oldCache =
        old.client.getReadThroughCache(
            OLD_BUILD, OLD_BUILD, "row:", row -> new AccountV1(row.balance(), "fax"));
    old.put("key", new AccountV1(1, "")).getOrThrow();
    assertLookup(oldCache, new AccountV1(1, "fax"), /* expectsHit= */ false);
    assertLookup(oldCache, new AccountV1(1, "fax"), /* expectsHit= */ true);
    old.stop();
    Application<AccountV2> dual = startApplication("dual", DUAL_BUILD);
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    dual.stop();

    ReadThroughCache<AccountV2> newCache =
        startCachingApplication("new", NEW_BUILD)
            .client
            .getReadThroughCache(
                NEW_BUILD, NEW_BUILD, "row:", row -> new AccountV2(row.balance(), "email"));

    assertLookup(newCache, new AccountV2(1, "email"), /* expectsHit= */ false);
    assertLookup(newCache, new AccountV2(1, "email"), /* expectsHit= */ true);
  }

  @Test
  void missesEntryWhoseSharedFieldOtherBuildDerivedDifferently() {
    Application<AccountV1> old = startCachingApplication("old", OLD_BUILD);
    ReadThroughCache<AccountV1> oldCache =
        old.client.getReadThroughCache(OLD_BUILD, OLD_BUILD, "row:", row -> new AccountV1(100, ""));
    ReadThroughCache<AccountV2> newCache = startDerivingCache("dual", DUAL_BUILD);
    old.put("key", ROW).getOrThrow();

    for (int round = 0; round < 2; round++) {
      assertLookup(newCache, new AccountV2(1, "email"), /* expectsHit= */ false);
      assertLookup(oldCache, new AccountV1(100, ""), /* expectsHit= */ false);
    }
  }

  @Test
  void missesDerivedEntryThatConversionOfOtherReplicasEntryReplaced() {
    ReadThroughCache<AccountV2> cache = startDerivingCache("dual", DUAL_BUILD);
    startApplication("old", OLD_BUILD).put("key", ROW).getOrThrow();
    List<EntryBatch.Builder> conversions = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof EntryBatch batch
                  && batch.getCommands(0).getKind() == EntryCommand.Kind.FILL) {
                EntryBatch.Builder conversion = batch.toBuilder();
                conversion
                    .getCommandsBuilder(0)
                    .setKind(EntryCommand.Kind.CONVERT)
                    .setExpectedVersion(1)
                    .getEnvelopeBuilder()
                    .clearResiduals();
                conversions.add(conversion);
              }
            });
    assertLookup(cache, new AccountV2(1, "email"), /* expectsHit= */ false);
    assertLookup(cache, new AccountV2(1, "email"), /* expectsHit= */ true);

    for (EntryBatch.Builder conversion : conversions) {
      simulation.awaitResult(cluster.getStores().getCache().runBatch(conversion.build()));
    }

    assertLookup(cache, new AccountV2(1, "email"), /* expectsHit= */ false);
  }

  @Test
  void missesEntryThatBuildWithOtherConverterDerived() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    old.put("key", ROW).getOrThrow();
    Format<AccountV1> cards = Format.define("cards", 1, JsonCodec.of(AccountV1.class));
    for (int factor : List.of(10, 100)) {
      Format<AccountV2> build =
          OLD_BUILD.addVersion(
              2,
              JsonCodec.of(AccountV2.class),
              row -> new AccountV2(row.balance() * factor, ""),
              row -> new AccountV1(row.balance() / factor, ""));
      Application<AccountV2> application =
          new Application<>(
              cluster.startApplication(
                  "factor-" + factor,
                  builder -> builder.buildName("" + factor).cacheBinding(build, cards, "card:")),
              build);
      simulation.runFor(Duration.ofSeconds(1));
      ReadThroughCache<AccountV1> cache =
          application.client.getReadThroughCache(
              build, cards, "card:", row -> new AccountV1(row.balance(), ""));
      assertLookup(cache, new AccountV1(factor, ""), /* expectsHit= */ false);
      assertLookup(cache, new AccountV1(factor, ""), /* expectsHit= */ true);
      application.stop();
    }
  }

  private ReadThroughCache<AccountV2> startDerivingCache(String host, Format<AccountV2> format) {
    return startCachingApplication(host, format)
        .client
        .getReadThroughCache(format, format, "row:", row -> new AccountV2(row.balance(), "email"));
  }

  @Test
  void replaysInvalidationOfCrashedWriterWithoutCoordinator() {
    ReadThroughCache<AccountV1> cache =
        startCachingApplication("reader", OLD_BUILD).client.getReadThroughCache(OLD_BUILD, "row:");
    Application<AccountV1> writer = startApplication("writer", OLD_BUILD);
    writer.put("key", ROW).getOrThrow();
    assertLookup(cache, ROW, /* expectsHit= */ false);
    for (int number = 1; number <= 3; number++) {
      cluster.getNode("coordinator-" + number).getProcess().kill();
      simulation.getNetwork().dropTraffic("writer", "cache-" + number);
    }
    writer.table.putAsync("key", new AccountV1(2, ""));
    simulation.runFor(Duration.ofMillis(200));
    writer.process.kill();

    simulation.runFor(Duration.ofSeconds(10));

    assertLookup(cache, new AccountV1(2, ""), /* expectsHit= */ false);
  }

  @Test
  void boundsPollsOfLargeFleetWithoutCoordinator() {
    int readerCount = 512;
    for (int index = 0; index < readerCount; index++) {
      startCachingApplication("reader-" + index, OLD_BUILD);
    }
    // Each session learns the size of the fleet from its next heartbeat.
    simulation.runFor(Duration.ofSeconds(3));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(5));
    AtomicInteger pollCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ListPendingWorkRequest poll && poll.getShard() == 0) {
                pollCount.incrementAndGet();
              }
            });

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(pollCount.get() / 10).isBetween(64, 192);
  }

  @Test
  void updatesCachedRowThatKeepsResidual() {
    Application<AccountV2> dual = startCachingApplication("dual", DUAL_BUILD);
    ReadThroughCache<AccountV2> cache = dual.client.getReadThroughCache(DUAL_BUILD, "row:");
    dual.put("key", new AccountV2(0, "email")).getOrThrow();
    assertLookup(cache, new AccountV2(0, "email"), /* expectsHit= */ false);

    startApplication("old", OLD_BUILD).put("key", ROW).getOrThrow();

    assertLookup(cache, new AccountV2(1, "email"), /* expectsHit= */ true);
  }

  @Test
  void keepsHitRatioAfterLossyRollback() {
    Application<AccountV1> old = startCachingApplication("old", OLD_BUILD);
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> old.put("key-" + index, new AccountV1(0, "fax")).getOrThrow());
    double initialHitRatio = measureHitRatio(old);
    old.stop();
    Application<AccountV2> dual = startApplication("dual", DUAL_BUILD);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> dual.put("key-" + index, new AccountV2(0, "email")).getOrThrow());

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    assertThat(measureHitRatio(startCachingApplication("reverted", OLD_BUILD)))
        .isGreaterThanOrEqualTo(initialHitRatio - 0.02);
    assertThat(dual.get("key-0").orElseThrow().email()).isEqualTo("email");
  }

  /** Reads every row once, and then measures a workload in which one operation in five writes. */
  private double measureHitRatio(Application<AccountV1> application) {
    ReadThroughCache<AccountV1> cache = application.client.getReadThroughCache(OLD_BUILD, "row:");
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> simulation.awaitResult(cache.getAsync("key-" + index)));
    Random random = new Random(1);
    int readCount = 0;
    int hitCount = 0;
    for (int index = 0; index < 2_000; index++) {
      simulation.runFor(Duration.ofMillis(2));
      String key = "key-" + random.nextInt(KEY_COUNT);
      AccountV1 row = new AccountV1(index, "fax");
      switch (random.nextInt(10)) {
        case 0 -> application.put(key, row).getOrThrow();
        case 1 ->
            simulation.awaitResult(application.table.updateAsync(key, stored -> row)).getOrThrow();
        default -> {
          readCount++;
          hitCount += simulation.awaitResult(cache.lookUpAsync(key)).cacheHit() ? 1 : 0;
        }
      }
    }
    return (double) hitCount / readCount;
  }

  @Test
  void readThroughCacheNeverReturnsEntryThatWasSetUnderItsKey() {
    Application<AccountV1> application = startCachingApplication("web", OLD_BUILD);
    ReadThroughCache<AccountV1> cache = application.client.getReadThroughCache(OLD_BUILD, "row:");
    application.put("key", ROW).getOrThrow();
    assertLookup(cache, ROW, /* expectsHit= */ false);

    simulation
        .awaitResult(startCache("other", OLD_BUILD).setAsync("row:key", new AccountV1(9, "")))
        .getOrThrow();

    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).contains(ROW);
  }

  @Test
  void bindingOfOtherBuildBreaksNoWrite() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    startCachingApplication("canary", OLD_BUILD).stop();
    Cache<AccountV1> cache = old.client.getCache(OLD_BUILD);

    simulation.awaitResult(cache.setAsync("row:7", ROW)).getOrThrow();

    assertThat(simulation.awaitResult(cache.getAsync("row:7")).getOrThrow()).contains(ROW);
    simulation.awaitResult(cache.deleteAsync("row:7")).getOrThrow();
    assertThat(simulation.awaitResult(cache.getAsync("row:7")).getOrThrow()).isEmpty();
    simulation.awaitResult(old.table.deleteAsync("k".repeat(Limits.MAX_KEY_BYTES))).getOrThrow();
    assertThat(old.put("k".repeat(Limits.MAX_KEY_BYTES), ROW))
        .isInstanceOf(WriteResult.Acknowledged.class);
  }

  @Test
  void readsTableAfterBindingIsRemoved() {
    Application<AccountV1> application = startCachingApplication("web", OLD_BUILD);
    application.put("key", ROW).getOrThrow();
    assertLookup(
        application.client.getReadThroughCache(OLD_BUILD, "row:"), ROW, /* expectsHit= */ false);

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRemoveCacheBinding(CacheKey.newBuilder().setFormat(FORMAT).setKey("row:")));
    simulation.runFor(Duration.ofSeconds(3));
    application.put("key", new AccountV1(2, "")).getOrThrow();

    assertLookup(
        startCachingApplication("late", OLD_BUILD).client.getReadThroughCache(OLD_BUILD, "row:"),
        new AccountV1(2, ""),
        /* expectsHit= */ false);
    assertThat(cluster.getStatus().getCommittedState().getCacheBindingsList()).isEmpty();
  }

  @Test
  void missesCopyThatRolledBackConvertersHaveComputed() {
    Function<Long, Format<AccountV2>> createBuild =
        factor ->
            OLD_BUILD.addVersion(
                2,
                JsonCodec.of(AccountV2.class),
                old -> new AccountV2(old.balance() * factor, ""),
                account -> new AccountV1(account.balance() / factor, ""));
    Application<AccountV1> old = startCachingApplication("old", OLD_BUILD);
    old.put("key", new AccountV1(19, "")).getOrThrow();
    old.stop();
    Format<AccountV2> faultyBuild = createBuild.apply(10L);
    Application<AccountV2> faulty = startCachingApplication("faulty", faultyBuild);
    Application<AccountV2> worker = startApplication("worker", faultyBuild);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertLookup(
        faulty.client.getReadThroughCache(faultyBuild, "row:"),
        new AccountV2(190, ""),
        /* expectsHit= */ false);
    // The worker converts the row back, but not its entry.
    IntStream.rangeClosed(1, 3)
        .forEach(number -> simulation.getNetwork().dropTraffic("worker", "cache-" + number));
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    faulty.stop();
    worker.stop();

    Format<AccountV2> correctedBuild = createBuild.apply(100L);
    ReadThroughCache<AccountV2> cache =
        startCachingApplication("corrected", correctedBuild)
            .client
            .getReadThroughCache(correctedBuild, "row:");

    assertLookup(cache, new AccountV2(1900, ""), /* expectsHit= */ false);
    assertLookup(cache, new AccountV2(1900, ""), /* expectsHit= */ true);
  }

  @Test
  void refusesReplacementByAddressOfOtherReplica() {
    String address =
        cluster.getConfig().getStore(StoreKind.CACHE).nodes().get(0).address().toString();

    assertThatThrownBy(
            () ->
                cluster.executeCommand(
                    AdminCommand.newBuilder()
                        .setReplaceCacheReplica(
                            ReplaceCacheReplica.newBuilder()
                                .setNodeId("cache-2")
                                .setAddress(address))))
        .hasMessageContaining("belongs to nodeId=cache-1");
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
                        .cacheBinding(format, format, "row:")),
            format);
    simulation.runFor(Duration.ofSeconds(1));
    return application;
  }

  private <T> void assertLookup(ReadThroughCache<T> cache, T expected, boolean expectsHit) {
    ReadThroughCache.Lookup<T> lookup = simulation.awaitResult(cache.lookUpAsync("key"));
    assertThat(lookup.result().getOrThrow()).contains(expected);
    assertThat(lookup.cacheHit()).isEqualTo(expectsHit);
    simulation.runFor(Duration.ofMillis(10));
  }
}
