package io.phasegate.spring;

import io.phasegate.client.cache.SqlCache;
import io.phasegate.internal.client.cache.DefaultSqlCache;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A Spring cache whose keys are the primary keys of a SQL table. */
final class RowCache<T> extends FormatCache {
  record Miss<T>(String key, Consumer<T> filler) {}

  private final DefaultSqlCache<T> rows;

  RowCache(String name, SqlCache<T> rows) {
    super(name, rows);
    this.rows = (DefaultSqlCache<T>) rows;
  }

  @Override
  @Nullable Object readValue(Object key) {
    String rowKey = formatKey(key);
    MissScopes.removeMiss(this);
    if (PersistenceContexts.hasLoadedEntities()) {
      return PersistenceContexts.hasUnflushedChanges()
          ? null
          : rows.getIfPresent(rowKey).orElse(null);
    }
    SqlCache.Lookup<T> lookup = rows.lookUp(rowKey);
    if (lookup.value().isEmpty()) {
      MissScopes.recordMiss(
          this, new Miss<>(rowKey, lookup.filler()), () -> rows.startLoad(rowKey, lookup));
    }
    return lookup.value().orElse(null);
  }

  /** Ignores a value that follows no miss, because a commit may already have replaced it. */
  @Override
  @SuppressWarnings("unchecked") // The format's codec checks the type.
  public void put(Object key, @Nullable Object value) {
    Miss<T> miss = (Miss<T>) MissScopes.removeMiss(this);
    if (value != null
        && miss != null
        && miss.key().equals(formatKey(key))
        && !PersistenceContexts.hasUnflushedChanges()) {
      miss.filler().accept((T) value);
    }
  }

  @Override
  public void evict(Object key) {
    String rowKey = formatKey(key);
    runNowAndAfterTransaction(() -> rows.invalidateEntry(rowKey));
  }

  private String formatKey(Object key) {
    if (!CacheKeys.isPlain(key)) {
      throw new IllegalArgumentException(
          "a key of cache=%s has type=%s; expected the row's primary key as a string, a number or a UUID"
              .formatted(getName(), key.getClass().getName()));
    }
    return key.toString();
  }
}
