package io.phasegate.internal.postgres.table;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Replaces scalars of a JSON text, and keeps every other character, such as a number's digits. */
public final class JsonText implements Closeable {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** Returns the JSON text that replaces the parser's current scalar, or null to keep it. */
  @FunctionalInterface
  public interface ScalarMapper {
    @Nullable String mapScalar(JsonParser parser) throws IOException;
  }

  public final JsonParser parser;
  private final char[] characters;

  public JsonText(ByteString json) throws IOException {
    if (!json.isValidUtf8()) {
      throw new IOException("invalid UTF-8");
    }
    characters = json.toStringUtf8().toCharArray();
    parser = FACTORY.createParser(characters);
  }

  static String quoteString(String value) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(value, quoted);
    return quoted.append('"').toString();
  }

  /** Reads the next value, and applies {@code mapper} to each of its scalars except null. */
  public String readValue(ScalarMapper mapper) throws IOException {
    StringBuilder result = new StringBuilder();
    JsonToken token = readToken();
    int copiedEnd = getTokenStart();
    for (int depth = 0; ; token = readToken()) {
      if (token.isStructStart()) {
        depth++;
      } else if (token.isStructEnd()) {
        depth--;
      } else if (token != JsonToken.VALUE_NULL) {
        String replacement = mapper.mapScalar(parser);
        if (replacement != null) {
          result.append(characters, copiedEnd, getTokenStart() - copiedEnd).append(replacement);
          copiedEnd = getTokenEnd();
        }
      }
      if (depth == 0) {
        return result.append(characters, copiedEnd, getTokenEnd() - copiedEnd).toString();
      }
    }
  }

  /** Throws unless the whole text has been read. */
  public void checkEnd() throws IOException {
    if (parser.nextToken() != null) {
      throw new IOException("text follows the value at index=" + getTokenStart());
    }
  }

  /** Returns the characters of the current scalar. */
  String getScalarText() throws IOException {
    int start = getTokenStart();
    return new String(characters, start, getTokenEnd() - start);
  }

  JsonToken readToken() throws IOException {
    JsonToken token = parser.nextToken();
    if (token == null) {
      throw new IOException("the text has no value");
    }
    return token;
  }

  private int getTokenStart() {
    return (int) parser.currentTokenLocation().getCharOffset();
  }

  private int getTokenEnd() throws IOException {
    parser.finishToken();
    return parser.hasToken(JsonToken.VALUE_STRING)
        ? (int) parser.currentLocation().getCharOffset()
        : getTokenStart() + parser.getTextLength();
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
