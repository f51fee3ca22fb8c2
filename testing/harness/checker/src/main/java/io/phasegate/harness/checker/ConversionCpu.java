package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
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

  double computeCpuSeconds(HostReport host) {
    NavigableMap<Long, Double> samples = new TreeMap<>();
    new Timeline(host.events())
        .getEvents(Event.CpuSampled.class)
        .forEach(sample -> samples.put(sample.timeMicros(), sample.cpuSeconds()));
    if (samples.isEmpty()) {
      return 0;
    }
    return intervals.entrySet().stream()
        .mapToDouble(
            interval ->
                interpolateSamples(samples, interval.getValue())
                    - interpolateSamples(samples, interval.getKey()))
        .sum();
  }

  private static double interpolateSamples(NavigableMap<Long, Double> samples, long micros) {
    Map.Entry<Long, Double> before = samples.floorEntry(micros);
    Map.Entry<Long, Double> after = samples.higherEntry(micros);
    if (before == null || after == null) {
      return (before == null ? samples.firstEntry() : before).getValue();
    }
    double fraction = (double) (micros - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue() + fraction * (after.getValue() - before.getValue());
  }
}
