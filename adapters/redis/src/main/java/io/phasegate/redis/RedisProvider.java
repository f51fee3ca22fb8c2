package io.phasegate.redis;

import com.fasterxml.jackson.databind.JsonNode;
import io.lettuce.core.RedisURI;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.stream.IntStream;

/** Opens a cache of {@code type: redis}. docs/redis.md lists the options. */
public final class RedisProvider implements StoreProvider {
  @Override
  public String getType() {
    return "redis";
  }

  @Override
  public CacheStore openStore(StoreKind kind, StoreConfig config, Environment environment) {
    if (kind != StoreKind.CACHE) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "type=redis provides a cache, not kind=" + kind);
    }
    JsonNode servers = config.options().path("servers");
    if (config.options().size() != 1
        || !servers.isArray()
        || (servers.size() != 1 && servers.size() != 3)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "cache.options must have exactly one setting, servers, with 1 or 3 URIs");
    }
    return RedisCache.open(
        IntStream.range(0, servers.size())
            .mapToObj(index -> parseUri(index, servers.get(index).asText()))
            .toList(),
        environment);
  }

  private static RedisURI parseUri(int index, String text) {
    // The message omits the text, which can contain a password.
    PhasegateException refusal =
        new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "cache.options.servers["
                + index
                + "] must be the redis:// or rediss:// URI of one fixed server; a Sentinel failover could restore invalidated entries");
    if (!text.strip().matches("rediss?://.+")) {
      throw refusal;
    }
    try {
      return RedisURI.create(text.strip());
    } catch (IllegalArgumentException e) {
      throw refusal;
    }
  }
}
