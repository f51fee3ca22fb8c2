package io.phasegate.internal.node;

import io.phasegate.core.config.ClusterConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator tells {@code cluster reconfigure} about the cache servers that it removes.
 *
 * @param cluster the previous cluster file, which has their credentials
 * @param evictedServers those that no process can reach any more
 */
public record FormerCache(@Nullable ClusterConfig cluster, List<String> evictedServers) {
  public static final FormerCache UNSPECIFIED = new FormerCache(null, List.of());
}
