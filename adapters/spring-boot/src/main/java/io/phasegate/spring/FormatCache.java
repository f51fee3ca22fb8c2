package io.phasegate.spring;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.support.AbstractValueAdaptingCache;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** What the Spring caches share: their keys are text, and their values have one format. */
abstract class FormatCache extends AbstractValueAdaptingCache {
  private final String name;
  private final Object nativeCache;

  FormatCache(String name, Object nativeCache) {
    super(/* allowNullValues= */ false);
    this.name = name;
    this.nativeCache = nativeCache;
  }

  static String getKeyPrefix(String cacheName) {
    return cacheName + ":";
  }

  @Override
  public final String getName() {
    return name;
  }

  @Override
  public final Object getNativeCache() {
    return nativeCache;
  }

  abstract @Nullable Object readValue(Object key);

  @Override
  protected final @Nullable Object lookup(Object key) {
    MissScopes.recordRead(this);
    return readValue(key);
  }

  @Override
  @SuppressWarnings("unchecked") // As in every Spring cache, the caller knows the type.
  public final <V> @Nullable V get(Object key, Callable<V> loader) {
    MissScopes.recordRead(this);
    MissScopes.Scope scope = MissScopes.openScope();
    try (scope) {
      V value = (V) readValue(key);
      if (value == null) {
        try {
          value = loader.call();
        } catch (Exception e) {
          throw new ValueRetrievalException(key, loader, e);
        }
        put(key, value);
      }
      return value;
    }
  }

  /** Blocks for the lookup, so that the cached method runs in its caller's transaction. */
  @Override
  public final @Nullable CompletableFuture<?> retrieve(Object key) {
    ValueWrapper value = get(key);
    return value == null ? null : CompletableFuture.completedFuture(value);
  }

  @Override
  @SuppressWarnings("unchecked") // As in every Spring cache, the caller knows the type.
  public final <V> CompletableFuture<V> retrieve(
      Object key, Supplier<CompletableFuture<V>> loader) {
    MissScopes.recordRead(this);
    MissScopes.Scope scope = MissScopes.openScope();
    try (scope) {
      V cached = (V) readValue(key);
      return cached != null
          ? CompletableFuture.completedFuture(cached)
          : loader
              .get()
              .thenApply(
                  value -> {
                    put(key, value);
                    return value;
                  });
    }
  }

  @Override
  public final void clear() {
    throw new UnsupportedOperationException(
        "cache=" + name + " cannot evict all entries; evict each key");
  }

  /** Until the transaction commits, another thread can cache the old value again. */
  static void runNowAndAfterTransaction(Runnable eviction) {
    eviction.run();
    if (TransactionSynchronizationManager.isSynchronizationActive()) {
      TransactionSynchronizationManager.registerSynchronization(
          new TransactionSynchronization() {
            @Override
            public void afterCommit() {
              eviction.run();
            }
          });
    }
  }
}
