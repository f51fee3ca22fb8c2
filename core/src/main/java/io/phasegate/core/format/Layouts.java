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

  /** Returns a description of the first differing field, or empty if the fingerprints are equal. */
  public static Optional<String> findDifference(VersionLayout registered, VersionLayout offered) {
    if (registered.getFingerprint() == offered.getFingerprint()) {
      return Optional.empty();
    }
    Set<String> paths = new TreeSet<>(registered.getFieldsMap().keySet());
    paths.addAll(offered.getFieldsMap().keySet());
    for (String path : paths) {
      String registeredType = registered.getFieldsOrDefault(path, "absent");
      String offeredType = offered.getFieldsOrDefault(path, "absent");
      if (!registeredType.equals(offeredType)) {
        return Optional.of(
            "field=%s is %s in the registered layout and %s in this build"
                .formatted(path, registeredType, offeredType));
      }
    }
    return Optional.of(
        "fingerprint=%x differs from registeredFingerprint=%x"
            .formatted(offered.getFingerprint(), registered.getFingerprint()));
  }

  static VersionLayout createLayout(int version, Map<String, String> fields) {
    Map<String, String> sortedFields = new TreeMap<>(fields);
    StringBuilder text = new StringBuilder();
    sortedFields.forEach((path, type) -> text.append(path).append('=').append(type).append('\n'));
    return VersionLayout.newBuilder()
        .setVersion(version)
        .setFingerprint(hashText(text.toString()))
        .putAllFields(sortedFields)
        .build();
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
