package io.phasegate.core.store;

import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.StoreKind;

/** An adapter for an external store, found through {@link java.util.ServiceLoader}. */
public interface StoreProvider {
  /** Returns the {@code type} that selects this adapter in a cluster file. */
  String getType();

  /**
   * Returns a {@link TableStore}, {@link QueueStore} or {@link CacheStore}, according to {@code
   * kind}. Throws INVALID_ARGUMENT for a kind that the adapter lacks, or for invalid options.
   */
  FencedStore openStore(StoreKind kind, StoreConfig config, Environment environment);
}
