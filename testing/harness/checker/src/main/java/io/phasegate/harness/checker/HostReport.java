package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of checking one host. Its size does not depend on the number of operations.
 *
 * @param events the stages, faults, commands, phases and CPU samples
 * @param cacheReads Unix second to the measured cache reads that began in it
 */
public record HostReport(
    Findings findings,
    long sessionTimeoutMillis,
    long peakSessionCount,
    List<Event> events,
    List<EpochSummary> epochs,
    List<Admission> admissions,
    List<Double> revertMillis,
    List<LatencyHistogram> latencies,
    Map<Long, CacheReads> cacheReads) {

  /**
   * What application processes observed of one epoch.
   *
   * @param lastAdoptedMicros when the last healthy session stopped using lower epochs
   * @param lastIncapableExitMicros when the last session that lacks a codec for it ended, or 0
   * @param convertedCounts format to the number of records that backfill batches of this epoch
   *     converted in place
   * @param stagedBatches by format
   */
  public record EpochSummary(
      long epoch,
      Map<String, Event.Versions> formats,
      long firstAdoptedMicros,
      long lastAdoptedMicros,
      long lastIncapableExitMicros,
      Map<String, Long> convertedCounts,
      Map<String, StagedBatches> stagedBatches) {
    EpochSummary mergeWith(EpochSummary other) {
      Map<String, Long> counts = new HashMap<>(convertedCounts);
      other.convertedCounts.forEach((format, count) -> counts.merge(format, count, Long::sum));
      Map<String, StagedBatches> batches = new HashMap<>(stagedBatches);
      other.stagedBatches.forEach(
          (format, staged) -> batches.merge(format, staged, StagedBatches::mergeWith));
      return new EpochSummary(
          epoch,
          formats,
          Math.min(firstAdoptedMicros, other.firstAdoptedMicros),
          Math.max(lastAdoptedMicros, other.lastAdoptedMicros),
          Math.max(lastIncapableExitMicros, other.lastIncapableExitMicros),
          counts,
          batches);
    }
  }

  /** The number of records that some batches staged, and when the first and the last one ended. */
  public record StagedBatches(long recordCount, long firstMicros, long lastMicros) {
    StagedBatches mergeWith(StagedBatches other) {
      return new StagedBatches(
          recordCount + other.recordCount,
          Math.min(firstMicros, other.firstMicros),
          Math.max(lastMicros, other.lastMicros));
    }
  }

  /** The first admission, within one epoch, of a build with {@code capabilities}. */
  public record Admission(long timeMicros, Map<String, List<Integer>> capabilities) {}

  /** Latencies in microseconds, as a compressed HdrHistogram in Base64. */
  public record LatencyHistogram(
      String operation, String phase, long durationMicros, String histogram) {}

  /** A number of cache reads, and how many of them were hits. */
  public record CacheReads(long readCount, long hitCount) {
    CacheReads mergeWith(CacheReads other) {
      return new CacheReads(readCount + other.readCount, hitCount + other.hitCount);
    }
  }
}
