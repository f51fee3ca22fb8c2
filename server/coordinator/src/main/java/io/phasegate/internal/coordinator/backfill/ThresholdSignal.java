package io.phasegate.internal.coordinator.backfill;

/** Keeps a value with a fixed limit, such as the lag of replicas, below that limit. */
final class ThresholdSignal implements Signal {
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.25;

  /** A limit that is this many times the usage no longer has an effect. */
  private static final double MAX_SLACK = 4;

  private final String name;
  private final long limit;
  private long highestValue = -1;
  private long exceedingValue;
  private double maxUsage = Double.POSITIVE_INFINITY;
  private double latestUsage;

  /** A batch can outlast many windows, which then have no report. */
  private boolean isExceeded;

  ThresholdSignal(String name, long limit) {
    this.name = name;
    this.limit = limit;
  }

  void addValue(long value) {
    highestValue = Math.max(highestValue, value);
  }

  @Override
  public void closeWindow(Usage usage) {
    if (usage.current() > 0) {
      latestUsage = usage.current();
    }
    if (highestValue >= 0) {
      isExceeded = highestValue > limit;
    }
    if (highestValue > limit) {
      exceedingValue = highestValue;
      maxUsage =
          Math.max(latestUsage / MAX_SLACK, DECREASE_FACTOR * Math.min(maxUsage, latestUsage));
    } else if (!isExceeded) {
      maxUsage =
          maxUsage >= MAX_SLACK * latestUsage || maxUsage == 0
              ? Double.POSITIVE_INFINITY
              : INCREASE_FACTOR * maxUsage;
    }
    highestValue = -1;
  }

  @Override
  public double getMaxUsage() {
    return maxUsage;
  }

  @Override
  public String describeMeasurement() {
    return name + "=" + exceedingValue + " exceeded limit=" + limit;
  }

  /** The value does not depend on which work has raised it. */
  @Override
  public void forgetHarm() {}
}
