package io.phasegate.internal.spi;

import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides which staged copy a format may have, for shards, workers and the coordinator alike. */
public final class StagingRules {
  private StagingRules() {}

  /**
   * Returns the conversion from {@code sourceVersion} to {@code targetVersion}, or empty if {@code
   * layouts} lack one of its converters.
   */
  public static Optional<StagingTarget> findTarget(
      int sourceVersion, int targetVersion, List<VersionLayout> layouts) {
    StagingTarget.Builder target = StagingTarget.newBuilder().setSourceVersion(sourceVersion);
    int version = targetVersion;
    for (int index = layouts.size() - 1; index >= 0 && version > sourceVersion; index--) {
      VersionLayout layout = layouts.get(index);
      if (layout.getVersion() == version && layout.hasConverter()) {
        target.addConverters(
            0, VersionLayout.newBuilder().setVersion(version).setConverter(layout.getConverter()));
        version = layout.getConverter().getSourceVersion();
      }
    }
    return version == sourceVersion && target.getConvertersCount() > 0
        ? Optional.of(target.build())
        : Optional.empty();
  }

  /**
   * Returns the conversion from the oldest live version to the write version, if no live version
   * lies between them. Only then does one contract make all its residuals unnecessary.
   */
  public static Optional<StagingTarget> findPinnedTarget(FormatState state) {
    return state.getLiveVersionsList().indexOf(state.getWriteVersion()) == 1
        ? findTarget(
            state.getLiveVersions(0), state.getWriteVersion(), state.getRegisteredVersionsList())
        : Optional.empty();
  }

  /** Returns whether writers use the oldest live version, so that no converter is binding yet. */
  public static boolean isBeforeSwitch(FormatState state) {
    return state.getLiveVersionsList().indexOf(state.getWriteVersion()) == 0;
  }

  /** Returns whether a staged copy of {@code target} may exist in {@code state}. */
  public static boolean isPermitted(StagingTarget target, FormatState state) {
    return isBeforeSwitch(state)
        ? target.getSourceVersion() == state.getWriteVersion() && target.getConvertersCount() > 0
        : findPinnedTarget(state).filter(pinned -> areEquivalent(pinned, target)).isPresent();
  }

  /** Returns the conversion of a build's {@code layouts} that is equivalent to {@code target}. */
  public static Optional<StagingTarget> findEquivalentTarget(
      StagingTarget target, List<VersionLayout> layouts) {
    return findTarget(target.getSourceVersion(), getTargetVersion(target), layouts)
        .filter(own -> areEquivalent(own, target));
  }

  public static boolean areEquivalent(StagingTarget first, StagingTarget second) {
    return first.getSourceVersion() == second.getSourceVersion()
        && first.getConvertersCount() == second.getConvertersCount()
        && IntStream.range(0, first.getConvertersCount())
            .allMatch(
                index -> areEquivalent(first.getConverters(index), second.getConverters(index)));
  }

  /**
   * Returns whether a copy of {@code staged} satisfies {@code requested}. Before the switch a
   * release may correct a converter in a way that the samples do not show, so the builds that
   * staged it must still exist.
   */
  public static boolean isCurrent(
      StagingTarget staged, StagingTarget requested, FormatState state) {
    return areEquivalent(staged, requested)
        && (!isBeforeSwitch(state)
            || requested.getBuildsList().containsAll(staged.getBuildsList()));
  }

  /**
   * Returns whether {@code state} seals a format without a build that has staged records of {@code
   * staged}, and no sample shows that the remaining builds convert as that one did.
   */
  public static boolean isOutdatedAtSeal(StagingTarget staged, FormatState state) {
    return state.getSealingBuildsCount() > 0
        && !state.getSealingBuildsList().containsAll(staged.getBuildsList());
  }

  public static String formatBuild(String service, String build) {
    return service + "/" + build;
  }

  /** Returns the target that has the sample results and the builds of two equivalent targets. */
  public static StagingTarget mergeTargets(StagingTarget first, StagingTarget second) {
    StagingTarget.Builder merged = first.toBuilder();
    second.getBuildsList().stream()
        .filter(build -> !first.getBuildsList().contains(build))
        .forEach(merged::addBuilds);
    for (int index = 0; index < first.getConvertersCount(); index++) {
      merged
          .getConvertersBuilder(index)
          .setConverter(
              BuildCompatibility.mergeIdentities(
                  first.getConverters(index).getConverter(),
                  second.getConverters(index).getConverter()));
    }
    return merged.build();
  }

  public static int getTargetVersion(StagingTarget target) {
    return target.getConverters(target.getConvertersCount() - 1).getVersion();
  }

  private static boolean areEquivalent(VersionLayout first, VersionLayout second) {
    return first.getVersion() == second.getVersion()
        && BuildCompatibility.areEquivalent(first.getConverter(), second.getConverter());
  }
}
