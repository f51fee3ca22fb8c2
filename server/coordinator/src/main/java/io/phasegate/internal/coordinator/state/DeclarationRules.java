package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.VersionRecord;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.ReleasedChange;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Refuses a build whose change neither fingerprints nor residuals could show: an opaque codec
 * without a layout, and another list key or {@code down} converter than release 0.2.0 used.
 */
record DeclarationRules(MemberRegistry members, VersionRegistry versions) {
  /** Returns which declaration {@code build} lacks. */
  Optional<String> findMissingDeclaration(ServiceBuild build, FleetState state) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      for (VersionLayout layout : capability.getVersionsList()) {
        if (!state.containsFormats(format)
            || layout.getVersion() <= state.getFormatsOrThrow(format).getLiveVersions(0)) {
          continue;
        }
        Optional<String> refusal =
            findMissingLayout(format, layout)
                .or(
                    () ->
                        findReleasedChange(format, layout)
                            .flatMap(released -> findConflict(capability, layout, released)));
        if (refusal.isPresent()) {
          return refusal;
        }
      }
    }
    return Optional.empty();
  }

  /** Must precede the reservation of these versions, which ends their mark of release 0.2.0. */
  void recordReleasedChanges(FormatCapability capability) {
    for (VersionLayout layout : capability.getVersionsList()) {
      findReleasedChange(capability.getFormat(), layout)
          .ifPresent(
              released ->
                  versions.setReleasedChange(
                      capability.getFormat(),
                      layout.getVersion(),
                      addListKeys(released, capability, layout)));
    }
  }

  private Optional<String> findMissingLayout(String format, VersionLayout layout) {
    return layout.getIsUndescribed() && versions.findRecord(format, layout.getVersion()).isEmpty()
        ? Optional.of(
            "the codec of the new version=%d of format=%s is opaque and describes no layout, so a later change of it would go unnoticed; override Codec.describeLayout"
                .formatted(layout.getVersion(), format))
        : Optional.empty();
  }

  /** Takes the converter of a known build of release 0.2.0, and without one the offered one. */
  private Optional<ReleasedChange> findReleasedChange(String format, VersionLayout offered) {
    Optional<VersionLayout> registered =
        versions.findRecord(format, offered.getVersion()).map(VersionRecord::getLayout);
    if (registered.isEmpty() || !offered.hasConverter() || offered.getRefinedFingerprint() == 0) {
      return Optional.empty();
    }
    if (registered.get().hasReleasedChange()) {
      return Optional.of(registered.get().getReleasedChange());
    }
    if (registered.get().getRefinedFingerprint() != 0) {
      return Optional.empty();
    }
    List<ConverterIdentity> converters =
        members
            .streamBuilds()
            .flatMap(build -> Builds.findLayout(build, format, offered.getVersion()).stream())
            .filter(VersionLayout::hasConverter)
            .map(VersionLayout::getConverter)
            .toList();
    boolean isKnown =
        converters.isEmpty()
            || converters.stream()
                .anyMatch(known -> !isDownCorrected(known, offered.getConverter()));
    return Optional.of(
        ReleasedChange.newBuilder()
            .setConverter(isKnown ? offered.getConverter() : converters.get(0))
            .build());
  }

  private static Optional<String> findConflict(
      FormatCapability capability, VersionLayout layout, ReleasedChange released) {
    String format = capability.getFormat();
    if (isDownCorrected(released.getConverter(), layout.getConverter())) {
      return Optional.of(
          "this build corrects the converter from version=%d of format=%s, and the residuals of release 0.2.0 cannot show that; declare it with withRevision(%d) on that down converter"
              .formatted(layout.getVersion(), format, layout.getConverter().getDownRevision() + 1));
    }
    if (replacesKeys(released, layout)) {
      return Optional.empty();
    }
    return findChangedKey(released.getListKeysMap(), layout.getListKeysMap())
        .or(
            () ->
                findChangedKey(
                    released.getSourceListKeysMap(), getSourceListKeys(capability, layout)))
        .map(
            change ->
                "this build changes %s in the change to version=%d of format=%s, and the residuals of release 0.2.0 do not name their key; keep it until `phasegate contract %s`, or if that release had this build's key, declare withRevision(%d) on the up converter"
                    .formatted(
                        change,
                        layout.getVersion(),
                        format,
                        format,
                        released.getConverter().getUpRevision() + 1));
  }

  private static boolean isDownCorrected(ConverterIdentity released, ConverterIdentity offered) {
    return released.getSourceVersion() == offered.getSourceVersion()
        && released.getDownRevision() == offered.getDownRevision()
        && !BuildCompatibility.haveEqualDownResults(released, offered);
  }

  /** Release 0.2.0 registered no keys, so the recorded ones are those of the next build. */
  private static boolean replacesKeys(ReleasedChange released, VersionLayout layout) {
    return layout.getConverter().getUpRevision() > released.getConverter().getUpRevision();
  }

  private static Optional<String> findChangedKey(
      Map<String, String> recorded, Map<String, String> offered) {
    return new TreeMap<>(recorded)
        .entrySet().stream()
            .filter(
                key -> !offered.getOrDefault(key.getKey(), key.getValue()).equals(key.getValue()))
            .findFirst()
            .map(
                key ->
                    "keyField=%s of list=%s to keyField=%s"
                        .formatted(key.getValue(), key.getKey(), offered.get(key.getKey())));
  }

  private static ReleasedChange addListKeys(
      ReleasedChange released, FormatCapability capability, VersionLayout layout) {
    ReleasedChange.Builder result =
        released.toBuilder()
            .putAllListKeys(layout.getListKeysMap())
            .putAllSourceListKeys(getSourceListKeys(capability, layout));
    if (replacesKeys(released, layout)) {
      result.getConverterBuilder().setUpRevision(layout.getConverter().getUpRevision());
    }
    return result.build();
  }

  private static Map<String, String> getSourceListKeys(
      FormatCapability capability, VersionLayout layout) {
    return capability.getVersionsList().stream()
        .filter(source -> source.getVersion() == layout.getConverter().getSourceVersion())
        .findFirst()
        .map(VersionLayout::getListKeysMap)
        .orElse(Map.of());
  }
}
