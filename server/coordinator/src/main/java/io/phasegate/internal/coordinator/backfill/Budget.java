package io.phasegate.internal.coordinator.backfill;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The budget of one node or store: the lowest of one integral controller for each signal. A single
 * controller on each window's worst signal would settle too low, because in most windows some
 * signal is high by chance.
 */
final class Budget {
  /** Bounds how far a controller rises above the budget in use, and so the delay of its effect. */
  static final double MAX_SLACK = 2.5;

  /** The logarithm of a controller's growth in a window with a headroom of 1. */
  private static final double GAIN = 0.2;

  /**
   * One window's measurement.
   *
   * @param headroom positive to raise the budget, negative to lower it
   */
  record Signal(String name, double headroom, String description) {}

  private final double minConcurrency;
  private Map<String, Double> concurrencyBySignal = new HashMap<>();
  private double concurrency;
  private String reason = "";

  Budget(double minConcurrency, double concurrency) {
    this.minConcurrency = minConcurrency;
    this.concurrency = clampConcurrency(concurrency);
  }

  double getConcurrency() {
    return concurrency;
  }

  /** Describes the signal that sets the budget, or returns an empty string if none does. */
  String getReason() {
    return reason;
  }

  /**
   * Starts the controller of each new signal that shows harm at the budget in use, with no slack.
   */
  void startHarmfulSignals(Collection<Signal> signals) {
    signals.stream()
        .filter(signal -> signal.headroom() < 0)
        .forEach(signal -> concurrencyBySignal.putIfAbsent(signal.name(), concurrency));
  }

  /** Applies one window's signals, and limits the result to {@code maxConcurrency}. */
  void applySignals(Collection<Signal> signals, double maxConcurrency) {
    Map<String, Double> updated = new HashMap<>();
    double slackConcurrency = MAX_SLACK * concurrency;
    double lowest = maxConcurrency;
    reason = "";
    for (Signal signal : signals) {
      double previous =
          Math.min(
              slackConcurrency, concurrencyBySignal.getOrDefault(signal.name(), slackConcurrency));
      double next = Math.max(minConcurrency, previous * StrictMath.exp(GAIN * signal.headroom()));
      updated.put(signal.name(), next);
      if (next <= lowest) {
        lowest = next;
        reason = signal.description();
      }
    }
    concurrencyBySignal = updated;
    concurrency = clampConcurrency(lowest);
  }

  private double clampConcurrency(double value) {
    return Math.max(minConcurrency, Math.min(AdaptiveBudget.MAX_CONCURRENCY, value));
  }
}
