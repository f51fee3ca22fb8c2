package io.phasegate.internal.store.replicated;

import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.FormatGenerations;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.Mutation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored generations of each format of a shard. */
final class GenerationRegistry {
  private final Map<String, FormatGenerations> formats = new TreeMap<>();

  static GenerationRegistry load(KeyValueStorage storage) {
    GenerationRegistry loaded = new GenerationRegistry();
    byte[] prefix = Keys.createKey(Keys.GENERATIONS);
    try (Cursor cursor = storage.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        loaded.formats.put(
            Keys.readName(Keys.wrapParts(cursor.getKey())),
            Messages.parseMessage(FormatGenerations.parser(), cursor.getValue()));
      }
    }
    return loaded;
  }

  /** Returns the formats that have ever been staged. */
  List<String> listFormats() {
    return List.copyOf(formats.keySet());
  }

  FormatGenerations getGenerations(String format) {
    return formats.getOrDefault(format, FormatGenerations.getDefaultInstance());
  }

  /** Replaces the cached generations, and returns the mutation that stores them. */
  Mutation replaceGenerations(String format, FormatGenerations generations) {
    // Parsed again, because the ranges share the buffers of the requests that added them.
    byte[] value = generations.toByteArray();
    formats.put(format, Messages.parseMessage(FormatGenerations.parser(), value));
    return new Mutation.Put(Keys.createKey(Keys.GENERATIONS, Keys.encodeName(format)), value);
  }
}
