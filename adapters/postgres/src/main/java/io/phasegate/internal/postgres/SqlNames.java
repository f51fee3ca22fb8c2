package io.phasegate.internal.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.spi.SqlTableRules;
import java.util.UUID;

/** Quotes and derives the names and constants of generated DDL. */
final class SqlNames {
  private static final int MAX_IDENTIFIER_BYTES = 63;

  private SqlNames() {}

  static String quoteName(String name) {
    return SqlTableRules.quoteIdentifier(name);
  }

  static String quoteLiteral(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Appends {@code suffix}. If the result is too long, a hash replaces the end of {@code name}. */
  static String appendSuffix(String name, String suffix) {
    String result = name + suffix;
    for (int end = name.length(); result.getBytes(UTF_8).length > MAX_IDENTIFIER_BYTES; ) {
      end = name.offsetByCodePoints(end, -1);
      result = name.substring(0, end) + "_" + hashName(name) + suffix;
    }
    return result;
  }

  static String hashName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString().substring(24);
  }
}
