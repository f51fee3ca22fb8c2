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
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Applies builds, and keeps the revert windows of the changes that they start. */
final class Releases {
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final ChangeRegistry changes;
  private final Admission admission;
  private final ChangeCommands commands;
  private final SqlTableChanges sqlTables;

  Releases(
      FleetStepProgress steps,
      MemberRegistry members,
      ChangeRegistry changes,
      Admission admission,
      ChangeCommands commands) {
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
    boolean changed = members.recordBuild(build);
    List<String> messages =
        new ArrayList<>(
            List.of(
                "recorded build=%s of service=%s".formatted(build.getBuild(), build.getService())));
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      for (VersionLayout layout : capability.getVersionsList()) {
        int version = layout.getVersion();
        if (capability.getSqlTable() && layout.hasColumnChange()) {
          sqlTables.replaceChange(format, layout.getColumnChange(), timeMillis);
        }
        if (version <= getNewestTargetVersion(format)) {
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
        changes.putChange(
            change.toBuilder()
                .setRevertWindow(
                    RevertWindow.newBuilder().setDurationMillis(command.getRevertWindowMillis()))
                .build());
        messages.add("started the change of format=%s to version=%d".formatted(format, version));
        changed = true;
      }
    }
    return AdminResults.createUnchanged(String.join("; ", messages)).setChanged(changed);
  }

  /**
   * Starts the window of each change whose last old build is gone, and resets it if one is back.
   */
  void updateWindows() {
    for (Change change : changes.listChangesInRevertWindow()) {
      RevertWindow window = change.getRevertWindow();
      boolean running =
          members
              .streamBuilds(change.getFormat())
              .noneMatch(
                  build -> Builds.lacksCodec(build, change.getFormat(), change.getTargetVersion()));
      if (running != window.getRunning()) {
        putWindow(
            change,
            window.toBuilder()
                .setRunning(running)
                .clearElapsedMillis()
                .setStartCount(window.getStartCount() + (running ? 1 : 0)));
      }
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

  private boolean isRolledBack(String format, int version) {
    return changes.listChanges(format).stream()
        .anyMatch(
            change ->
                change.getTargetVersion() == version
                    && (change.getPhase() == Phase.ROLLING_BACK
                        || change.getPhase() == Phase.ROLLED_BACK));
  }
}
