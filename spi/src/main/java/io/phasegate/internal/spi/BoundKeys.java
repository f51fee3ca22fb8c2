package io.phasegate.internal.spi;

import io.phasegate.protocol.FleetState;

/** Maps the key of a row to the key of its table-backed cache entry. */
public final class BoundKeys {
  private static final char SEPARATOR = '\u001f';

  private BoundKeys() {}

  /**
   * Returns the entry's key in {@code state}. It changes after a table shard is recovered, which
   * hides the lost rows on every replica, also on an unreachable one.
   */
  public static String createCacheKey(FleetState state, String keyPrefix, String rowKey) {
    return state.getCacheKeyEpoch() == 0
        ? keyPrefix + rowKey
        : keyPrefix + SEPARATOR + state.getCacheKeyEpoch() + SEPARATOR + rowKey;
  }
}
