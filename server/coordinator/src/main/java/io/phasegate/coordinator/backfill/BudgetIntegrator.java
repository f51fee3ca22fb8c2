package io.phasegate.coordinator.backfill;

import java.util.HashMap;
import java.util.Map;

/**
 * An integral controller for each operation type, of which the lowest sets the budget. The budget
 * settles where the highest mean target ratio is 1. One controller on each window's highest ratio
 * would settle lower, because in most windows some type is slow by chance.
 */
final class BudgetIntegrator {
  /** A collector pause or a slow fsync spoils a whole window at any budget. */
  static final double MIN_FACTOR = 0.8;

  /** Bounds the slow windows that a type absorbs before it lowers the budget. */
  private static final double MAX_SLACK = 1.6;

  /** The ratio of each type's controller to the budget. */
  private final Map<String, Double> slackByOperation = new HashMap<>();

  /**
   * Returns the factor by which the budget changes after a window.
   *
   * @param gain the logarithm of the factor after a window with no slow operation
   */
  double integrateWindow(Map<String, Double> targetRatios, double gain) {
    Map<String, Double> factors = new HashMap<>();
    targetRatios.forEach(
        (operation, targetRatio) ->
            factors.put(
                operation,
                slackByOperation.getOrDefault(operation, 1.0)
                    * Math.max(MIN_FACTOR, Math.exp(gain * (1 - targetRatio)))));
    double budgetFactor = factors.values().stream().reduce(Math.exp(gain), Math::min);
    factors.forEach(
        (operation, factor) ->
            slackByOperation.put(operation, Math.min(MAX_SLACK, factor / budgetFactor)));
    return budgetFactor;
  }
}
