package io.phasegate.internal.coordinator.backfill;

import java.util.Arrays;
import org.HdrHistogram.Histogram;

/**
 * The ordinary latency of one operation type, from its last minutes with no backfill. A change
 * follows a rollout, whose cold processes raise latency and noise for most of that time, so the
 * estimates come from low quantiles.
 */
final class QuietLatency {
  private static final int WINDOW_COUNT = 900;

  /** A window's p99 omits most rare stalls, so the tail is measured over longer periods. */
  private static final int PERIOD_WINDOW_COUNT = 10;

  private static final int MIN_PERIOD_SAMPLE_COUNT = 500;

  // Two quantiles of a normal distribution, and their distances below its mean.
  private static final double LOWER_QUANTILE = 0.08;
  private static final double LOWER_DEVIATION_COUNT = 1.41;
  private static final double UPPER_QUANTILE = 0.25;
  private static final double UPPER_DEVIATION_COUNT = 0.67;

  private static final double TAIL_QUANTILE = 0.15;
  private static final double ORDINARY_DEVIATION_COUNT = 2;
  private static final double ROUNDING_ERROR = 0.01;

  /** The latest values of one measurement. */
  private static final class History {
    final float[] values;
    long valueCount;

    History(int capacity) {
      values = new float[capacity];
    }

    void addValue(double value) {
      values[(int) (valueCount++ % values.length)] = (float) value;
    }

    double computeQuantile(double share) {
      float[] sorted = Arrays.copyOf(values, (int) Math.min(valueCount, values.length));
      Arrays.sort(sorted);
      return sorted[(int) (share * sorted.length)];
    }
  }

  private final History logP90s = new History(WINDOW_COUNT);
  private final History tailRatios = new History(WINDOW_COUNT / PERIOD_WINDOW_COUNT);
  private final Histogram period = new Histogram(2);
  private double periodWeight;
  private double longestPeriodWeight;
  private double logP90;
  private double logP90Deviation;
  private double tailRatio;

  /** Adds the samples of {@code weight} times a window. */
  void addSamples(Histogram idleSamples, double weight) {
    logP90s.addValue(StrictMath.log((double) Math.max(1, idleSamples.getValueAtPercentile(90))));
    period.add(idleSamples);
    periodWeight += weight;
    if (period.getTotalCount() < MIN_PERIOD_SAMPLE_COUNT) {
      return;
    }
    double periodRatio =
        (double) Math.max(1, period.getValueAtPercentile(99))
            / Math.max(1, period.getValueAtPercentile(90));
    if (periodWeight >= PERIOD_WINDOW_COUNT) {
      tailRatios.addValue(periodRatio);
      period.reset();
      periodWeight = 0;
    } else if (tailRatios.valueCount > 0 || periodWeight < longestPeriodWeight) {
      return;
    }
    longestPeriodWeight = periodWeight;
    tailRatio = tailRatios.valueCount > 0 ? tailRatios.computeQuantile(TAIL_QUANTILE) : periodRatio;
    double upper = logP90s.computeQuantile(UPPER_QUANTILE);
    logP90Deviation =
        (upper - logP90s.computeQuantile(LOWER_QUANTILE))
            / (LOWER_DEVIATION_COUNT - UPPER_DEVIATION_COUNT);
    logP90 = upper + UPPER_DEVIATION_COUNT * logP90Deviation;
  }

  /** Ends the current period, because pooling distant samples takes a new level for a long tail. */
  void interruptPeriod() {
    period.reset();
    periodWeight = 0;
  }

  /** The other getters require this. */
  boolean isKnown() {
    return tailRatio > 0;
  }

  /** Returns whether there are enough measurements for {@link #getLogP90Deviation}. */
  boolean hasDeviation() {
    return tailRatios.valueCount > 0;
  }

  /** Returns whether {@code p90Micros} is within the noise of the quiet windows. */
  boolean isOrdinary(long p90Micros) {
    return StrictMath.log((double) p90Micros)
        <= logP90 + ORDINARY_DEVIATION_COUNT * logP90Deviation + ROUNDING_ERROR;
  }

  double getLogP90Deviation() {
    return logP90Deviation;
  }

  /** Returns p99 divided by p90. */
  double getTailRatio() {
    return tailRatio;
  }

  double getP99Micros() {
    return StrictMath.exp(logP90) * tailRatio;
  }
}
