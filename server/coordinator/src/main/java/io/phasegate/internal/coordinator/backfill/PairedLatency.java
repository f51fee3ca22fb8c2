package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares one operation's p99 just before the short stops with its p99 in them. The two slots have
 * equal lengths, so latency with any other cause has a mean excess of 0, however it is distributed.
 */
final class PairedLatency {
  private static final int SUFFICIENT_SAMPLE_COUNT = 200;
  private static final int MIN_SAMPLE_COUNT = 50;
  private static final int MAX_WINDOW_COUNT = 5;

  /** A collector pause or a slow fsync spoils either slot at any budget. */
  private static final double MAX_EXCESS = 2.5;

  /** The target is multiplied by the length of a series of results below this excess. */
  private static final double HARMLESS_EXCESS = 0.3;

  private static final int MAX_HARMLESS_COUNT = 3;

  /** At full weight, the lowest of several noisy controllers would fall with no harm at all. */
  private static final double MAX_FULL_WEIGHT_VARIANCE = 1;

  private static final double VARIANCE_WEIGHT = 0.15;

  private final String name;
  private final double targetExcess;
  private final LatencyWindow running = new LatencyWindow();
  private final LatencyWindow stopped = new LatencyWindow();
  private int windowCount;
  private double previousExcess;
  private double variance;
  private int harmlessCount = MAX_HARMLESS_COUNT;
  private Budget.@Nullable Signal signal;

  PairedLatency(String name, double targetExcess) {
    this.name = name;
    this.targetExcess = targetExcess;
  }

  void addReport(LatencyReport report) {
    if (report.getSlot() == LatencyReport.Slot.RUNNING) {
      running.addReport(report);
    } else if (report.getSlot() == LatencyReport.Slot.STOPPED) {
      stopped.addReport(report);
    }
  }

  /** Ends a window, and returns the latest comparison unless the operation is too rare for one. */
  Optional<Budget.Signal> closeWindow() {
    long sampleCount = Math.min(running.getSampleCount(), stopped.getSampleCount());
    if (++windowCount == MAX_WINDOW_COUNT || sampleCount >= SUFFICIENT_SAMPLE_COUNT) {
      Budget.Signal comparison = compareSlots(running.drainP99Micros(), stopped.drainP99Micros());
      signal = sampleCount >= MIN_SAMPLE_COUNT ? comparison : null;
      windowCount = 0;
    }
    return Optional.ofNullable(signal);
  }

  /** Returns whether the latest comparison attributes some of the latency to the backfill. */
  boolean showsHarm() {
    return signal != null && harmlessCount == 0;
  }

  private Budget.Signal compareSlots(long runningMicros, long stoppedMicros) {
    double excess =
        Math.max(
            -MAX_EXCESS,
            Math.min(MAX_EXCESS, LatencyWindow.computeExcess(runningMicros, stoppedMicros)));
    variance += VARIANCE_WEIGHT * (Math.pow(excess - previousExcess, 2) / 2 - variance);
    previousExcess = excess;
    harmlessCount = excess < HARMLESS_EXCESS ? Math.min(harmlessCount + 1, MAX_HARMLESS_COUNT) : 0;
    // A result applies until the next one, so its windows share its weight.
    double weight = Math.min(1, MAX_FULL_WEIGHT_VARIANCE / variance) / windowCount;
    return new Budget.Signal(
        name,
        weight * (targetExcess * Math.max(1, harmlessCount) - excess),
        name
            + " has p99Micros="
            + runningMicros
            + " with the backfill and "
            + stoppedMicros
            + " without it");
  }
}
