package io.phasegate.internal.redis;

import com.fasterxml.jackson.databind.JsonNode;
import io.lettuce.core.RedisURI;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.internal.config.ServerUris;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Opens a cache of {@code type: redis}. docs/redis.md lists the options. */
public final class RedisProvider implements StoreProvider {
  @Override
  public String getType() {
    return "redis";
  }

  @Override
  public CacheStore openStore(StoreKind kind, StoreConfig config, Environment environment) {
    return RedisCache.open(parseGroups(kind, config), environment);
  }

  @Override
  public void checkConfig(StoreKind kind, StoreConfig config) {
    parseGroups(kind, config);
  }

  @Override
  public List<String> listCacheServers(StoreConfig config) {
    return listUris(config).stream().map(FormerServers::formatAddress).toList();
  }

  @Override
  public List<String> retireCacheServers(
      List<String> servers,
      long clusterId,
      @Nullable StoreConfig current,
      Environment environment) {
    return FormerServers.retireServers(
        servers,
        clusterId,
        current != null && current.type().equals(getType()) ? listUris(current) : List.of(),
        environment);
  }

  private static List<RedisURI> listUris(StoreConfig config) {
    return parseGroups(StoreKind.CACHE, config).stream().flatMap(List::stream).toList();
  }

  private static List<List<RedisURI>> parseGroups(StoreKind kind, StoreConfig config) {
    if (kind != StoreKind.CACHE) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "type=redis provides a cache, not kind=" + kind);
    }
    JsonNode options = config.options();
    JsonNode groups = options.path("groups");
    if (options.size() != 1
        || !(options.has("servers") || (groups.isArray() && !groups.isEmpty()))) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "cache.options must have exactly one setting: servers, with 1 or 3 URIs, or groups, with a list of such lists");
    }
    if (options.has("servers")) {
      return List.of(parseGroup("cache.options.servers", options.get("servers")));
    }
    List<List<RedisURI>> parsedGroups = new ArrayList<>();
    for (JsonNode group : groups) {
      String setting = "cache.options.groups[" + parsedGroups.size() + "]";
      parsedGroups.add(parseGroup(setting, group));
      if (group.size() != groups.get(0).size()) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "%s has serverCount=%d, but the first group has %d"
                .formatted(setting, group.size(), groups.get(0).size()));
      }
    }
    return parsedGroups;
  }

  private static List<RedisURI> parseGroup(String setting, JsonNode servers) {
    if (!servers.isArray() || (servers.size() != 1 && servers.size() != 3)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, setting + " must be a list of 1 or 3 URIs");
    }
    return IntStream.range(0, servers.size())
        .mapToObj(index -> parseUri(setting + "[" + index + "]", servers.get(index).asText()))
        .toList();
  }

  private static RedisURI parseUri(String setting, String text) {
    // The message omits the text, which can contain a password.
    PhasegateException refusal =
        new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            setting
                + " must be the redis:// or rediss:// URI of one fixed server; a Sentinel failover could restore invalidated entries");
    if (!text.strip().matches("rediss?://.+") || !ServerUris.isWellFormed(text)) {
      throw refusal;
    }
    try {
      return RedisURI.create(text.strip());
    } catch (IllegalArgumentException e) {
      throw refusal;
    }
  }
}
