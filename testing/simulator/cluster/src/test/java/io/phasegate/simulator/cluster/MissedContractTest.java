package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * cache-2 has missed the writes, and cache-3 their contract. No process runs the backfill when
 * cache-3 resumes.
 */
class MissedContractTest extends AccountFixture {
  private static final List<String> KEYS =
      IntStream.range(0, 50).mapToObj(index -> "key-" + index).toList();
  private static final AccountV2 VALUE = new AccountV2(1, "email");

  @BeforeEach
  void contractWithoutReplica() {
    Application<AccountV2> writer = startApplication("writer", DUAL_BUILD);
    simulation.getNetwork().dropTraffic("writer", "cache-2");
    setEntries(writer.client.getCache(DUAL_BUILD), VALUE);
    writer.process.kill();
    simulation.getNetwork().healPartitions();
    Application<AccountV2> worker = startApplication("worker", DUAL_BUILD);
    simulation.getNetwork().dropTraffic("worker", "cache-3");
    cluster.getNode("cache-3").getProcess().pause();
    simulation.runFor(Duration.ofSeconds(30));
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance("cache-3")));
    runUpgrade();
    worker.stop();
  }

  @Test
  void returnsEntriesWhileReplicaCannotFetchTheirConversions() {
    Cache<AccountV2> reader = startCacheWithoutBackfill("reader");
    simulation.getNetwork().partitionHosts(List.of("cache-3"), List.of("cache-1"));

    resumeReplica();

    assertEntries(reader, VALUE);
  }

  @Test
  void keepsUnreadEntriesThroughRestartOfTheOnlyPeerThatHadThem() {
    simulation.getNetwork().partitionHosts(List.of("cache-3"), List.of("cache-1"));
    resumeReplica();
    simulation.getNetwork().healPartitions();
    simulation.runFor(Duration.ofSeconds(15));

    cluster.getNode("cache-1").restart();
    simulation.runUntil(cluster.getNode("cache-1")::isReady, Duration.ofSeconds(5));

    assertEntries(startCacheWithoutBackfill("reader"), VALUE);
  }

  @Test
  void servesOverwrittenKeysWhileAnotherReplicaIsStopped() {
    Cache<AccountV2> cache = startCacheWithoutBackfill("writer-2");
    simulation.getNetwork().dropTraffic("writer-2", "cache-3");
    AccountV2 laterValue = new AccountV2(2, "email");
    setEntries(cache, laterValue);
    cluster.getNode("cache-1").getProcess().kill();

    resumeReplica();

    Cache<AccountV2> reader = startCacheWithoutBackfill("reader");
    assertEntries(reader, laterValue);
    setEntries(reader, VALUE);
    assertEntries(reader, VALUE);
  }

  private Cache<AccountV2> startCacheWithoutBackfill(String host) {
    return new Application<>(
            cluster.startApplication(
                host, builder -> builder.buildName("new").format(NEW_BUILD).backfill(false)),
            NEW_BUILD)
        .client.getCache(NEW_BUILD);
  }

  private void resumeReplica() {
    cluster.getNode("cache-3").getProcess().resume();
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void setEntries(Cache<AccountV2> cache, AccountV2 value) {
    KEYS.forEach(key -> simulation.awaitResult(cache.setAsync(key, value)).getOrThrow());
  }

  private void assertEntries(Cache<AccountV2> cache, AccountV2 expected) {
    assertThat(KEYS.stream().map(key -> simulation.awaitResult(cache.getAsync(key)).getOrThrow()))
        .containsOnly(Optional.of(expected));
  }
}
