package io.phasegate.client.cache;

import io.phasegate.client.result.ReadResult;
import io.phasegate.core.Internal;
import java.util.concurrent.CompletableFuture;

/**
 * Reads rows, or values derived from rows, through the cache. Thread-safe.
 *
 * <p>A read never returns a value that an acknowledged table write has replaced. A miss means that
 * the row does not exist. Without a cache majority, reads go to the table.
 */
public abstract class ReadThroughCache<T> {
  /** A read's result, and whether the cache served it. */
  public record Lookup<T>(ReadResult<T> result, boolean cacheHit) {}

  @Internal
  protected ReadThroughCache() {}

  public abstract ReadResult<T> get(String rowKey);

  /** The future never fails, and completes on an application thread, so its callbacks may block. */
  public abstract CompletableFuture<ReadResult<T>> getAsync(String rowKey);

  /** Like {@link #getAsync}, and also reports whether the read was a cache hit. */
  public abstract CompletableFuture<Lookup<T>> lookUpAsync(String rowKey);
}
