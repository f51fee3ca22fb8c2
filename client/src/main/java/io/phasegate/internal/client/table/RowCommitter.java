package io.phasegate.internal.client.table;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.RowReader;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.Destination;
import io.phasegate.internal.client.operation.Operation;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.operation.PendingResult;
import io.phasegate.internal.client.operation.RetryPolicy;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RowWrite;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The one path by which tables and message handlers write rows. Thread-safe. */
public final class RowCommitter {
  private final OperationRunner runner;
  private final TableStore table;
  private final CacheInvalidator invalidator;

  public RowCommitter(OperationRunner runner, TableStore table, CacheInvalidator invalidator) {
    this.runner = runner;
    this.table = table;
    this.invalidator = invalidator;
  }

  /**
   * Atomically commits {@code mutations}. Reads and merges each row that could lose a field, and
   * repeats after a concurrent write or a fence refusal. Before COMMITTED or DUPLICATE is returned,
   * the commit's cache entries are invalidated. CONFLICT means that a condition set by {@link
   * RowMutation#ifRevision} does not hold.
   *
   * @param extension adds an inbox marker or outbox messages to the request of each attempt
   */
  public CompletableFuture<CommitResponse> commit(
      int shard,
      List<RowMutation> mutations,
      BiConsumer<Attempt, CommitRequest.Builder> extension) {
    return runner.enforceDeadline(
        new Destination(OperationType.HANDLER_STEP, /* format= */ "", shard),
        beforeSend ->
            new Commit(shard, mutations, extension.andThen((attempt, request) -> beforeSend.run()))
                .start()
                .thenApply(Exchange::response));
  }

  /**
   * Commits the only write of {@code request}, which was encoded for {@code expectedState}, and
   * invalidates its cache entries. Fails with FAILED_PRECONDITION if the format has another state.
   */
  public CompletableFuture<CommitResponse> commitEncodedRow(
      CommitRequest request, FormatState expectedState) {
    String format = request.getWrites(0).getFormat();
    return runner
        .run(
            attempt -> {
              if (!attempt.getFormatState(format).equals(expectedState)) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "format=%s has other versions at epoch=%d"
                        .formatted(format, attempt.state().getEpoch()));
              }
              CommitRequest.Builder fenced = request.toBuilder().setHeader(attempt.header());
              CacheInvalidator.addInvalidations(attempt.state(), fenced);
              CommitRequest sent = fenced.build();
              return table.commit(sent).thenApply(response -> new Exchange(sent, response));
            })
        .thenCompose(
            exchange ->
                invalidator
                    .invalidateCommit(exchange.request(), exchange.response())
                    .thenCompose(
                        unused ->
                            invalidator.invalidateChangedRows(
                                runner.getState(),
                                request.getShard(),
                                exchange.response().getChangedRows()))
                    .thenApply(unused -> exchange.response()));
  }

  public CacheInvalidator getInvalidator() {
    return invalidator;
  }

  /** Like {@link #commit}, in the open transaction of {@code session}. It invalidates nothing. */
  public Exchange writeInTransaction(
      SqlSession session,
      List<RowMutation> mutations,
      BiConsumer<Attempt, CommitRequest.Builder> extension) {
    Commit commit = new Commit(/* shard= */ 0, mutations, extension);
    RowReader reader = request -> CompletableFuture.completedFuture(session.getRow(request));
    Exchange exchange;
    do {
      exchange =
          runner.runBlocking(
              attempt -> {
                CommitRequest request =
                    BlockingCalls.awaitResult(
                        () -> commit.createRequest(attempt, reader, Runnable::run));
                return new Exchange(request, session.writeRows(request));
              });
    } while (commit.isRetryableConflict(exchange)
        && ++commit.conflictCount < RetryPolicy.MAX_CONFLICT_COUNT);
    return exchange;
  }

  /** Like {@link Table#getAsync}, and delays other writers of the row until the next commit. */
  public <T> CompletableFuture<ReadResult<T>> reserveRow(Table<T> rows, String key) {
    return ((DefaultTable<T>) rows)
        .startRead(key, table::reserveRow)
        .decodeAsync(runner.getApplicationExecutor());
  }

  /** Commits {@code mutations} as one foreground write. The future never fails. */
  public CompletableFuture<WriteResult> writeRows(List<RowMutation> mutations) {
    if (mutations.isEmpty()) {
      return CompletableFuture.completedFuture(
          new WriteResult.Refused(ErrorCode.INVALID_ARGUMENT, "mutations is empty"));
    }
    RowMutation first = mutations.get(0);
    PendingResult<WriteResult> result = openWrite(first.getFormat(), first.getKey());
    if (!result.getFuture().isDone()) {
      commitRows(mutations, request -> result.recordSend()).thenAccept(result::complete);
    }
    return result.getFuture();
  }

  /** Starts the deadline and the latency of a foreground write. Its future never fails. */
  PendingResult<WriteResult> openWrite(Format<?> format, String key) {
    return runner.openResult(
        Destination.forKey(OperationType.TABLE_WRITE, format, key, table.getShardCount()),
        WriteResult::fromError);
  }

  /** {@code beforeSend} precedes each commit request, and refuses the write by throwing. */
  CompletableFuture<WriteResult> commitRows(
      List<RowMutation> mutations, Consumer<CommitRequest.Builder> beforeSend) {
    return new Commit(
            table.getShard(mutations.get(0).getKey()),
            mutations,
            (attempt, request) -> beforeSend.accept(request))
        .start()
        .handle(
            (exchange, error) ->
                error == null ? exchange.toResult() : WriteResult.fromError(error));
  }

  private final class Commit implements Operation<Exchange> {
    private final int shard;
    private final List<RowMutation> mutations;
    private final BiConsumer<Attempt, CommitRequest.Builder> extension;
    private int conflictCount;
    private int conflictIndex = -1;

    Commit(
        int shard,
        List<RowMutation> mutations,
        BiConsumer<Attempt, CommitRequest.Builder> extension) {
      this.shard = shard;
      this.mutations = List.copyOf(mutations);
      this.extension = extension;
    }

    CompletableFuture<Exchange> start() {
      return runner.trackOperation(this::commitAndInvalidate);
    }

    private CompletableFuture<Exchange> commitAndInvalidate() {
      return runner
          .run(this)
          .thenCompose(
              exchange ->
                  invalidator
                      .invalidateCommit(exchange.request(), exchange.response())
                      .thenCompose(
                          unused ->
                              invalidator.invalidateChangedRows(
                                  runner.getState(), shard, exchange.response().getChangedRows()))
                      .thenApply(unused -> exchange));
    }

    @Override
    public CompletableFuture<Exchange> startAttempt(Attempt attempt) {
      return createRequest(attempt, table, runner.getApplicationExecutor())
          .thenCompose(this::sendRequest);
    }

    @Override
    public Optional<String> findConflictingKey(Exchange exchange) {
      return isRetryableConflict(exchange)
          ? Optional.of(mutations.get(conflictIndex).getKey())
          : Optional.empty();
    }

    private CompletableFuture<CommitRequest> createRequest(
        Attempt attempt, RowReader reader, Executor executor) {
      mutations.forEach(this::checkShard);
      List<CompletableFuture<RowWrite.Builder>> writes =
          IntStream.range(0, mutations.size())
              .mapToObj(
                  index ->
                      new RowEncoder(
                          reader,
                          runner.getMetrics(),
                          executor,
                          attempt,
                          mutations.get(index),
                          mutations.size() == 1 || index == conflictIndex))
              .map(encoder -> encoder.createWrite(conflictCount))
              .toList();
      return Futures.collectResults(writes)
          .thenApply(
              encodedWrites -> {
                CommitRequest.Builder request =
                    CommitRequest.newBuilder().setHeader(attempt.header()).setShard(shard);
                for (int index = 0; index < mutations.size(); index++) {
                  request.addWrites(
                      addOlderForms(
                          attempt, mutations.get(index).getFormat(), encodedWrites.get(index)));
                }
                CacheInvalidator.addInvalidations(attempt.state(), request);
                extension.accept(attempt, request);
                return request.build();
              });
    }

    private RowWrite.Builder addOlderForms(
        Attempt attempt, Format<?> format, RowWrite.Builder write) {
      if (write.hasPut() && table.needsOlderForms(format.getName())) {
        write.addAllOlderForms(
            OlderForms.createForms(
                format, attempt.getFormatState(format.getName()), write.getPut()));
      }
      return write;
    }

    private void checkShard(RowMutation mutation) {
      int keyShard = table.getShard(mutation.getKey());
      if (keyShard != shard) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "key=%s is in shard=%d, but the commit is in shard=%d; give its keys a common {tag}"
                .formatted(mutation.getKey(), keyShard, shard));
      }
    }

    private CompletableFuture<Exchange> sendRequest(CommitRequest request) {
      return table
          .commit(request)
          .thenApply(
              response -> {
                if (response.getOutcome() == CommitResponse.Outcome.CONFLICT) {
                  conflictCount++;
                  conflictIndex = response.getConflictIndex();
                }
                return new Exchange(request, response);
              });
    }

    /** Returns whether the failed condition may be one that {@link RowEncoder} added. */
    private boolean isRetryableConflict(Exchange exchange) {
      int index = exchange.response().getConflictIndex();
      return exchange.response().getOutcome() == CommitResponse.Outcome.CONFLICT
          && (mutations.get(index).getExpectedRevision().isEmpty()
              || exchange.request().getWrites(index).getReplaceableVersionsCount() > 0);
    }
  }

  /** A request and the table's decision. */
  public record Exchange(CommitRequest request, CommitResponse response) {
    public WriteResult toResult() {
      if (response.getOutcome() == CommitResponse.Outcome.COMMITTED) {
        return new WriteResult.Acknowledged(
            response.getRevision(),
            request.getHeader().getEpoch(),
            request.getWritesCount() == 1 ? request.getWrites(0).getPut().getVersion() : 0);
      }
      RowWrite write = request.getWrites(response.getConflictIndex());
      return new WriteResult.Refused(
          ErrorCode.CONFLICT,
          "key=%s of format=%s does not have the expected revision"
              .formatted(write.getKey(), write.getFormat()));
    }
  }
}
