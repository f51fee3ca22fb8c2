package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded histories of one cache-only key, from clients with skewed clocks that each lose a link.
 */
class CacheRegisterTest extends AccountFixture {
  private static final int CLIENT_COUNT = 4;
  private static final int OPERATION_COUNT = 1500;

  private final List<Application<AccountV1>> applications = new ArrayList<>();
  private final List<Cache<AccountV1>> caches = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();

  private static final class Write {
    long startNanos;
    long acknowledgedNanos = Long.MAX_VALUE;
  }

  private record Read(long startNanos, CompletableFuture<ReadResult<AccountV1>> result) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("cacheSeedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neitherMissesNorFailsWhileEachClientReachesMajority(int seed) {
    Random random = startClients(seed);
    for (int index = 0; index < OPERATION_COUNT; index++) {
      if (index % 20 == 0) {
        changeLostLinks(random);
      }
      runOperation(random, /* deleteShare= */ 0);
    }

    assertThat(checkHits()).isEqualTo(reads.size());
    assertThat(writes).allMatch(write -> write.acknowledgedNanos != Long.MAX_VALUE);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsNoReplacedValueUnderDeletesAndRestarts(int seed) {
    Random random = startClients(seed);
    for (int index = 0; index < OPERATION_COUNT; index++) {
      if (random.nextInt(30) == 0) {
        changeLostLinks(random);
      }
      if (random.nextInt(15) == 0) {
        SimulatedNode node = cluster.getNode(drawNodeId(random));
        node.restart();
        simulation.runUntil(node::isReady, Duration.ofSeconds(30));
      }
      runOperation(random, /* deleteShare= */ 0.2);
    }

    assertThat(checkHits()).isGreaterThan(reads.size() / 3);
  }

  private Random startClients(int seed) {
    Random random = new Random(seed);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Application<AccountV1> application = startApplication("web-" + index, OLD_BUILD);
      applications.add(application);
      caches.add(application.client.getCache(OLD_BUILD));
    }
    simulation.awaitResult(recordWrite(caches.get(0).setAsync("key", new AccountV1(0, ""))));
    simulation.getNetwork().setFaultRates(0, 0.1, 0.2);
    return random;
  }

  private void changeLostLinks(Random random) {
    simulation.getNetwork().healPartitions();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      simulation.getNetwork().dropTraffic("web-" + index, drawNodeId(random));
    }
  }

  private static String drawNodeId(Random random) {
    return "cache-" + (1 + random.nextInt(3));
  }

  private void runOperation(Random random, double deleteShare) {
    int clientIndex = random.nextInt(CLIENT_COUNT);
    Cache<AccountV1> cache = caches.get(clientIndex);
    if (random.nextInt(4) == 0) {
      applications
          .get(clientIndex)
          .process
          .shiftWallClock(Duration.ofSeconds(random.nextInt(-20, 60)));
    }
    if (random.nextInt(3) > 0) {
      reads.add(new Read(simulation.getNowNanos(), cache.getAsync("key")));
    } else if (random.nextDouble() < deleteShare) {
      recordWrite(cache.deleteAsync("key"));
    } else {
      recordWrite(cache.setAsync("key", new AccountV1(writes.size(), "")));
    }
    simulation.runFor(
        Duration.ofNanos(random.nextInt(random.nextBoolean() ? 300_000 : 60_000_000)));
  }

  private CompletableFuture<?> recordWrite(CompletableFuture<WriteResult> result) {
    Write write = new Write();
    write.startNanos = simulation.getNowNanos();
    writes.add(write);
    return result.thenAccept(
        outcome -> {
          if (outcome instanceof WriteResult.Acknowledged) {
            write.acknowledgedNanos = simulation.getNowNanos();
          }
        });
  }

  /** Asserts that no read returned a replaced value, and returns the number of hits. */
  private int checkHits() {
    simulation.runFor(Duration.ofSeconds(20));
    int hitCount = 0;
    for (Read read : reads) {
      if (simulation.awaitResult(read.result()) instanceof ReadResult.Value<AccountV1> hit) {
        Write source = writes.get((int) hit.value().balance());
        assertThat(writes)
            .as(
                "writes that replaced value=%s before readStartNanos=%d",
                hit.value(), read.startNanos())
            .noneMatch(
                write ->
                    write.startNanos > source.acknowledgedNanos
                        && write.acknowledgedNanos < read.startNanos());
        hitCount++;
      }
    }
    return hitCount;
  }
}
