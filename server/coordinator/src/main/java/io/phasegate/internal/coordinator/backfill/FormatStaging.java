package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StagingTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which conversion a {@link FormatJob} stages. Not replicated: the shards keep the
 * progress.
 */
final class FormatStaging {
  private static final int MAX_EARLY_FAILURE_COUNT = 1_000;

  private final FormatState state;

  /**
   * The records that failed before the switch, which later leases skip. They are not quarantined,
   * because the check of the build's converters lists them.
   */
  private final List<QuarantinedRecord> earlyFailures = new ArrayList<>();

  private @Nullable StagingTarget target;
  private boolean hasSeenWorker;

  FormatStaging(FormatState state) {
    this.state = state;
  }

  /** Returns whether the copies of the previous target may be outdated. */
  boolean updateTarget(Optional<StagingTarget> earlyTarget) {
    StagingTarget previous = target;
    target =
        StagingRules.findPinnedTarget(state)
            .or(() -> earlyTarget.filter(early -> StagingRules.isPermitted(early, state)))
            .orElse(null);
    boolean changed =
        (previous != null && target != null)
            ? !StagingRules.isCurrent(previous, target, state)
            : !Objects.equals(previous, target);
    if (changed) {
      earlyFailures.clear();
      hasSeenWorker = false;
    }
    return changed;
  }

  Optional<StagingTarget> findTarget() {
    return earlyFailures.size() < MAX_EARLY_FAILURE_COUNT
        ? Optional.ofNullable(target)
        : Optional.empty();
  }

  /**
   * Returns whether no shard should begin a copy yet. A write of a frozen record costs more, and in
   * a rollout the workers may be the last to get the new converters.
   */
  boolean awaitsWorker() {
    return target != null && !hasSeenWorker && isEarly();
  }

  void recordCapableWorker() {
    hasSeenWorker = true;
  }

  boolean hasEarlyFailures() {
    return !earlyFailures.isEmpty();
  }

  boolean isEarly() {
    return StagingRules.isBeforeSwitch(state);
  }

  /**
   * Returns whether {@code records} have reached the limit, which ends staging until the switch.
   */
  boolean addEarlyFailures(List<QuarantinedRecord> records) {
    return findTarget().isPresent() && earlyFailures.addAll(records) && findTarget().isEmpty();
  }

  List<QuarantinedRecord> listEarlyFailures(ShardId shard) {
    return earlyFailures.stream().filter(record -> ShardId.of(record).equals(shard)).toList();
  }
}
