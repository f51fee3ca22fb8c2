package io.phasegate.internal.format.identity;

import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.protocol.VersionLayout;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** Computes the layouts of versions. */
public final class Layouts {
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private Layouts() {}

  public static VersionLayout createLayout(int version, Codec<?> codec) {
    Map<String, String> fields = new TreeMap<>(codec.describeLayout());
    Map<String, String> encodings = new TreeMap<>(codec.describeEncodings());
    Map<String, String> refinements =
        codec instanceof StructuredCodec<?> structured
            ? structured.describeRefinements()
            : Map.of();
    return VersionLayout.newBuilder()
        .setVersion(version)
        .setFingerprint(hashText(joinEntries(fields)))
        .putAllFields(fields)
        .setExtendedFingerprint(hashText(joinEntries(fields) + "\n" + joinEntries(encodings)) | 1)
        .putAllEncodings(encodings)
        .setRefinedFingerprint(hashText(joinEntries(refinements)) | 1)
        .putAllRefinements(refinements)
        .putAllListKeys(
            codec instanceof StructuredCodec<?> structured ? structured.getListKeys() : Map.of())
        .setIsUndescribed(!(codec instanceof StructuredCodec) && fields.isEmpty())
        .build();
  }

  private static String joinEntries(Map<String, String> descriptions) {
    StringBuilder text = new StringBuilder();
    descriptions.forEach((path, type) -> text.append(path).append('=').append(type).append('\n'));
    return text.toString();
  }

  /** Returns the 64-bit FNV-1a hash of {@code text} in UTF-8. Stored data depends on it. */
  public static long hashText(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      hash = (hash ^ (value & 0xff)) * FNV_PRIME;
    }
    return hash;
  }
}
