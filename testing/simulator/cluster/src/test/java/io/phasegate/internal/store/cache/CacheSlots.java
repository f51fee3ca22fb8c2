package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/** Finds keys that share a hash slot in a simulated cache replica. */
public final class CacheSlots {
  private static final MemoryLayout LAYOUT =
      MemoryLayout.create(512L << 20, Long.MAX_VALUE / 2, Long.MAX_VALUE);

  private CacheSlots() {}

  public static List<String> findCollidingKeys(String format, String key, int keyCount) {
    List<Integer> slot = getSlot(format, key);
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(index -> "other-" + index)
        .filter(other -> getSlot(format, other).equals(slot))
        .limit(keyCount)
        .toList();
  }

  private static List<Integer> getSlot(String format, String key) {
    long hash = EntryKey.of(format, ByteString.copyFromUtf8(key)).hash();
    return List.of(
        LAYOUT.getSegmentIndex(hash), RemovedOrders.getSlot(hash, LAYOUT.getOrderSlotCount()));
  }
}
