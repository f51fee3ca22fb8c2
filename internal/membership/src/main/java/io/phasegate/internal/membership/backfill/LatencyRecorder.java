package io.phasegate.internal.membership.backfill;

import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LatencyReport;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Collects a member's foreground latency for its heartbeats, by operation and slot. Thread-safe.
 */
public final class LatencyRecorder {
  private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final int SIGNIFICANT_DIGITS = 2;

  // Filled on first use, because a histogram would dominate the memory of an idle session.
  private final Map<String, Map<LatencyReport.Slot, IntCountsHistogram>> histograms =
      new LinkedHashMap<>();
  private @Nullable ControlSchedule schedule;

  /** Adopts the clock of a response that arrived at {@code nowNanos}. */
  public synchronized void updateSchedule(Directive response, long nowNanos) {
    schedule =
        response.hasControlClockNanos()
            ? new ControlSchedule(response.getControlClockNanos() - nowNanos)
            : null;
  }

  public synchronized void recordLatency(String operation, long startNanos, long endNanos) {
    histograms
        .computeIfAbsent(operation, unused -> new EnumMap<>(LatencyReport.Slot.class))
        .computeIfAbsent(
            schedule == null ? LatencyReport.Slot.UNPAIRED : schedule.getSlot(startNanos),
            unused -> new IntCountsHistogram(SIGNIFICANT_DIGITS))
        .recordValue(Math.min((endNanos - startNanos) / 1000, MAX_LATENCY_MICROS));
  }

  /** Moves what was recorded since the previous call to {@code heartbeat}. */
  public synchronized void drainTo(Heartbeat.Builder heartbeat) {
    histograms.forEach(
        (operation, slots) ->
            slots.forEach(
                (slot, histogram) -> {
                  if (histogram.getTotalCount() > 0) {
                    heartbeat.addLatencies(
                        createReport(histogram).setOperation(operation).setSlot(slot));
                    histogram.reset();
                  }
                }));
  }

  private static LatencyReport.Builder createReport(IntCountsHistogram histogram) {
    LatencyReport.Builder report = LatencyReport.newBuilder();
    for (HistogramIterationValue bucket : histogram.recordedValues()) {
      report
          .addBucketMicros((int) bucket.getValueIteratedTo())
          .addBucketCounts((int) bucket.getCountAtValueIteratedTo());
    }
    return report;
  }
}
