package io.phasegate.internal.postgres.column;

import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FormatState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What makes the stored changes of a SQL table match its state in the fence. Does no I/O. */
sealed interface ColumnStep {
  /**
   * Plans and stores a change that the database does not know. It is {@code live} only after a
   * restore.
   */
  record Start(ColumnChange change, boolean live) implements ColumnStep {}

  /** Works on the stage of an unfinished change. */
  record Advance(StoredColumnChange change) implements ColumnStep {}

  /** Drops the old columns of a change whose previous version is fenced. */
  record Contract(StoredColumnChange change) implements ColumnStep {}

  /** Validates the foreign keys that the contract of a primary key has added again. */
  record ValidateReferences(StoredColumnChange change) implements ColumnStep {}

  /** Drops the new columns of an attempt that was rolled back or replaced. */
  record Undo(StoredColumnChange change) implements ColumnStep {}

  /** Corrects a change that release 0.2.0 has planned. */
  record Upgrade(StoredColumnChange change) implements ColumnStep {}

  /** Replaces a trigger function that is not the one that the changes and the fence call for. */
  record ReplaceFunction(int version) implements ColumnStep {}

  /**
   * Returns the next step, if there is one. {@code stored} must have been read before {@code
   * state}, so that an attempt which the state lacks has ended.
   */
  static Optional<ColumnStep> findNextStep(
      FormatState state,
      List<StoredColumnChange> stored,
      int maxVersion,
      boolean isFunctionOutdated) {
    int oldestVersion = state.getLiveVersions(0);
    // A restored database can have changes that are older than any in the state.
    if (stored.stream()
        .anyMatch(
            change ->
                change.getVersion() >= oldestVersion && findAttempt(state, change).isEmpty())) {
      return Optional.of(new Undo(stored.get(stored.size() - 1)));
    }
    if (isFunctionOutdated) {
      return Optional.of(new ReplaceFunction(stored.get(stored.size() - 1).getVersion()));
    }
    for (StoredColumnChange change : stored) {
      if (change.plan().revision() < ColumnPlan.CURRENT_REVISION
          && change.stage() != StoredColumnChange.Stage.CONTRACTED) {
        return Optional.of(new Upgrade(change));
      }
    }
    for (StoredColumnChange change : stored) {
      if (!change.plan().key().unvalidatedKeys().isEmpty()) {
        return Optional.of(new ValidateReferences(change));
      }
      if (!change.hasAllObjects()) {
        return change.getVersion() <= maxVersion
            ? Optional.of(new Advance(change))
            : Optional.empty();
      }
      if (change.hasColumns() && change.getVersion() <= oldestVersion) {
        return Optional.of(new Contract(change));
      }
    }
    int storedVersion = stored.isEmpty() ? 0 : stored.get(stored.size() - 1).getVersion();
    return state.getColumnChangesList().stream()
        .filter(change -> change.getVersion() > storedVersion && change.getVersion() <= maxVersion)
        .findFirst()
        .map(
            change -> new Start(change, state.getLiveVersionsList().contains(change.getVersion())));
  }

  /** Returns the changes of {@code state} whose columns are ready. */
  static List<ColumnChange> listReadyChanges(FormatState state, List<StoredColumnChange> stored) {
    return stored.stream()
        .filter(StoredColumnChange::isReady)
        .flatMap(change -> findAttempt(state, change).stream())
        .toList();
  }

  /** Returns the lowest version whose predecessor is fenced and still has its columns, or 0. */
  static int findUncontractedVersion(FormatState state, List<StoredColumnChange> stored) {
    int contractedVersion =
        stored.stream()
            .filter(change -> change.stage() == StoredColumnChange.Stage.CONTRACTED)
            .mapToInt(StoredColumnChange::getVersion)
            .max()
            .orElse(0);
    // A restored database can lack a change of the state, or have an older one.
    return IntStream.concat(
            stored.stream().mapToInt(StoredColumnChange::getVersion),
            state.getColumnChangesList().stream().mapToInt(ColumnChange::getVersion))
        .filter(version -> version > contractedVersion && version <= state.getLiveVersions(0))
        .min()
        .orElse(0);
  }

  private static Optional<ColumnChange> findAttempt(FormatState state, StoredColumnChange stored) {
    return SqlTableRules.findChange(state, stored.getVersion())
        .filter(change -> change.getStartEpoch() == stored.startEpoch());
  }
}
