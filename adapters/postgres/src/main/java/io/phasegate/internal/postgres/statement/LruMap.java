package io.phasegate.internal.postgres.statement;

import java.util.LinkedHashMap;
import java.util.Map;

/** Removes the least recently used entry beyond {@code maxSize}. Not thread-safe. */
final class LruMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1;

  private final int maxSize;

  LruMap(int maxSize) {
    super(16, 0.75f, /* accessOrder= */ true);
    this.maxSize = maxSize;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > maxSize;
  }
}
