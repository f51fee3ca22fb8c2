package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides which converters may run together. Before a switch, every stored value was written by an
 * application, so builds may differ. The switch pins the converters, because only they can convert
 * the values that they derived back to the original ones.
 */
public final class ConverterRules {
  private ConverterRules() {}

  /** Returns two builds that differ in a converter through which {@code change} passes, or none. */
  public static List<ServiceBuild> findDisagreeingBuilds(
      FleetState state, MemberRegistry members, Change change) {
    for (Map<ConverterIdentity, ServiceBuild> builds :
        groupIdentities(state, members, change).values()) {
      for (Map.Entry<ConverterIdentity, ServiceBuild> first : builds.entrySet()) {
        for (Map.Entry<ConverterIdentity, ServiceBuild> second : builds.entrySet()) {
          if (!BuildCompatibility.areEquivalent(first.getKey(), second.getKey())) {
            return List.of(first.getValue(), second.getValue());
          }
        }
      }
    }
    return List.of();
  }

  /** Returns the converters that a switch would pin now. Requires that the builds agree. */
  static List<VersionLayout> listCommonConverters(
      FleetState state, MemberRegistry members, Change change) {
    return groupIdentities(state, members, change).entrySet().stream()
        .map(
            entry ->
                VersionLayout.newBuilder()
                    .setVersion(entry.getKey())
                    .setConverter(
                        entry.getValue().keySet().stream()
                            .reduce(BuildCompatibility::mergeIdentities)
                            .orElseThrow())
                    .build())
        .toList();
  }

  /** Returns whether a build converts to a version of {@code layouts} in another way. */
  static boolean hasOtherConverters(
      FleetState state, MemberRegistry members, Change change, List<VersionLayout> layouts) {
    Map<Integer, Map<ConverterIdentity, ServiceBuild>> groups =
        groupIdentities(state, members, change);
    return layouts.stream()
        .anyMatch(
            layout ->
                groups.getOrDefault(layout.getVersion(), Map.of()).keySet().stream()
                    .anyMatch(
                        identity ->
                            !BuildCompatibility.areEquivalent(identity, layout.getConverter())));
  }

  /**
   * Returns why {@code build} cannot run, if its round trips differ from those of every known
   * build. A pin from before {@link ClusterVersion#CONVERTER_EVIDENCE} lacks them, so only the
   * leader can make this check, before it logs a command.
   */
  static Optional<String> findRoundTripConflict(
      FleetState state, MemberRegistry members, ServiceBuild build) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      FormatState formatState = state.getFormatsOrDefault(format, FormatState.getDefaultInstance());
      for (VersionLayout offered : capability.getVersionsList()) {
        Optional<VersionLayout> pinned =
            BuildCompatibility.findRegisteredVersion(formatState, offered.getVersion())
                .filter(VersionLayout::hasConverter)
                .filter(layout -> layout.getConverter().getRoundTripDigestsCount() == 0);
        if (pinned.isPresent() && differsFromKnownBuilds(members, format, offered)) {
          return Optional.of(BuildCompatibility.describeOtherConverters(format, pinned.get()));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean differsFromKnownBuilds(
      MemberRegistry members, String format, VersionLayout offered) {
    ConverterIdentity identity = BuildCompatibility.getFullIdentity(offered);
    List<ConverterIdentity> known =
        members
            .streamBuilds(format)
            .flatMap(build -> Builds.findLayout(build, format, offered.getVersion()).stream())
            .filter(layout -> layout.getRoundTripDigestsCount() > 0)
            .map(BuildCompatibility::getFullIdentity)
            .toList();
    return offered.hasConverter()
        && !known.isEmpty()
        && known.stream().noneMatch(other -> BuildCompatibility.areEquivalent(other, identity));
  }

  /** Returns whether no sample shows what a converter of the staged copy of {@code format} does. */
  static boolean isStagedWithoutEvidence(FleetState state, String format) {
    return ClusterVersion.CONVERTER_EVIDENCE.isActive(state)
        && StagingRules.findPinnedTarget(state.getFormatsOrThrow(format)).stream()
            .flatMap(target -> target.getConvertersList().stream())
            .anyMatch(layout -> !BuildCompatibility.hasUpResult(layout.getConverter()));
  }

  private static ConverterIdentity getIdentity(FleetState state, VersionLayout layout) {
    return ClusterVersion.CONVERTER_EVIDENCE.isActive(state)
        ? BuildCompatibility.getFullIdentity(layout)
        : layout.getConverter();
  }

  /** Returns why {@code build} would miss fields that another build keeps in another residual. */
  static Optional<String> findChainConflict(
      ServiceBuild build,
      FleetState state,
      MemberRegistry members,
      VersionRegistry versions,
      LogEncoding encoding) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      if (capability.getIdentityScheme() == 0 || !state.containsFormats(format)) {
        continue;
      }
      int oldestVersion = state.getFormatsOrThrow(format).getLiveVersions(0);
      List<Integer> chain = listChain(build, format, oldestVersion);
      for (ServiceBuild running : members.getRunningBuilds()) {
        List<Integer> other = listChain(running, format, oldestVersion);
        // A shard can have admitted a process of an abandoned chain, which is refused in its turn.
        if (areDiverging(chain, other)
            && (isAbandoned(state.getFormatsOrThrow(format), chain)
                || !isAbandoned(state.getFormatsOrThrow(format), other))) {
          return Optional.of(
              "this build converts format=%s through versions=%s, and the running build=%s of service=%s through versions=%s, so each would miss the other's fields; use the same chain, or stop that build first"
                  .formatted(format, chain, running.getBuild(), running.getService(), other));
        }
      }
      for (int index = 1; index < chain.size(); index++) {
        int predecessor =
            versions
                .findRecord(format, chain.get(index))
                .map(record -> record.getLayout().getPredecessorVersion())
                .orElse(0);
        if (predecessor > chain.get(index - 1)) {
          return Optional.of(
              "an earlier build converted format=%s to version=%d through version=%d, whose residuals hold its fields; add that version to versions=%s"
                  .formatted(format, chain.get(index), predecessor, chain));
        }
        if (predecessor != 0 && predecessor < chain.get(index - 1) && !encoding.isLegacy()) {
          return Optional.of(
              "an earlier build converted format=%s to version=%d directly from version=%d, and its residuals do not fit a conversion from version=%d; skip that version too"
                  .formatted(format, chain.get(index), predecessor, chain.get(index - 1)));
        }
      }
      Optional<String> conflict =
          encoding.isLegacy()
              ? Optional.empty()
              : findConflictOfNewChain(build, format, state.getFormatsOrThrow(format), members);
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    return Optional.empty();
  }

  /** A chain that is in use stays admitted, whatever was recorded or abandoned before. */
  private static Optional<String> findConflictOfNewChain(
      ServiceBuild build, String format, FormatState state, MemberRegistry members) {
    int oldestVersion = state.getLiveVersions(0);
    List<Integer> chain = listChain(build, format, oldestVersion);
    boolean isAbandoned = isAbandoned(state, chain);
    boolean hasNewVersion =
        chain.stream()
            .anyMatch(
                version -> BuildCompatibility.findRegisteredVersion(state, version).isEmpty());
    if (isAbandoned && hasNewVersion) {
      return Optional.of(
          "this build extends versions=%s of format=%s, whose fields a later build with another chain may have replaced in its own residuals; extend the chain of that build, or first revert to a build without the new version"
              .formatted(chain, format));
    }
    if (!isAbandoned && !hasNewVersion) {
      return Optional.empty();
    }
    return members
        .streamStoppedRecordedBuilds()
        .filter(recorded -> !recorded.getService().equals(build.getService()))
        .filter(recorded -> !isAbandoned(state, listChain(recorded, format, oldestVersion)))
        .filter(
            recorded ->
                areDivergingFromFirstVersion(chain, listChain(recorded, format, oldestVersion)))
        .findFirst()
        .map(
            recorded ->
                "this build converts format=%s through versions=%s, and the recorded build=%s of the stopped service=%s through versions=%s, so that service could not start; use the same chain, or first run `phasegate record-build` with that service's next build, or `phasegate retire %s`"
                    .formatted(
                        format,
                        chain,
                        recorded.getBuild(),
                        recorded.getService(),
                        listChain(recorded, format, oldestVersion),
                        recorded.getService()));
  }

  /** A build that is recorded for a later deployment may lack the oldest live versions. */
  private static boolean areDivergingFromFirstVersion(List<Integer> chain, List<Integer> recorded) {
    return !recorded.isEmpty()
        && areDiverging(
            chain.stream().filter(version -> version >= recorded.get(0)).toList(), recorded);
  }

  private static boolean areDiverging(List<Integer> first, List<Integer> second) {
    int sharedLength = Math.min(first.size(), second.size());
    return !first.subList(0, sharedLength).equals(second.subList(0, sharedLength));
  }

  /**
   * Returns {@code state} with the fingerprints of the versions of {@code capability}, which must
   * be reserved and compatible. A version that release 0.1 switched to gets this build's
   * converters.
   */
  static FormatState registerVersions(
      FleetState fleet,
      FormatState state,
      FormatCapability capability,
      VersionRegistry versions,
      boolean isRollingBack) {
    Map<Integer, VersionLayout> registered = new TreeMap<>();
    state
        .getRegisteredVersionsList()
        .forEach(layout -> registered.put(layout.getVersion(), layout));
    int oldestVersion = state.getLiveVersions(0);
    int newestWrittenVersion =
        isRollingBack ? Collections.max(state.getLiveVersionsList()) : state.getWriteVersion();
    for (VersionLayout offered : capability.getVersionsList()) {
      int version = offered.getVersion();
      if (version < oldestVersion) {
        continue;
      }
      VersionLayout reserved = versions.getRecord(capability.getFormat(), version).getLayout();
      VersionLayout.Builder entry =
          registered.getOrDefault(version, VersionLayout.getDefaultInstance()).toBuilder()
              .setVersion(version)
              .setFingerprint(reserved.getFingerprint())
              .setExtendedFingerprint(reserved.getExtendedFingerprint())
              .setRefinedFingerprint(reserved.getRefinedFingerprint())
              .setPredecessorVersion(reserved.getPredecessorVersion());
      if (entry.hasConverter()) {
        entry.setConverter(
            BuildCompatibility.mergeIdentities(entry.getConverter(), getIdentity(fleet, offered)));
      } else if (!registered.containsKey(version)
          && version > oldestVersion
          && version <= newestWrittenVersion) {
        entry.setConverter(getIdentity(fleet, offered));
      }
      registered.put(version, entry.build());
    }
    return state.toBuilder()
        .clearRegisteredVersions()
        .addAllRegisteredVersions(registered.values())
        .build();
  }

  /**
   * Marks the versions that diverge from the chain of {@code capability}, which is now the one in
   * use. A shard leaves the builds with such a version to the coordinator.
   */
  static FormatState markAbandonedVersions(FormatState state, FormatCapability capability) {
    List<Integer> chain =
        capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
    int newestVersion = Collections.max(chain);
    FormatState.Builder marked = state.toBuilder();
    for (VersionLayout.Builder layout : marked.getRegisteredVersionsBuilderList()) {
      int ancestor = layout.getVersion();
      while (ancestor > newestVersion) {
        ancestor =
            BuildCompatibility.findRegisteredVersion(state, ancestor)
                .map(VersionLayout::getPredecessorVersion)
                .orElse(0);
      }
      if (chain.contains(layout.getVersion())) {
        layout.clearAbandoned();
      } else if (ancestor != newestVersion && ancestor != 0) {
        layout.setAbandoned(true);
      }
    }
    return marked.build();
  }

  private static boolean isAbandoned(FormatState state, List<Integer> chain) {
    return state.getRegisteredVersionsList().stream()
        .anyMatch(layout -> layout.getAbandoned() && chain.contains(layout.getVersion()));
  }

  /**
   * Pins or releases converters in {@code state}, whose versions already reflect {@code operation}.
   */
  static void updatePins(FormatState.Builder state, Operation operation) {
    List<VersionLayout> layouts = List.copyOf(state.getRegisteredVersionsList());
    state.clearRegisteredVersions();
    int oldestVersion = state.getLiveVersions(0);
    int newestVersion = Collections.max(state.getLiveVersionsList());
    for (VersionLayout layout : layouts) {
      VersionLayout.Builder entry = layout.toBuilder();
      if (layout.getVersion() == oldestVersion || layout.getVersion() > newestVersion) {
        entry.clearConverter();
      }
      operation.getConvertersList().stream()
          .filter(pinned -> pinned.getVersion() == layout.getVersion())
          .forEach(pinned -> entry.setConverter(pinned.getConverter()));
      if (layout.getVersion() >= oldestVersion) {
        state.addRegisteredVersions(entry);
      }
    }
  }

  private static List<Integer> listChain(ServiceBuild build, String format, int oldestVersion) {
    return Builds.listLayouts(build, format).stream()
        .map(VersionLayout::getVersion)
        .filter(version -> version >= oldestVersion)
        .toList();
  }

  /**
   * Returns, for the target version and each version that {@code change} skips, one build with each
   * identity. A skipped version is never live, but records are converted through it.
   */
  private static Map<Integer, Map<ConverterIdentity, ServiceBuild>> groupIdentities(
      FleetState state, MemberRegistry members, Change change) {
    Map<Integer, Map<ConverterIdentity, ServiceBuild>> groups = new TreeMap<>();
    for (ServiceBuild build : members.streamBuilds(change.getFormat()).toList()) {
      for (VersionLayout layout : Builds.listLayouts(build, change.getFormat())) {
        if (layout.hasConverter()
            && layout.getVersion() > change.getFromVersion()
            && layout.getVersion() <= change.getTargetVersion()) {
          groups
              .computeIfAbsent(layout.getVersion(), version -> new LinkedHashMap<>())
              .putIfAbsent(getIdentity(state, layout), build);
        }
      }
    }
    return groups;
  }
}
