package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of the three cache replicas lose their memory at once. */
class CacheMemoryLossTest extends AccountFixture {
  /** The two replicas may have acknowledged a later write. */
  @Test
  void missesEntryThatOnlyTheThirdReplicaStillHolds() {
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    AccountV1 value = new AccountV1(1, "");
    setEntry(cache, value);

    List.of("cache-1", "cache-2").forEach(nodeId -> cluster.getNode(nodeId).restart());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).isEmpty();
  }
}
