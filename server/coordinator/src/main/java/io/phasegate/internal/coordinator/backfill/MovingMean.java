package io.phasegate.internal.coordinator.backfill;

/** A mean in which older values have less weight. */
final class MovingMean {
  private final double windowRetention;
  private double weightSum;
  private double sum;
  private double squareSum;

  /** {@code windowRetention} of a value's weight remains after one window's worth of later ones. */
  MovingMean(double windowRetention) {
    this.windowRetention = windowRetention;
  }

  void addValue(double value, double weight) {
    double retention = StrictMath.pow(windowRetention, weight);
    weightSum = retention * weightSum + weight;
    sum = retention * sum + weight * value;
    squareSum = retention * squareSum + weight * value * value;
  }

  double getWeightSum() {
    return weightSum;
  }

  double getMean() {
    return weightSum == 0 ? 0 : sum / weightSum;
  }

  double getVariance() {
    return weightSum == 0 ? 0 : squareSum / weightSum - getMean() * getMean();
  }
}
