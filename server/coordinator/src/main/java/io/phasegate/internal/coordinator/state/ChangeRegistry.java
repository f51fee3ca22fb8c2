package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PhaseTransition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The unfinished changes, and the latest finished ones of each format. Lists are in start order.
 */
public final class ChangeRegistry {
  private static final int MAX_FINISHED_COUNT_PER_FORMAT = 4;

  private final TreeMap<Long, Change> changes = new TreeMap<>();
  private final Map<Long, Change> unfinishedChanges = new TreeMap<>();
  private final Map<String, Map<Long, Change>> changesByFormat = new HashMap<>();
  private final FleetStepProgress steps;
  private final AuditLog auditLog;

  ChangeRegistry(List<Change> snapshot, FleetStepProgress steps, AuditLog auditLog) {
    this.steps = steps;
    this.auditLog = auditLog;
    snapshot.forEach(this::putChange);
  }

  public List<Change> listChanges() {
    return List.copyOf(changes.values());
  }

  public List<Change> listChanges(String format) {
    return List.copyOf(changesByFormat.getOrDefault(format, Map.of()).values());
  }

  /** Returns the unfinished changes, and the {@code maxFinishedCount} that finished last. */
  public List<Change> listRecentChanges(int maxFinishedCount) {
    Stream<Change> finishedChanges =
        changes.descendingMap().values().stream()
            .filter(ChangePhases::isFinished)
            .sorted(Comparator.comparingLong(ChangeRegistry::getLastTransitionEpoch).reversed())
            .limit(maxFinishedCount);
    return Stream.concat(finishedChanges, unfinishedChanges.values().stream())
        .sorted(Comparator.comparingLong(Change::getId))
        .toList();
  }

  public List<Change> listUnfinishedChanges() {
    return List.copyOf(unfinishedChanges.values());
  }

  public List<Change> listUnfinishedChanges(String format) {
    return listChanges(format).stream().filter(change -> !ChangePhases.isFinished(change)).toList();
  }

  /** Returns the formats that have an unfinished change. */
  public List<String> listChangingFormats() {
    return unfinishedChanges.values().stream().map(Change::getFormat).distinct().toList();
  }

  /**
   * Returns the changes that have a revert window, running or not. It precedes the expand, or the
   * contract of a SQL table.
   */
  public List<Change> listChangesInRevertWindow() {
    return unfinishedChanges.values().stream()
        .filter(
            change ->
                change.hasRevertWindow()
                    && (change.getPhase() == Phase.PENDING || steps.isSqlTable(change.getFormat())))
        .toList();
  }

  public boolean isRollingBack(String format) {
    return listUnfinishedChanges(format).stream()
        .anyMatch(change -> change.getPhase() == Phase.ROLLING_BACK);
  }

  Change getChange(long id) {
    return Objects.requireNonNull(changes.get(id));
  }

  Change addChange(Change.Builder change, long timeMillis) {
    long id = changes.isEmpty() ? 1 : changes.lastKey() + 1;
    return putChange(addTransition(change.setId(id), Phase.PENDING, timeMillis));
  }

  Change putChange(Change change) {
    changes.put(change.getId(), change);
    getFormatChanges(change.getFormat()).put(change.getId(), change);
    if (ChangePhases.isFinished(change)) {
      unfinishedChanges.remove(change.getId());
    } else {
      unfinishedChanges.put(change.getId(), change);
    }
    return change;
  }

  void setPendingPauses(long id, List<String> reasons) {
    Change change = changes.get(id);
    if (change != null && !ChangePhases.isFinished(change)) {
      putChange(
          change.toBuilder().clearPendingPauseReasons().addAllPendingPauseReasons(reasons).build());
    }
  }

  void setPhase(long id, Phase phase, long timeMillis) {
    Change change = putChange(addTransition(getChange(id).toBuilder(), phase, timeMillis));
    auditLog.appendEntry(
        timeMillis,
        change.getFormat(),
        "change from version=%d to version=%d is %s"
            .formatted(change.getFromVersion(), change.getTargetVersion(), phase));
  }

  /** Drops the oldest finished changes of {@code format}. The newest change always stays. */
  void pruneFinishedChanges(String format) {
    List<Change> finishedChanges =
        listChanges(format).stream().filter(ChangePhases::isFinished).toList();
    finishedChanges.stream()
        .limit(Math.max(0, finishedChanges.size() - MAX_FINISHED_COUNT_PER_FORMAT))
        .forEach(
            change -> {
              changes.remove(change.getId());
              getFormatChanges(format).remove(change.getId());
            });
  }

  private Change addTransition(Change.Builder change, Phase phase, long timeMillis) {
    return change
        .setPhase(phase)
        .addTransitions(
            PhaseTransition.newBuilder()
                .setPhase(phase)
                .setTimeMillis(timeMillis)
                .setEpoch(steps.getCommittedEpoch()))
        .build();
  }

  private Map<Long, Change> getFormatChanges(String format) {
    return changesByFormat.computeIfAbsent(format, unused -> new TreeMap<>());
  }

  private static long getLastTransitionEpoch(Change change) {
    return change.getTransitions(change.getTransitionsCount() - 1).getEpoch();
  }
}
