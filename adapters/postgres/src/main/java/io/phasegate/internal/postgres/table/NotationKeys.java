package io.phasegate.internal.postgres.table;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Computes the map keys of a stored {@code WrittenNotation}. */
final class NotationKeys {
  /** The hash of the empty path: the offset basis of FNV-1a. */
  static final long ROOT_HASH = 0xcbf29ce484222325L;

  /** Takes the place of the path's hash in the entry for all objects with the same keys. */
  static final long ANY_PATH_HASH = 1;

  private static final long FNV_PRIME = 0x100000001b3L;

  private static final Comparator<String> JSONB_ORDER =
      Comparator.comparing(
          key -> key.getBytes(StandardCharsets.UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private NotationKeys() {}

  /** Extends {@code hash} by the length and the characters of {@code text}. */
  static long extendHash(long hash, String text) {
    long extended = (hash ^ text.length()) * FNV_PRIME;
    for (int index = 0; index < text.length(); index++) {
      extended = (extended ^ text.charAt(index)) * FNV_PRIME;
    }
    return extended;
  }

  static long hashObject(long pathHash, List<String> sortedKeys) {
    long hash = pathHash;
    for (String key : sortedKeys) {
      hash = extendHash(hash, key);
    }
    return hash;
  }

  /** Returns {@code keys} in the order of jsonb. */
  static List<String> sortKeys(Collection<String> keys) {
    return keys.stream().sorted(JSONB_ORDER).toList();
  }
}
