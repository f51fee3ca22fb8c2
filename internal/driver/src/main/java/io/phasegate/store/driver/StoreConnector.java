package io.phasegate.store.driver;

import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.QueueDriver;
import io.phasegate.internal.store.driver.SecretReferences;
import io.phasegate.internal.store.driver.TableDriver;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Opens the stores of a cluster with the built-in drivers or the adapters on the class path. */
public final class StoreConnector {
  private StoreConnector() {}

  public static Stores openStores(
      ClusterConfig cluster, Environment environment, Transport transport) {
    return openStores(cluster, environment, new ChannelPool(transport));
  }

  /** Opens the stores over {@code channelPool}, which closes with them. */
  @Internal
  public static Stores openStores(
      ClusterConfig cluster, Environment environment, ChannelPool channelPool) {
    return openStores(
        cluster, environment, channelPool, /* dataSource= */ null, /* sharesConnections= */ false);
  }

  /**
   * Opens an application's stores. Those in the table's database share their connections, and with
   * a {@code dataSource} they open none.
   */
  @Internal
  public static Stores openStores(
      ClusterConfig cluster,
      Environment environment,
      ChannelPool channelPool,
      @Nullable DataSource dataSource) {
    return openStores(cluster, environment, channelPool, dataSource, /* sharesConnections= */ true);
  }

  private static Stores openStores(
      ClusterConfig cluster,
      Environment environment,
      ChannelPool channelPool,
      @Nullable DataSource dataSource,
      boolean sharesConnections) {
    Map<StoreKind, FencedStore> stores = new EnumMap<>(StoreKind.class);
    try {
      cluster
          .stores()
          .forEach(
              (kind, config) -> {
                boolean isShared = sharesConnections && isInTableDatabase(cluster, config);
                FencedStore table = stores.get(StoreKind.TABLE);
                FencedStore store;
                if (isShared && dataSource != null) {
                  store =
                      findProvider(config.type())
                          .openStore(
                              kind,
                              SecretReferences.resolveOptions(config),
                              environment,
                              dataSource);
                } else if (isShared && table != null) {
                  store =
                      findProvider(config.type())
                          .openStoreBeside(
                              table, kind, SecretReferences.trackOptions(config), environment);
                } else {
                  store = openStore(cluster, kind, environment, channelPool);
                }
                stores.put(kind, store);
              });
      return new Stores(stores, channelPool::close);
    } catch (RuntimeException e) {
      stores.values().forEach(FencedStore::close);
      channelPool.close();
      throw e;
    }
  }

  /**
   * Throws INVALID_ARGUMENT for an external store with no adapter or with invalid options, and
   * opens no connection. Options with a secret that this process cannot read are not checked.
   */
  @Internal
  public static void checkStores(ClusterConfig cluster) {
    checkExternalStores(cluster, StoreProvider::checkConfig);
  }

  /**
   * Calls {@link StoreProvider#checkUpgrade} for each store whose secrets this process can read.
   */
  @Internal
  public static void checkUpgrade(ClusterConfig cluster) {
    checkExternalStores(cluster, StoreProvider::checkUpgrade);
  }

  private interface StoreCheck {
    void checkStore(StoreProvider provider, StoreKind kind, StoreConfig config);
  }

  private static void checkExternalStores(ClusterConfig cluster, StoreCheck check) {
    cluster
        .stores()
        .forEach(
            (kind, config) -> {
              if (!config.type().equals(StoreConfig.BUILT_IN)) {
                StoreProvider provider = findProvider(config.type());
                SecretReferences.findResolvedOptions(config)
                    .ifPresent(resolved -> check.checkStore(provider, kind, resolved));
              }
            });
  }

  private static boolean isInTableDatabase(ClusterConfig cluster, StoreConfig config) {
    StoreConfig table = cluster.stores().get(StoreKind.TABLE);
    return table != null
        && !table.type().equals(StoreConfig.BUILT_IN)
        && config.type().equals(table.type())
        && config.options().path("url").equals(table.options().path("url"));
  }

  private static FencedStore openStore(
      ClusterConfig cluster, StoreKind kind, Environment environment, ChannelPool channelPool) {
    StoreConfig config = cluster.getStore(kind);
    if (!config.type().equals(StoreConfig.BUILT_IN)) {
      return findProvider(config.type())
          .openStore(kind, SecretReferences.trackOptions(config), environment);
    }
    return switch (kind) {
      case TABLE -> new TableDriver(environment, channelPool, cluster);
      case QUEUE -> new QueueDriver(environment, channelPool, cluster);
      case CACHE -> new CacheDriver(environment, channelPool, config);
      default -> throw new IllegalArgumentException("kind=" + kind + " is not a store");
    };
  }

  /** Throws INVALID_ARGUMENT if no adapter of {@code type} is on the class path. */
  @Internal
  public static StoreProvider findProvider(String type) {
    List<String> knownTypes = new ArrayList<>(List.of(StoreConfig.BUILT_IN));
    for (StoreProvider provider :
        ServiceLoader.load(StoreProvider.class, StoreConnector.class.getClassLoader())) {
      if (provider.getType().equals(type)) {
        return provider;
      }
      knownTypes.add(provider.getType());
    }
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "no adapter for store type="
            + type
            + " is on the class path; available types: "
            + knownTypes);
  }
}
