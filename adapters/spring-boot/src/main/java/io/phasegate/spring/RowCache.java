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
    Miss<T> earlier = removeMiss(rowKey);
    if (PersistenceContexts.hasLoadedEntities() || MyBatisSessions.hasOpenSession()) {
      return readWithoutFill(rowKey);
    }
    SqlCache.Lookup<T> lookup = rows.lookUp(rowKey);
    if (lookup.value().isEmpty()) {
      // The caller can have read the row since the earlier miss, whose token a commit revokes.
      MissScopes.recordMiss(
          this,
          earlier == null ? new Miss<>(rowKey, lookup.filler()) : earlier,
          () -> rows.startLoad(rowKey, lookup));
    }
    return lookup.value().orElse(null);
  }

  private @Nullable T readWithoutFill(String rowKey) {
    return hasUnsentWrites() ? null : rows.getIfPresent(rowKey).orElse(null);
  }

  private static boolean hasUnsentWrites() {
    return PersistenceContexts.hasUnflushedChanges() || MyBatisSessions.hasBatchSession();
  }

  /** Forgets the caller's latest miss, and returns it if it was one of {@code rowKey}. */
  @SuppressWarnings("unchecked") // Only this cache records it.
  private @Nullable Miss<T> removeMiss(String rowKey) {
    Miss<T> miss = (Miss<T>) MissScopes.removeMiss(this);
    return miss != null && miss.key().equals(rowKey) ? miss : null;
  }

  /** The inherited method would take a fill token after the caller has read {@code value}. */
  @Override
  public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object value) {
    ValueWrapper existing = toValueWrapper(readWithoutFill(formatKey(key)));
    put(key, existing == null ? value : null);
    return existing;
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
