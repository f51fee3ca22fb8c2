package io.phasegate.internal.coordinator.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A set that keeps only its most recently added IDs. */
final class RecentIds {
  private static final int CAPACITY = 4096;

  private final Set<Long> ids;

  RecentIds(List<Long> initialIds) {
    ids = new LinkedHashSet<>(initialIds);
  }

  void add(long id) {
    ids.add(id);
    if (ids.size() > CAPACITY) {
      ids.remove(ids.iterator().next());
    }
  }

  boolean contains(long id) {
    return ids.contains(id);
  }

  List<Long> toList() {
    return List.copyOf(ids);
  }
}
