package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.ConverterRules;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RevertWindow;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FormatState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Explains why a change has no step in progress. */
final class ChangeBlockers {
  private final CoordinatorState state;
  private final ChangeStatus status;
  private final Change change;
  private final String format;
  private final Blockers blockers = new Blockers();

  private ChangeBlockers(CoordinatorState state, ChangeStatus status) {
    this.state = state;
    this.status = status;
    this.change = status.getChange();
    this.format = change.getFormat();
  }

  static List<Blocker> listBlockers(CoordinatorState state, ChangeStatus status, long nowMillis) {
    ChangeBlockers explanation = new ChangeBlockers(state, status);
    explanation.addBlockers(nowMillis);
    return explanation.blockers.toList();
  }

  /** Returns only the pauses, which also concern a change whose step is in progress. */
  static List<Blocker> listPauses(CoordinatorState state, ChangeStatus status) {
    ChangeBlockers explanation = new ChangeBlockers(state, status);
    explanation.addPauses();
    return explanation.blockers.toList();
  }

  private void addPauses() {
    FormatState formatState = state.getSteps().getFormatState(format);
    boolean isSealed =
        formatState.getSealed() && formatState.getLiveVersions(0) == change.getFromVersion();
    boolean isContracted = formatState.getLiveVersions(0) > change.getFromVersion();
    String rollback =
        isSealed || isContracted
            ? ""
            : " or `phasegate rollback %s --to %d`".formatted(format, change.getFromVersion());
    for (Change other : state.getChanges().listUnfinishedChanges(format)) {
      if (!other.getPauseReason().isEmpty()
          && (other.equals(change) || change.getPauseReason().isEmpty())) {
        String action =
            other.getPendingPauseReasonsList().contains(other.getPauseReason())
                ? "do that, or run `phasegate resume " + format + " --accept-data-loss`"
                : "run `phasegate resume " + format + "`";
        blockers.add(Blocker.Kind.PAUSED, "paused: " + other.getPauseReason(), action + rollback);
        break;
      }
    }
    for (String reason : change.getPendingPauseReasonsList()) {
      if (!change.getPauseReason().isEmpty() && !reason.equals(change.getPauseReason())) {
        blockers.add(
            Blocker.Kind.PAUSED,
            "also: " + reason,
            "do that; a resume ends only the current pause");
      }
    }
  }

  private void addBlockers(long nowMillis) {
    addPauses();
    if (change.getPhase() != Phase.ROLLING_BACK && state.getChanges().isRollingBack(format)) {
      blockers.add(
          Blocker.Kind.EARLIER_CHANGE,
          "the format is being rolled back",
          "wait for the rollback to end");
    }
    switch (change.getPhase()) {
      case PENDING -> addExpandBlockers();
      case EXPANDED -> addSwitchBlockers();
      case MIGRATING -> addBackfillBlockers(version -> version < change.getTargetVersion());
      case ROLLING_BACK -> addBackfillBlockers(version -> version >= change.getTargetVersion());
      case MIGRATED -> addContractBlockers(nowMillis);
      default -> {}
    }
  }

  private void addExpandBlockers() {
    addHold(Hold.BEFORE_EXPAND, "promote");
    if (state.getSteps().isSqlTable(format)) {
      addHold(Hold.BEFORE_BACKFILL, "promote --hold before-backfill");
      return;
    }
    state
        .getPlanner()
        .findHeldPredecessor(change)
        .ifPresent(
            earlier ->
                blockers.add(
                    Blocker.Kind.EARLIER_CHANGE,
                    "the change to version=%d has hold=%s"
                        .formatted(earlier.getTargetVersion(), Hold.BEFORE_EXPAND),
                    "promote the earlier change"));
    addRevertWindow();
    addQuarantine(state.getPlanner().countBlockingRecords(change));
    if (state.getPlanner().hasUncheckedFailure(change)) {
      blockers.add(
          Blocker.Kind.QUARANTINE,
          "a conversion has failed in a client, and the stored records have not been checked since",
          "wait for the check; if it has no worker, run `phasegate worker` with the new build's jar");
    } else if (state.getPlanner().isCheckRunning(change)) {
      blockers.add(
          Blocker.Kind.OLD_RECORDS,
          "the check of the stored records has not finished",
          "wait for the check; if it has no worker, run `phasegate worker` with the new build's jar");
    }
    addConverterBlocker();
    addOldBuildBlockers();
  }

  private void addOldBuildBlockers() {
    MemberRegistry members = state.getMembers();
    int version = change.getTargetVersion();
    boolean isSqlTable = state.getSteps().isSqlTable(format);
    String problem =
        (isSqlTable ? "uses columns older than version=" : "has no codec for version=") + version;
    Predicate<ServiceBuild> lacksCodec = build -> Builds.lacksCodec(build, format, version);
    String deployAction =
        (isSqlTable ? "deploy a build with version=" : "deploy a build with a codec for version=")
            + version;
    blockers.addMembers(
        members.getRunningBuilds().stream()
            .filter(lacksCodec)
            .flatMap(build -> members.listMembers(build).stream())
            .toList(),
        Blocker.Kind.MISSING_CODEC,
        "the running build " + problem,
        deployAction);
    members.getRememberedBuilds().stream()
        .filter(lacksCodec)
        .forEach(
            build ->
                blockers.add(
                    Blockers.createBlocker(
                            Blocker.Kind.REMEMBERED_BUILD,
                            "the last or recorded build of the service " + problem,
                            deployAction
                                + " and record it, or run `phasegate retire "
                                + build.getService()
                                + "`")
                        .setService(build.getService())
                        .setBuild(build.getBuild())));
    addReaderBlockers();
    if (state.getPlanner().findTargetLayout(change).isEmpty()
        && members.streamBuilds().noneMatch(lacksCodec)) {
      blockers.add(
          Blocker.Kind.MISSING_CODEC, "no build has a codec for version=" + version, deployAction);
    }
  }

  private void addReaderBlockers() {
    for (ServiceBuild reader : state.getMembers().getReaders().listOldReaders(change)) {
      blockers.add(
          Blockers.createBlocker(
                  Blocker.Kind.REMEMBERED_BUILD,
                  "the recorded reader does not read version=" + change.getTargetVersion(),
                  "upgrade it and run `phasegate record-reader --service %1$s` with that version, or run `phasegate retire %1$s`"
                      .formatted(reader.getService()))
              .setService(reader.getService())
              .setBuild(reader.getBuild()));
    }
  }

  private void addQuarantine(long recordCount) {
    if (recordCount > 0) {
      blockers.add(
          Blocker.Kind.QUARANTINE,
          "recordCount=" + recordCount + " could not be converted",
          "run `phasegate quarantine list " + format + "`, then repair, retry or discard them");
    }
  }

  private void addRevertWindow() {
    RevertWindow window = change.getRevertWindow();
    long remainingMillis = window.getDurationMillis() - window.getElapsedMillis();
    if (remainingMillis > 0) {
      String remaining =
          Duration.ofSeconds((remainingMillis - 1) / 1000 + 1)
              .toString()
              .substring("PT".length())
              .toLowerCase(Locale.ROOT);
      blockers.add(
          Blocker.Kind.REVERT_WINDOW,
          window.getRunning()
              ? "the revert window ends in about " + remaining
              : "the revert window of " + remaining + " starts when the last old build is gone",
          "wait, or run " + formatCommand("promote"));
    }
  }

  private void addConverterBlocker() {
    List<ServiceBuild> builds =
        ConverterRules.findDisagreeingBuilds(
            state.getSteps().getCommittedState(), state.getMembers(), change);
    if (!builds.isEmpty()) {
      blockers.add(
          Blocker.Kind.CONVERTERS,
          builds.stream()
                  .map(
                      build ->
                          "build=%s of service=%s".formatted(build.getBuild(), build.getService()))
                  .collect(Collectors.joining(" and "))
              + " have different converters to version="
              + change.getTargetVersion(),
          "deploy the same converters to every service");
    }
  }

  private void addSwitchBlockers() {
    addHold(Hold.BEFORE_SWITCH, "promote");
    if (!state.getSteps().isSqlTable(format)) {
      addReaderBlockers();
    }
    addConverterBlocker();
    if (state.getSteps().getFormatState(format).getWriteVersion() != change.getFromVersion()) {
      blockers.add(
          Blocker.Kind.EARLIER_CHANGE,
          "writers must switch to version=" + change.getFromVersion() + " first",
          "promote the earlier change");
    }
  }

  private void addBackfillBlockers(Predicate<Integer> isObsoleteVersion) {
    addHold(Hold.BEFORE_BACKFILL, "promote");
    long quarantinedCount = status.getBackfill().getQuarantinedRecordCount();
    addQuarantine(quarantinedCount);
    long remainingCount =
        status.getRecordCountsMap().entrySet().stream()
                .filter(entry -> isObsoleteVersion.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum()
            - (change.getPhase() == Phase.MIGRATING
                ? status.getBackfill().getStagedRecordCount()
                : 0);
    if (remainingCount > quarantinedCount) {
      blockers.add(
          Blocker.Kind.OLD_RECORDS,
          "recordCount=" + remainingCount + " remain to be converted",
          status.getBackfill().getWorkerCount() > 0
                  || !change.getPauseReason().isEmpty()
                  || (change.getPhase() == Phase.MIGRATING
                      && change.getHoldsList().contains(Hold.BEFORE_BACKFILL))
              ? "wait for the backfill"
              : "check that a process runs the backfill worker");
    } else if (quarantinedCount == 0) {
      blockers.add(
          Blocker.Kind.SHARD,
          "not every shard has reported a count of zero",
          state.getMembers().getPausedNodeIds().isEmpty()
              ? "wait, or restore the quorum of any unavailable shard"
              : "resume nodes=%s; if a cache node among them has ended, restart it or run `phasegate evict --instance NODE_ID`"
                  .formatted(state.getMembers().getPausedNodeIds()));
    }
  }

  private void addContractBlockers(long nowMillis) {
    // `contract` would also end the delay and the window, and approve the earlier changes.
    boolean hasOtherRestriction =
        change.getContractDelayMillis() > 0
            || (state.getSteps().isSqlTable(format)
                && change.getRevertWindow().getDurationMillis() > 0)
            || state.getSteps().getFormatState(format).getLiveVersions(0)
                != change.getFromVersion();
    addHold(
        Hold.BEFORE_CONTRACT, hasOtherRestriction ? "promote --hold before-contract" : "contract");
    if (state.getSteps().isSqlTable(format)) {
      addRevertWindow();
      addOldBuildBlockers();
    }
    long remainingMillis = state.getContractDelays().getRemainingMillis(change, nowMillis);
    if (remainingMillis > 0) {
      blockers.add(
          Blocker.Kind.CONTRACT_DELAY,
          "the contract delay has remainingMillis=" + remainingMillis,
          "wait, or run " + formatCommand("contract"));
    }
    int oldestVersion = state.getSteps().getFormatState(format).getLiveVersions(0);
    if (oldestVersion != change.getFromVersion()) {
      blockers.add(
          Blocker.Kind.EARLIER_CHANGE,
          "version=" + oldestVersion + " must be contracted first",
          "finish the earlier change");
    } else if (state.getSteps().getFormatState(format).getSealed()) {
      addBackfillBlockers(version -> version == oldestVersion);
    }
  }

  private void addHold(Hold hold, String command) {
    if (change.getHoldsList().contains(hold)) {
      blockers.add(Blocker.Kind.HOLD, "hold=" + hold, "run " + formatCommand(command));
    }
  }

  /** Names the version, because another change can be unfinished by the time the command runs. */
  private String formatCommand(String command) {
    return "`phasegate %s %s --to %d`".formatted(command, format, change.getTargetVersion());
  }
}
