package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.protocol.FormatState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Combines the restrictions that operators have put on a change, so that none is dropped. */
final class ChangeHolds {
  private ChangeHolds() {}

  /** Returns {@code command} with its implicit hold. */
  static StartChange createRequest(StartChange command) {
    return StartChange.newBuilder()
        .addAllHolds(
            mergeHolds(
                command.getHoldsList(),
                command.hasContractDelayMillis() ? List.of() : List.of(Hold.BEFORE_CONTRACT)))
        .setContractDelayMillis(command.getContractDelayMillis())
        .build();
  }

  /**
   * Adds what {@code request} is the first to ask for, or throws if the change is past that point.
   */
  static Change addRequest(Change change, StartChange request, FormatState format) {
    StartChange earlier = change.getRequest();
    Set<Hold> newHolds = new TreeSet<>(request.getHoldsList());
    newHolds.removeAll(earlier.getHoldsList());
    newHolds.removeAll(change.getHoldsList());
    boolean hasLongerDelay =
        request.getContractDelayMillis()
            > Math.max(earlier.getContractDelayMillis(), change.getContractDelayMillis());
    List<Hold> passedHolds =
        mergeHolds(newHolds, hasLongerDelay ? List.of(Hold.BEFORE_CONTRACT) : List.of()).stream()
            .filter(hold -> hasPassed(change, hold, format))
            .toList();
    // Without the earlier request, a repeated command looks like a late one.
    if (change.hasRequest() && !passedHolds.isEmpty()) {
      throw AdminResults.createRefusal(
          "the change of format=%s to version=%d has already passed holds=%s"
              .formatted(change.getFormat(), change.getTargetVersion(), passedHolds));
    }
    passedHolds.forEach(newHolds::remove);
    if (newHolds.isEmpty() && !hasLongerDelay) {
      return change;
    }
    return change.toBuilder()
        .clearHolds()
        .addAllHolds(mergeHolds(change.getHoldsList(), newHolds))
        .setContractDelayMillis(
            hasLongerDelay ? request.getContractDelayMillis() : change.getContractDelayMillis())
        .setRequest(
            StartChange.newBuilder()
                .addAllHolds(mergeHolds(earlier.getHoldsList(), request.getHoldsList()))
                .setContractDelayMillis(
                    Math.max(earlier.getContractDelayMillis(), request.getContractDelayMillis())))
        .build();
  }

  /**
   * Returns {@code change} with the restrictions of {@code superseded}, whose work it takes over.
   */
  static Change inheritRestrictions(Change change, Change superseded) {
    Change.Builder result =
        change.toBuilder()
            .clearHolds()
            .addAllHolds(mergeHolds(change.getHoldsList(), superseded.getHoldsList()))
            .setContractDelayMillis(
                Math.max(change.getContractDelayMillis(), superseded.getContractDelayMillis()));
    if (change.getMaxRecordsPerSecond() == 0) {
      result.setMaxRecordsPerSecond(superseded.getMaxRecordsPerSecond());
    }
    if (change.getPauseReason().isEmpty()) {
      result.setPauseReason(superseded.getPauseReason()).setHaltCause(superseded.getHaltCause());
    }
    return result.build();
  }

  private static boolean hasPassed(Change change, Hold hold, FormatState format) {
    boolean isExpanded = format.getLiveVersionsList().contains(change.getTargetVersion());
    return switch (hold) {
      case BEFORE_EXPAND -> isExpanded;
      case BEFORE_SWITCH -> format.getWriteVersion() >= change.getTargetVersion();
      case BEFORE_BACKFILL ->
          format.getSqlTable()
              ? isExpanded || change.getColumnsReady()
              : change.getPhase() == Phase.MIGRATED;
      default ->
          format.getLiveVersions(0) > change.getFromVersion()
              || (format.getSealed() && format.getLiveVersions(0) == change.getFromVersion());
    };
  }

  private static Set<Hold> mergeHolds(Collection<Hold> first, Collection<Hold> second) {
    Set<Hold> holds = new TreeSet<>(first);
    holds.addAll(second);
    return holds;
  }
}
