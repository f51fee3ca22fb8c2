package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.protocol.EntryCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping sets of one key by builds that each know a field that the other lacks. */
class CacheMergeTest extends AccountFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFieldsOfBothConcurrentSets(boolean losesLinks) {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Cache<AccountV2> newCache = startCache("dual", DUAL_BUILD);
    if (losesLinks) {
      simulation.getNetwork().dropTraffic("old", "cache-1");
      simulation.getNetwork().dropTraffic("dual", "cache-2");
    }
    simulation.getNetwork().setFaultRates(0, 0.1, 0.2);

    for (int trial = 0; trial < 300; trial++) {
      String key = "key-" + trial / 3;
      List<CompletableFuture<WriteResult>> writes =
          List.of(
              oldCache.setAsync(key, new AccountV1(1, "fax-" + trial)),
              newCache.setAsync(key, new AccountV2(1, "email-" + trial)));
      writes.forEach(write -> simulation.awaitResult(write).getOrThrow());

      assertThat(simulation.awaitResult(oldCache.getAsync(key)).getOrThrow())
          .contains(new AccountV1(1, "fax-" + trial));
      assertThat(simulation.awaitResult(newCache.getAsync(key)).getOrThrow())
          .contains(new AccountV2(1, "email-" + trial));
    }
  }

  @Test
  void needsFewRoundsForEachSetOfHotKey() {
    List<Supplier<CompletableFuture<WriteResult>>> writers = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      Cache<AccountV1> oldCache = startCache("old-" + index, OLD_BUILD);
      Cache<AccountV2> newCache = startCache("dual-" + index, DUAL_BUILD);
      writers.add(() -> oldCache.setAsync("key", new AccountV1(1, "fax")));
      writers.add(() -> newCache.setAsync("key", new AccountV2(1, "email")));
    }
    List<EntryCommand.Kind> commandKinds = recordCommandKinds(/* shard= */ 0);
    Random random = new Random(1);
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();

    for (int index = 0; index < 5000; index++) {
      writes.add(writers.get(random.nextInt(writers.size())).get());
      simulation.runFor(Duration.ofNanos(40_000));
    }

    writes.forEach(write -> simulation.awaitResult(write).getOrThrow());
    assertThat(commandKinds.size()).isLessThan(6 * writes.size());
  }
}
