package io.phasegate.harness.application;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.StoreKind;
import io.phasegate.store.driver.StoreConnector;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Gives sessions a table and a queue of their own, which stay open as long as the process. They
 * share its cache, because a Redis client has several threads.
 */
final class SeparateStores implements AutoCloseable {
  private final ClusterConfig durableCluster;
  private final Environment environment;
  private final TrackingTransport transport;
  private final Stores sharedStores;
  private final Queue<Runnable> closeActions = new ConcurrentLinkedQueue<>();

  SeparateStores(
      ClusterConfig cluster,
      Environment environment,
      TrackingTransport transport,
      Stores sharedStores) {
    Map<StoreKind, StoreConfig> configs = new HashMap<>(cluster.stores());
    configs.remove(StoreKind.CACHE);
    durableCluster =
        new ClusterConfig(
            cluster.name(),
            cluster.dataDirectory(),
            cluster.tlsDirectory(),
            cluster.coordinator(),
            configs,
            cluster.relay());
    this.environment = environment;
    this.transport = transport;
    this.sharedStores = sharedStores;
  }

  /** With a positive {@code poolSize}, the session also gets a DataSource, which its stores use. */
  void addToBuilder(Phasegate.Builder builder, int poolSize) {
    HikariDataSource pool = poolSize == 0 ? null : createPool(poolSize);
    Stores ownStores =
        StoreConnector.openStores(durableCluster, environment, new ChannelPool(transport), pool);
    closeActions.add(ownStores::close);
    Map<StoreKind, FencedStore> stores = new HashMap<>(sharedStores.getAll());
    stores.putAll(ownStores.getAll());
    builder.stores(new Stores(stores), transport);
    if (pool != null) {
      builder.dataSource(pool);
      closeActions.add(pool::close);
    }
  }

  private HikariDataSource createPool(int poolSize) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(
        requireNonNull(durableCluster.stores().get(StoreKind.TABLE))
            .options()
            .path("url")
            .asText());
    pool.setMinimumIdle(1);
    pool.setMaximumPoolSize(poolSize);
    return pool;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
