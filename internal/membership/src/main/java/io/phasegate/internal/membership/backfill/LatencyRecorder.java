package io.phasegate.internal.membership.backfill;

import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LatencyReport;
import java.util.Arrays;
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

  private static final int MAX_PENDING_COUNT = 128;

  private record Series(String operation, LatencyReport.Slot slot) {}

  // Filled on first use, because a histogram would dominate the memory of an idle session.
  private final Map<Series, IntCountsHistogram> histograms = new LinkedHashMap<>();

  private String[] operations = {};

  /**
   * Pairs of an operation's index, complemented in a stop, and microseconds. The histograms of many
   * sessions exceed the processor's cache, so they take these in batches.
   */
  private int[] pendingSamples = {};

  private int pendingLength;
  private @Nullable ShortStop stop;

  /** Adopts the stop in a response that arrived at {@code nowNanos}. */
  public synchronized void updateSchedule(Directive response, long nowNanos) {
    stop =
        response.hasStopDelayNanos()
            ? new ShortStop(nowNanos + response.getStopDelayNanos())
            : null;
  }

  public synchronized void recordLatency(String operation, long startNanos, long endNanos) {
    if (pendingLength == pendingSamples.length) {
      addPendingSamples();
      if (pendingSamples.length == 0) {
        pendingSamples = new int[2 * MAX_PENDING_COUNT];
      }
    }
    int index = registerOperation(operation);
    boolean isStopped = stop != null && stop.getSlot(startNanos) == LatencyReport.Slot.STOPPED;
    pendingSamples[pendingLength++] = isStopped ? ~index : index;
    pendingSamples[pendingLength++] =
        (int) Math.max(0, Math.min((endNanos - startNanos) / 1000, MAX_LATENCY_MICROS));
  }

  /** Moves what was recorded since the previous call to {@code heartbeat}. */
  public synchronized void drainTo(Heartbeat.Builder heartbeat) {
    addPendingSamples();
    histograms.forEach(
        (series, histogram) -> {
          if (histogram.getTotalCount() > 0) {
            heartbeat.addLatencies(
                createReport(histogram).setOperation(series.operation()).setSlot(series.slot()));
            histogram.reset();
          }
        });
  }

  private int registerOperation(String operation) {
    for (int index = 0; index < operations.length; index++) {
      if (operations[index].equals(operation)) {
        return index;
      }
    }
    operations = Arrays.copyOf(operations, operations.length + 1);
    operations[operations.length - 1] = operation;
    return operations.length - 1;
  }

  private void addPendingSamples() {
    for (int offset = 0; offset < pendingLength; offset += 2) {
      int index = pendingSamples[offset];
      Series series =
          index < 0
              ? new Series(operations[~index], LatencyReport.Slot.STOPPED)
              : new Series(operations[index], LatencyReport.Slot.RUNNING);
      histograms
          .computeIfAbsent(series, unused -> new IntCountsHistogram(SIGNIFICANT_DIGITS))
          .recordValue(pendingSamples[offset + 1]);
    }
    pendingLength = 0;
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
