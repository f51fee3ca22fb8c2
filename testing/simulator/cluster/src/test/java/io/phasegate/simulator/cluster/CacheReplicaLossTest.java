package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.store.cache.CacheSlots;
import io.phasegate.protocol.EntryCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of cache-only entries while the replicas differ and one of them does not answer. */
class CacheReplicaLossTest extends AccountFixture {
  private static final Duration MAX_READ_DURATION = Duration.ofMillis(50);
  private static final AccountV1 FIRST = new AccountV1(1, "");
  private static final AccountV1 SECOND = new AccountV1(2, "");

  @Test
  void returnsEntryOfTwoReplicasWhenReaderCannotReachOneOfThem() {
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    setEntry(writer, FIRST);

    simulation.getNetwork().dropTraffic("reader", "cache-1");

    assertThat(getEntry(reader)).contains(FIRST);
  }

  @Test
  void returnsLaterEntryWhenOneReplicaMissedItAndAnotherIsPaused() {
    Cache<AccountV1> reader = replaceEntryOnTwoReplicas(writer -> setEntry(writer, SECOND));

    cluster.getNode("cache-1").getProcess().pause();

    assertThat(getEntry(reader)).contains(SECOND);
  }

  @Test
  void missesWhenOneReplicaMissedDeleteAndAnotherIsPaused() {
    Cache<AccountV1> reader =
        replaceEntryOnTwoReplicas(
            writer -> simulation.awaitResult(writer.deleteAsync("key")).getOrThrow());

    cluster.getNode("cache-1").getProcess().pause();

    assertThat(getEntry(reader)).isEmpty();
  }

  @Test
  void doesNotReturnReplacedEntryWhenItsSuccessorIsLostInRestart() {
    Cache<AccountV1> reader = replaceEntryOnTwoReplicas(writer -> setEntry(writer, SECOND));

    cluster.getNode("cache-2").getProcess().kill();
    restartNode("cache-1");

    assertThat(getEntry(reader)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersWriteOfSlowClockAboveEntryThatItsMajorityLostInRestart(boolean recoversFromPeers) {
    Application<AccountV1> fastWriter = startApplication("fast", OLD_BUILD);
    Cache<AccountV1> slowWriter = startCache("slow", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    fastWriter.process.shiftWallClock(Duration.ofDays(1));
    simulation.getNetwork().dropTraffic("fast", "cache-3");
    setEntry(fastWriter.client.getCache(OLD_BUILD), FIRST);
    simulation
        .getNetwork()
        .partitionHosts(
            List.of("cache-1"),
            recoversFromPeers
                ? List.of("coordinator-1", "coordinator-2", "coordinator-3")
                : List.of("cache-2"));
    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getNetwork().dropTraffic("slow", "cache-2");
    if (!recoversFromPeers) {
      // cache-1 has not copied the entry of cache-2, and so is no part of a majority.
      assertThat(simulation.awaitResult(slowWriter.setAsync("key", SECOND)))
          .isNotInstanceOf(WriteResult.Acknowledged.class);
      simulation.getNetwork().healPartitions();
      simulation.getNetwork().dropTraffic("slow", "cache-2");
      simulation.runFor(Duration.ofSeconds(5));
    }
    setEntry(slowWriter, SECOND);

    simulation.getNetwork().dropTraffic("reader", "cache-1");
    assertThat(getEntry(reader)).contains(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersLaterWriteAboveThatOfCrashedWriterWhichOneReplicaHolds(boolean deletes) {
    Application<AccountV1> crashing = startApplication("crashing", OLD_BUILD);
    Cache<AccountV1> crashingCache = crashing.client.getCache(OLD_BUILD);
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    setEntry(crashingCache, new AccountV1(0, ""));
    crashing.process.shiftWallClock(Duration.ofSeconds(5));
    confineNextWriteToFirstReplica("crashing");
    CompletableFuture<WriteResult> unknownWrite = crashingCache.setAsync("key", FIRST);
    simulation.runFor(Duration.ofMillis(50));
    crashing.process.kill();
    simulation.getNetwork().dropTraffic("reader", "cache-3");
    assertThat(unknownWrite).isNotDone();
    assertThat(getEntry(reader)).contains(FIRST);

    simulation.getNetwork().dropTraffic("writer", "cache-1");
    simulation
        .awaitResult(deletes ? writer.deleteAsync("key") : writer.setAsync("key", SECOND))
        .getOrThrow();

    assertThat(getEntry(reader)).isEqualTo(deletes ? Optional.empty() : Optional.of(SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsWriteThatFollowedVisibleSetWhichIsRetried(boolean deletes) {
    Cache<AccountV1> slowCache = startCache("slow", OLD_BUILD);
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    setEntry(slowCache, new AccountV1(0, ""));
    confineNextWriteToFirstReplica("slow");
    CompletableFuture<WriteResult> slowWrite = slowCache.setAsync("key", FIRST);
    simulation.runFor(Duration.ofMillis(50));
    simulation.getNetwork().dropTraffic("reader", "cache-3");
    assertThat(getEntry(reader)).contains(FIRST);
    simulation
        .awaitResult(deletes ? writer.deleteAsync("key") : writer.setAsync("key", SECOND))
        .getOrThrow();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(slowWrite).isNotDone();

    simulation.getNetwork().healPartitions();
    simulation.awaitResult(slowWrite).getOrThrow();

    assertThat(getEntry(reader)).isEqualTo(deletes ? Optional.empty() : Optional.of(SECOND));
  }

  @Test
  void completesDeleteOfCrashedWriterBeforeReturningItsMiss() {
    Application<AccountV1> crashing = startApplication("crashing", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    Cache<AccountV1> laterReader = startCache("later", OLD_BUILD);
    setEntry(reader, FIRST);
    confineNextWriteToFirstReplica("crashing");
    crashing.client.getCache(OLD_BUILD).deleteAsync("key");
    simulation.runFor(Duration.ofMillis(50));
    crashing.process.kill();
    simulation.getNetwork().dropTraffic("reader", "cache-3");
    simulation.getNetwork().dropTraffic("later", "cache-1");

    assertThat(getEntry(reader)).isEmpty();
    assertThat(getEntry(laterReader)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedSetOfOtherBuildRestoresNoDeletedField(boolean deleteMissesReplica) {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Application<AccountV2> dual = startApplication("dual", DUAL_BUILD);
    setEntry(oldCache, new AccountV1(1, "fax"));
    List<EntryCommand.Kind> receivedKinds = recordCommandKinds(/* shard= */ 2);
    CompletableFuture<WriteResult> delayedWrite =
        dual.client.getCache(DUAL_BUILD).setAsync("key", new AccountV2(2, "email"));
    simulation.runUntil(
        () -> receivedKinds.contains(EntryCommand.Kind.RESERVE), Duration.ofSeconds(1));
    dual.process.pause();
    simulation.runFor(Duration.ofMillis(10));
    if (deleteMissesReplica) {
      simulation.getNetwork().dropTraffic("old", "cache-3");
    }
    simulation.awaitResult(oldCache.deleteAsync("key")).getOrThrow();
    simulation.getNetwork().healPartitions();
    assertThat(delayedWrite).isNotDone();

    dual.process.resume();
    simulation.awaitResult(delayedWrite).getOrThrow();

    assertThat(getEntry(oldCache)).isIn(Optional.empty(), Optional.of(SECOND));
  }

  @Test
  void doesNotRepeatVisibleSetWhoseSuccessorIsLost() {
    Application<AccountV1> slow = startApplication("slow", OLD_BUILD);
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    setEntry(writer, new AccountV1(0, ""));
    confineNextWriteToFirstReplica("slow");
    CompletableFuture<WriteResult> slowWrite =
        slow.client.getCache(OLD_BUILD).setAsync("key", FIRST);
    simulation.runFor(Duration.ofMillis(50));
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    assertThat(getEntry(writer)).contains(FIRST);
    setEntry(writer, SECOND);

    cluster.getNode("cache-2").getProcess().kill();
    restartNode("cache-1");
    simulation.getNetwork().healPartitions();

    assertThat(simulation.awaitResult(slowWrite)).isInstanceOf(WriteResult.Unknown.class);
    assertThat(getEntry(writer)).isEmpty();
  }

  /** After many unanswered reads, further ones fail at once, as those of a full connection do. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1100})
  void waitsForSlowReplicaWhoseReplyProvesEntry(int unansweredReadCount) {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    setEntry(cache, FIRST);
    simulation.getNetwork().partitionHosts(List.of("cache-1"), List.of("cache-2"));
    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getEntry(cache)).contains(FIRST);
    cluster.getNode("cache-3").getProcess().pause();
    for (int index = 0; index < unansweredReadCount; index++) {
      cache.getAsync("other");
      simulation.runFor(Duration.ofMillis(1));
    }

    CompletableFuture<ReadResult<AccountV1>> read = cache.getAsync("key");
    simulation.runFor(Duration.ofMillis(500));
    cluster.getNode("cache-3").getProcess().resume();

    assertThat(simulation.awaitResult(read).getOrThrow()).contains(FIRST);
  }

  @Test
  void keepsEntriesAndTheirTtlsThroughRollingRestart() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    List<String> keys = IntStream.range(0, 2000).mapToObj(index -> "key-" + index).toList();
    simulation.awaitResult(
        Futures.whenAllComplete(
            keys.stream().map(key -> cache.setAsync(key, new AccountV1(1, key))).toList()));
    simulation.awaitResult(cache.setAsync("key", FIRST, Duration.ofMinutes(1))).getOrThrow();

    List.of("cache-1", "cache-2", "cache-3", "cache-1").forEach(this::restartNode);
    cluster.getNode("cache-2").getProcess().kill();

    keys.forEach(
        key ->
            assertThat(simulation.awaitResult(cache.getAsync(key)).getOrThrow())
                .contains(new AccountV1(1, key)));
    assertThat(getEntry(cache)).contains(FIRST);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(getEntry(cache)).isEmpty();
  }

  @Test
  void staysUnreadyUntilPausedPeerHasReportedItsEntries() {
    Cache<AccountV1> reader = replaceEntryOnTwoReplicas(writer -> setEntry(writer, SECOND));
    cluster.getNode("cache-2").getProcess().pause();
    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNode("cache-1").isReady()).isFalse();
    assertThat(simulation.awaitResult(reader.getAsync("key")))
        .isInstanceOf(ReadResult.Refusal.class);

    cluster.getNode("cache-2").getProcess().resume();
    simulation.runUntil(cluster.getNode("cache-1")::isReady, Duration.ofSeconds(5));
    cluster.getNode("cache-2").getProcess().kill();

    assertThat(getEntry(reader)).contains(SECOND);
  }

  @Test
  void refusesSetThatWouldDropFieldsWhichOnlySilentReplicaHolds() {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Cache<AccountV2> newCache = startCache("dual", DUAL_BUILD);
    simulation.getNetwork().dropTraffic("dual", "cache-3");
    setEntry(newCache, new AccountV2(1, "email"));
    cluster.getNode("cache-2").getProcess().pause();
    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(simulation.awaitResult(oldCache.setAsync("key", SECOND)))
        .isNotInstanceOf(WriteResult.Acknowledged.class);

    cluster.getNode("cache-2").getProcess().resume();
    setEntry(oldCache, SECOND);
    assertThat(simulation.awaitResult(newCache.getAsync("key")).getOrThrow())
        .contains(new AccountV2(2, "email"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "pause", "kill"})
  void keepsEntryThatOneReplicaMissedBeforeItRemovedOtherKeysOfItsSlot(String fault) {
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    setEntry(writer, FIRST);
    expireOtherKeysOfSlot(reader);

    switch (fault) {
      case "restart" -> List.of("cache-1", "cache-2", "cache-3").forEach(this::restartNode);
      case "pause" -> cluster.getNode("cache-1").getProcess().pause();
      default -> cluster.getNode("cache-1").getProcess().kill();
    }

    assertThat(getEntry(reader)).contains(FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresNoEntryWhoseDeleteOneReplicaMissed(boolean peersAreCut) {
    if (peersAreCut) {
      simulation.getNetwork().partitionHosts(List.of("cache-3"), List.of("cache-1", "cache-2"));
    }
    Cache<AccountV1> reader =
        replaceEntryOnTwoReplicas(
            writer -> simulation.awaitResult(writer.deleteAsync("key")).getOrThrow());
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(getEntry(reader)).isEmpty();
    expireOtherKeysOfSlot(reader);

    cluster.getNode("cache-1").getProcess().kill();
    assertThat(simulation.awaitResult(reader.getAsync("key")))
        .isInstanceOf(peersAreCut ? ReadResult.Refusal.class : ReadResult.Miss.class);
    simulation.getNetwork().healPartitions();
    restartNode("cache-1");
    cluster.getNode("cache-2").getProcess().kill();

    assertThat(getEntry(reader)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contractWaitsForPausedReplicaUntilItResumesOrOperatorEvictsIt(boolean resumes) {
    Cache<AccountV2> cache = startCache("dual", DUAL_BUILD);
    Application<AccountV2> writer = startApplication("writer", DUAL_BUILD);
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    setEntry(writer.client.getCache(DUAL_BUILD), new AccountV2(1, "email"));
    simulation.getNetwork().healPartitions();
    cluster.getNode("cache-1").getProcess().pause();

    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.MIGRATING);
    assertThat(cluster.getChangeStatus(FORMAT).toString()).contains("resume nodes=[cache-1]");

    if (resumes) {
      cluster.getNode("cache-1").getProcess().resume();
    } else {
      cluster.executeCommand(
          AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance("cache-1")));
    }
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    assertThat(getEntry(cache)).contains(new AccountV2(1, "email"));
    assertThat(getEntry(startCache("new", NEW_BUILD))).contains(new AccountV2(1, "email"));
  }

  /** Raises the bound that "key" shares with other keys above its order, on every replica. */
  private void expireOtherKeysOfSlot(Cache<AccountV1> cache) {
    List<String> keys = CacheSlots.findCollidingKeys(OLD_BUILD.getName(), "key", 3);
    for (int round = 0; round < 5; round++) {
      for (String key : keys) {
        simulation.awaitResult(cache.setAsync(key, SECOND, Duration.ofMillis(10))).getOrThrow();
        simulation.runFor(Duration.ofMillis(20));
        simulation.awaitResult(cache.getAsync(key)).getOrThrow();
      }
    }
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void keepsFieldsOfEntryThatOnlyOneAnsweringReplicaHolds() {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Cache<AccountV2> newCache = startCache("dual", DUAL_BUILD);
    Cache<AccountV2> reader = startCache("reader", DUAL_BUILD);
    simulation.getNetwork().dropTraffic("dual", "cache-3");
    setEntry(newCache, new AccountV2(1, "email"));
    cluster.getNode("cache-1").getProcess().pause();

    setEntry(oldCache, SECOND);

    assertThat(getEntry(reader)).contains(new AccountV2(2, "email"));
  }

  @Test
  void storesWritesOnReplicaThatWasPausedDuringThem() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key-" + index).toList();

    cluster.getNode("cache-3").getProcess().pause();
    simulation.awaitResult(
        Futures.whenAllComplete(keys.stream().map(key -> cache.setAsync(key, FIRST)).toList()));
    cluster.getNode("cache-3").getProcess().resume();
    simulation.runFor(Duration.ofSeconds(1));

    restartNode("cache-1");

    keys.forEach(
        key ->
            assertThat(simulation.awaitResult(cache.getAsync(key)).getOrThrow()).contains(FIRST));
  }

  @Test
  void sendsEveryWriteButFewReadsToPausedReplica() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    setEntry(cache, FIRST);
    List<String> keys = IntStream.range(0, 2000).mapToObj(index -> "key-" + index).toList();
    List<EntryCommand.Kind> receivedKinds = recordCommandKinds(/* shard= */ 2);
    cluster.getNode("cache-3").getProcess().pause();
    for (String key : keys) {
      simulation.awaitResult(cache.setAsync(key, SECOND)).getOrThrow();
      assertThat(getEntry(cache)).contains(FIRST);
    }

    cluster.getNode("cache-3").getProcess().resume();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(Collections.frequency(receivedKinds, EntryCommand.Kind.SET)).isEqualTo(keys.size());
    assertThat(Collections.frequency(receivedKinds, EntryCommand.Kind.READ))
        .isLessThan(keys.size() / 3);
    cluster.getNode("cache-1").getProcess().kill();
    assertThat(getEntry(cache)).contains(FIRST);
  }

  @Test
  void hitsKeyThatIsWrittenContinuously() {
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    setEntry(writer, FIRST);
    simulation.getNetwork().setFaultRates(0, 0, 1);
    List<CompletableFuture<ReadResult<AccountV1>>> reads = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      writer.setAsync("key", new AccountV1(index, ""));
      reads.add(reader.getAsync("key"));
      simulation.runFor(Duration.ofMillis(1));
    }

    assertThat(
            reads.stream()
                .filter(read -> simulation.awaitResult(read).getOrThrow().isEmpty())
                .count())
        .isZero();
  }

  /** Sets FIRST on all replicas, runs {@code write} without cache-3, and returns a reader. */
  private Cache<AccountV1> replaceEntryOnTwoReplicas(Consumer<Cache<AccountV1>> write) {
    Cache<AccountV1> writer = startCache("writer", OLD_BUILD);
    Cache<AccountV1> reader = startCache("reader", OLD_BUILD);
    setEntry(writer, FIRST);
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    write.accept(writer);
    return reader;
  }

  private void restartNode(String nodeId) {
    cluster.getNode(nodeId).restart();
    simulation.runUntil(cluster.getNode(nodeId)::isReady, Duration.ofSeconds(5));
  }

  private <T> Optional<T> getEntry(Cache<T> cache) {
    long startNanos = simulation.getNowNanos();
    Optional<T> value = simulation.awaitResult(cache.getAsync("key")).getOrThrow();
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .as("simulated duration of the read that returned value=%s", value)
        .isLessThan(MAX_READ_DURATION);
    return value;
  }
}
