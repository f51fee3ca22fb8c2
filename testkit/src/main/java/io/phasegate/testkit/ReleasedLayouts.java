package io.phasegate.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.protocol.VersionLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** One JSON file per released version, with its fields and their encodings. */
record ReleasedLayouts(Path directory, boolean recordsMissingFiles) {
  static final String RECORD_PARAMETER = "phasegate.recordLayouts";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /**
   * The property with the descriptions of the extended fingerprint, which release 0.1.0 omitted.
   */
  private static final String ENCODINGS_PROPERTY = "#encodings";

  /** The property with the descriptions of the refined fingerprint, which release 0.2.0 omitted. */
  private static final String REFINEMENTS_PROPERTY = "#refinements";

  void checkLayout(String format, VersionLayout layout) throws IOException {
    Path file = directory.resolve(format + ".v" + layout.getVersion() + ".json");
    if (Files.exists(file)) {
      ObjectNode released = MAPPER.readValue(file.toFile(), ObjectNode.class);
      JsonNode encodings = released.remove(ENCODINGS_PROPERTY);
      JsonNode refinements = released.remove(REFINEMENTS_PROPERTY);
      checkDescriptions(format, layout, layout.getFieldsMap(), toDescriptions(released));
      if (encodings != null) {
        checkDescriptions(format, layout, layout.getEncodingsMap(), toDescriptions(encodings));
      }
      if (refinements != null) {
        checkDescriptions(format, layout, layout.getRefinementsMap(), toDescriptions(refinements));
      }
      if (recordsMissingFiles && (encodings == null || refinements == null)) {
        writeLayout(file, layout);
      }
    } else if (recordsMissingFiles) {
      writeLayout(file, layout);
    } else {
      throw new AssertionError(
          "file=%s does not exist; run the test with -D%s=true and commit the file"
              .formatted(file, RECORD_PARAMETER));
    }
  }

  static void checkLayout(String format, VersionLayout layout, VersionLayout released) {
    checkDescriptions(format, layout, layout.getFieldsMap(), released.getFieldsMap());
    checkDescriptions(format, layout, layout.getEncodingsMap(), released.getEncodingsMap());
    checkDescriptions(format, layout, layout.getRefinementsMap(), released.getRefinementsMap());
  }

  private void writeLayout(Path file, VersionLayout layout) throws IOException {
    Map<String, Object> content = new TreeMap<>(layout.getFieldsMap());
    content.put(ENCODINGS_PROPERTY, new TreeMap<>(layout.getEncodingsMap()));
    content.put(REFINEMENTS_PROPERTY, new TreeMap<>(layout.getRefinementsMap()));
    Files.createDirectories(directory);
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
  }

  private static Map<String, String> toDescriptions(JsonNode node) {
    return MAPPER.convertValue(node, new TypeReference<>() {});
  }

  private static void checkDescriptions(
      String format,
      VersionLayout layout,
      Map<String, String> actual,
      Map<String, String> released) {
    assertThat(actual)
        .as(
            "the layout of released version=%d of format=%s changed; add a new version instead",
            layout.getVersion(), format)
        .containsExactlyInAnyOrderEntriesOf(released);
  }
}
