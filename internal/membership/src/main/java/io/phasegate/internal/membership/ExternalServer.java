package io.phasegate.internal.membership;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A shard that is not on built-in nodes, such as a PostgreSQL database or one Redis server.
 *
 * @param id stands for the server wherever a node ID is expected, for example "cache-server-1"
 * @param linkId the ID of the first server with the same configuration. A table and a queue in one
 *     database share their link.
 */
public record ExternalServer(String id, String linkId, FencedStore store, int shard) {
  public static List<ExternalServer> listServers(ClusterConfig cluster, Stores stores) {
    List<ExternalServer> servers = new ArrayList<>();
    Map<StoreConfig, StoreKind> firstKinds = new HashMap<>();
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              StoreConfig config = cluster.stores().get(kind);
              if (config != null && !config.type().equals(StoreConfig.BUILT_IN)) {
                StoreKind firstKind = firstKinds.computeIfAbsent(config, unused -> kind);
                for (int shard = 0; shard < store.getShardCount(); shard++) {
                  servers.add(
                      new ExternalServer(
                          createId(kind, shard), createId(firstKind, shard), store, shard));
                }
              }
            });
    return servers;
  }

  public static String createId(StoreKind kind, int shard) {
    return kind.name().toLowerCase(Locale.ROOT) + "-server-" + (shard + 1);
  }
}
