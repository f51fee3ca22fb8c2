package io.phasegate.internal.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.List;

/**
 * The options of one store in the cluster file.
 *
 * @param connections the limit of concurrent foreground calls, and that of background calls
 */
record PostgresOptions(String url, int connections) {
  private static final int DEFAULT_CONNECTION_COUNT = 8;
  private static final int MAX_CONNECTION_COUNT = 1_000;
  private static final List<String> NAMES = List.of("url", "connections");

  static PostgresOptions parse(JsonNode options) {
    options
        .fieldNames()
        .forEachRemaining(
            name ->
                checkOption(NAMES.contains(name), name + " is unknown; expected one of " + NAMES));

    JsonNode connections = options.path("connections");
    int connectionCount = connections.asInt(DEFAULT_CONNECTION_COUNT);
    checkOption(
        (connections.isMissingNode() || connections.isInt())
            && connectionCount >= 1
            && connectionCount <= MAX_CONNECTION_COUNT,
        "connections=" + connections + " must be between 1 and " + MAX_CONNECTION_COUNT);
    return new PostgresOptions(options.path("url").asText(), connectionCount);
  }

  private static void checkOption(boolean valid, String problem) {
    if (!valid) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "type=postgres: options." + problem);
    }
  }
}
