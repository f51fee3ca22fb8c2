package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.LatencyHistogram;
import io.phasegate.harness.history.HistoryEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Latency histograms by operation type and phase. */
final class LatencyStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** Separates the phase from the fault in the name of a fault's series. */
  private static final String FAULT_SEPARATOR = " during ";

  private record Series(String operation, String phase) {}

  private final Map<Series, Histogram> histograms = new LinkedHashMap<>();
  private final Map<String, Long> durationMicrosByPhase = new HashMap<>();

  void addEntry(HistoryEntry entry, PhaseWindows windows, FaultWindows faultWindows) {
    String phase = windows.findPhase(entry.getInvokedMicros());
    if (phase != null) {
      durationMicrosByPhase.computeIfAbsent(phase, windows::getDurationMicros);
      getHistogram(entry.getOperation().name(), phase).recordValue(entry.getLatencyMicros());
    }
    FaultWindows.Window window = faultWindows.findWindow(entry.getInvokedMicros());
    if (window != null) {
      String name =
          Objects.toString(windows.findPhase(window.startMicros()), "")
              + FAULT_SEPARATOR
              + window.fault();
      durationMicrosByPhase.put(name, window.endMicros() - window.startMicros());
      getHistogram(entry.getOperation().name(), name).recordValue(entry.getLatencyMicros());
    }
  }

  void addHistograms(List<LatencyHistogram> encodedHistograms) {
    for (LatencyHistogram encoded : encodedHistograms) {
      durationMicrosByPhase.merge(encoded.phase(), encoded.durationMicros(), Math::max);
      try {
        getHistogram(encoded.operation(), encoded.phase())
            .add(Histogram.fromString(encoded.histogram()));
      } catch (DataFormatException e) {
        throw new IllegalArgumentException(
            "the histogram of operation="
                + encoded.operation()
                + " in phase="
                + encoded.phase()
                + " is malformed",
            e);
      }
    }
  }

  List<LatencyHistogram> encodeHistograms() {
    return histograms.entrySet().stream()
        .map(entry -> encodeHistogram(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Compares each phase with the baseline stage. */
  List<Report.Latency> summarizeLatencies() {
    return summarizePhases(phase -> PhaseWindows.BASELINE);
  }

  /** Compares each phase that has paired windows with the stops of its backfill. */
  List<Report.Latency> summarizePairedLatencies() {
    return summarizePhases(phase -> phase + PhaseWindows.STOPPED_SUFFIX).stream()
        .filter(latency -> latency.baselineP99Millis() != null)
        .toList();
  }

  /**
   * Compares each phase before the switch with the redeployment, if that is long enough for a p99.
   */
  List<Report.Latency> summarizeRolloutLatencies() {
    if (durationMicrosByPhase.getOrDefault(PhaseWindows.REDEPLOYMENT, 0L) / 1e6
        < LatencyCondition.MINIMUM_WINDOW_SECONDS) {
      return List.of();
    }
    return summarizePhases(phase -> PhaseWindows.REDEPLOYMENT).stream()
        .filter(latency -> PhaseWindows.isBeforeSwitch(latency.phase()))
        .filter(latency -> latency.baselineP99Millis() != null)
        .toList();
  }

  /** Compares each of the {@link FaultWindows} with the baseline stage. */
  List<Report.FaultLatency> summarizeFaultLatencies() {
    return histograms.entrySet().stream()
        .filter(entry -> entry.getKey().phase.contains(FAULT_SEPARATOR))
        .map(
            entry ->
                convertToFaultLatency(
                    summarizeSeries(entry.getKey(), entry.getValue(), PhaseWindows.BASELINE)))
        .sorted(Comparator.comparing(Report.FaultLatency::operation))
        .toList();
  }

  private static Report.FaultLatency convertToFaultLatency(Report.Latency latency) {
    String[] phaseAndFault = latency.phase().split(FAULT_SEPARATOR, 2);
    return new Report.FaultLatency(
        phaseAndFault[1],
        latency.operation(),
        phaseAndFault[0],
        latency.operationCount(),
        latency.durationSeconds(),
        latency.p50Millis(),
        latency.p99Millis(),
        latency.baselineP99Millis(),
        latency.maxMillis());
  }

  private List<Report.Latency> summarizePhases(UnaryOperator<String> getBaselinePhase) {
    return histograms.entrySet().stream()
        .filter(entry -> !entry.getKey().phase.endsWith(PhaseWindows.STOPPED_SUFFIX))
        .filter(entry -> !entry.getKey().phase.contains(FAULT_SEPARATOR))
        .map(
            entry ->
                summarizeSeries(
                    entry.getKey(), entry.getValue(), getBaselinePhase.apply(entry.getKey().phase)))
        .sorted(Comparator.comparing(Report.Latency::operation))
        .toList();
  }

  private Report.Latency summarizeSeries(Series series, Histogram histogram, String baselinePhase) {
    Histogram baseline = histograms.get(new Series(series.operation, baselinePhase));
    return new Report.Latency(
        series.operation,
        series.phase,
        histogram.getTotalCount(),
        durationMicrosByPhase.getOrDefault(series.phase, 0L) / 1e6,
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        baseline == null ? null : baseline.getValueAtPercentile(99) / 1e3,
        histogram.getMaxValue() / 1e3);
  }

  private LatencyHistogram encodeHistogram(Series series, Histogram histogram) {
    byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
    int length = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
    return new LatencyHistogram(
        series.operation,
        series.phase,
        durationMicrosByPhase.getOrDefault(series.phase, 0L),
        Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, length)));
  }

  private Histogram getHistogram(String operation, String phase) {
    return histograms.computeIfAbsent(
        new Series(operation, phase), unused -> new Histogram(SIGNIFICANT_DIGITS));
  }
}
