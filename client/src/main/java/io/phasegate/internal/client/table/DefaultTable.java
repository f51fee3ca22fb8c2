package io.phasegate.internal.client.table;

import static io.phasegate.internal.client.operation.BlockingCalls.awaitResult;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.Destination;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.operation.PendingRead;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.format.RowAction;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the operations of a {@link Table} on the session's table store. */
public final class DefaultTable<T> extends Table<T> {
  private final OperationRunner runner;
  private final TableStore store;
  private final RowCommitter committer;
  private final Format<T> format;
  private final UpdateCombiner updates;
  private final UpdateCombiner puts;
  private final JoinedTransactions transactions;

  public DefaultTable(
      OperationRunner runner,
      TableStore store,
      RowCommitter committer,
      Format<T> format,
      JoinedTransactions transactions) {
    this.transactions = transactions;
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

  @Override
  public Format<T> getFormat() {
    return format;
  }

  @Override
  public ReadResult<T> get(String key) {
    return readInTransaction(key)
        .orElseGet(
            () ->
                PendingRead.awaitResult(
                    () -> startRead(key, store::getRow), ReadResult::fromError));
  }

  @Override
  public CompletableFuture<ReadResult<T>> getAsync(String key) {
    return readInTransaction(key)
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () -> startRead(key, store::getRow).decodeAsync(runner.getApplicationExecutor()));
  }

  private Optional<ReadResult<T>> readInTransaction(String key) {
    return transactions
        .findCalls()
        .map(
            transaction -> {
              try {
                return decodeRow(transaction.readRow(format, key));
              } catch (PhasegateException e) {
                return ReadResult.fromError(e);
              }
            });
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

  @Override
  public WriteResult put(String key, T value) {
    return awaitResult(() -> startPut(key, value), WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> putAsync(String key, T value) {
    return runner.completeOnApplicationThread(startPut(key, value));
  }

  private CompletableFuture<WriteResult> startPut(String key, T value) {
    return submitWrite(
        puts, key, ValueSnapshot.capture(format, value, runner.getState())::encodeRecord);
  }

  @Override
  public WriteResult putIfRevision(String key, T value, long expectedRevision) {
    return awaitResult(
        () -> writeRow(RowMutation.put(format, key, value).ifRevision(expectedRevision)),
        WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> putIfRevisionAsync(
      String key, T value, long expectedRevision) {
    return runner.completeOnApplicationThread(
        writeRow(RowMutation.put(format, key, value).ifRevision(expectedRevision)));
  }

  @Override
  public WriteResult update(String key, Function<Optional<T>, T> function) {
    return awaitResult(() -> startUpdate(key, function), WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> updateAsync(String key, Function<Optional<T>, T> function) {
    return runner.completeOnApplicationThread(startUpdate(key, function));
  }

  private CompletableFuture<WriteResult> startUpdate(
      String key, Function<Optional<T>, T> function) {
    return submitWrite(updates, key, RowAction.createUpdateEncoder(format, function));
  }

  private CompletableFuture<WriteResult> submitWrite(
      UpdateCombiner combiner, String key, RowAction.Encoder encoder) {
    Objects.requireNonNull(key, "key is null");
    if (transactions.findCalls().isPresent()) {
      return writeRow(
          new RowMutation(format, key, new RowAction.Write(encoder, combiner.equals(updates))));
    }
    return combiner.submitUpdate(key, encoder);
  }

  @Override
  public WriteResult delete(String key) {
    return awaitResult(() -> writeRow(RowMutation.delete(format, key)), WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> deleteAsync(String key) {
    return runner.completeOnApplicationThread(writeRow(RowMutation.delete(format, key)));
  }

  private CompletableFuture<WriteResult> writeRow(RowMutation mutation) {
    return transactions.writeRows(committer, List.of(mutation));
  }
}
