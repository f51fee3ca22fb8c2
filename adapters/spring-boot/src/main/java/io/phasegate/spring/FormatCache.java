package io.phasegate.spring;

import java.util.UUID;
import java.util.concurrent.Callable;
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

  @Override
  @SuppressWarnings("unchecked") // As in every Spring cache, the caller knows the type.
  public final <V> @Nullable V get(Object key, Callable<V> loader) {
    V value = (V) lookup(key);
    if (value == null) {
      try {
        value = loader.call();
      } catch (Exception e) {
        discardMiss();
        throw new ValueRetrievalException(key, loader, e);
      }
      put(key, value);
    }
    return value;
  }

  /** Called if the value of the thread's last miss will not arrive. */
  void discardMiss() {}

  @Override
  public final void clear() {
    throw new UnsupportedOperationException(
        "cache=" + name + " cannot evict all entries; evict each key");
  }

  /** Two keys of another type could differ and still have the same text. */
  final String formatKey(Object key) {
    if (key instanceof CharSequence || key instanceof Number || key instanceof UUID) {
      return key.toString();
    }
    throw new IllegalArgumentException(
        "a key of cache=%s has type=%s; expected a string, a number or a UUID"
            .formatted(name, key.getClass().getName()));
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
