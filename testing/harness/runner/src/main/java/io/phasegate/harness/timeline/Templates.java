package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.internal.rpc.config.YamlFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves the {@code extends} and {@code variables} settings of scenario files. */
final class Templates {
  private static final Pattern VARIABLE = Pattern.compile("\\$(\\w+)(\\+[0-9]{1,9})?");
  private static final int MAX_EXTENSION_DEPTH = 10;

  private Templates() {}

  /** Returns the settings of {@code file} over those of the files that it extends. */
  static JsonNode expandFile(Path file) {
    ObjectNode settings = readWithBases(file, 0);
    JsonNode variables = settings.remove("variables");
    // The value of a variable can refer to other variables, one level deep.
    return variables == null
        ? settings
        : substituteVariables(settings, substituteVariables(variables, variables));
  }

  private static ObjectNode readWithBases(Path file, int depth) {
    checkRange("the depth of extends", depth, 0, MAX_EXTENSION_DEPTH);
    ObjectNode settings = YamlFiles.readFile(file, ObjectNode.class);
    for (String name : List.of("releaseDirectory", "previousBuildCommand")) {
      if (settings.hasNonNull(name)) {
        Path path = file.toAbsolutePath().resolveSibling(settings.get(name).asText());
        settings.put(name, path.normalize().toString());
      }
    }
    JsonNode bases = requireNonNullElse(settings.remove("extends"), settings.arrayNode());
    if (!bases.isArray()) {
      throw new IllegalArgumentException("extends=" + bases + " must be a list of files");
    }
    ObjectNode merged = settings.objectNode();
    bases.forEach(
        base ->
            mergeSettings(merged, readWithBases(file.resolveSibling(base.asText()), depth + 1)));
    mergeSettings(merged, settings);
    return merged;
  }

  private static void mergeSettings(ObjectNode target, ObjectNode overrides) {
    overrides.forEachEntry(
        (name, value) -> {
          if (target.get(name) instanceof ObjectNode section
              && value instanceof ObjectNode sectionOverrides) {
            mergeSettings(section, sectionOverrides);
          } else {
            target.set(name, value);
          }
        });
  }

  /**
   * Replaces each value {@code $name} or {@code $name+N}. An unknown name stays, because it can
   * belong to a nested repeat.
   */
  static JsonNode substituteVariables(JsonNode template, JsonNode variables) {
    if (template.isObject()) {
      ObjectNode result = JsonNodeFactory.instance.objectNode();
      template.forEachEntry(
          (name, value) -> result.set(name, substituteVariables(value, variables)));
      return result;
    }
    if (template.isArray()) {
      ArrayNode result = JsonNodeFactory.instance.arrayNode();
      template.forEach(item -> result.add(substituteVariables(item, variables)));
      return result;
    }
    Matcher matcher = VARIABLE.matcher(template.asText());
    if (!matcher.matches() || !variables.has(matcher.group(1))) {
      return template;
    }
    JsonNode value = variables.get(matcher.group(1));
    return matcher.group(2) == null
        ? value
        : LongNode.valueOf(value.asLong() + Long.parseLong(matcher.group(2)));
  }
}
