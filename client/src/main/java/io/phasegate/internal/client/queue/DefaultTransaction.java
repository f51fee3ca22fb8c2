package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.Transaction;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Collects the reads, writes and follow-up messages that a {@link HandlerStep} commits. */
final class DefaultTransaction extends Transaction {
  private static final int MAX_FOLLOW_UP_COUNT = 1_000;

  private record RowRead(Format<?> format, long revision) {}

  private final RowCommitter committer;
  private final HandlerStepLocks locks;
  private final Map<RowId, RowRead> reads = new LinkedHashMap<>();
  private final Map<RowId, RowMutation> writes = new LinkedHashMap<>();
  private final List<FollowUp<?>> followUps = new ArrayList<>();
  private boolean sealed;

  DefaultTransaction(RowCommitter committer, HandlerStepLocks locks) {
    this.committer = committer;
    this.locks = locks;
  }

  @Override
  public <T> Optional<T> get(Table<T> table, String key) {
    return BlockingCalls.awaitResult(() -> getAsync(table, key));
  }

  @Override
  public <T> CompletableFuture<Optional<T>> getAsync(Table<T> table, String key) {
    RowId row = checkUnwritten(table.getFormat(), key);
    return lockForFirstRead(row)
        .thenCompose(locked -> locked ? committer.reserveRow(table, key) : table.getAsync(key))
        .thenApply(
            result -> {
              Optional<T> value = result.getOrThrow();
              long revision = result instanceof ReadResult.Value<T> found ? found.revision() : 0;
              addRead(row, new RowRead(table.getFormat(), revision));
              return value;
            });
  }

  @Override
  public <T> void put(Table<T> table, String key, T value) {
    addWrite(RowMutation.put(table.getFormat(), key, value));
  }

  @Override
  public <T> void update(Table<T> table, String key, Function<Optional<T>, T> function) {
    addWrite(RowMutation.update(table.getFormat(), key, function));
  }

  @Override
  public void delete(Table<?> table, String key) {
    addWrite(RowMutation.delete(table.getFormat(), key));
  }

  @Override
  public <T> void enqueue(Queue<T> queue, T value) {
    enqueue(queue, value, Duration.ZERO);
  }

  @Override
  public synchronized <T> void enqueue(Queue<T> queue, T value, Duration delay) {
    checkOpen();
    Limits.checkSize("followUpCount", followUps.size() + 1, MAX_FOLLOW_UP_COUNT);
    DefaultQueue<T> target = (DefaultQueue<T>) queue;
    followUps.add(
        new FollowUp<>(target, target.captureValue(value), DefaultQueue.toDelayMillis(delay)));
  }

  /** Ends the transaction, and returns its writes with a revision condition for each read. */
  synchronized List<RowMutation> sealMutations() {
    sealed = true;
    Map<RowId, RowMutation> mutations = new LinkedHashMap<>(writes);
    reads.forEach(
        (row, read) ->
            mutations.merge(
                row,
                RowMutation.checkRevision(read.format(), row.key(), read.revision()),
                (write, check) -> write.ifRevision(read.revision())));
    return List.copyOf(mutations.values());
  }

  synchronized List<FollowUp<?>> getFollowUps() {
    return List.copyOf(followUps);
  }

  /** A second reservation of a row would wait for the first. */
  private synchronized CompletableFuture<Boolean> lockForFirstRead(RowId row) {
    return reads.containsKey(row)
        ? CompletableFuture.completedFuture(false)
        : locks.lockForRead(row);
  }

  private synchronized void addRead(RowId row, RowRead read) {
    reads.putIfAbsent(row, read);
  }

  private synchronized void addWrite(RowMutation mutation) {
    writes.put(checkUnwritten(mutation.getFormat(), mutation.getKey()), mutation);
  }

  private synchronized RowId checkUnwritten(Format<?> format, String key) {
    checkOpen();
    RowId row = new RowId(format.getName(), key);
    if (writes.containsKey(row)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "key=%s of format=%s is already written in this transaction"
              .formatted(key, row.format()));
    }
    return row;
  }

  private void checkOpen() {
    if (sealed) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "the transaction is used after its step's body completed");
    }
  }
}
