package io.phasegate.harness.setup;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.harness.servers.ReplicatedRedis;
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
 * @param redisPrimaries in place of {@code redisCount}, groups of a primary and its replica
 */
public record ExternalServers(
    @Nullable Postgres postgres, int redisCount, @Nullable RedisPrimaries redisPrimaries) {
  public static final ExternalServers NONE = new ExternalServers(null, 0, null);
  public static final String POSTGRES_NAME = "postgres";

  /**
   * The server's {@code settings}, each as {@code name=value}, and the adapter's {@code options}.
   * With {@code pgbouncer}, every process connects through a PgBouncer with those settings.
   */
  public record Postgres(
      List<String> settings, ObjectNode options, @Nullable List<String> pgbouncer) {
    public Postgres {
      settings = requireNonNullElse(settings, List.of());
      options = requireNonNullElse(options, JsonNodeFactory.instance.objectNode());
    }
  }

  /** How clients find each group's primary, and the adapter's option of the same name. */
  public record RedisPrimaries(
      List<ReplicatedRedis.Discovery> groups, List<String> formatsAllowedToMiss) {
    public RedisPrimaries {
      requireSetting("groups", groups);
      formatsAllowedToMiss = requireNonNullElse(formatsAllowedToMiss, List.of());
    }
  }

  public ExternalServers {
    if (redisCount > 0 && redisPrimaries != null) {
      throw new IllegalArgumentException("redisPrimaries requires redisCount=0");
    }
    if (redisCount < 0 || (redisCount != 1 && redisCount % 3 != 0)) {
      throw new IllegalArgumentException(
          "redisCount=" + redisCount + " must be 0, 1 or a multiple of 3");
    }
  }

  public boolean hasRedis() {
    return redisCount > 0 || redisPrimaries != null;
  }

  public boolean isEmpty() {
    return postgres == null && !hasRedis();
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
