package io.phasegate.internal.coordinator.backfill;

import java.util.Arrays;

/** Estimates a vector from noisy measurements of its products with known inputs. */
final class KalmanFilter {
  private final double[] state;
  private final double[][] covariance;

  KalmanFilter(int size) {
    state = new double[size];
    covariance = new double[size][size];
  }

  double getElement(int index) {
    return state[index];
  }

  double predictValue(double[] input) {
    return multiplyVectors(state, input);
  }

  double predictVariance(double[] input) {
    return multiplyVectors(multiplyCovariance(input), input);
  }

  /** Makes the element at {@code index} independent of the others. */
  void resetElement(int index, double value, double variance) {
    state[index] = value;
    Arrays.fill(covariance[index], 0);
    Arrays.stream(covariance).forEach(row -> row[index] = 0);
    covariance[index][index] = variance;
  }

  /** Makes the state uncertain by one standard deviation of {@code shift}. */
  void addUncertainty(double[] shift) {
    addOuterProduct(shift, 1);
  }

  /** Corrects a prediction for {@code input} whose {@code error} had {@code variance}. */
  void correctState(double[] input, double error, double variance) {
    double[] gain = multiplyCovariance(input);
    Arrays.setAll(state, index -> state[index] + gain[index] * error / variance);
    addOuterProduct(gain, -1 / variance);
  }

  /** Moves to the most likely state whose element at {@code index} is not negative. */
  void constrainToPositive(int index) {
    if (state[index] < 0 && covariance[index][index] > 0) {
      double step = state[index] / covariance[index][index];
      Arrays.setAll(state, row -> state[row] - covariance[row][index] * step);
    }
  }

  private void addOuterProduct(double[] vector, double factor) {
    for (int row = 0; row < state.length; row++) {
      for (int column = 0; column < state.length; column++) {
        covariance[row][column] += factor * vector[row] * vector[column];
      }
    }
  }

  private double[] multiplyCovariance(double[] vector) {
    return Arrays.stream(covariance).mapToDouble(row -> multiplyVectors(row, vector)).toArray();
  }

  private static double multiplyVectors(double[] left, double[] right) {
    double sum = 0;
    for (int index = 0; index < left.length; index++) {
      sum += left[index] * right[index];
    }
    return sum;
  }
}
