package io.phasegate.internal.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.phasegate.core.config.StoreConfig;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the secret references in the options of a store, and reads none. */
public final class SecretSyntax {
  public static final Pattern REFERENCE = Pattern.compile("\\$\\{(env|file):([^}]+)}");

  private static final Pattern RELATIVE_PATH_START = Pattern.compile("\\$\\{file:(?![/}])");
  private static final Pattern ADDED_DIRECTORY = Pattern.compile("(\\$\\{file:)/[^}]*?/\\./");

  private SecretSyntax() {}

  /**
   * Returns {@code config} with each relative path of a reference starting at {@code directory}.
   */
  public static StoreConfig resolvePaths(StoreConfig config, Path directory) {
    return mapOptions(
        config,
        text ->
            RELATIVE_PATH_START
                .matcher(text)
                .replaceAll("$0" + Matcher.quoteReplacement(directory + "/./")));
  }

  /** Returns {@code text} as it was before {@link #resolvePaths}, which is equal on every host. */
  static String restorePaths(String text) {
    return ADDED_DIRECTORY.matcher(text).replaceAll("$1");
  }

  /**
   * Returns a copy of {@code config} with {@code textMapper} applied to each text of its options.
   */
  public static StoreConfig mapOptions(StoreConfig config, UnaryOperator<String> textMapper) {
    return new StoreConfig(
        config.type(),
        config.shardCount(),
        config.replicaCount(),
        config.nodes(),
        mapNode(config.options().deepCopy(), textMapper),
        config.addedNodes());
  }

  private static JsonNode mapNode(JsonNode node, UnaryOperator<String> textMapper) {
    if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, mapNode(array.get(index), textMapper));
      }
    }
    node.properties().forEach(field -> field.setValue(mapNode(field.getValue(), textMapper)));
    return node.isTextual() ? TextNode.valueOf(textMapper.apply(node.textValue())) : node;
  }
}
