package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Adds the SQL tables of a build to the answer of {@link DeploymentCheck}.
 *
 * @param preparation returns what the preparation of a table's columns is doing
 */
public record SqlTableCheck(CoordinatorState state, Function<String, Blocker> preparation) {

  /** What removes a blocker, in ascending order of effort. */
  private enum Remedy {
    NONE,
    APPLY_IN_PROGRESS,
    APPLY,
    WAIT_BEFORE_APPLY,
    OPERATOR
  }

  public CanDeployResponse checkBuild(ServiceBuild build, CanDeployResponse formatsResponse) {
    CanDeployResponse.Builder response = formatsResponse.toBuilder();
    Set<Remedy> remedies = EnumSet.of(Remedy.NONE);
    if (!formatsResponse.getDeployable()) {
      remedies.add(formatsResponse.getTemporary() ? Remedy.WAIT_BEFORE_APPLY : Remedy.OPERATOR);
    }
    for (FormatCapability capability : build.getCapabilitiesList()) {
      if (capability.getSqlTable()) {
        remedies.add(checkTable(build, capability, response));
      }
    }
    Remedy remedy = Collections.max(remedies);
    return response
        .setDeployable(remedy == Remedy.NONE)
        .setTemporary(remedy == Remedy.WAIT_BEFORE_APPLY || remedy == Remedy.APPLY_IN_PROGRESS)
        .setNeedsApply(remedy == Remedy.APPLY || remedy == Remedy.APPLY_IN_PROGRESS)
        .build();
  }

  private Remedy checkTable(
      ServiceBuild build, FormatCapability capability, CanDeployResponse.Builder response) {
    String table = capability.getFormat();
    FleetState fleet = state.getSteps().getStateForBuild(List.of(capability));
    List<Change> changes = state.getChanges().listUnfinishedChanges(table);
    int version = SqlTableRules.getUsedVersion(capability);
    Optional<Blocker> refusal =
        SqlTableRules.findConflict(fleet, capability)
            .map(
                reason ->
                    Blockers.createBlocker(
                            Blocker.Kind.CONVERTERS,
                            reason,
                            "declare the applied changes and add a version, or roll back the change that differs")
                        .build())
            .or(
                () ->
                    state
                        .getSqlTables()
                        .findStartRefusal(build, capability)
                        .map(
                            reason ->
                                Blockers.createBlocker(
                                        Blocker.Kind.EARLIER_CHANGE,
                                        reason,
                                        "then run `phasegate apply` again")
                                    .build()));
    if (refusal.isPresent()) {
      response.addBlockers(refusal.get());
      return state.getChanges().isRollingBack(table) ? Remedy.WAIT_BEFORE_APPLY : Remedy.OPERATOR;
    }
    Optional<String> unreadyVersion = SqlTableRules.findUnreadyVersion(fleet, capability);
    if (unreadyVersion.isEmpty()) {
      if (changes.stream().anyMatch(change -> change.getTargetVersion() > version)) {
        response.addWarnings(
            "the build holds back the contract of version=%d of table=%s"
                .formatted(version, table));
      }
      return Remedy.NONE;
    }
    FormatState format = fleet.getFormatsOrDefault(table, FormatState.getDefaultInstance());
    if (capability.getVersionsList().stream()
        .anyMatch(
            layout ->
                layout.hasColumnChange()
                    && layout.getVersion() > format.getWriteVersion()
                    && !SqlTableRules.isStarted(format, layout.getColumnChange()))) {
      response.addBlockers(
          Blockers.createBlocker(
              Blocker.Kind.COLUMNS, unreadyVersion.get(), "run `phasegate apply`"));
      return Remedy.APPLY;
    }
    Blocker blocker =
        changes.stream()
            .filter(change -> change.getTargetVersion() <= version)
            .flatMap(change -> findStop(change).stream())
            .findFirst()
            .orElseGet(() -> preparation.apply(table));
    response.addBlockers(blocker);
    return switch (blocker.getKind()) {
      case COLUMNS -> Remedy.APPLY_IN_PROGRESS;
      case COLUMN_FAILURE -> Remedy.APPLY;
      default -> Remedy.OPERATOR;
    };
  }

  private static Optional<Blocker> findStop(Change change) {
    String nextAction = "see `phasegate status " + change.getFormat() + "`";
    if (ChangePhases.isFullyPaused(change)) {
      return Optional.of(
          Blockers.createBlocker(
                  Blocker.Kind.PAUSED, "paused: " + change.getPauseReason(), nextAction)
              .build());
    }
    return change.getHoldsList().stream()
        .filter(hold -> hold != Hold.BEFORE_CONTRACT)
        .map(hold -> Blockers.createBlocker(Blocker.Kind.HOLD, "hold=" + hold, nextAction).build())
        .findFirst();
  }
}
