package io.phasegate.rpc.netty;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.StoreConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Assigns connections to I/O threads. The replicas of a cache group share one, so that a batch and
 * its responses pass between no threads. Other connections take the remaining threads in turn, or
 * all if none remains. Thread-safe.
 */
final class IoThreadSelector {
  private final int threadCount;
  private final int reservedThreadCount;
  private final Map<Address, Integer> cacheGroupsByAddress = new HashMap<>();
  private final AtomicInteger otherConnectionCount = new AtomicInteger();

  IoThreadSelector(int threadCount, @Nullable StoreConfig cache) {
    this.threadCount = threadCount;
    int groupCount = 0;
    if (cache != null) {
      groupCount = cache.nodes().size() / cache.replicaCount();
      for (int index = 0; index < cache.nodes().size(); index++) {
        cacheGroupsByAddress.put(cache.nodes().get(index).address(), index / cache.replicaCount());
      }
    }
    this.reservedThreadCount = groupCount < threadCount ? groupCount : 0;
  }

  int selectThreadIndex(Address address) {
    Integer group = cacheGroupsByAddress.get(address);
    return group != null
        ? group % threadCount
        : reservedThreadCount
            + Math.floorMod(
                otherConnectionCount.getAndIncrement(), threadCount - reservedThreadCount);
  }
}
