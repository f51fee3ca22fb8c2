package io.phasegate.internal.redis;

import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens a cache of {@code type: redis}. docs/redis.md lists the options. */
public final class RedisProvider implements StoreProvider {
  @Override
  public String getType() {
    return "redis";
  }

  @Override
  public CacheStore openStore(StoreKind kind, StoreConfig config, Environment environment) {
    RedisOptions options = RedisOptions.parseOptions(kind, config);
    return options.primaries().isEmpty()
        ? FixedServerCache.open(options.fixedGroups(), environment)
        : PrimaryCache.open(options.primaries(), options.formatsAllowedToMiss(), environment);
  }

  @Override
  public void checkConfig(StoreKind kind, StoreConfig config) {
    RedisOptions.parseOptions(kind, config);
  }

  @Override
  public List<String> listCacheServers(StoreConfig config) {
    return listServers(config).stream().map(FormerServers::formatAddress).toList();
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
        current != null && current.type().equals(getType()) ? listServers(current) : List.of(),
        environment);
  }

  private static List<PrimaryConfig> listServers(StoreConfig config) {
    RedisOptions options = RedisOptions.parseOptions(StoreKind.CACHE, config);
    return Stream.concat(
            options.fixedGroups().stream()
                .flatMap(List::stream)
                .map(uri -> new PrimaryConfig(uri, List.of())),
            options.primaries().stream())
        .toList();
  }
}
