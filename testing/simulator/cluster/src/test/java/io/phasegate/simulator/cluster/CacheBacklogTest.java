package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The writes of one key that slow replicas have held up end soon after those recover. */
class CacheBacklogTest extends AccountFixture {
  private static final int WRITE_COUNT = 800;
  private static final Duration MAX_BACKLOG_DURATION = Duration.ofSeconds(5);

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void backlogEndsAfterStep(int seed) {
    Random random = new Random(seed);
    List<Cache<AccountV2>> caches =
        IntStream.range(0, 4).mapToObj(index -> startCache("web-" + index, DUAL_BUILD)).toList();
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 1);
    simulation.getNetwork().setMaxReorderDelay(Duration.ofMillis(450));
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int id = 0; id < WRITE_COUNT; id++) {
      Cache<AccountV2> cache = caches.get(random.nextInt(caches.size()));
      writes.add(
          id % 40 == 0
              ? cache.deleteAsync("key")
              : cache.setAsync("key", new AccountV2(id, "email")));
      simulation.runFor(Duration.ofMillis(random.nextInt(25)));
    }
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 0);
    assertThat(writes.stream().filter(write -> !write.isDone()).count()).isGreaterThan(10);

    cluster.startChange(FORMAT, 2);

    simulation.runUntil(
        () -> writes.stream().allMatch(CompletableFuture::isDone), MAX_BACKLOG_DURATION);
    writes.forEach(write -> write.join().getOrThrow());
  }
}
