package io.phasegate.internal.spi;

import io.phasegate.protocol.FleetState;

/** Maps the key of a row to the key of its table-backed cache entry. */
public final class BoundKeys {
  private static final char SEPARATOR = '\u001f';

  private BoundKeys() {}

  /**
   * Returns the entry's key in {@code state}. It changes after a table shard is recovered or a
   * table altered, which hides the outdated rows on every replica, also on an unreachable one.
   */
  public static String createCacheKey(FleetState state, String keyPrefix, String rowKey) {
    long keyEpoch = getKeyEpoch(state, keyPrefix);
    return keyEpoch == 0
        ? keyPrefix + rowKey
        : keyPrefix + SEPARATOR + keyEpoch + SEPARATOR + rowKey;
  }

  /** Returns whether every writer invalidates the keys that {@code state} gives the prefix. */
  public static boolean areKeysReadable(FleetState state, String keyPrefix, long completedEpoch) {
    return !state.getCacheSuspended()
        && !state.getSuspendedPrefixesList().contains(keyPrefix)
        && getKeyEpoch(state, keyPrefix) <= completedEpoch;
  }

  private static long getKeyEpoch(FleetState state, String keyPrefix) {
    return Math.max(state.getCacheKeyEpoch(), state.getPrefixKeyEpochsOrDefault(keyPrefix, 0));
  }
}
