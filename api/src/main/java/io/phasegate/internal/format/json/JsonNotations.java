package io.phasegate.internal.format.json;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Recognizes two JSON scalars that are different notations of one value. */
final class JsonNotations {
  private static final int MAX_DOUBLE_DIGITS = 17;
  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private JsonNotations() {}

  /** Takes nodes of {@link JsonTrees}. */
  static boolean isSameValue(Object stored, Object encoded) {
    if (isNumber(stored) && isNumber(encoded)) {
      return isSameNumber(stored.toString(), encoded.toString());
    }
    if (stored instanceof String != encoded instanceof String
        && isScalar(stored)
        && isScalar(encoded)
        && stored.toString().equals(encoded.toString())) {
      return true;
    }
    if (stored instanceof String text && UUID_PATTERN.matcher(text).matches()) {
      return text.equalsIgnoreCase(encoded.toString());
    }
    return (stored instanceof String || encoded instanceof String)
        && !Collections.disjoint(parseTimes(stored), parseTimes(encoded));
  }

  /**
   * Returns whether {@code decimal} is {@code binary} printed with some number of digits. Languages
   * print one double with different numbers of digits, such as 0.1 and 0.10000000000000001.
   */
  static boolean isNotationOf(BigDecimal decimal, double binary) {
    int digitCount = decimal.stripTrailingZeros().precision();
    return Double.isFinite(binary)
        && (BigDecimal.valueOf(binary).compareTo(decimal) == 0
            || (digitCount <= MAX_DOUBLE_DIGITS
                && new BigDecimal(binary, new MathContext(digitCount)).compareTo(decimal) == 0));
  }

  private static boolean isSameNumber(String stored, String encoded) {
    try {
      BigDecimal decimal = new BigDecimal(stored);
      return decimal.compareTo(new BigDecimal(encoded)) == 0
          || isNotationOf(decimal, Double.parseDouble(encoded));
    } catch (NumberFormatException notFinite) {
      return false;
    }
  }

  private static boolean isNumber(Object node) {
    return node instanceof JsonTrees.NumberText || node instanceof Number;
  }

  private static boolean isScalar(Object node) {
    return isNumber(node) || node instanceof String || node instanceof Boolean;
  }

  /** Returns the instants and times of day that {@code node} can denote. */
  private static List<Object> parseTimes(Object node) {
    String text = node.toString();
    List<Supplier<Object>> parsers;
    if (isNumber(node)) {
      parsers =
          List.of(
              () -> Instant.ofEpochMilli(Long.parseLong(text)),
              () -> Instant.EPOCH.plus(Duration.parse("PT" + text + "S")));
    } else if (node instanceof List<?> parts) {
      parsers =
          List.of(
              () -> parseTimeOfDay(parts, 0),
              () ->
                  LocalDate.of(parsePart(parts, 0), parsePart(parts, 1), parsePart(parts, 2))
                      .atTime(parseTimeOfDay(parts, 3))
                      .toInstant(ZoneOffset.UTC));
    } else {
      parsers =
          List.of(
              () ->
                  OffsetDateTime.parse(text.replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2"))
                      .toInstant(),
              () -> LocalDateTime.parse(text).toInstant(ZoneOffset.UTC),
              () -> LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC),
              () -> LocalTime.parse(text));
    }
    List<Object> times = new ArrayList<>();
    for (Supplier<Object> parser : parsers) {
      try {
        times.add(parser.get());
        if (node instanceof String) {
          break;
        }
      } catch (DateTimeException | NumberFormatException | ArithmeticException otherNotation) {
        // The next parser may accept the node.
      }
    }
    return times;
  }

  private static LocalTime parseTimeOfDay(List<?> parts, int start) {
    return LocalTime.of(
        parsePart(parts, start),
        parsePart(parts, start + 1),
        parsePart(parts, start + 2),
        parsePart(parts, start + 3));
  }

  private static int parsePart(List<?> parts, int index) {
    return index < parts.size() ? Integer.parseInt(String.valueOf(parts.get(index))) : 0;
  }
}
