package io.phasegate.harness.checker;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Computes the CPU time used while at least one change was converting. */
final class ConversionCpu {
  /** Disjoint intervals: start time to end time. */
  private final Map<Long, Long> intervals = new TreeMap<>();

  ConversionCpu(List<ChangeAttempt> attempts) {
    NavigableMap<Long, Long> overlapping = new TreeMap<>();
    for (ChangeAttempt attempt : attempts) {
      attempt
          .findEarlyStaging()
          .ifPresent(
              batches -> overlapping.merge(batches.firstMicros(), batches.lastMicros(), Math::max));
      if (attempt.getConversionEndMicros() != ChangeAttempt.NEVER) {
        overlapping.merge(
            attempt.getConversionStartMicros(), attempt.getConversionEndMicros(), Math::max);
      }
    }
    long coveredMicros = 0;
    for (Map.Entry<Long, Long> interval : overlapping.entrySet()) {
      long startMicros = Math.max(coveredMicros, interval.getKey());
      long endMicros = interval.getValue();
      if (startMicros < endMicros) {
        intervals.put(startMicros, endMicros);
        coveredMicros = endMicros;
      }
    }
  }

  double computeCpuSeconds(CpuSamples samples) {
    return intervals.entrySet().stream()
        .mapToDouble(interval -> samples.computeCpuSeconds(interval.getKey(), interval.getValue()))
        .sum();
  }
}
