package io.phasegate.simulator.cluster;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An application's machine is starved for 30 s, while every cache replica is healthy. */
class StarvedClientTest extends AccountFixture {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);
  private static final Duration STALL_DURATION = Duration.ofSeconds(5);
  private static final int WRITE_COUNT = 600;
  private static final int WRITES_BETWEEN_STALLS = 2;

  @Test
  void acknowledgesEverySet() {
    long stallWriteCount = STALL_DURATION.dividedBy(WRITE_INTERVAL);
    Cache<AccountV1> cache = startCache("web", OLD_BUILD);
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();

    for (int index = 0; index < WRITE_COUNT; index++) {
      // The machine's packets leave only when its stall ends.
      long remainingCount = stallWriteCount - index % (stallWriteCount + WRITES_BETWEEN_STALLS);
      simulation
          .getNetwork()
          .delayTraffic("web", WRITE_INTERVAL.multipliedBy(Math.max(0, remainingCount)));
      writes.add(cache.setAsync("key-" + index, new AccountV1(index, "fax")));
      simulation.runFor(WRITE_INTERVAL);
    }
    simulation.getNetwork().delayTraffic("web", Duration.ZERO);

    writes.forEach(write -> simulation.awaitResult(write).getOrThrow());
  }
}
