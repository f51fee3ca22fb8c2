package io.phasegate.core.format;

import io.phasegate.protocol.VersionLayout;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Computes and compares the layouts of versions. */
public final class Layouts {
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private Layouts() {}

  /**
   * Returns a description of the first differing field, or empty if the fingerprints are equal. The
   * extended fingerprints are compared only if both layouts have one.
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
      return Optional.empty();
    }
    return Optional.of(
        findFieldDifference(
                registered.getEncodingsMap(), offered.getEncodingsMap(), "encoded by default")
            .orElse(
                "extendedFingerprint=%x differs from registeredExtendedFingerprint=%x"
                    .formatted(offeredExtended, registeredExtended)));
  }

  static VersionLayout createLayout(int version, Codec<?> codec) {
    Map<String, String> fields = new TreeMap<>(codec.describeLayout());
    Map<String, String> encodings = new TreeMap<>(codec.describeEncodings());
    return VersionLayout.newBuilder()
        .setVersion(version)
        .setFingerprint(hashText(joinEntries(fields)))
        .putAllFields(fields)
        .setExtendedFingerprint(hashText(joinEntries(fields) + "\n" + joinEntries(encodings)) | 1)
        .putAllEncodings(encodings)
        .build();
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

  private static String joinEntries(Map<String, String> descriptions) {
    StringBuilder text = new StringBuilder();
    descriptions.forEach((path, type) -> text.append(path).append('=').append(type).append('\n'));
    return text.toString();
  }

  /** Returns the 64-bit FNV-1a hash of {@code text} in UTF-8. Stored data depends on it. */
  static long hashText(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      hash = (hash ^ (value & 0xff)) * FNV_PRIME;
    }
    return hash;
  }
}
