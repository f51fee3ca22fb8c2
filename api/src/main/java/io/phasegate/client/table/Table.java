package io.phasegate.client.table;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.Internal;
import io.phasegate.core.format.Format;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The rows of one format, in the application's type whatever version is stored. Thread-safe.
 *
 * <p>Reads are linearizable. An acknowledged write is durable, and no cache read returns the value
 * that it replaced. Each operation has a blocking and an asynchronous form. A future reports every
 * outcome as a result and never fails. It completes on an application thread, so its callbacks may
 * block.
 */
public abstract class Table<T> {
  @Internal
  protected Table() {}

  public abstract Format<T> getFormat();

  /** Returns the row's value and revision, or a miss if it does not exist. */
  public abstract ReadResult<T> get(String key);

  public abstract CompletableFuture<ReadResult<T>> getAsync(String key);

  /** Stores {@code value}, and keeps the stored fields that {@code T} cannot represent. */
  public abstract WriteResult put(String key, T value);

  public abstract CompletableFuture<WriteResult> putAsync(String key, T value);

  /**
   * Like {@link #put}, but refused with CONFLICT unless the row has {@code expectedRevision}, or is
   * absent if that is 0. A conversion by the backfill does not change the revision.
   */
  public abstract WriteResult putIfRevision(String key, T value, long expectedRevision);

  public abstract CompletableFuture<WriteResult> putIfRevisionAsync(
      String key, T value, long expectedRevision);

  /**
   * Atomically stores {@code function} of the current value, which is empty for an absent row. The
   * function can run several times, on another thread, so it must have no side effects. If it
   * throws, the update is refused. Concurrent updates of one key through this table are applied in
   * order and may commit together, as may concurrent puts.
   */
  public abstract WriteResult update(String key, Function<Optional<T>, T> function);

  public abstract CompletableFuture<WriteResult> updateAsync(
      String key, Function<Optional<T>, T> function);

  /** Removes the row with the fields of all versions. An absent row is not an error. */
  public abstract WriteResult delete(String key);

  public abstract CompletableFuture<WriteResult> deleteAsync(String key);
}
