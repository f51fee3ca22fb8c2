package io.phasegate.client;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.StoreKind;
import io.phasegate.relay.RelayTransport;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and connections of a session. It closes only those that it owns. */
final class ClientResources implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientResources.class);
  private static final int IO_THREAD_COUNT = 2;

  private final Deque<AutoCloseable> ownedResources = new ConcurrentLinkedDeque<>();
  final Environment environment;
  final TrackingTransport transport;
  final Stores stores;
  final @Nullable CacheQuorum cacheQuorum;

  /**
   * Creates each resource for which the argument is null. The processes of one {@code host} use the
   * same relays.
   */
  ClientResources(
      ClusterConfig cluster,
      String host,
      @Nullable Environment sharedEnvironment,
      @Nullable Transport sharedTransport,
      @Nullable Stores sharedStores,
      @Nullable DataSource dataSource) {
    try {
      environment =
          sharedEnvironment != null ? sharedEnvironment : addOwnedResource(new SystemEnvironment());
      Transport base =
          sharedTransport != null
              ? sharedTransport
              : addOwnedResource(NettyTransport.create(cluster, Role.APPLICATION, IO_THREAD_COUNT));
      transport =
          base instanceof TrackingTransport tracking
              ? tracking
              : new TrackingTransport(
                  cluster,
                  addOwnedResource(
                      new RelayTransport(
                          cluster,
                          environment,
                          base,
                          new SplittableRandom(host.hashCode()).nextInt())));
      stores =
          sharedStores != null
              ? sharedStores
              : addOwnedResource(
                  StoreConnector.openStores(
                      cluster, environment, new ChannelPool(transport), dataSource));
      cacheQuorum = findCacheQuorum(sharedEnvironment != null);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Sessions with the same stores and timer thread share their cache batches and tokens. */
  private @Nullable CacheQuorum findCacheQuorum(boolean sharesEnvironment) {
    if (!stores.getAll().containsKey(StoreKind.CACHE)) {
      return null;
    }
    Supplier<CacheQuorum> factory = () -> new CacheQuorum(environment, stores.getCache());
    return sharesEnvironment
        ? stores.getSharedObject(environment, CacheQuorum.class, factory)
        : factory.get();
  }

  <R extends AutoCloseable> R addOwnedResource(R resource) {
    ownedResources.push(resource);
    return resource;
  }

  /** Closes the owned resources in the reverse order of their addition. */
  @Override
  public void close() {
    AutoCloseable resource;
    while ((resource = ownedResources.poll()) != null) {
      try {
        resource.close();
      } catch (Exception e) {
        LOGGER.warn("Failed to close resource={}", resource, e);
      }
    }
  }
}
