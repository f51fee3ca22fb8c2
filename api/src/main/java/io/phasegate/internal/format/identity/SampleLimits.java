package io.phasegate.internal.format.identity;

import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.merge.Trial;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Bounds the samples of a pair of converters whose results grow with a number of the argument, as
 * when a count becomes a list. Such growth shows on small numbers, so those must be tried first.
 * Thread-safe.
 */
public final class SampleLimits {
  private static final int GROWTH_FACTOR = 8;
  private static final int GROWTH_MARGIN_BYTES = 1 << 10;
  private static final int MAX_ADDED_BYTES = 256 << 10;
  private static final long SMALL_NUMBER_BOUND = 10;

  private final Map<Integer, Integer> minResultBytesByVersion = new HashMap<>();
  private volatile boolean hasGrowth;

  /** Returns the highest number that a further sample may have. */
  public long getNumberBound() {
    return hasGrowth ? SMALL_NUMBER_BOUND : Long.MAX_VALUE;
  }

  /** Returns {@code converter} for samples. It rejects one whose result is too large to keep. */
  public Function<Object, Object> limitResults(
      Version source, Version target, Function<Object, Object> converter) {
    return sample -> {
      Object result = converter.apply(sample);
      int sampleBytes = measureBytes(source, sample);
      int resultBytes = measureBytes(target, result);
      if (resultBytes > computeMaxBytes(target, sampleBytes, resultBytes)) {
        hasGrowth = true;
        throw new IllegalArgumentException(
            "a sample of sampleBytes=%d has resultBytes=%d".formatted(sampleBytes, resultBytes));
      }
      return result;
    };
  }

  /** A constant that the converter adds to each result is no growth. */
  private synchronized long computeMaxBytes(Version target, long sampleBytes, int resultBytes) {
    int constantBytes = minResultBytesByVersion.merge(target.number(), resultBytes, Math::min);
    return GROWTH_FACTOR * sampleBytes
        + Math.min(MAX_ADDED_BYTES, GROWTH_MARGIN_BYTES + (long) GROWTH_FACTOR * constantBytes);
  }

  private static int measureBytes(Version version, Object value) {
    return Trial.runOrElse(() -> version.codec().encode(value).size(), 0);
  }
}
