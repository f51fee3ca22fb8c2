package io.phasegate.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.util.List;

/** Checks objects for unknown and missing fields, with the validators of the official client. */
final class KubernetesSchemas {
  private KubernetesSchemas() {}

  /** Parses and validates each document of {@code yaml}. */
  static List<JsonNode> parseObjects(String yaml) throws IOException, ReflectiveOperationException {
    List<JsonNode> objects =
        new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(yaml).readAll();
    for (JsonNode object : objects) {
      Class.forName("io.kubernetes.client.openapi.models.V1" + object.path("kind").asText())
          .getMethod("validateJsonElement", JsonElement.class)
          .invoke(null, JsonParser.parseString(object.toString()));
    }
    return objects;
  }
}
