package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.state.AdminResults.createChanged;
import static io.phasegate.internal.coordinator.state.AdminResults.createRefusal;
import static io.phasegate.internal.coordinator.state.AdminResults.createUnchanged;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.protocol.RevertWindow;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The operator commands that act on changes. A command that throws has changed nothing. */
final class ChangeCommands {
  private static final int MAX_CHAIN_LENGTH = 128;

  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final ChangeRegistry changes;
  private final FleetStepTransitions transitions;
  private final SqlTableChanges sqlTables;

  ChangeCommands(
      LogEncoding encoding,
      FleetStepProgress steps,
      MemberRegistry members,
      ChangeRegistry changes,
      FleetStepTransitions transitions) {
    this.encoding = encoding;
    this.steps = steps;
    this.members = members;
    this.changes = changes;
    this.transitions = transitions;
    sqlTables = new SqlTableChanges(steps, members, changes);
  }

  AdminResult.Builder startChange(StartChange command, long timeMillis) {
    String format = command.getFormat();
    int fromVersion = steps.getFormatState(format).getWriteVersion();
    int targetVersion =
        command.getTargetVersion() == 0
            ? findNewestBuiltVersion(format).orElse(fromVersion)
            : command.getTargetVersion();
    StartChange request = ChangeHolds.createRequest(command);
    for (Change change : changes.listChanges(format)) {
      if (isAdvancing(change) || change.getPhase() == Phase.STABLE) {
        if (change.getTargetVersion() == targetVersion) {
          return isAdvancing(change) && !encoding.isLegacy()
              ? restrictChanges(change, command)
              : describeUnchanged(change);
        }
        fromVersion = Math.max(fromVersion, change.getTargetVersion());
      }
    }
    if (targetVersion == fromVersion) {
      return createUnchanged("format=%s is already at version=%d".formatted(format, targetVersion));
    }
    if (targetVersion < fromVersion) {
      throw createRefusal(
          "targetVersion=%d of format=%s must be above version=%d; use rollback to return to a live version"
              .formatted(targetVersion, format, fromVersion));
    }
    checkChainLength(format, 1);
    List<Change> restrictedChanges =
        listAdvancingChanges(format).stream()
            .filter(change -> !encoding.isLegacy() && isAppliedAndPending(change))
            .map(change -> ChangeHolds.addRequest(change, command, steps.getFormatState(format)))
            .toList();
    if (steps.isSqlTable(format)) {
      sqlTables.startDeclaredChange(format, fromVersion, targetVersion);
    }
    restrictedChanges.forEach(changes::putChange);
    List<Hold> holds = request.getHoldsList();
    Change change =
        changes.addChange(
            Change.newBuilder()
                .setFormat(format)
                .setFromVersion(fromVersion)
                .setTargetVersion(targetVersion)
                .addAllHolds(holds)
                .setRequest(request)
                .setContractDelayMillis(command.getContractDelayMillis()),
            timeMillis);
    changes.pruneFinishedChanges(format);
    return createChanged(
            "started the change from version=%d to version=%d with holds=%s"
                .formatted(fromVersion, targetVersion, holds))
        .setChange(change);
  }

  /**
   * Also restricts the pending changes that {@code apply} started below {@code target}, because a
   * {@code start} before {@code apply} would have covered their versions.
   */
  private AdminResult.Builder restrictChanges(Change target, StartChange command) {
    FormatState format = steps.getFormatState(target.getFormat());
    List<Change> restricted =
        listAdvancingChanges(target.getFormat()).stream()
            .filter(
                change ->
                    change.equals(target)
                        || (change.getId() < target.getId() && isAppliedAndPending(change)))
            .map(change -> ChangeHolds.addRequest(change, command, format))
            .filter(change -> !change.equals(changes.getChange(change.getId())))
            .toList();
    restricted.forEach(changes::putChange);
    return restricted.isEmpty()
        ? describeUnchanged(target)
        : createChanged(
                restricted.stream()
                    .map(
                        change ->
                            "the change to version=%d now has holds=%s and contractDelayMillis=%d"
                                .formatted(
                                    change.getTargetVersion(),
                                    change.getHoldsList(),
                                    change.getContractDelayMillis()))
                    .collect(Collectors.joining("; ")))
            .setChange(changes.getChange(target.getId()));
  }

  private static boolean isAppliedAndPending(Change change) {
    return change.hasRevertWindow() && change.getPhase() == Phase.PENDING;
  }

  void checkChainLength(String format, int addedChangeCount) {
    Limits.checkSize(
        "unfinishedChangeCount",
        (long) changes.listUnfinishedChanges(format).size() + addedChangeCount,
        MAX_CHAIN_LENGTH);
  }

  AdminResult.Builder promoteChange(PromoteChange command) {
    String format = command.getFormat();
    int targetVersion = command.getTargetVersion();
    Function<Change, Change.Builder> release =
        change ->
            releaseHold(
                change,
                command.getHold() == Hold.HOLD_UNSPECIFIED
                    ? getReachedHold(change)
                    : command.getHold(),
                endsWindow(change, command.getHold()));
    if (targetVersion == 0) {
      checkUnambiguous(
          "promote",
          listAdvancingChanges(format).stream()
              .filter(change -> !release.apply(change).build().equals(change))
              .toList(),
          change -> {
            List<Hold> keptHolds = release.apply(change).getHoldsList();
            return change.getHoldsList().stream()
                .filter(hold -> !keptHolds.contains(hold))
                .toList();
          });
      return updateChanges(format, ChangeCommands::isAdvancing, "released a hold", release);
    }
    steps.checkFormat(format);
    Change change =
        changes.listChanges(format).stream()
            .filter(candidate -> candidate.getTargetVersion() == targetVersion)
            .reduce((earlier, later) -> later)
            .orElseThrow(
                () ->
                    createRefusal(
                        "format=%s has no change to version=%d".formatted(format, targetVersion)));
    Change released = isAdvancing(change) ? release.apply(change).build() : change;
    AdminResult.Builder result =
        released.equals(change)
            ? describeUnchanged(change)
            : createChanged("released a hold").setChange(changes.putChange(released));
    return result.setMessage(result.getMessage() + describeEarlierHolds(change));
  }

  /** Names the holds that {@code promoted} still waits for because earlier changes have them. */
  private String describeEarlierHolds(Change promoted) {
    return listAdvancingChanges(promoted.getFormat()).stream()
        .filter(change -> change.getId() < promoted.getId() && change.getHoldsCount() > 0)
        .map(
            change ->
                "; the change to version=%1$d keeps holds=%2$s until `phasegate promote %3$s --to %1$d --hold HOLD`"
                    .formatted(
                        change.getTargetVersion(), change.getHoldsList(), change.getFormat()))
        .collect(Collectors.joining());
  }

  /** Refuses a command without a version that would lift different restrictions. */
  private void checkUnambiguous(
      String commandName, List<Change> candidates, Function<Change, List<?>> getRestrictions) {
    if (candidates.stream().map(getRestrictions).distinct().count() > 1 && !encoding.isLegacy()) {
      String format = candidates.get(0).getFormat();
      throw createRefusal(
          "format=%s has changes to versions=%s that wait for different things; select one with `phasegate %s %s --to VERSION`"
              .formatted(
                  format,
                  candidates.stream().map(Change::getTargetVersion).toList(),
                  commandName,
                  format));
    }
  }

  private List<Change> listAdvancingChanges(String format) {
    return changes.listUnfinishedChanges(format).stream()
        .filter(ChangeCommands::isAdvancing)
        .toList();
  }

  AdminResult.Builder contractChange(ContractChange command) {
    if (command.getTargetVersion() == 0) {
      checkUnambiguous(
          "contract",
          listAdvancingChanges(command.getFormat()),
          change ->
              List.of(
                  change.getHoldsList().contains(Hold.BEFORE_CONTRACT),
                  change.getContractDelayMillis(),
                  change.hasRevertWindow()
                      && !change.getRevertWindow().getPromoted()
                      && steps.isSqlTable(change.getFormat())));
    }
    Predicate<Change> selector =
        change ->
            command.getTargetVersion() == 0
                || change.getTargetVersion() <= command.getTargetVersion();
    Change latestChange = getLatestChange(command.getFormat());
    boolean isSelected =
        changes.listUnfinishedChanges(command.getFormat()).stream()
            .anyMatch(selector.and(ChangeCommands::isAdvancing));
    if (!isSelected && selector.test(latestChange) && latestChange.getPhase() != Phase.STABLE) {
      throw createRefusal("cannot contract: " + describeUnchanged(latestChange).getMessage());
    }
    return updateChanges(
        command.getFormat(),
        selector.and(ChangeCommands::isAdvancing),
        "approved the contract",
        change -> {
          Change.Builder approved =
              releaseHold(change, Hold.BEFORE_CONTRACT, /* endsWindow= */ false)
                  .clearContractDelayMillis();
          return steps.isSqlTable(change.getFormat()) ? endWindow(approved) : approved;
        });
  }

  AdminResult.Builder pauseChange(PauseChange command) {
    String reason =
        command.getReason().isEmpty() ? "requested by an operator" : command.getReason();
    return updateChanges(
        command.getFormat(),
        change ->
            change.getPauseReason().isEmpty()
                || (change.getHaltCause() != HaltCause.NOT_HALTED
                    && command.getHaltCause() == HaltCause.NOT_HALTED),
        "paused: " + reason,
        change -> change.toBuilder().setPauseReason(reason).setHaltCause(command.getHaltCause()));
  }

  AdminResult.Builder resumeChange(ResumeChange command) {
    return updateChanges(
        command.getFormat(),
        change -> !command.getOnlyHalt() || change.getHaltCause() != HaltCause.NOT_HALTED,
        "resumed",
        change ->
            (command.getOnlyHalt() ? change.toBuilder() : acceptPauseReason(change))
                .clearPauseReason()
                .clearHaltCause());
  }

  /** An operator's own pause hides the pending reasons, so its end accepts none of them. */
  private static Change.Builder acceptPauseReason(Change change) {
    String reason = change.getPauseReason();
    return change.getPendingPauseReasonsList().contains(reason)
            && !change.getAcceptedPauseReasonsList().contains(reason)
        ? change.toBuilder().addAcceptedPauseReasons(reason)
        : change.toBuilder();
  }

  AdminResult.Builder throttleChange(ThrottleChange command) {
    long limit = command.getMaxRecordsPerSecond();
    return updateChanges(
        command.getFormat(),
        change -> true,
        "set maxRecordsPerSecond=%d and unthrottled=%b".formatted(limit, command.getUnthrottled()),
        change ->
            change.toBuilder()
                .setMaxRecordsPerSecond(limit)
                .setUnthrottled(command.getUnthrottled()));
  }

  AdminResult.Builder rollBackChange(RollbackChange command, long timeMillis) {
    String format = command.getFormat();
    Change latestChange = getLatestChange(format);
    if (command.getToVersion() == 0
        && !isAdvancing(latestChange)
        && latestChange.getPhase() != Phase.STABLE) {
      Optional<String> advice = describeRemainingChange(format);
      if (advice.isPresent()) {
        throw createRefusal(describeUnchanged(latestChange).getMessage() + advice.get());
      }
      return describeUnchanged(latestChange);
    }
    int toVersion =
        command.getToVersion() == 0 ? latestChange.getFromVersion() : command.getToVersion();
    FormatState formatState = steps.getFormatState(format);
    boolean onlyCancels =
        command.getToVersion() == 0
            ? !isExpanded(latestChange)
            : !encoding.isLegacy()
                && listAdvancingChanges(format).stream()
                    .anyMatch(
                        change -> change.getTargetVersion() == toVersion && !isExpanded(change));
    if (!onlyCancels && !formatState.getLiveVersionsList().contains(toVersion)) {
      throw createRefusal(
          "cannot roll format=%s back to version=%d, which is not in liveVersions=%s; a contract cannot be undone"
              .formatted(format, toVersion, formatState.getLiveVersionsList()));
    }
    if (!onlyCancels && formatState.getSealed() && toVersion == formatState.getLiveVersions(0)) {
      throw createRefusal(
          "cannot roll format=%s back to version=%d, whose contract has begun; a contract cannot be undone"
              .formatted(format, toVersion));
    }
    List<Change> selectedChanges =
        changes.listUnfinishedChanges(format).stream()
            .filter(change -> isAdvancing(change) && change.getTargetVersion() > toVersion)
            .toList();
    if (selectedChanges.isEmpty()) {
      return describeUnchanged(latestChange);
    }
    sqlTables.checkRollback(format, toVersion);
    Optional<Change> expandedChange = selectedChanges.stream().filter(this::isExpanded).findFirst();
    steps.cancelProposal();
    for (Change change : selectedChanges) {
      Phase phase = isExpanded(change) ? Phase.ROLLING_BACK : Phase.ROLLED_BACK;
      steps.abandonOperations(change);
      changes.putChange(
          change.toBuilder().clearHolds().clearPauseReason().clearHaltCause().build());
      changes.setPhase(change.getId(), phase, timeMillis);
    }
    // The step runs even if the write version stays: it raises the fence that the count needs,
    // which a verdict may be withholding from the forward step beneath it.
    int writeVersion = Math.min(toVersion, formatState.getWriteVersion());
    expandedChange.ifPresent(
        change ->
            transitions.commitRollbackOperation(
                Operations.createOperation(Operation.Kind.ROLLBACK_SWITCH, change, writeVersion),
                timeMillis));
    sqlTables.removeEndedChanges(format);
    return createChanged(
            "requested a rollback to version="
                + toVersion
                + describeRemainingChange(format).orElse(""))
        .setChange(changes.getChange(selectedChanges.get(selectedChanges.size() - 1).getId()));
  }

  /** Names the newest change that a rollback has left advancing. */
  private Optional<String> describeRemainingChange(String format) {
    return listAdvancingChanges(format).stream()
        .filter(change -> !encoding.isLegacy())
        .reduce((earlier, later) -> later)
        .map(
            change ->
                "; the change to version=%d continues unless you run `phasegate rollback %s --to %d`"
                    .formatted(change.getTargetVersion(), format, change.getFromVersion()));
  }

  private AdminResult.Builder updateChanges(
      String format,
      Predicate<Change> selector,
      String message,
      Function<Change, Change.Builder> update) {
    AdminResult.Builder result = describeUnchanged(getLatestChange(format));
    for (Change change : changes.listUnfinishedChanges(format)) {
      Change updatedChange = selector.test(change) ? update.apply(change).build() : change;
      if (!updatedChange.equals(change)) {
        result = createChanged(message).setChange(changes.putChange(updatedChange));
      }
    }
    return result;
  }

  private Change getLatestChange(String format) {
    FormatState formatState = steps.getFormatState(format);
    List<Change> history = changes.listChanges(format);
    if (history.isEmpty()) {
      throw createRefusal(
          "format=%s is at version=%d and has no change"
              .formatted(format, formatState.getWriteVersion()));
    }
    return history.get(history.size() - 1);
  }

  private OptionalInt findNewestBuiltVersion(String format) {
    return members
        .streamBuilds()
        .flatMap(build -> Builds.listLayouts(build, format).stream())
        .mapToInt(VersionLayout::getVersion)
        .max();
  }

  private boolean isExpanded(Change change) {
    return change.getPhase() != Phase.PENDING || steps.hasIncompleteOperation(change);
  }

  private static boolean isAdvancing(Change change) {
    return !ChangePhases.isFinished(change) && change.getPhase() != Phase.ROLLING_BACK;
  }

  private static Hold getReachedHold(Change change) {
    return switch (change.getPhase()) {
      case EXPANDED -> Hold.BEFORE_SWITCH;
      case MIGRATING -> Hold.BEFORE_BACKFILL;
      default -> Hold.BEFORE_EXPAND;
    };
  }

  /**
   * Returns whether a {@code promote} with {@code namedHold} ends the revert window. A hold that
   * {@code start} has added is released without the window, however often a command names it.
   */
  private boolean endsWindow(Change change, Hold namedHold) {
    boolean isNamed = namedHold != Hold.HOLD_UNSPECIFIED;
    if ((isNamed ? namedHold : getReachedHold(change)) != Hold.BEFORE_EXPAND) {
      return false;
    }
    return encoding.isLegacy()
        || (!change.getHoldsList().contains(Hold.BEFORE_EXPAND)
            && !(isNamed && change.getRequest().getHoldsList().contains(Hold.BEFORE_EXPAND))
            && (change.getPhase() == Phase.PENDING || steps.isSqlTable(change.getFormat())));
  }

  private Change.Builder endWindow(Change.Builder change) {
    RevertWindow window = change.getRevertWindow();
    if (encoding.isLegacy() || !change.hasRevertWindow()) {
      return change.clearRevertWindow();
    }
    return window.getPromoted()
        ? change
        : change.setRevertWindow(
            window.toBuilder()
                .setPromoted(true)
                .setRequestedDurationMillis(window.getDurationMillis())
                .clearDurationMillis());
  }

  private Change.Builder releaseHold(Change change, Hold hold, boolean endsWindow) {
    return (endsWindow ? endWindow(change.toBuilder()) : change.toBuilder())
        .clearHolds()
        .addAllHolds(change.getHoldsList().stream().filter(other -> other != hold).toList());
  }

  private static AdminResult.Builder describeUnchanged(Change change) {
    return createUnchanged(
            "the change of format=%s to version=%d is %s"
                .formatted(change.getFormat(), change.getTargetVersion(), change.getPhase()))
        .setChange(change);
  }
}
