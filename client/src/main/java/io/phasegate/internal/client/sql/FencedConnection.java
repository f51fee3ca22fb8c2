package io.phasegate.internal.client.sql;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.protocol.RequestHeader;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A connection whose statements name the build's versions, and whose commits pass the fence. */
public final class FencedConnection extends JdbcProxy<Connection> {
  private static final String NO_ACTIVE_TRANSACTION = "25P01";

  final SqlSession session;
  final ColumnCheck columnCheck;
  private final OperationRunner runner;
  private final RowCommitter committer;
  private SqlTransaction transaction;
  private boolean hasEndedTransaction;

  /** A BEGIN statement has taken the delegate out of the application's autocommit mode. */
  private boolean isAutoCommitSuspended;

  private FencedConnection(
      Connection delegate, SqlSession session, OperationRunner runner, RowCommitter committer) {
    super(Connection.class, delegate);
    this.session = session;
    this.runner = runner;
    this.committer = committer;
    this.columnCheck = new ColumnCheck(session, runner, this::getAdmittedAttempt);
    this.transaction = new SqlTransaction(session, runner, committer);
  }

  public static Connection wrapConnection(
      Connection delegate, SqlSession session, OperationRunner runner, RowCommitter committer) {
    return new FencedConnection(delegate, session, runner, committer).proxy;
  }

  SqlTransaction getTransaction() {
    if (!transaction.isOpen()) {
      transaction = new SqlTransaction(session, runner, committer);
    }
    return transaction;
  }

  boolean hasEndedTransaction() {
    return hasEndedTransaction;
  }

  boolean isIdle() {
    return session.getTransactionState() == SqlSession.TransactionState.IDLE
        && !getTransaction().hasMessages();
  }

  /** Returns whether a transaction of the library would end nothing that the application needs. */
  boolean canRunTransaction(boolean transactionCompleted) {
    return isIdle() || (transactionCompleted && !getTransaction().hasOpenCursor());
  }

  /** Returns the header of the current epoch, or throws if the build is not admitted. */
  RequestHeader getAdmittedHeader() throws SQLException {
    return getAdmittedAttempt().header();
  }

  /** Throws unless the database is that of the current generation. */
  void checkDatabase() throws SQLException {
    Optional<SQLException> refusal =
        DatabaseCheck.abortIfWrong(delegate, session, runner, DatabaseCheck.TIMEOUT);
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }

  private Attempt getAdmittedAttempt() throws SQLException {
    try {
      Attempt admitted = runner.runBlocking(attempt -> attempt);
      return admitted.state().getUnverifiedSqlTablesCount() == 0
          ? admitted
          : ColumnCheck.waitForVerification(runner);
    } catch (PhasegateException e) {
      throw SqlTransaction.createRefusal(e);
    }
  }

  @Override
  @Nullable Object handleCall(Method method, Object[] arguments) throws SQLException {
    switch (method.getName()) {
      case "createStatement", "prepareStatement", "prepareCall" -> {
        return createStatement(method, arguments);
      }
      case "getMetaData" -> {
        return new OwnedProxy<>(
                DatabaseMetaData.class, delegate.getMetaData(), proxy, this::filterCatalog)
            .proxy;
      }
      case "nativeSQL" -> {
        TaggedSql tagged = session.tagStatements((String) arguments[0], null);
        arguments[0] = tagged.text();
        // The driver's own interfaces run it.
        getTransaction().recordStatement(tagged.properties());
      }
      case "getAutoCommit" -> {
        return isAutoCommitSuspended || delegate.getAutoCommit();
      }
      case "commit" -> {
        checkNotSuspended(method);
        hasEndedTransaction = true;
        commitTransaction();
      }
      case "setAutoCommit" -> {
        if (isAutoCommitSuspended) {
          // As in the driver, the transaction continues in either mode.
          isAutoCommitSuspended = (boolean) arguments[0];
          return null;
        }
        hasEndedTransaction = false;
        if ((boolean) arguments[0]) {
          commitTransaction();
        }
      }
      case "setSavepoint" -> {
        Savepoint savepoint = (Savepoint) requireNonNull(callDelegate(method, arguments));
        getTransaction().recordSavepoint(savepoint);
        return savepoint;
      }
      case "rollback" -> {
        if (arguments.length == 1) {
          delegate.rollback((Savepoint) arguments[0]);
          getTransaction().discardMessagesAfter((Savepoint) arguments[0]);
          return null;
        }
        checkNotSuspended(method);
        hasEndedTransaction = true;
        transaction.markEnded();
      }
      case "close" -> {
        transaction.markEnded();
        if (isAutoCommitSuspended && !delegate.isClosed()) {
          try (Connection closed = delegate) {
            closed.rollback();
            resumeAutoCommit();
          }
        }
      }
      case "abort" -> transaction.markEnded();
      default -> {}
    }
    return callDelegate(method, arguments);
  }

  private @Nullable Object filterCatalog(Method method, @Nullable Object result)
      throws SQLException {
    return result instanceof ResultSet columns && method.getName().equals("getColumns")
        ? session.filterCatalogColumns(columns)
        : result;
  }

  private void checkNotSuspended(Method method) throws SQLException {
    if (isAutoCommitSuspended) {
      throw new SQLException(
          "method="
              + method.getName()
              + " is refused in autocommit mode; end the transaction of BEGIN with a statement",
          NO_ACTIVE_TRANSACTION);
    }
  }

  /** Makes the statements that follow a BEGIN in autocommit mode part of its transaction. */
  void suspendAutoCommit() throws SQLException {
    delegate.setAutoCommit(false);
    isAutoCommitSuspended = true;
  }

  /** Returns whether the transaction of a BEGIN has ended, and autocommit mode is back. */
  boolean resumeAutoCommit() throws SQLException {
    if (!isAutoCommitSuspended
        || delegate.isClosed()
        || session.getTransactionState() != SqlSession.TransactionState.IDLE) {
      return false;
    }
    isAutoCommitSuspended = false;
    transaction.markEnded();
    delegate.setAutoCommit(true);
    return true;
  }

  private Statement createStatement(Method method, Object[] arguments) throws SQLException {
    Attempt admitted = getAdmittedAttempt();
    boolean hasStableTypes = session.adoptColumnTypes(admitted.state());
    RequestHeader commentHeader = delegate.getAutoCommit() ? admitted.header() : null;
    Preparation preparation =
        arguments.length > 0 && arguments[0] instanceof String
            ? new Preparation(this, method, arguments, commentHeader, hasStableTypes)
            : null;
    return new FencedStatement(
            method.getReturnType().asSubclass(Statement.class),
            preparation == null
                ? createPlainStatement(method, arguments, hasStableTypes)
                : preparation.prepareStatement(),
            this,
            preparation,
            commentHeader,
            admitted.state().getWideningEpoch())
        .proxy;
  }

  private Statement createPlainStatement(Method method, Object[] arguments, boolean hasStableTypes)
      throws SQLException {
    Statement statement = (Statement) requireNonNull(callDelegate(method, arguments));
    if (!hasStableTypes) {
      session.disableServerPreparation(statement);
    }
    return statement;
  }

  /** Leaves no transaction open, so the delegate's own commit then sends nothing. */
  void commitTransaction() throws SQLException {
    if (delegate.getAutoCommit()) {
      return;
    }
    try {
      getTransaction().commit();
    } catch (SQLException | RuntimeException e) {
      rollBackAfter(e);
      throw e;
    }
  }

  void rollBackTransaction() throws SQLException {
    transaction.markEnded();
    delegate.rollback();
  }

  void rollBackAfter(Exception failure) {
    try {
      rollBackTransaction();
    } catch (SQLException rollbackError) {
      failure.addSuppressed(rollbackError);
    }
  }
}
