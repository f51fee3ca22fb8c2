package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Overlapping writes of one key from processes with different clocks, whose orders often tie. */
class CacheContentionTest extends AccountFixture {
  private record Write(Optional<AccountV1> value, CompletableFuture<Long> endNanos) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<CompletableFuture<?>> operations = new ArrayList<>();

  /** The latest start of an acknowledged write. Every write that ended earlier is replaced. */
  private long replacedBeforeNanos;

  @RepeatedTest(20)
  void readReturnsNoReplacedWrite(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    List<Cache<AccountV1>> caches = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      Application<AccountV1> application = startApplication("web-" + index, OLD_BUILD);
      application.process.shiftWallClock(Duration.ofMillis(random.nextInt(1000)));
      caches.add(application.client.getCache(OLD_BUILD));
    }
    simulation.getNetwork().setFaultRates(0, /* duplicateRate= */ 0.1, random.nextDouble());
    if (random.nextBoolean()) {
      simulation.getNetwork().dropTraffic("web-0", "cache-1");
      simulation.getNetwork().dropTraffic("web-1", "cache-2");
    }
    startWrite(caches.get(0), Optional.empty());

    for (int index = 0; index < 1000; index++) {
      Cache<AccountV1> cache = caches.get(random.nextInt(caches.size()));
      switch (random.nextInt(10)) {
        case 0 -> startWrite(cache, Optional.empty());
        case 1, 2, 3, 4 -> startWrite(cache, Optional.of(new AccountV1(index, "")));
        default -> startRead(cache);
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(5) == 0 ? random.nextInt(100) : 0));
    }

    operations.forEach(simulation::awaitResult);
  }

  private void startWrite(Cache<AccountV1> cache, Optional<AccountV1> value) {
    long startNanos = simulation.getNowNanos();
    CompletableFuture<WriteResult> result =
        value.isPresent() ? cache.setAsync("key", value.get()) : cache.deleteAsync("key");
    CompletableFuture<Long> endNanos =
        result.thenApply(
            outcome -> {
              outcome.getOrThrow();
              replacedBeforeNanos = Math.max(replacedBeforeNanos, startNanos);
              return simulation.getNowNanos();
            });
    writes.add(new Write(value, endNanos));
    operations.add(endNanos);
  }

  private void startRead(Cache<AccountV1> cache) {
    long minEndNanos = replacedBeforeNanos;
    operations.add(
        cache
            .getAsync("key")
            .thenAccept(
                result -> assertThat(result.getOrThrow()).isIn(listValuesEndingFrom(minEndNanos))));
  }

  private List<Optional<AccountV1>> listValuesEndingFrom(long minEndNanos) {
    return writes.stream()
        .filter(write -> write.endNanos().getNow(Long.MAX_VALUE) >= minEndNanos)
        .map(Write::value)
        .toList();
  }
}
