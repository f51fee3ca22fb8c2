package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.WindowProgress;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RevertWindow;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Applies builds, and keeps the revert windows of the changes that they start. */
final class Releases {
  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final ChangeRegistry changes;
  private final Admission admission;
  private final ChangeCommands commands;
  private final FleetStepPlanner planner;
  private final SqlTableChanges sqlTables;

  Releases(
      LogEncoding encoding,
      FleetStepProgress steps,
      MemberRegistry members,
      ChangeRegistry changes,
      Admission admission,
      ChangeCommands commands,
      FleetStepPlanner planner) {
    this.planner = planner;
    this.encoding = encoding;
    this.steps = steps;
    this.members = members;
    this.changes = changes;
    this.admission = admission;
    this.commands = commands;
    sqlTables = new SqlTableChanges(steps, members, changes);
  }

  AdminResult.Builder applyBuild(ApplyBuild command, long timeMillis) {
    ServiceBuild build = command.getBuild();
    build
        .getCapabilitiesList()
        .forEach(
            capability ->
                commands.checkChainLength(
                    capability.getFormat(), capability.getVersionsCount() - 1));
    for (FormatCapability capability : build.getCapabilitiesList()) {
      Optional<String> refusal = sqlTables.findStartRefusal(build, capability);
      if (refusal.isPresent()) {
        throw AdminResults.createRefusal(refusal.get());
      }
    }
    admission.registerBuild(build, timeMillis);
    List<ServiceBuild> replacedBuilds =
        members.getRememberedBuilds().stream()
            .filter(other -> other.getService().equals(build.getService()) && !other.equals(build))
            .toList();
    boolean changed = members.recordBuild(build);
    if (changed) {
      recordRevert(build);
      // While an old build runs, a deployment alone can have reverted the promoted build. Once the
      // window runs, updateWindows sees such a revert.
      changes.listChangesInRevertWindow().stream()
          .filter(change -> !change.getRevertWindow().getRunning())
          .filter(
              change ->
                  replacedBuilds.stream()
                      .anyMatch(
                          other ->
                              Builds.findLayout(
                                      other, change.getFormat(), change.getTargetVersion())
                                  .isPresent()))
          .forEach(change -> cancelPromotion(change.getId()));
    }
    Set<String> affectedFormats = new TreeSet<>();
    List<String> messages =
        new ArrayList<>(
            List.of(
                "recorded build=%s of service=%s".formatted(build.getBuild(), build.getService())));
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      List<Change> earlierChanges = changes.listUnfinishedChanges(format);
      for (VersionLayout layout : capability.getVersionsList()) {
        int version = layout.getVersion();
        if (capability.getSqlTable() && layout.hasColumnChange()) {
          sqlTables.replaceChange(format, layout.getColumnChange(), timeMillis);
        }
        if (version <= getNewestTargetVersion(format)) {
          if (extendWindow(format, version, command.getRevertWindowMillis())) {
            messages.add(
                "extended the revert window of format=%s to version=%d to durationMillis=%d"
                    .formatted(format, version, command.getRevertWindowMillis()));
            affectedFormats.add(format);
          }
          continue;
        }
        if (!capability.getSqlTable() && isRolledBack(format, version)) {
          // A change to a later version would run the converters of this one.
          messages.add(
              "format=%s stays rolled back until `phasegate start %s --to %d`"
                  .formatted(format, format, version));
          break;
        }
        Change change =
            commands
                .startChange(
                    StartChange.newBuilder()
                        .setFormat(format)
                        .setTargetVersion(version)
                        .setContractDelayMillis(0)
                        .build(),
                    timeMillis)
                .getChange();
        Change started =
            change.toBuilder()
                .setRevertWindow(
                    RevertWindow.newBuilder().setDurationMillis(command.getRevertWindowMillis()))
                .build();
        // A corrected declaration of a SQL table has superseded these changes.
        changes.putChange(
            earlierChanges.stream()
                .filter(
                    earlier ->
                        !encoding.isLegacy()
                            && earlier.getTargetVersion() == version
                            && earlier.getPhase() == Phase.PENDING)
                .reduce(started, ChangeHolds::inheritRestrictions));
        messages.add("started the change of format=%s to version=%d".formatted(format, version));
        affectedFormats.add(format);
      }
    }
    return AdminResults.createUnchanged(String.join("; ", messages))
        .setChanged(changed || !affectedFormats.isEmpty())
        .addAllAffectedFormats(affectedFormats);
  }

  /** Cancels the promotions of the versions that the newly recorded {@code build} lacks. */
  void recordRevert(ServiceBuild build) {
    changes.listChangesInRevertWindow().stream()
        .filter(change -> Builds.lacksCodec(build, change.getFormat(), change.getTargetVersion()))
        .forEach(change -> cancelPromotion(change.getId()));
  }

  private void cancelPromotion(long changeId) {
    Change change = changes.getChange(changeId);
    RevertWindow window = change.getRevertWindow();
    if (window.getPromoted()) {
      putWindow(
          change,
          window.toBuilder()
              .setDurationMillis(window.getRequestedDurationMillis())
              .clearRequestedDurationMillis()
              .clearPromoted());
    }
  }

  /** Gives a change the longest window that any service has asked for. */
  private boolean extendWindow(String format, int version, long durationMillis) {
    Optional<Change> change =
        changes.listChangesInRevertWindow().stream()
            .filter(
                candidate ->
                    !encoding.isLegacy()
                        && candidate.getFormat().equals(format)
                        && candidate.getTargetVersion() == version
                        && candidate.getRevertWindow().getDurationMillis() < durationMillis
                        && candidate.getRevertWindow().getRequestedDurationMillis()
                            < durationMillis)
            .findFirst();
    if (change.isEmpty()) {
      return false;
    }
    RevertWindow.Builder window = change.get().getRevertWindow().toBuilder();
    putWindow(
        change.get(),
        window.getPromoted()
            ? window.setRequestedDurationMillis(durationMillis)
            : window.setDurationMillis(durationMillis));
    return !window.getPromoted();
  }

  /** Returns, by change ID, the converters on which the builds agree during a window. */
  Map<Long, List<VersionLayout>> getAgreedConverters() {
    return changes.listChangesInRevertWindow().stream()
        .filter(
            change ->
                !encoding.isLegacy()
                    && ConverterRules.findDisagreeingBuilds(
                            steps.getCommittedState(), members, change)
                        .isEmpty())
        .collect(
            Collectors.toMap(
                Change::getId,
                change ->
                    ConverterRules.listCommonConverters(
                        steps.getCommittedState(), members, change)));
  }

  /**
   * Starts the window of each change whose last old build is gone, and resets it if one is back. It
   * also starts again when the last build with other converters is gone, because the switch refuses
   * that build too.
   *
   * @param earlierConverters the result of {@link #getAgreedConverters} before the command, which
   *     can have replaced one service's remembered build by another
   */
  void updateWindows(Map<Long, List<VersionLayout>> earlierConverters) {
    for (Change change : changes.listChangesInRevertWindow()) {
      RevertWindow window = change.getRevertWindow();
      boolean running = !members.hasOldService(change);
      boolean isChecked = running && !encoding.isLegacy() && !steps.isSqlTable(change.getFormat());
      boolean convertersDiffer =
          isChecked
              && !ConverterRules.findDisagreeingBuilds(steps.getCommittedState(), members, change)
                  .isEmpty();
      if (running != window.getRunning()) {
        putWindow(
            change,
            window.toBuilder()
                .setRunning(running)
                .clearElapsedMillis()
                .setStartCount(window.getStartCount() + (running ? 1 : 0)));
      }
      if (convertersDiffer != window.getConvertersDiffer()) {
        Change current = changes.getChange(change.getId());
        putWindow(
            current, current.getRevertWindow().toBuilder().setConvertersDiffer(convertersDiffer));
      }
      boolean hasNewConverters =
          ConverterRules.hasOtherConverters(
              steps.getCommittedState(),
              members,
              change,
              earlierConverters.getOrDefault(change.getId(), List.of()));
      if (hasNewConverters || (window.getRunning() && !running)) {
        cancelPromotion(change.getId());
      }
      if (!isChecked || convertersDiffer) {
        continue;
      }
      boolean hasReplacedConverters = window.getConvertersDiffer() || hasNewConverters;
      if (hasReplacedConverters) {
        Change current = changes.getChange(change.getId());
        putWindow(
            current,
            current.getRevertWindow().toBuilder()
                .clearElapsedMillis()
                .setStartCount(window.getStartCount() + 1));
      }
      // The builds that have just left can have written records that these converters fail on.
      if (hasReplacedConverters || !window.getRunning()) {
        planner.restartChecks(change);
      }
    }
  }

  /**
   * Checks the stored records again if one of {@code earlierHeardProcesses} has left without a
   * registration. Its build is unknown, and it can have written behind the scans.
   */
  void restartChecksAfterDeparture(List<MemberIdentity> earlierHeardProcesses) {
    if (!encoding.isLegacy()
        && earlierHeardProcesses.stream()
            .map(MemberIdentity::getSessionId)
            .anyMatch(
                sessionId ->
                    !members.getNonMembers().getHeardProcesses().containsKey(sessionId)
                        && members.findMember(sessionId).isEmpty())) {
      changes.listChangesInRevertWindow().stream()
          .filter(change -> !steps.isSqlTable(change.getFormat()))
          .forEach(planner::restartChecks);
    }
  }

  void recordProgress(WindowProgress progress) {
    for (Change change : changes.listChangesInRevertWindow()) {
      RevertWindow window = change.getRevertWindow();
      if (change.getId() == progress.getChangeId()
          && window.getRunning()
          && window.getStartCount() == progress.getStartCount()) {
        putWindow(
            change,
            window.toBuilder()
                .setElapsedMillis(
                    Math.max(window.getElapsedMillis(), progress.getElapsedMillis())));
      }
    }
  }

  private void putWindow(Change change, RevertWindow.Builder window) {
    changes.putChange(change.toBuilder().setRevertWindow(window).build());
  }

  private int getNewestTargetVersion(String format) {
    return changes.listUnfinishedChanges(format).stream()
        .filter(change -> change.getPhase() != Phase.ROLLING_BACK)
        .mapToInt(Change::getTargetVersion)
        .reduce(steps.getFormatState(format).getWriteVersion(), Math::max);
  }

  /**
   * Returns whether the change to {@code version} was rolled back, or none has been started since a
   * rollback. A rollback includes the newest change, which the registry always keeps.
   */
  private boolean isRolledBack(String format, int version) {
    List<Change> history = changes.listChanges(format);
    return history.stream()
        .filter(
            change ->
                change.getTargetVersion() == version
                    || (!encoding.isLegacy() && change.equals(history.get(history.size() - 1))))
        .anyMatch(
            change ->
                change.getPhase() == Phase.ROLLING_BACK
                    || change.getPhase() == Phase.ROLLED_BACK
                    // A recovered coordinator ends a change in this way if it missed the rollback.
                    || (!encoding.isLegacy()
                        && change.getPhase() == Phase.SUPERSEDED
                        && change.getTargetVersion() > steps.getNewestLiveVersion(format)));
  }
}
