package io.phasegate.internal.postgres.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JSON scalar that has several notations, of which a column returns one. */
sealed interface ScalarNotation {
  /** Returns a text that is equal for all notations of the value. */
  String getCanonicalForm();

  String getNotation();

  /** Returns the value as JSON, in the {@link #getNotation} of an equal value. */
  String formatJson(String notation);

  static Optional<ScalarNotation> parseScalar(JsonParser parser, ColumnType type)
      throws IOException {
    if (parser.currentToken().isNumeric()) {
      String text = parser.getText();
      BigDecimal value = parser.getDecimalValue();
      // A BigDecimal has no negative zero.
      return value.signum() == 0 && text.startsWith("-")
          ? Optional.empty()
          : Optional.of(new Decimal(value, text));
    }
    return parser.hasToken(JsonToken.VALUE_STRING) && type.hasTimeOfDay()
        ? Time.parseTime(parser.getText())
        : Optional.empty();
  }

  /** Its notation is the scale, and then any exponent marker, such as {@code -3E+} for 1E+3. */
  record Decimal(BigDecimal value, String text) implements ScalarNotation {
    private static final Pattern EXPONENT_MARKER = Pattern.compile("[eE]\\+?");

    @Override
    public String getCanonicalForm() {
      return value.stripTrailingZeros().toString();
    }

    @Override
    public String getNotation() {
      Matcher marker = EXPONENT_MARKER.matcher(text);
      return value.scale() + (marker.find() ? marker.group() : "");
    }

    @Override
    public String formatJson(String notation) {
      Matcher marker = EXPONENT_MARKER.matcher(notation);
      if (!marker.find()) {
        return value.setScale(Integer.parseInt(notation)).toPlainString();
      }
      BigDecimal scaled = value.setScale(Integer.parseInt(notation.substring(0, marker.start())));
      int exponent = scaled.precision() - scaled.scale() - 1;
      return scaled.scaleByPowerOfTen(-exponent).toPlainString()
          + (exponent < 0 ? marker.group().substring(0, 1) : marker.group())
          + exponent;
    }
  }

  /** Its notation is {@code suffix}: the seconds and the offset, which is UTC if there is one. */
  record Time(String prefix, BigDecimal seconds, String suffix) implements ScalarNotation {
    private static final Pattern TIME =
        Pattern.compile("((?:.*T)?\\d\\d:\\d\\d)((?::([\\d.]+))?(?:[Zz]|[-+][0:]+)?)");

    private static Optional<ScalarNotation> parseTime(String text) {
      Matcher time = TIME.matcher(text);
      if (!time.matches()) {
        return Optional.empty();
      }
      BigDecimal seconds = time.group(3) == null ? BigDecimal.ZERO : new BigDecimal(time.group(3));
      return Optional.of(new Time(time.group(1), seconds, time.group(2)));
    }

    @Override
    public String getCanonicalForm() {
      return prefix + ":" + seconds.stripTrailingZeros();
    }

    @Override
    public String getNotation() {
      return suffix;
    }

    @Override
    public String formatJson(String notation) {
      return JsonText.quoteString(prefix + notation);
    }
  }
}
