package io.phasegate.internal.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import io.phasegate.core.PhasegateException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON form of the coordinator's messages, for both HTTP and the command line. */
public final class AdminJson {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer()
          .alwaysPrintFieldsWithNoPresence()
          .sortingMapKeys()
          .omittingInsignificantWhitespace();

  private AdminJson() {}

  /** Applies Protobuf's JSON mapping, except that session IDs are hexadecimal as in logs. */
  public static JsonNode toJson(MessageOrBuilder message) {
    try {
      JsonNode json = MAPPER.readTree(PRINTER.print(message));
      convertSessionIds(json, message.getDescriptorForType());
      return json;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static JsonNode toJson(PhasegateException error) {
    return MAPPER
        .createObjectNode()
        .put("error", error.getCode().name())
        .put("message", error.getFailure().getMessage());
  }

  /** Follows the descriptor, because a map key such as a format's name can also be "sessionId". */
  private static void convertSessionIds(JsonNode json, Descriptor type) {
    if (!(json instanceof ObjectNode object)) {
      json.forEach(element -> convertSessionIds(element, type));
      return;
    }
    for (FieldDescriptor field : type.getFields()) {
      JsonNode value = object.get(field.getJsonName());
      if (value == null || field.isMapField()) {
        continue;
      }
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        convertSessionIds(value, field.getMessageType());
      } else if (field.getName().contains("session_id")) {
        object.set(field.getJsonName(), toHexadecimal(value));
      }
    }
  }

  private static JsonNode toHexadecimal(JsonNode decimal) {
    if (!decimal.isArray()) {
      return TextNode.valueOf(Long.toHexString(Long.parseUnsignedLong(decimal.asText())));
    }
    ArrayNode array = MAPPER.createArrayNode();
    decimal.forEach(element -> array.add(toHexadecimal(element)));
    return array;
  }
}
