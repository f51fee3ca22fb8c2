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
   * Adds the restrictions of {@code command}. Throws if the change is past one of them, unless an
   * earlier command had asked for it. The implicit hold is added only once.
   */
  static Change addRequest(Change change, StartChange command, FormatState format) {
    StartChange request = createRequest(command);
    StartChange earlier = change.getRequest();
    Set<Hold> newHolds = new TreeSet<>(request.getHoldsList());
    newHolds.removeAll(earlier.getHoldsList());
    if (request.getContractDelayMillis()
        > Math.max(earlier.getContractDelayMillis(), change.getContractDelayMillis())) {
      newHolds.add(Hold.BEFORE_CONTRACT);
    }
    List<Hold> missedHolds =
        newHolds.stream().filter(hold -> hasPassed(change, hold, format)).toList();
    // Without the earlier request, a repeated command looks like a late one.
    if (change.hasRequest() && !missedHolds.isEmpty()) {
      throw AdminResults.createRefusal(
          "the change of format=%s to version=%d has already passed holds=%s"
              .formatted(change.getFormat(), change.getTargetVersion(), missedHolds));
    }
    List<Hold> addedHolds =
        request.getHoldsList().stream()
            .filter(hold -> command.getHoldsList().contains(hold) || newHolds.contains(hold))
            .filter(
                hold -> !change.getHoldsList().contains(hold) && !hasPassed(change, hold, format))
            .toList();
    boolean hasLongerDelay =
        request.getContractDelayMillis() > change.getContractDelayMillis()
            && !hasPassed(change, Hold.BEFORE_CONTRACT, format);
    if (addedHolds.isEmpty() && !hasLongerDelay) {
      return change;
    }
    return change.toBuilder()
        .clearHolds()
        .addAllHolds(mergeHolds(change.getHoldsList(), addedHolds))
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
    if (superseded.getRequest().getHoldsList().contains(Hold.BEFORE_EXPAND)) {
      // A repeated `promote` of this hold must not be taken for one of the revert window.
      result
          .getRequestBuilder()
          .clearHolds()
          .addAllHolds(mergeHolds(change.getRequest().getHoldsList(), List.of(Hold.BEFORE_EXPAND)));
    }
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
