package io.phasegate.client.queue;

import io.phasegate.client.table.Table;
import io.phasegate.core.Internal;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The reads, writes and follow-up messages of one step. They commit atomically, on condition that
 * no row that was read has changed. Every key must be in the shard of the step's key, which a
 * common tag in braces ensures. A row can be written once, and not read afterwards. Thread-safe.
 */
public abstract class Transaction {
  @Internal
  protected Transaction() {}

  /** Returns the row's value, or empty if it is absent. */
  public abstract <T> Optional<T> get(Table<T> table, String key);

  public abstract <T> CompletableFuture<Optional<T>> getAsync(Table<T> table, String key);

  public abstract <T> void put(Table<T> table, String key, T value);

  /** Stores {@code function} of the value at commit time, like {@link Table#update}. */
  public abstract <T> void update(Table<T> table, String key, Function<Optional<T>, T> function);

  public abstract void delete(Table<?> table, String key);

  /** Enqueues {@code value} exactly once if the transaction commits. */
  public abstract <T> void enqueue(Queue<T> queue, T value);

  public abstract <T> void enqueue(Queue<T> queue, T value, Duration delay);
}
