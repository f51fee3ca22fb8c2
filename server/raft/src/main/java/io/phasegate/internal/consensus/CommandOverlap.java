package io.phasegate.internal.consensus;

/**
 * Tracks the share of a node's commands that arrive while another one is pending. If few do, as
 * with one sequential writer, deferring them would save nothing. Thread-safe.
 */
final class CommandOverlap {
  private static final double NEWEST_WEIGHT = 1.0 / 64;

  /** Deferring raises the share, so a node near this one does not alternate between both modes. */
  private static final double MIN_FREQUENT_SHARE = 0.25;

  private double overlappingShare;

  /** Counts one command, and returns whether many recent commands overlapped. */
  synchronized boolean recordArrival(boolean overlapping) {
    overlappingShare += NEWEST_WEIGHT * ((overlapping ? 1 : 0) - overlappingShare);
    return overlappingShare >= MIN_FREQUENT_SHARE;
  }
}
