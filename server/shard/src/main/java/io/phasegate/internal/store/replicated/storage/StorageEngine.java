package io.phasegate.internal.store.replicated.storage;

import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;

/** Opens the storage of each shard replica of a node, and owns what they share. */
@FunctionalInterface
public interface StorageEngine extends AutoCloseable {
  /** Opens the storage in {@code directory}, or creates an empty one. */
  KeyValueStorage openStorage(Disk disk, Path directory);

  /** Called after every storage is closed. */
  @Override
  default void close() {}
}
