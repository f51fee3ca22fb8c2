package io.phasegate.spring;

import io.phasegate.client.cache.Cache;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Spring cache with no table behind it. */
final class EntryCache<T> extends FormatCache {
  private final Cache<T> entries;
  private final @Nullable Duration ttl;
  private final Supplier<FleetState> state;
  private final Map<String, String> classNamesBySimpleName = new ConcurrentHashMap<>();

  EntryCache(String name, Cache<T> entries, @Nullable Duration ttl, Supplier<FleetState> state) {
    super(name, entries);
    this.entries = entries;
    this.ttl = ttl;
    this.state = state;
  }

  @Override
  @Nullable Object readValue(Object key) {
    String entryKey = listEntryKeys(key).get(0);
    return MissScopes.isInsideLoad() ? null : entries.get(entryKey).getOrThrow().orElse(null);
  }

  @Override
  @SuppressWarnings("unchecked") // The format's codec checks the type.
  public void put(Object key, @Nullable Object value) {
    if (value == null) {
      evict(key);
      return;
    }
    List<String> entryKeys = listEntryKeys(key);
    if (ttl == null) {
      entries.set(entryKeys.get(0), (T) value).getOrThrow();
    } else {
      entries.set(entryKeys.get(0), (T) value, ttl).getOrThrow();
    }
    deleteEntries(entryKeys.subList(1, entryKeys.size()));
  }

  @Override
  public void evict(Object key) {
    List<String> entryKeys = listEntryKeys(key);
    runNowAndAfterTransaction(() -> deleteEntries(entryKeys));
  }

  private void deleteEntries(List<String> entryKeys) {
    entryKeys.forEach(entryKey -> entries.delete(entryKey).getOrThrow());
  }

  /**
   * Returns the entry's key, and then the one that a process in another cluster version reads, if
   * that differs. The processes adopt a cluster version at different times.
   */
  private List<String> listEntryKeys(Object key) {
    if (CacheKeys.isPlain(key)) {
      return List.of(getKeyPrefix(getName()) + key);
    }
    Stream<Function<Class<?>, String>> typeFormats =
        ClusterVersion.SIMPLE_KEY_TYPES.isActive(state.get())
            ? Stream.of(this::getUniqueSimpleName, Class::getName)
            : Stream.of(Class::getName, Class::getSimpleName);
    // Any text after the prefix can be a plain key, so the others have another separator.
    return typeFormats
        .map(formatType -> getName() + "#" + CacheKeys.formatComposite(key, formatType))
        .distinct()
        .toList();
  }

  /**
   * Omits the package and the enclosing class, so that a build which moves it has the same keys.
   */
  private String getUniqueSimpleName(Class<?> type) {
    String firstName =
        classNamesBySimpleName.computeIfAbsent(type.getSimpleName(), unused -> type.getName());
    if (!firstName.equals(type.getName())) {
      throw new IllegalArgumentException(
          "the keys of cache=%s have type=%s and type=%s, which would share their entries; rename one, or use two caches"
              .formatted(getName(), firstName, type.getName()));
    }
    return type.getSimpleName();
  }
}
