package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.json.JsonTrees;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Removes what a SQL column can change in a value without any edit: the scale of a decimal, and the
 * notation of a time in a string.
 */
public final class StoredNotations {
  private static final Pattern TIME =
      Pattern.compile(
          "((?:\\d{4}-\\d\\d-\\d\\dT)?\\d\\d:\\d\\d)(:\\d\\d)?(?:\\.(\\d*?)0*)?(Z|\\+00:00)?");
  private static final int MAX_TIME_LENGTH = 35;

  private StoredNotations() {}

  static boolean isSameScalar(@Nullable Object first, @Nullable Object second) {
    return (first instanceof BigDecimal
            || first instanceof JsonTrees.NumberText
            || first instanceof String)
        && second != null
        && normalizeScalar(first).equals(normalizeScalar(second));
  }

  public static Object normalizeScalar(Object value) {
    if (value instanceof BigDecimal number) {
      return number.stripTrailingZeros();
    }
    if (value instanceof JsonTrees.NumberText number) {
      return Trial.<Object>runOrElse(
          () -> new BigDecimal(number.text()).stripTrailingZeros(), value);
    }
    return value instanceof String text && text.length() <= MAX_TIME_LENGTH && text.contains(":")
        ? normalizeTime(text)
        : value;
  }

  private static String normalizeTime(String text) {
    Matcher time = TIME.matcher(text);
    return time.matches()
        ? time.group(1)
            + (time.group(2) == null ? ":00" : time.group(2))
            + "."
            + (time.group(3) == null ? "" : time.group(3))
            + (time.group(4) == null ? "" : "Z")
        : text;
  }
}
