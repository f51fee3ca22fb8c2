package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * A node, a shard of an external store, or the whole fleet: its signals, and the highest budget
 * that they permit to the shards that use it.
 */
final class Resource {
  private static final int MAX_SIGNAL_COUNT = 64;
  private static final double MAX_GROWTH_FACTOR = 1.5;

  /** The growth up to the initial budget. */
  private static final double RECOVERY_FACTOR = 3;

  private static final double MIN_DECREASE_FACTOR = 0.5;

  /** Harm, such as a flush or a collection, can outlast its batches by about this long. */
  private static final int RECENT_WINDOW_COUNT = 5;

  private final String name;
  private final Map<String, Signal> signals = new TreeMap<>();
  private final double[] recentBatchCounts = new double[RECENT_WINDOW_COUNT];
  private final Map<StoreKind, Double> commonCounts = new EnumMap<>(StoreKind.class);
  private final Map<StoreKind, Double> storeCounts = new EnumMap<>(StoreKind.class);
  private int recentIndex;
  private Usage usage = Usage.NONE;
  private double batchCount;
  private double shareSum;
  private double level = Double.POSITIVE_INFINITY;
  private Optional<Signal> limitingSignal = Optional.empty();

  Resource(String name) {
    this.name = name;
  }

  /** Returns the signal of that name, unless it is new and there are too many. */
  <S extends Signal> Optional<S> findSignal(String signalName, Class<S> type, Supplier<S> factory) {
    if (signals.size() < MAX_SIGNAL_COUNT) {
      signals.computeIfAbsent(signalName, unused -> factory.get());
    }
    return Optional.ofNullable(signals.get(signalName)).filter(type::isInstance).map(type::cast);
  }

  Map<String, Signal> getSignals() {
    return signals;
  }

  /**
   * Adds a shard that had {@code shardBatchCount} in progress, and gets {@code share} times the
   * level. Its store's factor made those batches {@code factor} times as many.
   */
  void addShard(StoreKind store, double shardBatchCount, double share, double factor) {
    batchCount += shardBatchCount / factor;
    commonCounts.merge(store, shardBatchCount / factor, Double::sum);
    storeCounts.merge(store, shardBatchCount, Double::sum);
    shareSum += share;
  }

  /**
   * Ends a window, and sets the level from the signals.
   *
   * @param previousLevel the highest level that the fleet permitted in this window
   */
  void closeWindow(double previousLevel, double minLevel, double maxLevel) {
    recentIndex = (recentIndex + 1) % RECENT_WINDOW_COUNT;
    recentBatchCounts[recentIndex] = batchCount;
    Usage latest =
        new Usage(
            batchCount,
            Arrays.stream(recentBatchCounts).max().orElseThrow(),
            shareSum * AdaptiveBudget.INITIAL_CONCURRENCY,
            new EnumMap<>(commonCounts),
            new EnumMap<>(storeCounts));
    // A window's heartbeats cover the second before their arrival.
    Usage reported = usage.blendWith(latest, 0.5);
    signals.values().forEach(signal -> signal.closeWindow(reported));
    if (shareSum > 0) {
      double previous = Math.min(level, previousLevel);
      double highest =
          Math.max(
              MAX_GROWTH_FACTOR * previous,
              Math.min(AdaptiveBudget.INITIAL_CONCURRENCY, RECOVERY_FACTOR * previous));
      Optional<Signal> lowest =
          signals.values().stream().min(Comparator.comparingDouble(Signal::getMaxUsage));
      double permitted =
          lowest.map(Signal::getMaxUsage).orElse(Double.POSITIVE_INFINITY) / shareSum;
      limitingSignal = permitted < highest ? lowest : Optional.empty();
      // The workers, or a rate limit, may leave a part of the level unused.
      double used = Math.min(previous, Math.max(batchCount, usage.current()) / shareSum);
      level =
          Math.max(
              Math.max(minLevel, MIN_DECREASE_FACTOR * used),
              Math.min(Math.min(permitted, maxLevel), highest));
    }
    usage = latest;
    commonCounts.clear();
    storeCounts.clear();
    batchCount = 0;
    shareSum = 0;
  }

  /** Returns the budget of a shard with a share of 1. */
  double getLevel() {
    return level;
  }

  void setLevel(double level) {
    this.level = level;
    limitingSignal = Optional.empty();
  }

  double getBatchCount() {
    return usage.current();
  }

  /** Returns the name of the limiting signal. */
  Optional<String> findLimitName() {
    return signals.entrySet().stream()
        .filter(entry -> limitingSignal.equals(Optional.of(entry.getValue())))
        .map(entry -> name + "/" + entry.getKey())
        .findFirst();
  }

  /** Returns nothing while the level rises as fast as it may. */
  Optional<Signal> findLimitingSignal() {
    return limitingSignal;
  }
}
