package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Two builds write one key many times within each round trip, and neither starves the other. */
class CacheSlowNetworkTest extends AccountFixture {
  private static final int WRITE_COUNT = 2400;
  private static final Duration MAX_SIMULATED_DURATION = Duration.ofSeconds(15);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("cacheSeedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgesEverySetOfBothBuilds(int seed) {
    Random random = new Random(seed);
    int clientCount = Integer.getInteger("cacheClientCount", 1 << (seed % 3 * 2));
    List<Duration> durations = new ArrayList<>();
    List<Cache<AccountV1>> oldCaches =
        IntStream.range(0, clientCount)
            .mapToObj(index -> startCache("old-" + index, OLD_BUILD))
            .toList();
    List<Cache<AccountV2>> newCaches =
        IntStream.range(0, clientCount)
            .mapToObj(index -> startCache("dual-" + index, DUAL_BUILD))
            .toList();
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 1);
    simulation.getNetwork().setMaxReorderDelay(Duration.ofMillis(450));

    List<CompletableFuture<?>> operations = new ArrayList<>();
    for (int id = 0; id < WRITE_COUNT; id++) {
      Cache<AccountV1> oldCache = oldCaches.get(random.nextInt(clientCount));
      Cache<AccountV2> newCache = newCaches.get(random.nextInt(clientCount));
      CompletableFuture<WriteResult> write =
          id % 2 == 0
              ? oldCache.setAsync("key", new AccountV1(id, "fax"))
              : newCache.setAsync("key", new AccountV2(id, "email"));
      long startNanos = simulation.getNowNanos();
      operations.add(
          write.thenAccept(
              result -> {
                result.getOrThrow();
                durations.add(Duration.ofNanos(simulation.getNowNanos() - startNanos));
              }));
      operations.add(
          (id % 2 == 0 ? newCache : oldCache)
              .getAsync("key")
              .thenAccept(
                  result -> {
                    result.getOrThrow();
                    durations.add(Duration.ofNanos(simulation.getNowNanos() - startNanos));
                  }));
      simulation.runFor(Duration.ofMillis(random.nextInt(25)));
    }

    operations.forEach(simulation::awaitResult);
    assertThat(Collections.max(durations)).isLessThan(MAX_SIMULATED_DURATION);
    assertThat(simulation.awaitResult(oldCaches.get(0).getAsync("key")).getOrThrow())
        .map(AccountV1::fax)
        .contains("fax");
    assertThat(simulation.awaitResult(newCaches.get(0).getAsync("key")).getOrThrow())
        .map(AccountV2::email)
        .contains("email");
  }

  @ParameterizedTest
  @CsvSource({"30,false", "150,false", "150,true", "400,false"})
  void nearWritersDoNotStarveDistantOne(int roundTripMillis, boolean deletes) {
    Cache<AccountV1> distant = startCache("distant", OLD_BUILD);
    List<Cache<AccountV2>> nearCaches =
        List.of(startCache("near-1", DUAL_BUILD), startCache("near-2", DUAL_BUILD));
    Duration roundTrip = Duration.ofMillis(roundTripMillis);
    simulation.getNetwork().delayTraffic("distant", roundTrip);
    List<CompletableFuture<WriteResult>> nearWrites = new ArrayList<>();

    for (int writeCount = 0; writeCount < 5; writeCount++) {
      long deadlineNanos = simulation.getNowNanos() + roundTrip.multipliedBy(25).toNanos();
      CompletableFuture<WriteResult> write =
          deletes ? distant.deleteAsync("key") : distant.setAsync("key", new AccountV1(1, "fax"));
      while (!write.isDone() && simulation.getNowNanos() < deadlineNanos) {
        nearCaches.forEach(near -> nearWrites.add(near.setAsync("key", new AccountV2(2, "email"))));
        simulation.runFor(Duration.ofMillis(10));
      }
      assertThat(write).isCompletedWithValueMatching(WriteResult.Acknowledged.class::isInstance);
    }

    nearWrites.forEach(write -> simulation.awaitResult(write).getOrThrow());
  }
}
