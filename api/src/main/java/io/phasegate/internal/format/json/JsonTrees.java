package io.phasegate.internal.format.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.phasegate.core.format.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads and writes JSON as a tree that changes no value, which Jackson's {@code JsonNode} does to
 * numbers. A node is a {@code Map}, {@code List}, {@code String}, {@code Boolean}, {@link
 * NumberText}, {@link Null} or, in a binary data format, a {@code Number} or {@code ByteString}.
 */
public record JsonTrees(JsonFactory factory) implements Codec<Object> {
  /** JSON's null, which differs from an absent property. */
  public enum Null {
    INSTANCE
  }

  public record NumberText(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  @Override
  public ByteString encode(Object node) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    try (JsonGenerator generator = factory.createGenerator(output)) {
      writeNode(node, generator);
    }
    return output.toByteString();
  }

  @Override
  public Object decode(ByteString payload) throws IOException {
    try (JsonParser parser = factory.createParser(payload.toByteArray())) {
      if (parser.nextToken() == null) {
        throw new IOException("the payload has no JSON value");
      }
      Object node = readNode(parser);
      if (parser.nextToken() != null) {
        throw new IOException("the payload has more than one JSON value");
      }
      return node;
    }
  }

  private Object readNode(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> properties = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          properties.put(name, readNode(parser));
        }
        yield properties;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readNode(parser));
        }
        yield elements;
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          factory.canHandleBinaryNatively()
              ? parser.getNumberValue()
              : new NumberText(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NULL -> Null.INSTANCE;
      case VALUE_EMBEDDED_OBJECT -> ByteString.copyFrom(parser.getBinaryValue());
      default -> parser.getText();
    };
  }

  private static void writeNode(Object node, JsonGenerator generator) throws IOException {
    if (node instanceof Map<?, ?> properties) {
      generator.writeStartObject();
      for (Map.Entry<?, ?> property : properties.entrySet()) {
        generator.writeFieldName((String) property.getKey());
        writeNode(property.getValue(), generator);
      }
      generator.writeEndObject();
    } else if (node instanceof List<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        writeNode(element, generator);
      }
      generator.writeEndArray();
    } else if (node instanceof String text) {
      generator.writeString(text);
    } else if (node instanceof NumberText number) {
      generator.writeNumber(number.text());
    } else if (node instanceof Boolean flag) {
      generator.writeBoolean(flag);
    } else if (node instanceof ByteString bytes) {
      generator.writeBinary(bytes.toByteArray());
    } else if (node instanceof Number number) {
      generator.writeObject(number);
    } else {
      generator.writeNull();
    }
  }
}
