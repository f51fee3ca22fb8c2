package io.phasegate.internal.store.table;

import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import java.util.ArrayList;
import java.util.List;

/** Counters by name, stored under keys of {@code kind}. A counter at zero has no key. */
record NamedCounters(ShardTransaction transaction, char kind) {
  void addToCount(String name, long delta) {
    if (delta == 0) {
      return;
    }
    byte[] key = Keys.createKey(kind, Keys.encodeName(name));
    long count = transaction.getLong(key) + delta;
    if (count == 0) {
      transaction.delete(key);
    } else {
      transaction.putLong(key, count);
    }
  }

  /** Returns the names whose counters are not zero. */
  List<String> listNames() {
    List<String> names = new ArrayList<>();
    byte[] prefix = Keys.createKey(kind);
    try (Cursor cursor = transaction.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        names.add(Keys.readName(Keys.wrapParts(cursor.getKey())));
      }
    }
    return names;
  }
}
