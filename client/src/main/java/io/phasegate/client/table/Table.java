package io.phasegate.client.table;

import static io.phasegate.client.operation.BlockingCalls.awaitResult;

import io.phasegate.client.operation.Destination;
import io.phasegate.client.operation.OperationRunner;
import io.phasegate.client.operation.OperationType;
import io.phasegate.client.operation.PendingRead;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rows of one format, in the application's type whatever version is stored. Thread-safe.
 *
 * <p>Reads are linearizable. An acknowledged write is durable, and no cache read returns the value
 * that it replaced. Each operation has a blocking and an asynchronous form. A future reports every
 * outcome as a result and never fails. It completes on an application thread, so its callbacks may
 * block.
 */
public final class Table<T> {
  private final OperationRunner runner;
  private final TableStore store;
  private final RowCommitter committer;
  private final Format<T> format;
  private final UpdateCombiner updates;
  private final UpdateCombiner puts;

  /** Applications get an instance from {@code Phasegate.getTable}. */
  public Table(OperationRunner runner, TableStore store, RowCommitter committer, Format<T> format) {
    this.runner = runner;
    this.store = store;
    this.committer = committer;
    this.format = format;
    this.updates =
        new UpdateCombiner(
            committer, runner.getApplicationExecutor(), format, /* readsValue= */ true);
    this.puts =
        new UpdateCombiner(
            committer, runner.getApplicationExecutor(), format, /* readsValue= */ false);
  }

  public Format<T> getFormat() {
    return format;
  }

  /** Returns the row's value and revision, or a miss if it does not exist. */
  public ReadResult<T> get(String key) {
    return PendingRead.awaitResult(() -> startRead(key, store::getRow), ReadResult::fromError);
  }

  public CompletableFuture<ReadResult<T>> getAsync(String key) {
    return startRead(key, store::getRow).decodeAsync(runner.getApplicationExecutor());
  }

  PendingRead<ReadResult<T>> startRead(
      String key, Function<GetRowRequest, CompletableFuture<GetRowResponse>> storeCall) {
    return new PendingRead<>(
        runner.run(
            Destination.forKey(OperationType.TABLE_READ, format, key, store.getShardCount()),
            attempt ->
                storeCall
                    .apply(RowEncoder.createReadRequest(attempt, format, key))
                    .<Supplier<ReadResult<T>>>thenApply(row -> () -> decodeRow(row))),
        ReadResult::fromError);
  }

  private ReadResult<T> decodeRow(GetRowResponse row) {
    if (!row.hasEnvelope()) {
      return new ReadResult.Miss<>();
    }
    T value = runner.getMetrics().decodeRecord(format, row.getEnvelope());
    return new ReadResult.Value<>(value, row.getRevision(), row.getEnvelope().getVersion());
  }

  /** Stores {@code value}, and keeps the stored fields that {@code T} cannot represent. */
  public WriteResult put(String key, T value) {
    return awaitResult(() -> startPut(key, value), WriteResult::fromError);
  }

  public CompletableFuture<WriteResult> putAsync(String key, T value) {
    return runner.completeOnApplicationThread(startPut(key, value));
  }

  private CompletableFuture<WriteResult> startPut(String key, T value) {
    return submitWrite(
        puts, key, ValueSnapshot.capture(format, value, runner.getState())::encodeRecord);
  }

  /**
   * Like {@link #put}, but refused with CONFLICT unless the row has {@code expectedRevision}, or is
   * absent if that is 0. A conversion by the backfill does not change the revision.
   */
  public WriteResult putIfRevision(String key, T value, long expectedRevision) {
    return awaitResult(
        () -> writeRow(RowMutation.put(format, key, value).ifRevision(expectedRevision)),
        WriteResult::fromError);
  }

  public CompletableFuture<WriteResult> putIfRevisionAsync(
      String key, T value, long expectedRevision) {
    return runner.completeOnApplicationThread(
        writeRow(RowMutation.put(format, key, value).ifRevision(expectedRevision)));
  }

  /**
   * Atomically stores {@code function} of the current value, which is empty for an absent row. The
   * function can run several times, on another thread, so it must have no side effects. If it
   * throws, the update is refused. Concurrent updates of one key through this table are applied in
   * order and may commit together, as may concurrent puts.
   */
  public WriteResult update(String key, Function<Optional<T>, T> function) {
    return awaitResult(() -> startUpdate(key, function), WriteResult::fromError);
  }

  public CompletableFuture<WriteResult> updateAsync(String key, Function<Optional<T>, T> function) {
    return runner.completeOnApplicationThread(startUpdate(key, function));
  }

  private CompletableFuture<WriteResult> startUpdate(
      String key, Function<Optional<T>, T> function) {
    return submitWrite(updates, key, RowMutation.createUpdateEncoder(format, function));
  }

  private CompletableFuture<WriteResult> submitWrite(
      UpdateCombiner combiner, String key, RowMutation.Encoder encoder) {
    Objects.requireNonNull(key, "key is null");
    return committer.runForegroundWrite(
        Destination.forKey(OperationType.TABLE_WRITE, format, key, store.getShardCount()),
        deadline -> combiner.submitUpdate(key, encoder, deadline));
  }

  /** Removes the row with the fields of all versions. An absent row is not an error. */
  public WriteResult delete(String key) {
    return awaitResult(() -> writeRow(RowMutation.delete(format, key)), WriteResult::fromError);
  }

  public CompletableFuture<WriteResult> deleteAsync(String key) {
    return runner.completeOnApplicationThread(writeRow(RowMutation.delete(format, key)));
  }

  private CompletableFuture<WriteResult> writeRow(RowMutation mutation) {
    return committer.writeRows(List.of(mutation));
  }
}
