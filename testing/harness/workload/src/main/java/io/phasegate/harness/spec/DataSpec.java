package io.phasegate.harness.spec;

import java.util.Map;

/**
 * The data that a process works on. All processes of a run use the same value sizes.
 *
 * @param recordCounts dataset name to its number of keys or backlog messages over all slices. The
 *     process registers the formats of these datasets only.
 * @param zipfExponent the skew of the keys within the slice; 0 is uniform
 */
public record DataSpec(
    Map<String, Long> recordCounts,
    KeySlice slice,
    double zipfExponent,
    int medianValueBytes,
    int maxValueBytes) {
  public DataSpec {
    recordCounts.forEach(
        (dataset, count) ->
            Ranges.checkRange(
                "recordCounts." + dataset, count, 0, (long) Integer.MAX_VALUE * slice.count()));
    Ranges.checkRange("zipfExponent", zipfExponent, 0, 10);
    Ranges.checkRange("medianValueBytes", medianValueBytes, 1, maxValueBytes);
  }

  /** Returns the number of keys of {@code dataset} that belong to the slice. */
  public int getSliceSize(String dataset) {
    return (int) slice.countKeysBelow(recordCounts.getOrDefault(dataset, 0L));
  }
}
