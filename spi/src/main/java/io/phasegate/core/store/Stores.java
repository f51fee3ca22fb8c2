package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The open stores of one cluster. Thread-safe; several sessions may share an instance. */
public final class Stores implements AutoCloseable {
  private final Map<StoreKind, FencedStore> stores;

  private final Map<Object, Object> sharedObjects = new ConcurrentHashMap<>();
  private final Runnable closeAction;

  public Stores(Map<StoreKind, ? extends FencedStore> stores) {
    this(stores, () -> {});
  }

  /** Creates an instance that runs {@code closeAction} to release what the stores share. */
  public Stores(Map<StoreKind, ? extends FencedStore> stores, Runnable closeAction) {
    this.closeAction = closeAction;
    this.stores = Collections.unmodifiableMap(new TreeMap<>(stores));
    if (stores.get(StoreKind.CACHE) instanceof CacheStore cache) {
      cache
          .findPrimaries()
          .ifPresent(
              primaries -> {
                FencedStore leaseStore = getStore(PrimaryLease.selectLeaseStore(stores.keySet()));
                leaseStore.prepareFenceChecks();
                primaries
                    .getLease()
                    .setLeaseStore(leaseStore.getShardCount(), leaseStore::checkFence);
              });
    }
  }

  /** Returns the stores that the cluster has, in the order table, queue, cache. */
  public Map<StoreKind, FencedStore> getAll() {
    return stores;
  }

  /** Returns the store of {@code kind}, or throws FAILED_PRECONDITION if the cluster has none. */
  public FencedStore getStore(StoreKind kind) {
    FencedStore store = stores.get(kind);
    if (store == null) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "the cluster has no store of kind=" + kind);
    }
    return store;
  }

  public TableStore getTable() {
    return (TableStore) getStore(StoreKind.TABLE);
  }

  public QueueStore getQueue() {
    return (QueueStore) getStore(StoreKind.QUEUE);
  }

  public CacheStore getCache() {
    return (CacheStore) getStore(StoreKind.CACHE);
  }

  /**
   * Returns the object that all users of these stores share under {@code key}, creating it once.
   */
  public <T> T getSharedObject(Object key, Class<T> type, Supplier<T> factory) {
    return type.cast(sharedObjects.computeIfAbsent(List.of(key, type), unused -> factory.get()));
  }

  @Override
  public void close() {
    stores.values().forEach(FencedStore::close);
    closeAction.run();
  }
}
