package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.CacheReads;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Cache reads and hits by second. */
final class HitRatioStatistics {
  static final double ALLOWED_DROP_POINTS = 2;
  private static final int WINDOW_SECONDS = 10;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final CacheReads HIT = new CacheReads(1, 1);
  private static final CacheReads MISS = new CacheReads(1, 0);

  private final NavigableMap<Long, CacheReads> readsBySecond = new TreeMap<>();

  void addEntry(HistoryEntry entry) {
    if (entry.getOperation() == Operation.CACHE_READ
        || entry.getOperation() == Operation.CACHED_READ) {
      readsBySecond.merge(
          entry.getInvokedMicros() / MICROS_PER_SECOND,
          entry.isCacheHit() ? HIT : MISS,
          CacheReads::mergeWith);
    }
  }

  void addReads(Map<Long, CacheReads> other) {
    other.forEach((second, reads) -> readsBySecond.merge(second, reads, CacheReads::mergeWith));
  }

  Map<Long, CacheReads> getReadsBySecond() {
    return readsBySecond;
  }

  /** Returns how many percentage points the worst 10 s window lies below the baseline, or 0. */
  double computeWorstDrop(PhaseWindows windows) {
    NavigableMap<Long, CacheReads> baseline = new TreeMap<>();
    NavigableMap<Long, CacheReads> change = new TreeMap<>();
    readsBySecond.forEach(
        (second, reads) -> {
          String phase = windows.findPhase(second * MICROS_PER_SECOND + MICROS_PER_SECOND / 2);
          if (phase != null) {
            (phase.equals(PhaseWindows.BASELINE) ? baseline : change).put(second, reads);
          }
        });
    if (baseline.isEmpty() || change.isEmpty()) {
      return 0;
    }
    double baselinePercent = computeHitPercent(baseline.values());
    long lastStart = Math.max(change.firstKey(), change.lastKey() - WINDOW_SECONDS + 1);
    return change.headMap(lastStart, true).keySet().stream()
        .mapToDouble(
            start ->
                baselinePercent
                    - computeHitPercent(change.subMap(start, start + WINDOW_SECONDS).values()))
        .reduce(0, Math::max);
  }

  private static double computeHitPercent(Collection<CacheReads> seconds) {
    CacheReads total = seconds.stream().reduce(CacheReads::mergeWith).orElseThrow();
    return 100.0 * total.hitCount() / total.readCount();
  }
}
