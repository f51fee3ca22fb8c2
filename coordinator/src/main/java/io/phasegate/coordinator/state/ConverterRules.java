package io.phasegate.coordinator.state;

import io.phasegate.coordinator.log.Operation;
import io.phasegate.core.store.BuildCompatibility;
import io.phasegate.protocol.Change;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ServiceBuild;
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

  /**
   * Returns two builds whose converters to the target version of {@code change} differ, or none.
   */
  public static List<ServiceBuild> findDisagreeingBuilds(MemberRegistry members, Change change) {
    Map<ConverterIdentity, ServiceBuild> builds = new LinkedHashMap<>();
    members
        .streamBuilds()
        .forEach(
            build ->
                findIdentity(build, change)
                    .ifPresent(identity -> builds.putIfAbsent(identity, build)));
    for (Map.Entry<ConverterIdentity, ServiceBuild> first : builds.entrySet()) {
      for (Map.Entry<ConverterIdentity, ServiceBuild> second : builds.entrySet()) {
        if (!BuildCompatibility.areEquivalent(first.getKey(), second.getKey())) {
          return List.of(first.getValue(), second.getValue());
        }
      }
    }
    return List.of();
  }

  /**
   * Returns the identity that a switch would pin now; empty if the builds disagree or have none.
   */
  public static Optional<ConverterIdentity> findCommonIdentity(
      MemberRegistry members, Change change) {
    return findDisagreeingBuilds(members, change).isEmpty()
        ? members
            .streamBuilds()
            .flatMap(build -> findIdentity(build, change).stream())
            .reduce(BuildCompatibility::mergeIdentities)
        : Optional.empty();
  }

  /** Returns why {@code build} would miss fields that another build keeps in another residual. */
  static Optional<String> findChainConflict(
      ServiceBuild build, FleetState state, MemberRegistry members, VersionRegistry versions) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      if (capability.getIdentityScheme() == 0 || !state.containsFormats(format)) {
        continue;
      }
      int oldestVersion = state.getFormatsOrThrow(format).getLiveVersions(0);
      List<Integer> chain = listChain(build, format, oldestVersion);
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
      }
      for (ServiceBuild running : members.getRunningBuilds()) {
        List<Integer> other = listChain(running, format, oldestVersion);
        int sharedLength = Math.min(chain.size(), other.size());
        if (!chain.subList(0, sharedLength).equals(other.subList(0, sharedLength))) {
          return Optional.of(
              "this build converts format=%s through versions=%s, and the running build=%s of service=%s through versions=%s, so each would miss the other's fields; use the same chain, or stop that build first"
                  .formatted(format, chain, running.getBuild(), running.getService(), other));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code state} with the fingerprints of the versions of {@code capability}, which must
   * be reserved and compatible. A version that release 0.1 switched to gets this build's
   * converters.
   */
  static FormatState registerVersions(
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
              .setPredecessorVersion(reserved.getPredecessorVersion());
      if (entry.hasConverter()) {
        entry.setConverter(
            BuildCompatibility.mergeIdentities(entry.getConverter(), offered.getConverter()));
      } else if (!registered.containsKey(version)
          && version > oldestVersion
          && version <= newestWrittenVersion) {
        entry.setConverter(offered.getConverter());
      }
      registered.put(version, entry.build());
    }
    return state.toBuilder()
        .clearRegisteredVersions()
        .addAllRegisteredVersions(registered.values())
        .build();
  }

  /**
   * Pins or releases converters in {@code state}, whose versions already reflect {@code operation}.
   */
  static void updatePins(FormatState.Builder state, Operation operation) {
    List<VersionLayout> layouts = List.copyOf(state.getRegisteredVersionsList());
    state.clearRegisteredVersions();
    int oldestVersion = state.getLiveVersions(0);
    for (VersionLayout layout : layouts) {
      VersionLayout.Builder entry = layout.toBuilder();
      if (operation.hasConverter() && operation.getVersion() == layout.getVersion()) {
        entry.setConverter(operation.getConverter());
      } else if (layout.getVersion() == oldestVersion
          || !state.getLiveVersionsList().contains(layout.getVersion())) {
        entry.clearConverter();
      }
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

  private static Optional<ConverterIdentity> findIdentity(ServiceBuild build, Change change) {
    return Builds.findLayout(build, change.getFormat(), change.getTargetVersion())
        .filter(VersionLayout::hasConverter)
        .map(VersionLayout::getConverter);
  }
}
