package io.phasegate.internal.client.sql;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the SQL transaction that the calls of the current thread join. Thread-safe. */
public final class JoinedTransactions {
  @SuppressWarnings("ThreadLocalUsage") // Each session has its own transactions.
  private final ThreadLocal<SqlTransaction> explicitTransaction = new ThreadLocal<>();

  private final Supplier<Optional<Connection>> lookup;

  private final Supplier<List<HeldConnection>> heldConnectionLookup;

  public JoinedTransactions(
      Supplier<Optional<Connection>> lookup, Supplier<List<HeldConnection>> heldConnectionLookup) {
    this.lookup = lookup;
    this.heldConnectionLookup = heldConnectionLookup;
  }

  public void joinTransaction(Connection connection) {
    SqlTransaction transaction = getTransaction(connection);
    SqlTransaction previous = explicitTransaction.get();
    if (previous != null && previous.isOpen() && !previous.equals(transaction)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the thread has joined another transaction, which has not ended");
    }
    explicitTransaction.set(transaction);
  }

  public Optional<SqlTransaction> findTransaction() {
    SqlTransaction transaction = explicitTransaction.get();
    if (transaction != null) {
      if (transaction.isOpen()) {
        return Optional.of(transaction);
      }
      explicitTransaction.remove();
    }
    return lookup.get().map(JoinedTransactions::getTransaction);
  }

  /** Returns the joined transaction, or else a held connection that can run a transaction. */
  public Optional<SqlCalls> findCalls() {
    Optional<SqlCalls> joined = findTransaction().map(SqlCalls.class::cast);
    if (joined.isPresent()) {
      return joined;
    }
    for (HeldConnection held : heldConnectionLookup.get()) {
      FencedConnection connection = findFencedConnection(held.connection()).orElse(null);
      if (connection != null && connection.canRunTransaction(held.transactionCompleted())) {
        return Optional.of(new StandaloneCalls(connection));
      }
    }
    return Optional.empty();
  }

  /** Runs {@code action}, whose store calls use a held connection if the thread has one. */
  public <R> R lendHeldConnection(Supplier<R> action) {
    return findCalls().orElse(null) instanceof StandaloneCalls calls
        ? calls.lendConnection(action)
        : action.get();
  }

  /** Returns the open transactions through which this thread's own SQL can read. */
  public List<SqlTransaction> listReadingTransactions() {
    return findTransaction()
        .map(List::of)
        .orElseGet(
            () ->
                heldConnectionLookup.get().stream()
                    .flatMap(held -> findFencedConnection(held.connection()).stream())
                    .filter(connection -> !connection.isIdle())
                    .map(FencedConnection::getTransaction)
                    .toList());
  }

  /** Writes in the joined transaction, or commits if there is none. The future never fails. */
  public CompletableFuture<WriteResult> writeRows(
      RowCommitter committer, List<RowMutation> mutations) {
    return findCalls()
        .map(calls -> CompletableFuture.completedFuture(calls.writeRows(mutations)))
        .orElseGet(() -> committer.writeRows(mutations));
  }

  public static boolean isJoinable(Connection connection) {
    return findConnectionTransaction(connection).isPresent();
  }

  /** Returns whether a commit or a rollback has followed the last {@code setAutoCommit(false)}. */
  public static boolean hasEndedTransaction(Connection connection) {
    return findFencedConnection(connection)
        .filter(FencedConnection::hasEndedTransaction)
        .isPresent();
  }

  /** Returns empty for a connection of another pool, and for a closed one. */
  private static Optional<FencedConnection> findFencedConnection(Connection connection) {
    try {
      return !connection.isClosed() && connection.isWrapperFor(FencedConnection.class)
          ? Optional.of(connection.unwrap(FencedConnection.class))
          : Optional.empty();
    } catch (SQLException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "connection is not usable: " + e.getMessage());
    }
  }

  private static SqlTransaction getTransaction(Connection connection) {
    return findConnectionTransaction(connection)
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.INVALID_ARGUMENT,
                    "connection must come from Phasegate.getDataSource, and have autoCommit=false"));
  }

  private static Optional<SqlTransaction> findConnectionTransaction(Connection connection) {
    try {
      return connection.isWrapperFor(FencedConnection.class) && !connection.getAutoCommit()
          ? Optional.of(connection.unwrap(FencedConnection.class).getTransaction())
          : Optional.empty();
    } catch (SQLException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "connection is not usable: " + e.getMessage());
    }
  }
}
