package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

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
   * Opens a store that can follow the rotation of a secret. Each call of {@code config} reads the
   * referenced files again, and so can block.
   */
  default FencedStore openStore(
      StoreKind kind, Supplier<StoreConfig> config, Environment environment) {
    return openStore(kind, config.get(), environment);
  }

  /**
   * Opens an application's store with the URL of its {@code table}, which this adapter has opened.
   * They may share connections, because the caller closes them together.
   */
  default FencedStore openStoreBeside(
      FencedStore table, StoreKind kind, Supplier<StoreConfig> config, Environment environment) {
    return openStore(kind, config, environment);
  }

  /**
   * Throws what {@link #openStore} would for {@code kind} and {@code config}, with no connection.
   */
  default void checkConfig(StoreKind kind, StoreConfig config) {}

  /**
   * Throws if the store has a state of release 0.2.0 or earlier that this release cannot continue.
   * A node calls it before it first writes to a data directory of such a release. Blocks, and
   * writes nothing.
   */
  default void checkUpgrade(StoreKind kind, StoreConfig config) {}

  /** Returns the address of each server of a cache, without credentials and with no connection. */
  default List<String> listCacheServers(StoreConfig config) {
    return List.of();
  }

  /**
   * Makes cache {@code servers}, which the cluster file no longer names, refuse the processes of
   * {@code clusterId} until its coordinator fences them again. Blocks for a bounded time, and
   * returns the servers that neither confirmed it nor are stopped.
   *
   * @param current the cache of the previous or the present file, of any type or null, whose
   *     credentials may be theirs
   */
  default List<String> retireCacheServers(
      List<String> servers,
      long clusterId,
      @Nullable StoreConfig current,
      Environment environment) {
    return servers;
  }

  /** Opens a store that borrows its connections from an application's {@code dataSource}. */
  default FencedStore openStore(
      StoreKind kind, StoreConfig config, Environment environment, DataSource dataSource) {
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "type=" + getType() + " cannot use a dataSource");
  }
}
