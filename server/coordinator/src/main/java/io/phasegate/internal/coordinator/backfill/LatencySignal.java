package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.protocol.StoreKind;
import java.util.Locale;
import java.util.OptionalDouble;
import org.HdrHistogram.Histogram;

/**
 * Keeps the p99 of one operation type within max(1.2 x baseline, baseline + 1 ms). The p90 shows
 * queueing within a second. The share of calls above the limit also shows rare stalls, but is
 * noisy, and so takes longer.
 */
final class LatencySignal implements Signal {
  private static final double MARGIN_RATIO = 0.2;
  static final double MIN_MARGIN_MICROS = 1000;

  /** The most by which p99 is assumed to rise for each microsecond of p90. */
  private static final double MAX_TAIL_GAIN = 2;

  /** The low quantiles understate the deviation of a skewed distribution. */
  private static final double MAX_NOISE_FACTOR = 2;

  private static final int MIN_SAMPLE_COUNT = 30;
  private static final int MAX_EMPTY_WINDOW_COUNT = 3;

  /** The part of the margin that the backfill keeps, however far other causes have raised p99. */
  private static final double MIN_HEADROOM = 0.7;

  /** With less of the margin left by other causes, no budget would hold the limit. */
  private static final double MIN_REMAINING_SHARE = 0.2;

  /**
   * How closely a signal follows the limit.
   *
   * @param marginShare the part of the limit's margin that the backfill may use
   * @param standardErrorCount the evidence that harm needs
   * @param holdsPhaseLimit whether the limit applies to all calls of a phase together
   */
  record Sensitivity(double marginShare, double standardErrorCount, boolean holdsPhaseLimit) {
    static final Sensitivity CLIENT = new Sensitivity(0.7, 1, /* holdsPhaseLimit= */ true);

    /** There are many nodes, and each sees only a part of an operation's time. */
    static final Sensitivity NODE = new Sensitivity(1.5, 2, /* holdsPhaseLimit= */ false);
  }

  /** The samples that wait until they are enough for a measurement. */
  private static final class Samples {
    final Histogram histogram = new Histogram(2);
    long windowSampleCount;
    double weight;
    Usage usage = Usage.NONE;
  }

  private final String name;
  private final Sensitivity sensitivity;
  private final HarmEstimator logP90;
  private SlowCallShare slowShare;
  private final SlowCallBalance balance = new SlowCallBalance();
  private VerifiedUsage verifiedUsage = new VerifiedUsage();
  private final Samples running = new Samples();
  private final Samples stopped = new Samples();
  private final QuietLatency quiet = new QuietLatency();
  private double minMarginMicros = MIN_MARGIN_MICROS;
  private long latestP99Micros;
  private long latestP90Micros;
  private int emptyWindowCount;
  private boolean hasMeasuredStop;

  LatencySignal(String name, Sensitivity sensitivity) {
    this.name = name;
    this.sensitivity = sensitivity;
    logP90 = new HarmEstimator(sensitivity.standardErrorCount());
    slowShare = new SlowCallShare(sensitivity.marginShare(), sensitivity.standardErrorCount());
  }

  void addReport(LatencyReport report) {
    Samples samples = report.getSlot() == LatencyReport.Slot.STOPPED ? stopped : running;
    int bucketCount = Math.min(report.getBucketMicrosCount(), report.getBucketCountsCount());
    for (int index = 0; index < bucketCount; index++) {
      long sampleCount = Integer.toUnsignedLong(report.getBucketCounts(index));
      samples.histogram.recordValueWithCount(
          Integer.toUnsignedLong(report.getBucketMicros(index)), sampleCount);
      samples.windowSampleCount += sampleCount;
      emptyWindowCount = 0;
    }
  }

  @Override
  public void closeWindow(Usage usage) {
    logP90.advanceWindow(usage);
    long sampleCount = running.windowSampleCount + stopped.windowSampleCount;
    if (running.histogram.getTotalCount() >= MIN_SAMPLE_COUNT) {
      latestP99Micros = running.histogram.getValueAtPercentile(99);
      latestP90Micros = running.histogram.getValueAtPercentile(90);
    }
    hasMeasuredStop |= stopped.histogram.getTotalCount() >= MIN_SAMPLE_COUNT;
    measureSamples(stopped, sampleCount, usage.stopBatches());
    measureSamples(running, sampleCount, usage);
    emptyWindowCount = Math.min(emptyWindowCount + 1, MAX_EMPTY_WINDOW_COUNT);
  }

  @Override
  public double getMaxUsage() {
    if (!hasTraffic()) {
      return Double.POSITIVE_INFINITY;
    }
    double estimatedUsage = Math.min(getMaxUsageOfP90(), slowShare.getMaxUsage());
    return Math.min(
        balance.getMaxUsage(),
        balance.hasDeficit() ? estimatedUsage : Math.max(estimatedUsage, verifiedUsage.getUsage()));
  }

  @Override
  public void setClientMargin(double marginMicros) {
    minMarginMicros = marginMicros;
  }

  /** Returns the rise of the quiet p99 that the limit permits. */
  OptionalDouble findQuietMarginMicros() {
    return quiet.isKnown()
        ? OptionalDouble.of(computeMarginMicros(quiet.getP99Micros()))
        : OptionalDouble.empty();
  }

  /** Returns the batches above the common level at which {@code store} is certainly harmless. */
  double getMaxDeviation(StoreKind store) {
    // Only the p90 shows which store causes harm.
    return getMaxUsageOfTail() < getMaxUsageOfP90() ? 0 : logP90.getMaxDeviation(store);
  }

  @Override
  public String describeMeasurement() {
    return "%s has p99Micros=%d, and about %d without the backfill"
        .formatted(name, latestP99Micros, Math.round(estimateBaselineP99Micros()));
  }

  @Override
  public void forgetHarm() {
    logP90.forgetHarm();
    balance.startPhase();
    verifiedUsage = new VerifiedUsage();
    hasMeasuredStop = false;
    slowShare = new SlowCallShare(sensitivity.marginShare(), sensitivity.standardErrorCount());
    if (quiet.hasDeviation()) {
      logP90.limitNoise(MAX_NOISE_FACTOR * quiet.getLogP90Deviation());
    }
  }

  /**
   * Returns p90, its baseline, p99, its baseline, its quiet value, the batches that the p90, the
   * slow share and the balance permit, and the percentage of the phase's calls above the limit.
   */
  String describeEstimates() {
    return String.format(
            Locale.ROOT,
            "%.1f/%.1f,%.1f/%.1f/%.1f,%.1f/%.1f/%.1f,%.2f%%",
            latestP90Micros / 1e3,
            StrictMath.exp(logP90.getBaseline()) / 1e3,
            latestP99Micros / 1e3,
            estimateBaselineP99Micros() / 1e3,
            quiet.getP99Micros() / 1e3,
            getMaxUsageOfP90(),
            slowShare.getMaxUsage(),
            balance.getMaxUsage(),
            100 * balance.getSlowShare())
        .replace("Infinity", "-");
  }

  /** Returns whether the latest p99 is too high to be harmless whatever its cause. */
  boolean isNearLimit() {
    return !quiet.isKnown()
        || (double) Math.max(latestP99Micros, (long) (latestP90Micros * quiet.getTailRatio()))
            > (quiet.getP99Micros() + computeQuietLimitMicros()) / 2;
  }

  boolean hasQuietLatency() {
    return quiet.isKnown();
  }

  /** Returns whether a short stop since {@link #forgetHarm} had enough samples. */
  boolean hasMeasuredStop() {
    return hasMeasuredStop;
  }

  boolean hasBaselineRisen() {
    return logP90.hasBaselineRisen();
  }

  void questionBaseline() {
    logP90.questionBaseline();
  }

  /** Allows for a gap between reports that is longer than a heartbeat interval. */
  boolean hasTraffic() {
    return emptyWindowCount < MAX_EMPTY_WINDOW_COUNT;
  }

  /** Returns 0 until there are enough samples. */
  long getLatestP99Micros() {
    return latestP99Micros;
  }

  private double getMaxUsageOfP90() {
    return logP90.getMaxUsage(computeHeadroom());
  }

  private double getMaxUsageOfTail() {
    return Math.min(slowShare.getMaxUsage(), balance.getMaxUsage());
  }

  private void measureSamples(Samples samples, long windowSampleCount, Usage usage) {
    if (samples.windowSampleCount == 0) {
      return;
    }
    Histogram histogram = samples.histogram;
    samples.weight += (double) samples.windowSampleCount / windowSampleCount;
    samples.usage =
        samples.usage.blendWith(
            usage, (double) samples.windowSampleCount / histogram.getTotalCount());
    samples.windowSampleCount = 0;
    if (histogram.getTotalCount() < MIN_SAMPLE_COUNT) {
      return;
    }
    double weight = Math.min(1, samples.weight);
    measureP90(Math.max(1, histogram.getValueAtPercentile(90)), weight, samples.usage);
    if (samples.usage.recent() == 0 || (samples.usage.current() == 0 && !quiet.isKnown())) {
      quiet.addSamples(histogram, samples.weight);
    } else if (quiet.isKnown()) {
      quiet.interruptPeriod();
    }
    if (quiet.isKnown()) {
      measureSlowShare(histogram, weight, samples.usage);
      measureBalance(histogram, samples.weight, samples.usage);
    }
    histogram.reset();
    samples.weight = 0;
    samples.usage = Usage.NONE;
  }

  /** In logarithms, because noise and drift are in proportion to the latency. */
  private void measureP90(long p90Micros, double weight, Usage usage) {
    double baselineMicros =
        logP90.hasBaseline() ? StrictMath.exp(logP90.getBaseline()) : (double) p90Micros;
    double tailRatio = computeTailRatio();
    double riseMicros =
        sensitivity.marginShare()
            * computeMarginMicros(baselineMicros * tailRatio)
            / Math.min(MAX_TAIL_GAIN, tailRatio);
    logP90.setPermittedRise(StrictMath.log1p(riseMicros / baselineMicros));
    logP90.addMeasurement(StrictMath.log((double) p90Micros), weight, usage);
  }

  private void measureSlowShare(Histogram histogram, double weight, Usage usage) {
    double baselineMicros = estimateBaselineP99Micros();
    double limitMicros = baselineMicros + computeHeadroom() * computeMarginMicros(baselineMicros);
    slowShare.addMeasurement(computeShareAbove(histogram, limitMicros), weight, usage);
  }

  private void measureBalance(Histogram histogram, double weight, Usage usage) {
    if (!sensitivity.holdsPhaseLimit()) {
      return;
    }
    double share = computeShareAbove(histogram, computeQuietLimitMicros());
    if (logP90.hasSeenWork()) {
      balance.addMeasurement(share, weight, usage, computeRemainingShare() > MIN_REMAINING_SHARE);
      double targetMicros =
          quiet.getP99Micros()
              + sensitivity.marginShare() * computeMarginMicros(quiet.getP99Micros());
      verifiedUsage.addMeasurement(computeShareAbove(histogram, targetMicros), weight, usage);
    } else if (quiet.isOrdinary(histogram.getValueAtPercentile(90))) {
      balance.addQuietMeasurement(share, weight);
    }
  }

  private static double computeShareAbove(Histogram histogram, double limitMicros) {
    return 1 - histogram.getPercentileAtOrBelowValue((long) limitMicros) / 100;
  }

  /** The level is recent, and the shape of the tail comes from many more samples. */
  private double estimateBaselineP99Micros() {
    return StrictMath.exp(logP90.getBaseline()) * computeTailRatio();
  }

  private double computeTailRatio() {
    return quiet.isKnown() ? quiet.getTailRatio() : MAX_TAIL_GAIN;
  }

  /** Returns the part of the margin that remains, because a switch can itself raise the latency. */
  private double computeHeadroom() {
    if (!quiet.isKnown()) {
      return 1;
    }
    return Math.max(MIN_HEADROOM, Math.min(1, computeRemainingShare()));
  }

  private double computeRemainingShare() {
    double baselineMicros = estimateBaselineP99Micros();
    return (computeQuietLimitMicros() - baselineMicros) / computeMarginMicros(baselineMicros);
  }

  private double computeQuietLimitMicros() {
    return quiet.getP99Micros() + computeMarginMicros(quiet.getP99Micros());
  }

  private double computeMarginMicros(double p99Micros) {
    return Math.max(minMarginMicros, MARGIN_RATIO * p99Micros);
  }
}
