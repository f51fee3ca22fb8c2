package io.phasegate.internal.postgres.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.spi.SqlTableRules;
import java.util.UUID;

/** Quotes and derives the names and constants of generated DDL. */
public final class SqlNames {
  private static final int MAX_IDENTIFIER_BYTES = 63;

  private SqlNames() {}

  public static String quoteName(String name) {
    return SqlTableRules.quoteIdentifier(name);
  }

  public static String quoteLiteral(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Appends {@code suffix}. If the result is too long, a hash replaces the end of {@code name}. */
  public static String appendSuffix(String name, String suffix) {
    String result = name + suffix;
    for (int end = name.length(); result.getBytes(UTF_8).length > MAX_IDENTIFIER_BYTES; ) {
      end = name.offsetByCodePoints(end, -1);
      result = name.substring(0, end) + "_" + hashName(name) + suffix;
    }
    return result;
  }

  public static String hashName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString().substring(24);
  }
}
