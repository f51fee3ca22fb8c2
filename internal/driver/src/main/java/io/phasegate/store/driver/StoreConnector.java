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
    return openStores(cluster, environment, channelPool, /* dataSource= */ null);
  }

  /** With a {@code dataSource}, the stores in the table's database open no connections. */
  @Internal
  public static Stores openStores(
      ClusterConfig cluster,
      Environment environment,
      ChannelPool channelPool,
      @Nullable DataSource dataSource) {
    Map<StoreKind, FencedStore> stores = new EnumMap<>(StoreKind.class);
    try {
      cluster
          .stores()
          .forEach(
              (kind, config) ->
                  stores.put(
                      kind,
                      dataSource != null && isInTableDatabase(cluster, config)
                          ? findProvider(config.type())
                              .openStore(
                                  kind,
                                  SecretReferences.resolveOptions(config),
                                  environment,
                                  dataSource)
                          : openStore(kind, config, environment, channelPool)));
    } catch (RuntimeException e) {
      new Stores(stores, channelPool::close).close();
      throw e;
    }
    return new Stores(stores, channelPool::close);
  }

  /**
   * Throws INVALID_ARGUMENT for an external store with no adapter or with invalid options, and
   * opens no connection. Options with a secret that this process cannot read are not checked.
   */
  @Internal
  public static void checkStores(ClusterConfig cluster) {
    cluster
        .stores()
        .forEach(
            (kind, config) -> {
              if (!config.type().equals(StoreConfig.BUILT_IN)) {
                StoreProvider provider = findProvider(config.type());
                SecretReferences.findResolvedOptions(config)
                    .ifPresent(resolved -> provider.checkConfig(kind, resolved));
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
      StoreKind kind, StoreConfig config, Environment environment, ChannelPool channelPool) {
    if (!config.type().equals(StoreConfig.BUILT_IN)) {
      return findProvider(config.type())
          .openStore(kind, SecretReferences.resolveOptions(config), environment);
    }
    return switch (kind) {
      case TABLE -> new TableDriver(environment, channelPool, config);
      case QUEUE -> new QueueDriver(environment, channelPool, config);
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
