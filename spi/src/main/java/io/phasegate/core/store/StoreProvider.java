package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import javax.sql.DataSource;

/** An adapter for an external store, found through {@link java.util.ServiceLoader}. */
public interface StoreProvider {
  /** Returns the {@code type} that selects this adapter in a cluster file. */
  String getType();

  /**
   * Returns a {@link TableStore}, {@link QueueStore} or {@link CacheStore}, according to {@code
   * kind}. Throws INVALID_ARGUMENT for a kind that the adapter lacks, or for invalid options.
   */
  FencedStore openStore(StoreKind kind, StoreConfig config, Environment environment);

  /**
   * Throws what {@link #openStore} would for {@code kind} and {@code config}, with no connection.
   */
  default void checkConfig(StoreKind kind, StoreConfig config) {}

  /** Opens a store that borrows its connections from an application's {@code dataSource}. */
  default FencedStore openStore(
      StoreKind kind, StoreConfig config, Environment environment, DataSource dataSource) {
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "type=" + getType() + " cannot use a dataSource");
  }
}
