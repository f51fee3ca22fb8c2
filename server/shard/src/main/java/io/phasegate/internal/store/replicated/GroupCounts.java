package io.phasegate.internal.store.replicated;

import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The exact number of records in each non-empty version group of a shard. */
final class GroupCounts {
  private final Map<VersionGroup, Long> counts = new HashMap<>();
  private final Map<String, List<VersionGroup>> groupsByFormat = new HashMap<>();

  static GroupCounts load(KeyValueStorage storage) {
    GroupCounts loaded = new GroupCounts();
    byte[] prefix = Keys.createKey(Keys.GROUP_COUNT);
    try (Cursor cursor = storage.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        loaded.addToCount(
            VersionGroup.parseCountKey(cursor.getKey()),
            ByteBuffer.wrap(cursor.getValue()).getLong());
      }
    }
    return loaded;
  }

  /** Returns the format's groups, largest first, which is the cheapest order for a lookup. */
  List<VersionGroup> getGroups(String format) {
    return groupsByFormat.getOrDefault(format, List.of());
  }

  long getCount(VersionGroup group) {
    return counts.getOrDefault(group, 0L);
  }

  /** Changes the count of {@code group}, and returns the mutation that stores the new count. */
  Mutation addToCount(VersionGroup group, long delta) {
    long count = getCount(group) + delta;
    if (count < 0) {
      throw new IllegalStateException(
          "recordCount="
              + count
              + " of format="
              + group.getFormat()
              + ", version="
              + group.getVersion()
              + " is negative");
    }
    List<VersionGroup> groups =
        groupsByFormat.computeIfAbsent(group.getFormat(), format -> new ArrayList<>());
    if (count == 0) {
      counts.remove(group);
      groups.remove(group);
      return new Mutation.Delete(group.createCountKey());
    }
    if (counts.put(group, count) == null) {
      groups.add(group);
    }
    groups.sort(Comparator.comparingLong(this::getCount).reversed());
    return new Mutation.Put(group.createCountKey(), Keys.encodeLong(count));
  }
}
