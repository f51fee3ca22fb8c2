package io.phasegate.internal.postgres.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between a payload's JSON scalars and those that the server converts from and to a
 * column. It refuses each value that a read would not return.
 *
 * @param name the type as in DDL
 * @param scalarName the type without its domains and arrays, as {@code format_type} prints it
 */
public record ColumnType(String name, String scalarName, Kind kind) {
  private static final Pattern MODIFIER = Pattern.compile("\\((\\d+)\\)");
  private static final Pattern UNQUOTED_TYPE =
      Pattern.compile("smallint|integer|bigint|numeric(\\(.*)?|boolean");
  private static final Pattern QUOTED_LITERAL =
      Pattern.compile("\"(true|false|-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?)\"");
  private static final Pattern VERBATIM_TYPE =
      Pattern.compile("smallint|integer|bigint|text|character.*");
  private static final Pattern SHORTEST_DECIMAL =
      Pattern.compile("-?(?!0\\.000)\\d{1,6}\\.(0|\\d*[1-9])");
  private static final int DEFAULT_FRACTION_DIGIT_COUNT = 6;
  private static final int NANOSECOND_SCALE = 9;

  public static final ColumnType JSONB = new ColumnType("jsonb", "jsonb");

  enum Kind {
    BYTEA,
    REAL,
    DOUBLE,
    JSON,
    JSONB,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
    /** Like OTHER, in the notation that the role's settings select. */
    DEFAULT_NOTATION,
    /** The server compares the written value with the JSON form of the stored one. */
    OTHER
  }

  ColumnType(String name, String scalarName) {
    this(name, scalarName, findKind(scalarName));
  }

  private static Kind findKind(String scalarName) {
    return switch (MODIFIER.matcher(scalarName).replaceFirst("")) {
      case "bytea" -> Kind.BYTEA;
      case "real" -> Kind.REAL;
      case "double precision" -> Kind.DOUBLE;
      case "json" -> Kind.JSON;
      case "jsonb" -> Kind.JSONB;
      case "time without time zone" -> Kind.TIME;
      case "timestamp without time zone" -> Kind.TIMESTAMP;
      case "timestamp with time zone" -> Kind.TIMESTAMPTZ;
      default -> Kind.OTHER;
    };
  }

  /**
   * Returns this type in the notation of release 0.1.0, whose programs could only read a bytea or
   * an interval as the string that the server prints.
   */
  ColumnType withDefaultNotation() {
    return kind == Kind.BYTEA || scalarName.startsWith("interval")
        ? new ColumnType(name, scalarName, Kind.DEFAULT_NOTATION)
        : this;
  }

  /** Returns {@code value} as json, with the values of this type in their notation. */
  Sql convertToJson(Sql value) {
    return Sql.of(
        kind == Kind.DEFAULT_NOTATION ? "phasegate.convert_to_default_json($1)" : "to_json($1)",
        value);
  }

  /** Returns whether only the server can tell if it keeps a value that ends with {@code token}. */
  boolean needsServerCheck(JsonToken token) {
    return (kind == Kind.OTHER || kind == Kind.DEFAULT_NOTATION)
        && switch (token) {
          case VALUE_NULL -> false;
          case VALUE_STRING -> !name.equals("text");
          case VALUE_NUMBER_INT -> !name.equals("integer") && !name.equals("bigint");
          default -> true;
        };
  }

  /**
   * Returns whether the server returns a value that ends with {@code token} as another JSON type.
   */
  boolean changesJsonType(JsonToken token) {
    return kind == Kind.OTHER
        && (UNQUOTED_TYPE.matcher(scalarName).matches()
            ? token == JsonToken.VALUE_STRING
            : token.isNumeric() || token.isBoolean());
  }

  /** Undoes {@link #changesJsonType}, unless plain SQL has since stored another kind of value. */
  String restoreJsonType(String json) {
    if (UNQUOTED_TYPE.matcher(scalarName).matches()) {
      String quoted = '"' + json + '"';
      return QUOTED_LITERAL.matcher(quoted).matches() ? quoted : json;
    }
    Matcher literal = QUOTED_LITERAL.matcher(json);
    return literal.matches() ? literal.group(1) : json;
  }

  /** Returns whether two values can have one JSON form, like NULL and a JSON null. */
  boolean hasAmbiguousJsonForm() {
    return kind == Kind.JSON || kind == Kind.JSONB || name.endsWith("[]");
  }

  /** Returns false only if a read returns the JSON {@code number} with its written scale. */
  boolean canRescaleNumber(String number) {
    boolean hasExponent = number.indexOf('E') >= 0 || number.indexOf('e') >= 0;
    return switch (kind) {
      case JSONB -> hasExponent;
      case REAL, DOUBLE -> !SHORTEST_DECIMAL.matcher(number).matches();
      case OTHER ->
          hasExponent
              || !(VERBATIM_TYPE.matcher(scalarName).matches()
                  || scalarName.equals("numeric")
                  || (scalarName.startsWith("numeric(")
                      && scalarName.endsWith("," + new BigDecimal(number).scale() + ")")));
      default -> false;
    };
  }

  boolean hasTimeOfDay() {
    return kind == Kind.TIME || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  boolean needsDecoding() {
    return kind == Kind.BYTEA
        || kind == Kind.TIMESTAMPTZ
        || kind == Kind.REAL
        || kind == Kind.DOUBLE;
  }

  /** A {@link JsonText.ScalarMapper} for writes. Throws INVALID_ARGUMENT for an inexact value. */
  public @Nullable String encodeScalar(String column, JsonParser parser) throws IOException {
    try {
      switch (kind) {
        case BYTEA -> {
          return JsonText.quoteString("\\x" + HexFormat.of().formatHex(parser.getBinaryValue()));
        }
        case JSONB -> {
          return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? encodeJsonbNumber(parser) : null;
        }
        case TIMESTAMPTZ -> {
          return isInfinity(parser) ? null : JsonText.quoteString(parseInstant(parser).toString());
        }
        case TIMESTAMP ->
            checkFraction(
                isInfinity(parser)
                    ? 0
                    : LocalDateTime.parse(parser.getText()).get(ChronoField.NANO_OF_SECOND));
        case TIME ->
            checkFraction(LocalTime.parse(parser.getText()).get(ChronoField.NANO_OF_SECOND));
        case REAL, DOUBLE -> checkFloatingPoint(parser);
        case JSON, DEFAULT_NOTATION, OTHER -> {}
      }
      return null;
    } catch (DateTimeException e) {
      throw createError(column, "it is not in this type's ISO 8601 form");
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw createError(column, String.valueOf(e.getMessage()));
    }
  }

  /** A {@link JsonText.ScalarMapper} for reads. */
  @Nullable String decodeScalar(JsonParser parser) throws IOException {
    String text = parser.getText();
    return switch (kind) {
      case BYTEA ->
          JsonText.quoteString(
              Base64.getEncoder().encodeToString(HexFormat.of().parseHex(text.substring(2))));
      // The server prints the offset of the connection's time zone. A year outside of 1 to 9999 has
      // no ISO form.
      case TIMESTAMPTZ ->
          (text.indexOf('-') != 4 || text.endsWith("BC"))
              ? null
              : JsonText.quoteString(OffsetDateTime.parse(text).toInstant().toString());
      // Without a fraction, -0 and a number in an untyped field would be decoded as integers.
      case REAL, DOUBLE -> parser.hasToken(JsonToken.VALUE_NUMBER_INT) ? text + ".0" : null;
      default -> null;
    };
  }

  private static boolean isInfinity(JsonParser parser) throws IOException {
    return parser.getText().equals("infinity") || parser.getText().equals("-infinity");
  }

  /** jsonb prints no exponent, so 1.0E7 would be read as an integer. */
  private static @Nullable String encodeJsonbNumber(JsonParser parser) throws IOException {
    BigDecimal number = parser.getDecimalValue();
    checkValue(
        number.signum() != 0 || !parser.getText().startsWith("-"), "it has no negative zero");
    checkValue(
        Math.max(number.precision() - Math.min(0L, number.scale()), number.scale()) + 1
            < StreamReadConstraints.DEFAULT_MAX_NUM_LEN,
        "without its exponent, a number has more digits than readers accept");
    return number.scale() > 0 ? null : number.setScale(1).toPlainString();
  }

  private Instant parseInstant(JsonParser parser) throws IOException {
    Instant instant;
    if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      // Jackson's default form of an Instant. An integer could be seconds or milliseconds.
      instant = Instant.EPOCH.plus(Duration.parse("PT" + parser.getText() + "S"));
    } else {
      OffsetDateTime time = OffsetDateTime.parse(parser.getText());
      checkValue(
          time.getOffset().equals(ZoneOffset.UTC), "it stores no offset; write the time in UTC");
      instant = time.toInstant();
    }
    checkFraction(instant.get(ChronoField.NANO_OF_SECOND));
    return instant;
  }

  private void checkFraction(int nanoseconds) {
    Matcher modifier = MODIFIER.matcher(scalarName + name);
    int maxDigitCount =
        modifier.find() ? Integer.parseInt(modifier.group(1)) : DEFAULT_FRACTION_DIGIT_COUNT;
    checkValue(
        BigDecimal.valueOf(nanoseconds, NANOSECOND_SCALE).stripTrailingZeros().scale()
            <= maxDigitCount,
        "truncate the seconds to fractionDigitCount=" + maxDigitCount);
  }

  /** Accepts the forms in which Java prints a value of this type: before and since Java 19. */
  private void checkFloatingPoint(JsonParser parser) throws IOException {
    String text = parser.getText();
    if (!parser.currentToken().isNumeric()) {
      checkValue(List.of("NaN", "Infinity", "-Infinity").contains(text), "it is not a number");
      return;
    }
    BigDecimal written = parser.getDecimalValue();
    checkValue(
        Stream.of(true, false)
            .map(
                shortest ->
                    kind == Kind.REAL
                        ? NumberOutput.toString(Float.parseFloat(text), shortest)
                        : NumberOutput.toString(Double.parseDouble(text), shortest))
            .anyMatch(
                stored ->
                    !stored.endsWith("Infinity") && new BigDecimal(stored).compareTo(written) == 0),
        "it would be rounded");
  }

  private static void checkValue(boolean valid, String problem) {
    if (!valid) {
      throw new IllegalArgumentException(problem);
    }
  }

  String describeColumn(String column) {
    return "column=" + column + " of type=" + name;
  }

  private PhasegateException createError(String column, String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        describeColumn(column) + " cannot hold the value exactly: " + problem);
  }
}
