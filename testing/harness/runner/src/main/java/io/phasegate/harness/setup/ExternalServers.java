package io.phasegate.harness.setup;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers that replace built-in stores.
 *
 * @param postgres one server for the table and the queue
 * @param redisCount the number of Redis servers for the cache: 0, 1 or a multiple of 3, in groups
 *     of three
 */
public record ExternalServers(@Nullable Postgres postgres, int redisCount) {
  public static final ExternalServers NONE = new ExternalServers(null, 0);
  public static final String POSTGRES_NAME = "postgres";

  /**
   * The server's {@code settings}, each as {@code name=value}, and the adapter's {@code options}.
   */
  public record Postgres(List<String> settings, ObjectNode options) {
    public Postgres {
      settings = requireNonNullElse(settings, List.of());
      options = requireNonNullElse(options, JsonNodeFactory.instance.objectNode());
    }
  }

  public ExternalServers {
    if (redisCount < 0 || (redisCount != 1 && redisCount % 3 != 0)) {
      throw new IllegalArgumentException(
          "redisCount=" + redisCount + " must be 0, 1 or a multiple of 3");
    }
  }

  public List<String> listRedisNames() {
    return IntStream.rangeClosed(1, redisCount).mapToObj(number -> "redis-" + number).toList();
  }

  public List<List<String>> listRedisGroups() {
    return IntStream.iterate(0, index -> index < redisCount, index -> index + 3)
        .mapToObj(index -> listRedisNames().subList(index, Math.min(index + 3, redisCount)))
        .toList();
  }

  public List<String> listNames() {
    return Stream.concat(
            Stream.ofNullable(postgres).map(unused -> POSTGRES_NAME), listRedisNames().stream())
        .toList();
  }
}
