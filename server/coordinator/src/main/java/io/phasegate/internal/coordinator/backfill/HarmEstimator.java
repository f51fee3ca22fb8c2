package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Separates the backfill's effect on one measurement from its other causes. It is a Kalman filter
 * on {@code log(value) = baseline + lastingSlope * usage.recent}, plus a slope times the batches of
 * each store. All terms drift. Idle periods, stops and changes of the budget all inform it
 * (journal/budget-estimator.md).
 */
final class HarmEstimator {
  private static final int BASELINE = 0;
  private static final int LASTING_SLOPE = 1;
  private static final int FIRST_SLOPE = 2;
  private static final List<StoreKind> STORES =
      List.of(StoreKind.TABLE, StoreKind.QUEUE, StoreKind.CACHE);
  private static final int STATE_SIZE = FIRST_SLOPE + STORES.size();

  // Standard deviations, as multiples of the permitted rise. Those of drift are for one window.
  private static final double INITIAL_HARM = 0.8;
  private static final double INITIAL_LASTING_HARM = 0.5;
  private static final double INITIAL_NOISE = 0.3;
  private static final double MIN_NOISE = 0.05;
  private static final double HARM_DRIFT = 0.1;
  private static final double LASTING_HARM_DRIFT = 0.01;
  private static final double INITIAL_STORE_DIFFERENCE = 2;
  private static final double STORE_DIFFERENCE_DRIFT = 0.02;
  private static final double BASELINE_STEP = 3;
  private static final double STEP_BASELINE_SHARE = 0.25;
  private static final double SUSPICIOUS_RISE = 0.7;

  /** The reports of this many windows after a switch also have calls from before it. */
  private static final int TRANSITION_WINDOW_COUNT = 2;

  /** The baseline's drift in one window, as a multiple of the measurements' noise. */
  private static final double BASELINE_DRIFT = 0.4;

  private static final double NOISE_WEIGHT = 0.1;

  /** A measurement that is further from its prediction, in standard deviations, counts less. */
  private static final double OUTLIER_DISTANCE = 2.5;

  /** A drift of the baseline resembles lasting harm, which therefore needs more evidence. */
  private static final double LASTING_STANDARD_ERROR_COUNT = 0.8;

  // The parts of the permitted rise that a store above the common level may cause, and may risk.
  private static final double MAX_DEVIATION_HARM = 0.25;
  private static final double MAX_DEVIATION_ERROR = 0.6;

  private final double standardErrorCount;
  private final KalmanFilter filter = new KalmanFilter(STATE_SIZE);

  /** Each store's part of the latest common usage, and how many times that it has used. */
  private final double[] storeShares = new double[STORES.size()];

  private final double[] storeFactors = new double[STORES.size()];
  private double permittedRise = 1;
  private double noiseVariance;
  private double idleBaseline = Double.POSITIVE_INFINITY;
  private double previousOutlier;
  private int transitionWindowCount;
  private double latestUsage;
  private double recentUsage;
  private boolean hasBaseline;
  private boolean hasSlope;

  /** A slope limits the usage only if it exceeds {@code standardErrorCount} errors. */
  HarmEstimator(double standardErrorCount) {
    this.standardErrorCount = standardErrorCount;
  }

  /** Sets the highest acceptable harm, which is also the scale of the filter's constants. */
  void setPermittedRise(double permittedRise) {
    this.permittedRise = permittedRise;
  }

  /** Lets one window's time pass. */
  void advanceWindow(Usage usage) {
    updateStoreShares(usage);
    addUncertainty(BASELINE_DRIFT * Math.sqrt(noiseVariance), 0, 0);
    if (transitionWindowCount > 0) {
      transitionWindowCount--;
      addUncertainty(BASELINE_STEP * permittedRise, 0, 0);
    }
    if (hasSlope && usage.current() > 0) {
      double scale = permittedRise / Math.max(usage.current(), usage.recent() / 2);
      // An overload ends at any time, so the drift is at least in proportion to the slope.
      addUncertainty(0, HARM_DRIFT * Math.max(scale, Math.abs(getCommonSlope())), 0);
      addUncertainty(0, 0, LASTING_HARM_DRIFT * scale);
      addStoreDifferences(STORE_DIFFERENCE_DRIFT * scale);
    }
    latestUsage = usage.current();
    recentUsage = usage.recent();
    if (usage.current() == 0) {
      idleBaseline = hasBaseline ? getBaseline() : idleBaseline;
    }
  }

  /** Adds a measurement that covers {@code weight} times a window. */
  void addMeasurement(double value, double weight, Usage usage) {
    if (!hasBaseline) {
      hasBaseline = true;
      filter.resetElement(BASELINE, value, square(BASELINE_STEP * permittedRise));
      noiseVariance = square(INITIAL_NOISE * permittedRise);
    }
    if (!hasSlope && usage.current() > 0) {
      hasSlope = true;
      double scale = permittedRise / Math.max(usage.current(), usage.initial());
      updateStoreShares(usage);
      addUncertainty(0, INITIAL_HARM * scale, 0);
      addUncertainty(0, 0, INITIAL_LASTING_HARM * scale);
      addStoreDifferences(INITIAL_STORE_DIFFERENCE * scale);
    }
    double[] input =
        createVector(
            1, index -> usage.storeCounts().getOrDefault(STORES.get(index), 0.0), usage.recent());
    double error = value - filter.predictValue(input);
    double distance = error / Math.sqrt(filter.predictVariance(input) + noiseVariance / weight);
    boolean isOutlier = Math.abs(distance) > OUTLIER_DISTANCE;
    if (usage.current() == 0) {
      idleBaseline = Double.isInfinite(idleBaseline) ? value : idleBaseline;
    }
    if (isOutlier && usage.current() == 0 && latestUsage > 0) {
      questionSlope(error, usage);
    } else if (isOutlier && error * previousOutlier > 0) {
      // Noise rarely repeats itself, so one of the terms has taken a step.
      addUncertainty(STEP_BASELINE_SHARE * error, 0, 0);
      addUncertainty(0, usage.current() == 0 ? 0 : error / usage.current(), 0);
      addStoreDifferences(usage.current() == 0 ? 0 : error / usage.current());
    }
    if (usage.current() > 0 || latestUsage == 0) {
      previousOutlier = isOutlier ? error : 0;
    }
    double variance = filter.predictVariance(input) + noiseVariance / weight;
    double squaredDistance = square(error) / variance;
    filter.correctState(
        input, error, variance * Math.max(1, Math.sqrt(squaredDistance) / OUTLIER_DISTANCE));
    // The latency falls for some seconds after a switch, while the budget rises. A negative slope
    // would explain that, and leave the baseline too high.
    filter.constrainToPositive(LASTING_SLOPE);
    noiseVariance *=
        1 + NOISE_WEIGHT * (Math.min(squaredDistance, 2 * square(OUTLIER_DISTANCE)) - 1);
    noiseVariance = Math.max(noiseVariance, square(MIN_NOISE * permittedRise));
  }

  /** Discards the slopes, and lets the baseline take a step, as it does at a switch. */
  void forgetHarm() {
    hasSlope = false;
    transitionWindowCount = TRANSITION_WINDOW_COUNT;
    IntStream.range(LASTING_SLOPE, STATE_SIZE).forEach(index -> filter.resetElement(index, 0, 0));
  }

  /** Returns whether a measurement since {@link #forgetHarm} had a backfill. */
  boolean hasSeenWork() {
    return hasSlope;
  }

  boolean hasBaseline() {
    return hasBaseline;
  }

  /** Returns whether the baseline has risen since the latest idle window, as lasting harm would. */
  boolean hasBaselineRisen() {
    return getBaseline() - idleBaseline > SUSPICIOUS_RISE * permittedRise;
  }

  /** Lets the following pause decide whether the baseline's rise is lasting harm. */
  void questionBaseline() {
    if (hasBaselineRisen() && recentUsage > 0) {
      double rise = getBaseline() - idleBaseline;
      addUncertainty(-rise, 0, rise / recentUsage);
    }
  }

  /** Discards noise that had a temporary cause. */
  void limitNoise(double deviation) {
    noiseVariance = Math.min(noiseVariance, square(Math.max(deviation, MIN_NOISE * permittedRise)));
  }

  /** Returns the estimated value with no backfill. */
  double getBaseline() {
    return filter.getElement(BASELINE);
  }

  /**
   * Returns the usage that causes {@code headroom} times the permitted rise, or infinity without
   * evidence of harm.
   */
  double getMaxUsage(double headroom) {
    double maxHarm = headroom * permittedRise;
    double slope =
        Math.max(
            shrinkSlope(createSlopeInput(0), standardErrorCount),
            shrinkSlope(createSlopeInput(1), standardErrorCount + LASTING_STANDARD_ERROR_COUNT));
    double harm = slope * latestUsage;
    // The values are logarithms, whose slope understates how far an overload is from the limit.
    return harm > maxHarm
        ? latestUsage * StrictMath.expm1(maxHarm) / StrictMath.expm1(harm)
        : maxHarm / slope;
  }

  /**
   * Returns the batches that {@code store} may add to the common level: none if the level harms,
   * unless that store is known to be less harmful than the others.
   */
  double getMaxDeviation(StoreKind store) {
    double[] input = createVector(0, index -> STORES.get(index) == store ? 1 : 0, 0);
    double slope = Math.max(0, filter.predictValue(input));
    double error = Math.sqrt(filter.predictVariance(input));
    boolean isLessHarmful = slope + 2 * error < getCommonSlope();
    return hasSlope && (isLessHarmful || Double.isInfinite(getMaxUsage(1)))
        ? permittedRise / (slope / MAX_DEVIATION_HARM + error / MAX_DEVIATION_ERROR)
        : 0;
  }

  /**
   * A stop that is far from its prediction shows that a step was given to the wrong term. A slow
   * one may also be a stall, so it counts only if the slope holds the budget below its initial one.
   */
  private void questionSlope(double error, Usage usage) {
    if (hasSlope && (error < 0 || getMaxUsage(1) < usage.initial())) {
      addUncertainty(error, -error / latestUsage, 0);
    }
  }

  private void updateStoreShares(Usage usage) {
    for (int index = 0; index < STORES.size() && usage.current() > 0; index++) {
      double commonCount = usage.commonCounts().getOrDefault(STORES.get(index), 0.0);
      double storeCount = usage.storeCounts().getOrDefault(STORES.get(index), 0.0);
      storeShares[index] = commonCount / usage.current();
      storeFactors[index] = commonCount == 0 ? 1 : Math.max(1, storeCount / commonCount);
    }
  }

  /** Returns the slope for a change of the common level. */
  private double getCommonSlope() {
    return filter.predictValue(createSlopeInput(0));
  }

  private double[] createSlopeInput(double recent) {
    return createVector(0, index -> storeShares[index], recent);
  }

  /** Makes the state uncertain by one standard deviation of these shifts together. */
  private void addUncertainty(double baseline, double commonSlope, double lastingSlope) {
    // A store with a high factor would otherwise multiply the uncertainty.
    filter.addUncertainty(
        createVector(
            baseline, index -> commonSlope / Math.max(1, storeFactors[index]), lastingSlope));
  }

  /** Makes each store's slope uncertain, and leaves their mean as it is. */
  private void addStoreDifferences(double deviation) {
    IntStream.range(0, STORES.size())
        .mapToObj(
            shifted ->
                createVector(
                    0,
                    index ->
                        ((index == shifted ? 1 : 0) - storeShares[shifted])
                            * deviation
                            / Math.max(1, storeFactors[index]),
                    0))
        .forEach(filter::addUncertainty);
  }

  private static double[] createVector(
      double baseline, IntToDoubleFunction stores, double lasting) {
    double[] vector = new double[STATE_SIZE];
    vector[BASELINE] = baseline;
    vector[LASTING_SLOPE] = lasting;
    IntStream.range(0, STORES.size())
        .forEach(index -> vector[FIRST_SLOPE + index] = stores.applyAsDouble(index));
    return vector;
  }

  /**
   * Returns 0 for an estimate within {@code errorCount} errors, and nearly all of a much larger
   * one.
   */
  static double shrinkEstimate(double estimate, double variance, double errorCount) {
    return estimate > 0 ? Math.max(0, estimate - square(errorCount) * variance / estimate) : 0;
  }

  private double shrinkSlope(double[] input, double errorCount) {
    return shrinkEstimate(filter.predictValue(input), filter.predictVariance(input), errorCount);
  }

  private static double square(double value) {
    return value * value;
  }
}
