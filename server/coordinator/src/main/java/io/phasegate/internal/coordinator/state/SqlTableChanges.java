package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.ColumnsReady;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps the column changes in the fleet's state equal to the changes of the SQL tables. */
public record SqlTableChanges(
    FleetStepProgress steps, MemberRegistry members, ChangeRegistry changes) {

  /** Returns why {@code apply} cannot start the changes that {@code capability} needs. */
  public Optional<String> findStartRefusal(ServiceBuild build, FormatCapability capability) {
    String table = capability.getFormat();
    if (SqlTableRules.findUnreadyVersion(steps.getStateForBuild(List.of(capability)), capability)
        .isEmpty()) {
      return Optional.empty();
    }
    if (changes.isRollingBack(table)) {
      return Optional.of("table=" + table + " is being rolled back");
    }
    FormatState format = steps.getStateForBuild(List.of(capability)).getFormatsMap().get(table);
    int firstVersion = capability.getVersions(0).getVersion();
    if (format != null
        && firstVersion > format.getWriteVersion()
        && SqlTableRules.findChange(format, firstVersion).isEmpty()) {
      return Optional.of(
          "table=%s is at version=%d; declare its changes up to version=%d"
              .formatted(table, format.getWriteVersion(), firstVersion));
    }
    // Such a build could use the table, and would not hold back the contract.
    return members.getRunningBuilds().stream()
        .filter(
            running ->
                running.getService().equals(build.getService())
                    && Builds.findTableVersion(running, table).isEmpty())
        .map(
            running ->
                "the running build=%s does not declare table=%s; first deploy a build that declares it without a change"
                    .formatted(running.getBuild(), table))
        .sorted()
        .findFirst();
  }

  /** Starts an attempt of the change to {@code targetVersion}, as a recorded build declares it. */
  void startDeclaredChange(String table, int fromVersion, int targetVersion) {
    if (changes.isRollingBack(table)) {
      throw AdminResults.createRefusal("table=" + table + " is being rolled back");
    }
    if (targetVersion != fromVersion + 1) {
      throw AdminResults.createRefusal(
          "table=%s must change to version=%d before targetVersion=%d"
              .formatted(table, fromVersion + 1, targetVersion));
    }
    if (SqlTableRules.findChange(steps.getFormatState(table), targetVersion).isPresent()) {
      return;
    }
    List<ColumnChange> declarations =
        members
            .streamBuilds()
            .flatMap(build -> Builds.findLayout(build, table, targetVersion).stream())
            .filter(VersionLayout::hasColumnChange)
            .map(VersionLayout::getColumnChange)
            .distinct()
            .toList();
    if (declarations.size() != 1) {
      throw AdminResults.createRefusal(
          "the recorded builds have declarationCount=%d for version=%d of table=%s; run `phasegate apply` with the build"
              .formatted(declarations.size(), targetVersion, table));
    }
    startAttempt(table, declarations.get(0));
  }

  /**
   * Starts an attempt of {@code declared}, unless one has started or its version has been live. It
   * ends the PENDING changes from that version on.
   */
  void replaceChange(String table, ColumnChange declared, long timeMillis) {
    if (declared.getVersion() <= steps.getNewestLiveVersion(table)
        || SqlTableRules.isStarted(steps.getFormatState(table), declared)) {
      return;
    }
    changes.listUnfinishedChanges(table).stream()
        .filter(change -> change.getTargetVersion() >= declared.getVersion())
        .forEach(change -> changes.setPhase(change.getId(), Phase.SUPERSEDED, timeMillis));
    startAttempt(table, declared);
  }

  /** Refuses a rollback that would drop columns which a running or recorded build uses. */
  void checkRollback(String table, int toVersion) {
    int writeVersion = steps.getFormatState(table).getWriteVersion();
    for (ServiceBuild reader : members.getReaders().getReaders()) {
      // Unlike a build, a reader does not wait for the switch before it uses its columns.
      int version = Builds.findTableVersion(reader, table).orElse(0);
      if (version > toVersion) {
        throw AdminResults.createRefusal(
            "the reader of service=%s uses version=%d of table=%s; deploy its previous SQL and run `phasegate record-reader` first"
                .formatted(reader.getService(), version, table));
      }
    }
    for (ServiceBuild build : members.streamBuilds().toList()) {
      int version = Builds.findTableVersion(build, table).orElse(0);
      if (Math.min(version, writeVersion) > toVersion) {
        throw AdminResults.createRefusal(
            "build=%s of service=%s uses version=%d of table=%s; apply and deploy the previous build first"
                .formatted(build.getBuild(), build.getService(), version, table));
      }
    }
  }

  /** Removes the column changes of versions that are neither live nor the target of a change. */
  void removeEndedChanges(String table) {
    int newestVersion =
        changes.listUnfinishedChanges(table).stream()
            .mapToInt(Change::getTargetVersion)
            .reduce(steps.getNewestLiveVersion(table), Math::max);
    List<ColumnChange> kept = listChangesBelow(table, newestVersion + 1);
    if (kept.size() < steps.getFormatState(table).getColumnChangesCount()) {
      commitChanges(table, kept);
    }
  }

  void recordReadyColumns(ColumnsReady ready) {
    if (Generations.getGeneration(ready.getFenceEpoch())
        != Generations.getGeneration(steps.getCommittedEpoch())) {
      return;
    }
    List<String> unverifiedTables =
        new ArrayList<>(steps.getCommittedState().getUnverifiedSqlTablesList());
    if (ready.getVersion() == 0 && unverifiedTables.remove(ready.getFormat())) {
      commitState(
          steps.getCommittedState().toBuilder()
              .clearUnverifiedSqlTables()
              .addAllUnverifiedSqlTables(unverifiedTables));
    }
    for (Change change : changes.listUnfinishedChanges(ready.getFormat())) {
      if (change.getTargetVersion() == ready.getVersion()
          && SqlTableRules.findChange(steps.getFormatState(ready.getFormat()), ready.getVersion())
              .filter(attempt -> attempt.getStartEpoch() == ready.getStartEpoch())
              .isPresent()) {
        changes.putChange(change.toBuilder().setColumnsReady(true).build());
      }
    }
  }

  private void startAttempt(String table, ColumnChange declared) {
    List<ColumnChange> attempts = new ArrayList<>(listChangesBelow(table, declared.getVersion()));
    attempts.add(declared.toBuilder().setStartEpoch(steps.getCommittedEpoch() + 1).build());
    commitChanges(table, attempts);
  }

  private List<ColumnChange> listChangesBelow(String table, int version) {
    return steps.getFormatState(table).getColumnChangesList().stream()
        .filter(change -> change.getVersion() < version)
        .toList();
  }

  private void commitChanges(String table, List<ColumnChange> attempts) {
    FormatState format =
        steps.getFormatState(table).toBuilder()
            .clearColumnChanges()
            .addAllColumnChanges(attempts)
            .build();
    commitState(
        steps.getCommittedState().toBuilder()
            .putFormats(table, format)
            .setWideningEpoch(
                attempts.stream()
                    .filter(attempt -> attempt.getWidenedColumnsCount() > 0)
                    .mapToLong(ColumnChange::getStartEpoch)
                    .reduce(steps.getCommittedState().getWideningEpoch(), Math::max)));
  }

  private void commitState(FleetState.Builder state) {
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
  }
}
