package io.phasegate.internal.client.sql;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession.TransactionState;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.OutboxMessage;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each call as its own transaction on a {@link HeldConnection}. Threads that each waited for a
 * second connection would exhaust the pool.
 */
final class StandaloneCalls implements SqlCalls {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandaloneCalls.class);

  private final FencedConnection connection;

  StandaloneCalls(FencedConnection connection) {
    this.connection = connection;
  }

  @Override
  public boolean mayHaveWritten() {
    return false;
  }

  @Override
  public GetRowResponse readRow(GetRowRequest.Builder request) {
    return runTransaction(transaction -> transaction.readRow(request));
  }

  @Override
  public WriteResult writeRows(List<RowMutation> mutations) {
    return runWrite(transaction -> transaction.writeRows(mutations));
  }

  @Override
  public WriteResult addMessage(
      Function<Attempt, OutboxMessage> encoder, Consumer<OutboxPosition> relay) {
    return runWrite(transaction -> transaction.addMessage(encoder, relay));
  }

  /** Runs {@code action}, whose store calls then need no other connection of the pool. */
  <R> R lendConnection(Supplier<R> action) {
    try {
      endPreviousTransaction();
    } catch (SQLException e) {
      LOGGER.debug("The connection of the calling thread is broken", e);
      return action.get();
    }
    return connection.session.lendConnection(action);
  }

  private WriteResult runWrite(Function<SqlTransaction, WriteResult> write) {
    try {
      return runTransaction(write);
    } catch (PhasegateException e) {
      return WriteResult.fromError(e);
    }
  }

  private <R> R runTransaction(Function<SqlTransaction, R> call) {
    boolean restoresAutoCommit = false;
    boolean committing = false;
    try {
      endPreviousTransaction();
      restoresAutoCommit = connection.delegate.getAutoCommit();
      connection.delegate.setAutoCommit(false);
      connection.session.startLibraryTransaction();
      R result = call.apply(connection.getTransaction());
      if (!(result instanceof WriteResult.Refused || result instanceof WriteResult.Unknown)) {
        committing = true;
        connection.commitTransaction();
      }
      return result;
    } catch (SQLException e) {
      throw translateError(e, committing);
    } finally {
      resetConnection(restoresAutoCommit);
    }
  }

  /**
   * Statements that follow the framework's commit start a transaction, whose snapshot can be
   * outdated. It commits here, as it would when the framework restores autocommit mode.
   */
  private void endPreviousTransaction() throws SQLException {
    try {
      connection.commitTransaction();
    } catch (SQLException e) {
      LOGGER.warn("The statements that followed a completed transaction failed to commit", e);
    }
    if (connection.session.getTransactionState() == TransactionState.FAILED) {
      connection.rollBackTransaction();
    }
  }

  private void resetConnection(boolean restoresAutoCommit) {
    try {
      connection.rollBackTransaction();
      connection.delegate.setAutoCommit(restoresAutoCommit);
    } catch (SQLException e) {
      LOGGER.debug("The connection of the calling thread is broken", e);
    }
  }

  private static PhasegateException translateError(SQLException error, boolean committing) {
    String state = String.valueOf(error.getSQLState());
    String message = error.getMessage() + " (sqlState=" + state + ")";
    // The classes of a lost connection, of an unacknowledged commit and of a server shutdown.
    if (state.matches("08...|57P..")) {
      return committing
          ? PhasegateException.createUnknownOutcome(ErrorCode.UNAVAILABLE, message)
          : new PhasegateException(ErrorCode.UNAVAILABLE, message);
    }
    return error.getCause() instanceof PhasegateException refusal
        ? refusal
        : new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
  }
}
