package io.phasegate.internal.spi;

import io.phasegate.protocol.VersionLayout;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Compares the layout that a build offers for a version with the registered one. */
public final class LayoutComparison {
  private LayoutComparison() {}

  /**
   * Returns a description of the first differing field, or empty if the fingerprints are equal. The
   * extended and refined fingerprints are compared only if both layouts have one.
   */
  public static Optional<String> findDifference(VersionLayout registered, VersionLayout offered) {
    if (registered.getFingerprint() != offered.getFingerprint()) {
      return Optional.of(
          findFieldDifference(registered.getFieldsMap(), offered.getFieldsMap(), "absent")
              .orElse(
                  "fingerprint=%x differs from registeredFingerprint=%x"
                      .formatted(offered.getFingerprint(), registered.getFingerprint())));
    }
    long registeredExtended = registered.getExtendedFingerprint();
    long offeredExtended = offered.getExtendedFingerprint();
    if (registeredExtended == 0 || offeredExtended == 0 || registeredExtended == offeredExtended) {
      return findRefinementDifference(registered, offered);
    }
    return Optional.of(
        findFieldDifference(
                registered.getEncodingsMap(), offered.getEncodingsMap(), "encoded by default")
            .orElse(
                "extendedFingerprint=%x differs from registeredExtendedFingerprint=%x"
                    .formatted(offeredExtended, registeredExtended)));
  }

  private static Optional<String> findRefinementDifference(
      VersionLayout registered, VersionLayout offered) {
    long registeredRefined = registered.getRefinedFingerprint();
    long offeredRefined = offered.getRefinedFingerprint();
    if (registeredRefined == 0 || offeredRefined == 0 || registeredRefined == offeredRefined) {
      return Optional.empty();
    }
    return Optional.of(
        findFieldDifference(
                registered.getRefinementsMap(), offered.getRefinementsMap(), "the declared type")
            .orElse(
                "refinedFingerprint=%x differs from registeredRefinedFingerprint=%x"
                    .formatted(offeredRefined, registeredRefined)));
  }

  private static Optional<String> findFieldDifference(
      Map<String, String> registered, Map<String, String> offered, String defaultDescription) {
    Set<String> paths = new TreeSet<>(registered.keySet());
    paths.addAll(offered.keySet());
    for (String path : paths) {
      String registeredDescription = registered.getOrDefault(path, defaultDescription);
      String offeredDescription = offered.getOrDefault(path, defaultDescription);
      if (!registeredDescription.equals(offeredDescription)) {
        return Optional.of(
            "field=%s is %s in the registered layout and %s in this build"
                .formatted(path, registeredDescription, offeredDescription));
      }
    }
    return Optional.empty();
  }
}
