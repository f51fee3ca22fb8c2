package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The CPU time of all hosts, interpolated linearly between their samples. */
final class CpuSamples {
  private final List<NavigableMap<Long, Event.CpuSampled>> samplesByHost = new ArrayList<>();

  CpuSamples(List<HostReport> hosts) {
    for (HostReport host : hosts) {
      NavigableMap<Long, Event.CpuSampled> samples = new TreeMap<>();
      new Timeline(host.events())
          .getEvents(Event.CpuSampled.class)
          .forEach(sample -> samples.put(sample.timeMicros(), sample));
      if (!samples.isEmpty()) {
        samplesByHost.add(samples);
      }
    }
  }

  double computeCpuSeconds(long startMicros, long endMicros) {
    return computeIncrease(CpuSamples::sumGroups, startMicros, endMicros);
  }

  /** Returns the mean busy cores of each phase, in the order in which the phases began. */
  List<Report.CpuUsage> summarizePhases(PhaseWindows phases) {
    return phases.getWindows().stream()
        .filter(window -> window.startMicros() < window.endMicros())
        .collect(
            Collectors.groupingBy(
                PhaseWindows.Window::phase, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            entry ->
                summarizePhase(
                    entry.getKey(),
                    entry.getValue(),
                    phases.getDurationMicros(entry.getKey()) / 1e6))
        .toList();
  }

  private Report.CpuUsage summarizePhase(
      String phase, List<PhaseWindows.Window> windows, double durationSeconds) {
    Map<String, Double> coreCountsByGroup = new TreeMap<>();
    samplesByHost.stream()
        .flatMap(samples -> samples.lastEntry().getValue().cpuSecondsByGroup().keySet().stream())
        .distinct()
        .forEach(
            group ->
                coreCountsByGroup.put(
                    group,
                    computeRate(
                        sample -> sample.cpuSecondsByGroup().getOrDefault(group, 0.0),
                        windows,
                        durationSeconds)));
    coreCountsByGroup.values().removeIf(coreCount -> coreCount == 0);
    return new Report.CpuUsage(
        phase,
        durationSeconds,
        computeRate(CpuSamples::sumGroups, windows, durationSeconds),
        computeRate(Event.CpuSampled::stealSeconds, windows, durationSeconds),
        coreCountsByGroup);
  }

  /** Returns the increase per second, rounded to two decimals. */
  private double computeRate(
      ToDoubleFunction<Event.CpuSampled> counter,
      List<PhaseWindows.Window> windows,
      double durationSeconds) {
    double increase =
        windows.stream()
            .mapToDouble(
                window -> computeIncrease(counter, window.startMicros(), window.endMicros()))
            .sum();
    return Math.round(100 * increase / durationSeconds) / 100.0;
  }

  private double computeIncrease(
      ToDoubleFunction<Event.CpuSampled> counter, long startMicros, long endMicros) {
    return samplesByHost.stream()
        .mapToDouble(
            samples ->
                interpolateSamples(samples, counter, endMicros)
                    - interpolateSamples(samples, counter, startMicros))
        .sum();
  }

  private static double sumGroups(Event.CpuSampled sample) {
    return sample.cpuSecondsByGroup().values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double interpolateSamples(
      NavigableMap<Long, Event.CpuSampled> samples,
      ToDoubleFunction<Event.CpuSampled> counter,
      long micros) {
    Map.Entry<Long, Event.CpuSampled> before = samples.floorEntry(micros);
    Map.Entry<Long, Event.CpuSampled> after = samples.higherEntry(micros);
    if (before == null || after == null) {
      return counter.applyAsDouble((before == null ? samples.firstEntry() : before).getValue());
    }
    double fraction = (double) (micros - before.getKey()) / (after.getKey() - before.getKey());
    double beforeValue = counter.applyAsDouble(before.getValue());
    return beforeValue + fraction * (counter.applyAsDouble(after.getValue()) - beforeValue);
  }
}
