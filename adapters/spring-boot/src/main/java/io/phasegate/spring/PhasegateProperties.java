package io.phasegate.spring;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/** The properties {@code phasegate.*}, which docs/reference/spring.md lists. */
@ConfigurationProperties(prefix = "phasegate", ignoreUnknownFields = false)
record PhasegateProperties(
    @DefaultValue("true") boolean enabled,
    @DefaultValue("cluster.yaml") String clusterFile,
    @Nullable String service,
    @Nullable String buildName,
    @Nullable String instance,
    @DefaultValue("0") int probePort,
    @DefaultValue("1m") Duration connectTimeout,
    @DefaultValue("false") boolean backfill,
    @DefaultValue("dataSource") String dataSource,
    @DefaultValue List<String> formatsClasses,
    @DefaultValue Map<String, CacheProperties> caches) {

  /**
   * One cache of the {@code CacheManager}, whose entries are rows of {@code table} if that is set.
   */
  record CacheProperties(
      @DefaultValue("") String format, @Nullable String table, @Nullable Duration ttl) {
    CacheProperties {
      if (table != null && ttl != null) {
        throw new IllegalArgumentException(
            "the cache of table=" + table + " takes no ttl, because commits invalidate it");
      }
    }
  }
}
