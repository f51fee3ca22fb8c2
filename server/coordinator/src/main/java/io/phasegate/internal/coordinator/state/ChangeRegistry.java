package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PhaseTransition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The unfinished changes, and the latest finished ones of each format. Lists are in start order.
 */
public final class ChangeRegistry {
  private static final int MAX_FINISHED_COUNT_PER_FORMAT = 4;

  private final TreeMap<Long, Change> changes = new TreeMap<>();
  private final Map<Long, Change> unfinishedChanges = new TreeMap<>();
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
    return selectFormat(changes.values(), format);
  }

  public List<Change> listUnfinishedChanges() {
    return List.copyOf(unfinishedChanges.values());
  }

  public List<Change> listUnfinishedChanges(String format) {
    return selectFormat(unfinishedChanges.values(), format);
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
    if (ChangePhases.isFinished(change)) {
      unfinishedChanges.remove(change.getId());
    } else {
      unfinishedChanges.put(change.getId(), change);
    }
    return change;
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
        .forEach(change -> changes.remove(change.getId()));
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

  private static List<Change> selectFormat(Collection<Change> candidates, String format) {
    return candidates.stream().filter(change -> change.getFormat().equals(format)).toList();
  }
}
