package io.phasegate.internal.format.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Makes Jackson read a decimal in an {@code Object}, {@code Number} or {@code JsonNode} as a {@code
 * BigDecimal} if a {@code Double} would round it.
 */
final class ExactNumberParser extends JsonParserDelegate {
  /** A double holds every decimal of up to 15 digits that has no exponent. */
  private static final int MAX_EXACT_LENGTH = 16;

  ExactNumberParser(JsonParser parser) {
    super(parser);
  }

  @Override
  public NumberType getNumberType() throws IOException {
    return isRoundedByDouble() ? NumberType.BIG_DECIMAL : super.getNumberType();
  }

  @Override
  public NumberTypeFP getNumberTypeFP() throws IOException {
    return isRoundedByDouble() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
  }

  @Override
  public Number getNumberValue() throws IOException {
    return isRoundedByDouble() ? getDecimalValue() : super.getNumberValue();
  }

  @Override
  public Object getNumberValueDeferred() throws IOException {
    return isRoundedByDouble() ? getDecimalValue() : super.getNumberValueDeferred();
  }

  private boolean isRoundedByDouble() throws IOException {
    if (!hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return false;
    }
    String text = getText();
    if (text.length() <= MAX_EXACT_LENGTH && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
      return false;
    }
    return !JsonNotations.isNotationOf(new BigDecimal(text), Double.parseDouble(text));
  }
}
