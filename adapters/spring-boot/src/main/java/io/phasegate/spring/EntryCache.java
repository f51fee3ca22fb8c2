package io.phasegate.spring;

import io.phasegate.client.cache.Cache;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A Spring cache with no table behind it. */
final class EntryCache<T> extends FormatCache {
  private final Cache<T> entries;
  private final @Nullable Duration ttl;

  EntryCache(String name, Cache<T> entries, @Nullable Duration ttl) {
    super(name, entries);
    this.entries = entries;
    this.ttl = ttl;
  }

  @Override
  @Nullable Object readValue(Object key) {
    String entryKey = createEntryKey(key);
    return MissScopes.isInsideLoad() ? null : entries.get(entryKey).getOrThrow().orElse(null);
  }

  @Override
  @SuppressWarnings("unchecked") // The format's codec checks the type.
  public void put(Object key, @Nullable Object value) {
    if (value == null) {
      evict(key);
    } else if (ttl == null) {
      entries.set(createEntryKey(key), (T) value).getOrThrow();
    } else {
      entries.set(createEntryKey(key), (T) value, ttl).getOrThrow();
    }
  }

  @Override
  public void evict(Object key) {
    String entryKey = createEntryKey(key);
    runNowAndAfterTransaction(() -> entries.delete(entryKey).getOrThrow());
  }

  private String createEntryKey(Object key) {
    // Any text after the prefix can be a plain key, so the others have another separator.
    return CacheKeys.isPlain(key)
        ? getKeyPrefix(getName()) + key
        : getName() + "#" + CacheKeys.formatComposite(key);
  }
}
