package io.phasegate.client.cache;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.Internal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Entries of one format that have no table behind them, such as logins. Thread-safe.
 *
 * <p>An entry can be evicted at any time. A read never returns a value that an acknowledged {@code
 * set} or {@code delete} has replaced. The futures of the asynchronous methods never fail, and
 * complete on an application thread, so their callbacks may block.
 */
public abstract class Cache<T> {
  @Internal
  protected Cache() {}

  public abstract ReadResult<T> get(String key);

  public abstract CompletableFuture<ReadResult<T>> getAsync(String key);

  /** Stores {@code value} with no expiry. */
  public abstract WriteResult set(String key, T value);

  /** Stores {@code value} until {@code ttl} has passed. */
  public abstract WriteResult set(String key, T value, Duration ttl);

  public abstract CompletableFuture<WriteResult> setAsync(String key, T value);

  public abstract CompletableFuture<WriteResult> setAsync(String key, T value, Duration ttl);

  public abstract WriteResult delete(String key);

  public abstract CompletableFuture<WriteResult> deleteAsync(String key);
}
