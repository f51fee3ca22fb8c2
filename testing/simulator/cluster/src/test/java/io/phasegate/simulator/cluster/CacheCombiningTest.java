package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.protocol.EntryCommand.Kind;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A process sends only the last of the sets of a key that wait for one batch. */
class CacheCombiningTest extends AccountFixture {
  @Test
  void sendsFewSetsOfBacklogAndKeepsLastValueOfEachKey() {
    Cache<AccountV1> cache = startCache("old", OLD_BUILD);
    setEntry(cache, new AccountV1(0, ""));
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 10_000)
            .mapToObj(id -> cache.setAsync("key-" + id % 2, new AccountV1(id, "")))
            .toList();
    writes.forEach(write -> simulation.awaitResult(write).getOrThrow());

    assertThat(kinds).hasSizeLessThan(1000);
    assertThat(simulation.awaitResult(cache.getAsync("key-0")).getOrThrow())
        .contains(new AccountV1(9998, ""));
    assertThat(simulation.awaitResult(cache.getAsync("key-1")).getOrThrow())
        .contains(new AccountV1(9999, ""));
  }

  /** The later value exceeds the size limit only with the other build's field. */
  @Test
  void sendsEarlierSetIfLaterOneFails() {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    setEntry(startCache("dual", DUAL_BUILD), new AccountV2(1, "e".repeat(600_000)));
    simulation.runFor(Duration.ofSeconds(1));
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);
    // Further commands wait until one of these batches is answered.
    IntStream.range(0, 100).forEach(unused -> oldCache.getAsync("other"));

    CompletableFuture<WriteResult> earlier = oldCache.setAsync("key", new AccountV1(2, "fax"));
    CompletableFuture<WriteResult> later =
        oldCache.setAsync("key", new AccountV1(3, "f".repeat(600_000)));

    assertRefused(simulation.awaitResult(later), ErrorCode.LIMIT_EXCEEDED);
    assertThat(kinds).containsOnlyOnce(Kind.RESERVE).doesNotContain(Kind.SET);
    simulation.awaitResult(earlier).getOrThrow();
    assertThat(simulation.awaitResult(oldCache.getAsync("key")).getOrThrow())
        .contains(new AccountV1(2, "fax"));
  }
}
