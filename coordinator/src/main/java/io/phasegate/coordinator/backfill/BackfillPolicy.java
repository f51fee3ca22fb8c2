package io.phasegate.coordinator.backfill;

/**
 * An operator's settings for one format.
 *
 * @param stopReason why nothing may be converted; empty to run
 * @param maxRecordsPerSecond a limit in addition to the adaptive budget; 0 for none
 * @param unthrottled whether to ignore the adaptive budget
 */
public record BackfillPolicy(String stopReason, long maxRecordsPerSecond, boolean unthrottled) {
  public static final BackfillPolicy DEFAULT = new BackfillPolicy("", 0, false);
}
