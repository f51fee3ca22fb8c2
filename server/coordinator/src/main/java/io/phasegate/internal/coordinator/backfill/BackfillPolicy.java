package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StagingTarget;
import java.util.Optional;

/**
 * An operator's settings for one format.
 *
 * @param stopReason why nothing may be converted; empty to run
 * @param maxRecordsPerSecond a limit in addition to the adaptive budget; 0 for none
 * @param unthrottled whether to ignore the adaptive budget
 * @param earlyStagingTarget the conversion to stage before the switch
 */
public record BackfillPolicy(
    String stopReason,
    long maxRecordsPerSecond,
    boolean unthrottled,
    Optional<StagingTarget> earlyStagingTarget) {
  public static final BackfillPolicy DEFAULT = new BackfillPolicy("", 0, false);

  public BackfillPolicy(String stopReason, long maxRecordsPerSecond, boolean unthrottled) {
    this(stopReason, maxRecordsPerSecond, unthrottled, Optional.empty());
  }
}
