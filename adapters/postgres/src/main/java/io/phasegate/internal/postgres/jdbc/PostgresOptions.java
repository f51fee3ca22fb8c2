package io.phasegate.internal.postgres.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.List;

/**
 * The options of one store in the cluster file.
 *
 * @param connections the limit of concurrent foreground calls, and that of background calls
 * @param acceptDataLoss whether a server that can lack acknowledged commits is resumed unasked
 */
public record PostgresOptions(String url, int connections, boolean acceptDataLoss) {
  private static final int DEFAULT_CONNECTION_COUNT = 8;
  private static final int MAX_CONNECTION_COUNT = 1_000;
  private static final List<String> NAMES = List.of("url", "connections", "acceptDataLoss");

  public static PostgresOptions parse(JsonNode options) {
    options
        .fieldNames()
        .forEachRemaining(
            name ->
                checkOption(NAMES.contains(name), name + " is unknown; expected one of " + NAMES));

    JsonNode connections = options.path("connections");
    // A template quotes its numbers.
    String countText =
        connections.isMissingNode()
            ? Integer.toString(DEFAULT_CONNECTION_COUNT)
            : connections.asText().strip();
    int connectionCount = countText.matches("\\d{1,9}") ? Integer.parseInt(countText) : 0;
    checkOption(
        connectionCount >= 1 && connectionCount <= MAX_CONNECTION_COUNT,
        "connections=" + connections + " must be an integer between 1 and " + MAX_CONNECTION_COUNT);
    JsonNode acceptance = options.path("acceptDataLoss");
    String acceptanceText = acceptance.isMissingNode() ? "false" : acceptance.asText().strip();
    checkOption(
        acceptanceText.matches("true|false"),
        "acceptDataLoss=" + acceptance + " must be true or false");
    return new PostgresOptions(
        options.path("url").asText(), connectionCount, Boolean.parseBoolean(acceptanceText));
  }

  private static void checkOption(boolean valid, String problem) {
    if (!valid) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "type=postgres: options." + problem);
    }
  }
}
