package io.phasegate.internal.client.sql;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TransactionState;
import io.phasegate.core.store.TableRules;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.OutboxMessage;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The library's part of one application transaction. Not thread-safe.
 *
 * <p>The transaction can span epochs, and only that of its commit counts. So messages are encoded
 * at the commit, and a row is written again if its format has changed since the library wrote it.
 */
public final class SqlTransaction implements SqlCalls {
  private static final String OBJECT_NOT_IN_PREREQUISITE_STATE = "55000";

  /** Frameworks repeat a transaction after an error of class 40, but not after this one. */
  private static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";

  private static final int MAX_INVALIDATION_KEY_COUNT = 1_000;

  private record PendingMessage(
      Function<Attempt, OutboxMessage> encoder, Consumer<OutboxPosition> relay) {}

  private record RowId(Format<?> format, String key) {}

  private final SqlSession session;
  private final OperationRunner runner;
  private final RowCommitter committer;
  private final List<PendingMessage> messages = new ArrayList<>();
  private final Map<Savepoint, Integer> messageCountsBySavepoint = new HashMap<>();

  /** The state of each write of a row, since a rollback to a savepoint can restore any of them. */
  private final Map<RowId, Set<FormatState>> writeStates = new LinkedHashMap<>();

  /** The states for whose bindings the pending invalidations of {@code libraryRows} are stored. */
  private final Map<Long, FleetState> invalidationStatesByEpoch = new HashMap<>();

  private final Set<Statement> cursorStatements =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final ChangedRows.Builder libraryRows = ChangedRows.newBuilder();
  private final Set<Long> invalidationIds = new LinkedHashSet<>();
  private final List<SQLWarning> warnings = new ArrayList<>();
  private boolean mayHaveWritten;
  private boolean hasUncheckedStatement;
  private boolean hasLibraryWrites;
  private boolean hasSchemaChange;
  private boolean hasEmptyWrite;
  private volatile boolean open = true;

  SqlTransaction(SqlSession session, OperationRunner runner, RowCommitter committer) {
    this.session = session;
    this.runner = runner;
    this.committer = committer;
  }

  /** A query can call a function that writes, so only the server knows. */
  @Override
  public boolean mayHaveWritten() {
    if (!mayHaveWritten && hasUncheckedStatement) {
      mayHaveWritten = session.mayHaveWritten();
      hasUncheckedStatement = hasOpenCursor();
    }
    return mayHaveWritten;
  }

  @Override
  public GetRowResponse readRow(GetRowRequest.Builder request) {
    return runner.runBlocking(
        attempt -> session.getRow(request.setHeader(attempt.header()).build()));
  }

  @Override
  public WriteResult writeRows(List<RowMutation> mutations) {
    try {
      Deque<Attempt> attempts = new ArrayDeque<>();
      RowCommitter.Exchange exchange =
          committer.writeInTransaction(
              session, mutations, (attempt, request) -> attempts.add(attempt));
      if (exchange.response().getOutcome() == CommitResponse.Outcome.COMMITTED) {
        mutations.stream()
            .filter(mutation -> !mutation.isCheck())
            .forEach(mutation -> recordWrite(mutation, attempts.getLast()));
        if (exchange.request().getInvalidationsCount() > 0) {
          invalidationIds.add(exchange.response().getRevision());
        }
      }
      return exchange.toResult();
    } catch (PhasegateException e) {
      return WriteResult.fromError(e);
    }
  }

  private void recordWrite(RowMutation mutation, Attempt attempt) {
    String format = mutation.getFormat().getName();
    mayHaveWritten = true;
    hasLibraryWrites = true;
    writeStates
        .computeIfAbsent(new RowId(mutation.getFormat(), mutation.getKey()), row -> new HashSet<>())
        .add(attempt.getFormatState(format));
    invalidationStatesByEpoch.put(attempt.state().getEpoch(), attempt.state());
    libraryRows.addRowsBuilder().setFormat(format).setKey(mutation.getKey());
  }

  /** Inserts an inbox marker, unless the outcome is DUPLICATE or SETTLED. */
  public CommitResponse.Outcome addMarker(
      InboxMarkerId markerId, int deliveryCount, Consumer<Attempt> attemptCheck) {
    CommitResponse response =
        committer
            .writeInTransaction(
                session,
                List.of(),
                (attempt, request) -> {
                  attemptCheck.accept(attempt);
                  request.setDeliveryCount(deliveryCount).getMarkerBuilder().setId(markerId);
                })
            .response();
    hasLibraryWrites = true;
    if (hasSchemaChange) {
      try {
        // The marker has replaced the label by which the commit finds its changed rows.
        prepareSchemaChange();
      } catch (SQLException e) {
        throw new PhasegateException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
      }
    }
    // The delivery that committed the step may have stopped before its invalidation.
    invalidateRows(response.getChangedRows());
    return response.getOutcome();
  }

  @Override
  public WriteResult addMessage(
      Function<Attempt, OutboxMessage> encoder, Consumer<OutboxPosition> relay) {
    return runner.runBlocking(
        attempt -> {
          Envelope envelope = encoder.apply(attempt).getEnvelope();
          Limits.checkEnvelope(envelope);
          Limits.checkSize("messageCount", messages.size() + 1, QueueRules.MAX_ENQUEUE_COUNT);
          messages.add(new PendingMessage(encoder, relay));
          return new WriteResult.Acknowledged(0, attempt.state().getEpoch(), envelope.getVersion());
        });
  }

  public boolean isOpen() {
    return open;
  }

  void markEnded() {
    open = false;
  }

  void recordStatement(Set<Property> properties) throws SQLException {
    if (properties.contains(Property.ROLLS_BACK) && !messages.isEmpty()) {
      throw new SQLException(
          "statement=ROLLBACK would keep the enqueued messages; use Connection.rollback",
          OBJECT_NOT_IN_PREREQUISITE_STATE);
    }
    mayHaveWritten |= properties.contains(Property.MAY_WRITE);
    hasUncheckedStatement = true;
  }

  /** Records a write that reports no changed row, so that the commit can lack a log record. */
  void recordEmptyWrite() {
    hasEmptyWrite = true;
  }

  /** Records a statement whose result set can run more of it, or other statements, later. */
  void recordCursor(Statement statement) {
    cursorStatements.removeIf(SqlTransaction::isClosed);
    cursorStatements.add(statement);
  }

  boolean hasOpenCursor() {
    return !cursorStatements.stream().allMatch(SqlTransaction::isClosed);
  }

  private static boolean isClosed(Statement statement) {
    try {
      return statement.isClosed();
    } catch (SQLException e) {
      return true;
    }
  }

  boolean hasMessages() {
    return !messages.isEmpty();
  }

  void prepareSchemaChange() throws SQLException {
    hasSchemaChange = true;
    addWarnings(session.prepareSchemaChange());
  }

  void recordSavepoint(Savepoint savepoint) {
    messageCountsBySavepoint.put(savepoint, messages.size());
  }

  void discardMessagesAfter(Savepoint savepoint) {
    messages.subList(messageCountsBySavepoint.getOrDefault(savepoint, 0), messages.size()).clear();
  }

  void addWarnings(@Nullable SQLWarning first) {
    warnings.addAll(listWarnings(first));
  }

  /** Commits and invalidates. After an exception, the caller rolls back. */
  void commit() throws SQLException {
    // The driver turns the commit of a failed transaction into a rollback, without an error. That
    // must not hide the loss of a write that the library has acknowledged.
    if (session.getTransactionState() == TransactionState.OPEN
        || hasLibraryWrites
        || !messages.isEmpty()) {
      long startNanos = runner.getEnvironment().getMonotonicNanos();
      SqlSession.Commit commit;
      requireStandbyWait();
      try {
        commit = runner.runBlocking(this::attemptCommit);
      } catch (PhasegateException e) {
        throw createRefusal(e);
      }
      addWarnings(commit.warnings());
      finishCommit();
      if (mayHaveWritten) {
        runner
            .getMetrics()
            .recordLatency(
                OperationType.SQL_COMMIT, runner.getEnvironment().getMonotonicNanos() - startNanos);
      }
      OutboxPosition firstPosition =
          new OutboxPosition(commit.outboxWriterId(), commit.firstOutboxSequence());
      for (int index = 0; firstPosition.needsRelay() && index < messages.size(); index++) {
        messages.get(index).relay().accept(firstPosition.plus(index));
      }
    }
    markEnded();
  }

  /** Ends a transaction that has committed, and invalidates the cache entries of its rows. */
  void finishCommit() throws SQLException {
    markEnded();
    try {
      invalidateRows(libraryRows.build());
      if (warnings.stream().noneMatch(session::isChangedRowNotice)) {
        requireStandbyWait();
      }
      session.readChangedRows(
          warnings,
          rows -> {
            invalidateRows(rows);
            invalidationIds.add(rows.getInvalidationId());
          });
      DatabaseCheck.awaitConfirmation(session, runner);
    } catch (SQLException | PhasegateException e) {
      throw new SQLException(
          "the transaction has committed, but cannot be acknowledged: " + e.getMessage(),
          TRANSACTION_RESOLUTION_UNKNOWN,
          e);
    }
    invalidationIds.forEach(id -> committer.getInvalidator().addCompletion(/* shard= */ 0, id));
  }

  private void requireStandbyWait() throws SQLException {
    if (hasEmptyWrite) {
      hasEmptyWrite = false;
      addWarnings(session.requireStandbyWait());
    }
  }

  private SqlSession.Commit attemptCommit(Attempt attempt) throws SQLException {
    for (RowId row : List.copyOf(writeStates.keySet())) {
      if (isOutdated(row, attempt)) {
        rewriteRow(row.format(), row.key());
        if (isOutdated(row, attempt)) {
          throw new PhasegateException(
              ErrorCode.STALE_EPOCH,
              "format=" + row.format().getName() + " changed during the commit");
        }
      }
    }
    storeMissingInvalidations(attempt.state());
    return session.commit(
        attempt.header(),
        attempt.state(),
        messages.stream().map(message -> message.encoder().apply(attempt)).toList());
  }

  private boolean isOutdated(RowId row, Attempt attempt) {
    FormatState current = attempt.getFormatState(row.format().getName());
    return writeStates.getOrDefault(row, Set.of()).stream()
        .anyMatch(
            written ->
                written.getWriteVersion() != current.getWriteVersion()
                    || !current.getLiveVersionsList().containsAll(written.getLiveVersionsList()));
  }

  /** A write stored the cache keys of its own epoch, which lack those of a later binding. */
  private void storeMissingInvalidations(FleetState state) {
    if (Set.of(state.getEpoch()).containsAll(invalidationStatesByEpoch.keySet())) {
      return;
    }
    ChangedRows rows = libraryRows.build();
    List<CacheKey> keys = TableRules.listCacheKeys(state, rows);
    if (invalidationStatesByEpoch.values().stream()
        .allMatch(written -> TableRules.listCacheKeys(written, rows).equals(keys))) {
      return;
    }
    for (int start = 0; start < keys.size(); start += MAX_INVALIDATION_KEY_COUNT) {
      List<CacheKey> page =
          keys.subList(start, Math.min(keys.size(), start + MAX_INVALIDATION_KEY_COUNT));
      invalidationIds.add(
          committer
              .writeInTransaction(
                  session, List.of(), (attempt, request) -> request.addAllInvalidations(page))
              .response()
              .getRevision());
    }
  }

  /** The backfill cannot see an uncommitted row, so it would stay in a version that is removed. */
  private <T> void rewriteRow(Format<T> format, String key) {
    writeStates.remove(new RowId(format, key));
    if (readRow(format, key).hasEnvelope()) {
      writeRows(List.of(RowMutation.update(format, key, Optional::orElseThrow))).getOrThrow();
    }
  }

  private void invalidateRows(ChangedRows rows) {
    if (rows.getRowsCount() > 0) {
      List<CacheKey> keys = TableRules.listCacheKeys(runner.getState(), rows);
      // An interrupt does not end a JDBC call.
      boolean interrupted = Thread.interrupted();
      try {
        BlockingCalls.awaitResult(
            () -> runner.trackOperation(() -> committer.getInvalidator().invalidateKeys(keys)));
      } finally {
        if (interrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }

  static SQLException createRefusal(PhasegateException cause) {
    return new SQLException(cause.getMessage(), OBJECT_NOT_IN_PREREQUISITE_STATE, cause);
  }

  static List<SQLWarning> listWarnings(@Nullable SQLWarning first) {
    return Stream.iterate(first, Objects::nonNull, SQLWarning::getNextWarning).toList();
  }
}
