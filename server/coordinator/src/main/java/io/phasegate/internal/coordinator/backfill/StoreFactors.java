package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/**
 * Lets a store exceed the fleet's level while the clients' latency is known not to depend on it. To
 * show that dependence, it lowers the level of one store at a time (journal/slow-call-balance.md).
 */
final class StoreFactors {
  private static final double PROBE_FACTOR = 0.7;
  private static final int PROBE_WINDOW_COUNT = 2;
  private static final double MAX_GROWTH_FACTOR = 1.5;
  private static final double MAX_FACTOR = 64;

  /** A factor below this leaves too small a deviation to measure, so its store is probed. */
  private static final double MIN_RAISED_FACTOR = 1.3;

  private final Map<StoreKind, Double> factors = new EnumMap<>(StoreKind.class);
  private final SplittableRandom random = new SplittableRandom(0);
  private int windowCount;
  private int probedIndex;

  double getFactor(StoreKind store) {
    return factors.getOrDefault(store, 1.0);
  }

  /** Returns at least 1. */
  double getHighestFactor() {
    return factors.values().stream().reduce(1.0, Math::max);
  }

  void clearFactors() {
    factors.clear();
  }

  /**
   * Ends a window in which {@code stores} had work.
   *
   * @param isLimited whether a signal sets the fleet's level, without which no factor grows
   * @param maxFactors returns the highest factor at which a store is certain to be harmless
   */
  void closeWindow(
      List<StoreKind> stores, boolean isLimited, ToDoubleFunction<StoreKind> maxFactors) {
    factors.keySet().retainAll(stores);
    if (windowCount++ % PROBE_WINDOW_COUNT == 0) {
      // A fixed order could coincide with the stops. The highest index probes no store.
      probedIndex = (probedIndex + 1 + random.nextInt(stores.size())) % (stores.size() + 1);
    }
    for (int index = 0; index < stores.size(); index++) {
      StoreKind store = stores.get(index);
      double highest =
          Math.min(MAX_FACTOR, (isLimited ? MAX_GROWTH_FACTOR : 1) * Math.max(1, getFactor(store)));
      double factor = Math.min(highest, maxFactors.applyAsDouble(store));
      if (factor < MIN_RAISED_FACTOR) {
        factor = isLimited && index == probedIndex ? PROBE_FACTOR : 1;
      }
      factors.put(store, factor);
    }
  }
}
