package io.phasegate.core.runtime;

/** The total times for which some threads have run, and have waited for a processor. */
public record ThreadTimes(long runNanos, long waitNanos) {
  public static final ThreadTimes ZERO = new ThreadTimes(0, 0);
}
