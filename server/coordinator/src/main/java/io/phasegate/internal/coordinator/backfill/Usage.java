package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.EnumMap;
import java.util.Map;

/**
 * The backfill's load while something was measured, as a mean number of batches in progress.
 *
 * @param current what the common level causes, without the {@link StoreFactors}
 * @param recent the highest value of the last few seconds, which a short stop does not lower
 * @param initial what the same shards would use at the start of a backfill
 * @param commonCounts each store's part of {@code current}
 * @param storeCounts each store's batches, with its factor
 */
record Usage(
    double current,
    double recent,
    double initial,
    Map<StoreKind, Double> commonCounts,
    Map<StoreKind, Double> storeCounts) {
  static final Usage NONE = new Usage(0, 0, 0, Map.of(), Map.of());

  /** Returns the usage in a short stop. */
  Usage stopBatches() {
    return new Usage(0, recent, initial, Map.of(), Map.of());
  }

  /** Returns the mean in which {@code other} has {@code weight}, from 0 to 1. */
  Usage blendWith(Usage other, double weight) {
    return new Usage(
        current + weight * (other.current - current),
        recent + weight * (other.recent - recent),
        Math.max(initial, other.initial),
        blendCounts(commonCounts, other.commonCounts, weight),
        blendCounts(storeCounts, other.storeCounts, weight));
  }

  private static Map<StoreKind, Double> blendCounts(
      Map<StoreKind, Double> first, Map<StoreKind, Double> second, double secondWeight) {
    Map<StoreKind, Double> blended = new EnumMap<>(StoreKind.class);
    first.forEach((store, count) -> blended.put(store, (1 - secondWeight) * count));
    second.forEach((store, count) -> blended.merge(store, secondWeight * count, Double::sum));
    return blended;
  }
}
