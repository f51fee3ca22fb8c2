package io.phasegate.internal.consensus.log;

/** The mean of the delays of one measurement window. Thread-safe. */
public final class MeanDelay {
  private long totalNanos;
  private int sampleCount;

  public synchronized void recordDelay(long delayNanos) {
    totalNanos += delayNanos;
    sampleCount++;
  }

  /** Returns the mean, or 0 without a sample, and starts the next window. */
  public synchronized long takeMeanNanos() {
    long meanNanos = totalNanos / Math.max(1, sampleCount);
    totalNanos = 0;
    sampleCount = 0;
    return meanNanos;
  }
}
