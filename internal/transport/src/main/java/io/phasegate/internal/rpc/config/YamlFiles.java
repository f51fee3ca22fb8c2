package io.phasegate.internal.rpc.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.config.Durations;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Maps YAML files to records strictly, with errors that name the file, the setting and the cause.
 */
public final class YamlFiles {
  private static final ObjectMapper MAPPER =
      YAMLMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .addModule(
              new SimpleModule()
                  .addDeserializer(Duration.class, createDeserializer(Durations::parse))
                  .addSerializer(
                      Duration.class, new StdDelegatingSerializer(new DurationFormatter()))
                  .addDeserializer(Address.class, createDeserializer(Address::parse))
                  .addSerializer(Address.class, ToStringSerializer.instance))
          .build();

  private YamlFiles() {}

  /**
   * Reads {@code file}. A record's constructor rejects a value with an IllegalArgumentException.
   */
  public static <T> T readFile(Path file, Class<T> type) {
    try (Reader reader = new UnicodeReader(Files.newInputStream(file));
        JsonParser parser = new StrictYamlParser((YAMLParser) MAPPER.createParser(reader))) {
      T value = parser.nextToken() == null ? null : MAPPER.readValue(parser, type);
      if (value == null) {
        throw createError(file, "the file has no settings");
      }
      if (parser.nextToken() != null) {
        throw createError(file, "the file has a second YAML document; remove the --- separator");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw createError(file, describeError(e));
    } catch (NoSuchFileException e) {
      throw createError(file, "the file does not exist");
    } catch (IOException e) {
      throw createError(file, e.toString());
    }
  }

  /** Maps a part of a file, or throws an IllegalArgumentException that names the setting. */
  public static <T> T convertTree(JsonNode tree, Class<T> type) {
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(describeError(e), e);
    }
  }

  public static void writeFile(Path file, Object value) throws IOException {
    MAPPER.writeValue(file.toFile(), value);
  }

  /** Returns {@code value}, or throws an IllegalArgumentException if the file omitted it. */
  public static <T> T requireSetting(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is required");
    }
    return value;
  }

  /** Creates the INVALID_ARGUMENT error for a problem in {@code file}. */
  public static PhasegateException createError(Path file, @Nullable String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        file + ": " + SecretFilter.redactSecrets(String.valueOf(problem)));
  }

  private static String describeError(JsonProcessingException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof MarkedYAMLException syntaxError) {
        return describeSyntaxError(syntaxError);
      }
    }
    String problem = error.getOriginalMessage();
    if (error instanceof UnrecognizedPropertyException unknown) {
      problem =
          "unknown setting; expected one of "
              + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    } else if (error instanceof InvalidTypeIdException unknown) {
      problem = "unknown name=\"" + unknown.getTypeId() + "\"";
    } else if (error instanceof InvalidFormatException invalid) {
      Class<?> type = invalid.getTargetType();
      problem =
          "value=\""
              + invalid.getValue()
              + "\" is not "
              + (type.isEnum()
                  ? "one of " + Arrays.toString(type.getEnumConstants())
                  : "of type " + type.getSimpleName());
    } else if (error.getCause() instanceof IllegalArgumentException cause) {
      problem = String.valueOf(cause.getMessage());
    } else if (error instanceof MismatchedInputException mismatch
        && mismatch.getTargetType() != null) {
      problem = describeExpectedShape(mismatch.getTargetType()).orElse(problem);
    }
    if (error instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      String setting =
          mapping.getPath().stream()
              .map(
                  step ->
                      step.getFieldName() == null
                          ? "[" + step.getIndex() + "]"
                          : "." + step.getFieldName())
              .collect(Collectors.joining());
      return setting.substring(1) + ": " + problem;
    }
    return problem;
  }

  /** Omits the line's text and the token that the parser found, which may hold a password. */
  private static String describeSyntaxError(MarkedYAMLException error) {
    Mark mark = error.getProblemMark();
    String expectation = error.getProblem().replaceFirst("(?s)(,? but |^found ).*", "");
    return "line %d, column %d: invalid YAML%s%s"
        .formatted(
            mark.getLine() + 1,
            mark.getColumn() + 1,
            error.getContext() == null ? "" : " " + error.getContext(),
            expectation.isEmpty() ? "" : ": " + expectation);
  }

  private static Optional<String> describeExpectedShape(Class<?> type) {
    if (Collection.class.isAssignableFrom(type)) {
      return Optional.of("expected a list");
    }
    if (type.isRecord() || type == ObjectNode.class || Map.class.isAssignableFrom(type)) {
      return Optional.of("expected settings of the form \"name: value\", with an ASCII space");
    }
    return type == String.class ? Optional.of("expected a single value") : Optional.empty();
  }

  private static <T> JsonDeserializer<T> createDeserializer(Function<String, T> parseText) {
    return new JsonDeserializer<>() {
      @Override
      public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        return parseText.apply(parser.getText());
      }
    };
  }

  private static final class DurationFormatter extends StdConverter<Duration, String> {
    @Override
    public String convert(Duration duration) {
      return duration.toMillisPart() == 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
    }
  }
}
