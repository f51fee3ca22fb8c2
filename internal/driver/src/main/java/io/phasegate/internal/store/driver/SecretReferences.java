package io.phasegate.internal.store.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves <code>${env:NAME}</code> and <code>${file:PATH}</code> in the options of a store. */
public final class SecretReferences {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{(env|file):([^}]+)}");

  private SecretReferences() {}

  public static StoreConfig resolveOptions(StoreConfig config) {
    return new StoreConfig(
        config.type(),
        config.shardCount(),
        config.replicaCount(),
        config.nodes(),
        resolveNode(config.options().deepCopy()));
  }

  private static JsonNode resolveNode(JsonNode node) {
    if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, resolveNode(array.get(index)));
      }
    }
    node.properties().forEach(field -> field.setValue(resolveNode(field.getValue())));
    return node.isTextual() ? TextNode.valueOf(resolveText(node.textValue())) : node;
  }

  /** A reference that is only a part of {@code text} is inside a URL, so its value is escaped. */
  private static String resolveText(String text) {
    return REFERENCE
        .matcher(text)
        .replaceAll(
            reference -> {
              String secret = readSecret(reference.group(1), reference.group(2));
              return Matcher.quoteReplacement(
                  reference.group().equals(text)
                      ? secret
                      : URLEncoder.encode(secret, UTF_8).replace("+", "%20"));
            });
  }

  private static String readSecret(String source, String name) {
    if (source.equals("env")) {
      return Optional.ofNullable(System.getenv(name))
          .orElseThrow(
              () ->
                  new PhasegateException(
                      ErrorCode.INVALID_ARGUMENT,
                      "a store's options refer to environment variable="
                          + name
                          + ", which is not set"));
    }
    try {
      return Files.readString(Path.of(name)).replaceFirst("\\R\\z", "");
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "a store's options refer to file=" + name + ", which cannot be read: " + e);
    }
  }
}
