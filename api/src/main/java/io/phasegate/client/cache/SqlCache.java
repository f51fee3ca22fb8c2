package io.phasegate.client.cache;

import io.phasegate.core.Internal;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Values that the application loads with its own SQL from one row of a {@code SqlTable}, by the
 * row's primary key. Thread-safe.
 *
 * <p>A read never returns a value of a row that an acknowledged commit has since changed. If the
 * cache is unavailable, each read is a miss. A refusal throws a {@code PhasegateException}.
 */
public abstract class SqlCache<T> {
  /** Reads a row from the primary database, not from memory. */
  @FunctionalInterface
  public interface Loader<T, E extends Exception> {
    Optional<T> loadValue() throws E;
  }

  /**
   * The result of {@link #lookUp}.
   *
   * @param filler after a miss, caches a value that was loaded after the lookup, unless the row has
   *     changed since, or the thread has since read a value from any cache
   */
  public record Lookup<T>(Optional<T> value, Consumer<T> filler) {}

  @Internal
  protected SqlCache() {}

  /**
   * Returns the cached value, or else returns and caches that of {@code loader}. While {@code
   * loader} runs, its reads of cached rows miss. If it reads a {@link Cache}, its value is not
   * cached.
   */
  public abstract <E extends Exception> Optional<T> get(String rowKey, Loader<T, E> loader)
      throws E;

  /** Returns the cached value, without a query of the database. */
  public abstract Optional<T> getIfPresent(String rowKey);

  /** The first half of {@link #get}, for a framework that calls the loader itself. */
  public abstract Lookup<T> lookUp(String rowKey);

  /** Drops the entry of a row. A commit that changes the row does so by itself. */
  public abstract void invalidateEntry(String rowKey);
}
