package io.phasegate.internal.node.http;

import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The recent values that the dashboard plots. Thread-safe. */
final class StatusSamples {
  private static final int MAX_SAMPLE_COUNT = 900;

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** One status. {@code recordCounts} maps format to version to count. */
  record Sample(
      long timeMillis,
      Map<String, Map<Integer, Long>> recordCounts,
      Map<String, Long> foregroundP99Micros) {}

  synchronized void addSample(long timeMillis, FleetStatus status) {
    Map<String, Map<Integer, Long>> recordCounts = new TreeMap<>();
    for (ChangeStatus change : status.getChangesList()) {
      if (change.getRecordCountsCount() > 0) {
        recordCounts.putIfAbsent(change.getChange().getFormat(), countByVersion(change));
      }
    }
    samples.addLast(
        new Sample(timeMillis, recordCounts, Map.copyOf(status.getForegroundP99MicrosMap())));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Counts a staged record in the version of its copy, so that the plot shows the progress. */
  private static Map<Integer, Long> countByVersion(ChangeStatus change) {
    TreeMap<Integer, Long> counts = new TreeMap<>(change.getRecordCountsMap());
    Map.Entry<Integer, Long> oldest = counts.firstEntry();
    long stagedCount = Math.min(oldest.getValue(), change.getBackfill().getStagedRecordCount());
    if (stagedCount > 0) {
      counts.merge(oldest.getKey(), -stagedCount, Long::sum);
      counts.merge(change.getChange().getTargetVersion(), stagedCount, Long::sum);
    }
    return counts;
  }

  synchronized List<Sample> listSamplesAfter(long timeMillis) {
    return samples.stream().filter(sample -> sample.timeMillis() > timeMillis).toList();
  }
}
