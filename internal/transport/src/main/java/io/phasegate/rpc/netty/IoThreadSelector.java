package io.phasegate.rpc.netty;

import io.phasegate.core.config.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns connections to I/O threads. The addresses of an affinity group share one, so that a batch
 * and its responses pass between no threads. Other connections take the remaining threads in turn,
 * or all if none remains. Thread-safe.
 */
final class IoThreadSelector {
  private final int threadCount;
  private final int reservedThreadCount;
  private final Map<Address, Integer> groupsByAddress = new HashMap<>();
  private final AtomicInteger otherConnectionCount = new AtomicInteger();

  IoThreadSelector(int threadCount, List<List<Address>> affinityGroups) {
    this.threadCount = threadCount;
    int groupCount = affinityGroups.size();
    for (int group = 0; group < groupCount; group++) {
      for (Address address : affinityGroups.get(group)) {
        groupsByAddress.put(address, group);
      }
    }
    this.reservedThreadCount = groupCount < threadCount ? groupCount : 0;
  }

  int selectThreadIndex(Address address) {
    Integer group = groupsByAddress.get(address);
    return group != null
        ? group % threadCount
        : reservedThreadCount
            + Math.floorMod(
                otherConnectionCount.getAndIncrement(), threadCount - reservedThreadCount);
  }
}
