package io.phasegate.harness.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Reads and writes launch specifications, events and reports. */
public final class HarnessJson {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .build()
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  private HarnessJson() {}

  public static void writeFile(Path file, Object value) throws IOException {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), value);
  }

  /** Ignores unknown properties, because the runner can be of a later build. */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    return MAPPER
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(file.toFile());
  }

  public static void writeCompressedFile(Path file, Object value) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      MAPPER.writeValue(output, value);
    }
  }

  public static <T> T readCompressedFile(Path file, Class<T> type) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return MAPPER.readValue(new GZIPInputStream(input), type);
    }
  }
}
