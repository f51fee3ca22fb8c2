package io.phasegate.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.protocol.VersionLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** One JSON file per released version, which maps field paths to types and is never rewritten. */
record ReleasedLayouts(Path directory, boolean recordsMissingFiles) {
  static final String RECORD_PARAMETER = "phasegate.recordLayouts";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  void checkLayout(String format, VersionLayout layout) throws IOException {
    Path file = directory.resolve(format + ".v" + layout.getVersion() + ".json");
    if (Files.exists(file)) {
      checkFields(format, layout, MAPPER.readValue(file.toFile(), new TypeReference<>() {}));
    } else if (recordsMissingFiles) {
      Files.createDirectories(directory);
      Files.writeString(
          file,
          MAPPER
                  .writerWithDefaultPrettyPrinter()
                  .writeValueAsString(new TreeMap<>(layout.getFieldsMap()))
              + "\n");
    } else {
      throw new AssertionError(
          "file=%s does not exist; run the test with -D%s=true and commit the file"
              .formatted(file, RECORD_PARAMETER));
    }
  }

  static void checkFields(String format, VersionLayout layout, Map<String, String> releasedFields) {
    assertThat(layout.getFieldsMap())
        .as(
            "the layout of released version=%d of format=%s changed; add a new version instead",
            layout.getVersion(), format)
        .containsExactlyInAnyOrderEntriesOf(releasedFields);
  }
}
