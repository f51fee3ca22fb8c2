package io.phasegate.internal.coordinator.status;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.VersionLayout;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Answers whether a build can be deployed, or rolled back to, now. {@link SqlTableCheck} adds its
 * SQL tables.
 */
public final class DeploymentCheck {
  private DeploymentCheck() {}

  /** {@code hasUncheckedFailures} selects the formats whose failed records no worker can list. */
  public static CanDeployResponse checkBuild(
      CoordinatorState state,
      ServiceBuild build,
      Predicate<FormatCapability> hasUncheckedFailures) {
    CanDeployResponse.Builder response = CanDeployResponse.newBuilder();
    Optional<PhasegateException> versionRefusal =
        state.getAdmission().findClusterVersionRefusal(build);
    versionRefusal.ifPresent(
        refusal ->
            response.addBlockers(
                Blockers.createBlocker(
                        Blocker.Kind.CLUSTER_VERSION,
                        refusal.getFailure().getMessage(),
                        "build it with the cluster's release of the Phasegate library")
                    .setService(build.getService())
                    .setBuild(build.getBuild())));
    boolean temporary = versionRefusal.isEmpty();
    for (FormatCapability capability : build.getCapabilitiesList()) {
      if (capability.getSqlTable()) {
        continue;
      }
      String format = capability.getFormat();
      List<Change> unsupportedChanges =
          state.getChanges().listUnfinishedChanges(format).stream()
              .filter(change -> Builds.lacksCodec(build, format, change.getTargetVersion()))
              .toList();
      ServiceBuild formatBuild =
          build.toBuilder().clearCapabilities().addCapabilities(capability).build();
      Optional<PhasegateException> refusal =
          state
              .getAdmission()
              .findRefusal(formatBuild)
              .or(() -> state.getAdmission().findLeaderRefusal(formatBuild));
      int failureCount = state.getBackfill().countFailuresOfChain(capability);
      if (failureCount > 0) {
        temporary = false;
        response.addBlockers(
            Blockers.createBlocker(
                Blocker.Kind.QUARANTINE,
                "the build's converters fail on recordCount=%d of format=%s"
                    .formatted(failureCount, format),
                "run `phasegate quarantine list %s` and repair them, or correct the converter and raise its revision"
                    .formatted(format)));
      } else if (hasUncheckedFailures.test(capability)) {
        temporary = false;
        response.addBlockers(
            Blockers.createBlocker(
                Blocker.Kind.QUARANTINE,
                "conversions of format=%s have failed, and no backfill worker has the build's converters"
                    .formatted(format),
                "run `phasegate worker` with the build's jar, which lists the records that fail"));
      }
      if (refusal.isPresent()) {
        temporary &= willBeAdmitted(state, capability);
        boolean isConverterConflict =
            refusal.get().getCode() == ErrorCode.NOT_ADMITTED
                && FenceRules.findMissingCodec(
                        state.getSteps().getStateForBuild(List.of(capability)), List.of(capability))
                    .isEmpty();
        String nextAction =
            refusal.get().getCode() == ErrorCode.FINGERPRINT_MISMATCH
                ? "give the new layout a new version number"
                : isConverterConflict
                    ? "correct the converters, or follow the order that the refusal states"
                    : describeNextAction(state, capability);
        response.addBlockers(
            Blockers.createBlocker(
                    isConverterConflict ? Blocker.Kind.CONVERTERS : Blocker.Kind.MISSING_CODEC,
                    refusal.get().getFailure().getMessage(),
                    nextAction)
                .setService(build.getService())
                .setBuild(build.getBuild()));
      } else {
        unsupportedChanges.forEach(
            change ->
                response.addWarnings(
                    "the build holds back the change of format=%s to version=%d"
                        .formatted(format, change.getTargetVersion())));
      }
    }
    return response
        .setDeployable(response.getBlockersCount() == 0)
        .setTemporary(temporary && response.getBlockersCount() > 0)
        .build();
  }

  /**
   * Returns the checks of the build's converters that are in progress. Without a running process
   * that has those converters there is none, because the first canary must be deployable.
   */
  public static List<Blocker> listUnfinishedChecks(
      CoordinatorState state, ServiceBuild build, Predicate<FormatCapability> isInProgress) {
    Set<RecordPass> runningChecks =
        state.getMembers().getRunningBuilds().stream()
            .flatMap(running -> running.getCapabilitiesList().stream())
            .map(RecordPasses::createCheck)
            .collect(Collectors.toSet());
    return build.getCapabilitiesList().stream()
        .filter(capability -> runningChecks.contains(RecordPasses.createCheck(capability)))
        .filter(capability -> !isRolledOut(state, capability))
        .filter(isInProgress)
        .map(
            capability ->
                Blockers.createBlocker(
                        Blocker.Kind.OLD_RECORDS,
                        "the check of the stored records of format=%s has not finished"
                            .formatted(capability.getFormat()),
                        "wait for it; `phasegate status` shows its progress")
                    .build())
        .toList();
  }

  /** Once every build has the same converters, a hotfix or a revert exposes no further record. */
  private static boolean isRolledOut(CoordinatorState state, FormatCapability capability) {
    int newestVersion = capability.getVersions(capability.getVersionsCount() - 1).getVersion();
    return state.getChanges().listUnfinishedChanges(capability.getFormat()).stream()
        .anyMatch(
            change ->
                change.getTargetVersion() == newestVersion
                    && change.getRevertWindow().getRunning()
                    && !change.getRevertWindow().getConvertersDiffer());
  }

  /**
   * Returns whether the build lacks only versions that changes will remove with no further command.
   */
  private static boolean willBeAdmitted(CoordinatorState state, FormatCapability capability) {
    FormatState format =
        state
            .getSteps()
            .getCommittedState()
            .getFormatsOrDefault(capability.getFormat(), FormatState.getDefaultInstance());
    List<Integer> builtVersions =
        capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
    Set<Integer> finalVersions = new TreeSet<>(format.getLiveVersionsList());
    for (Change change : state.getChanges().listUnfinishedChanges(capability.getFormat())) {
      if (change.getPhase() == Phase.ROLLING_BACK) {
        finalVersions.remove(change.getTargetVersion());
      } else if (change.getHoldsCount() == 0
          && change.getPauseReason().isEmpty()
          && change.getTargetVersion() <= builtVersions.get(0)) {
        finalVersions.remove(change.getFromVersion());
        finalVersions.add(change.getTargetVersion());
      }
    }
    return !builtVersions.containsAll(format.getLiveVersionsList())
        && builtVersions.containsAll(finalVersions);
  }

  private static String describeNextAction(CoordinatorState state, FormatCapability capability) {
    String format = capability.getFormat();
    List<Integer> liveVersions =
        state
            .getSteps()
            .getStateForBuild(List.of(capability))
            .getFormatsOrThrow(format)
            .getLiveVersionsList();
    List<Integer> builtVersions =
        capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
    List<Integer> supportedPrefix =
        liveVersions.stream().takeWhile(builtVersions::contains).toList();
    if (!supportedPrefix.isEmpty()) {
      return "roll format=%s back to version=%d and wait until it is ROLLED_BACK"
          .formatted(format, Collections.max(supportedPrefix));
    }
    return builtVersions.stream()
        .filter(version -> version > liveVersions.get(0))
        .findFirst()
        .map(version -> "change format=%s to version=%d and contract it".formatted(format, version))
        .orElse(
            "add codecs for liveVersions=%s, because a contract cannot be undone"
                .formatted(liveVersions));
  }
}
