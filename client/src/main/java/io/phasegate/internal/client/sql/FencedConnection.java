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
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connection whose statements name the build's versions, and whose commits pass the fence. */
public final class FencedConnection extends JdbcProxy<Connection> {
  final SqlSession session;
  final ColumnCheck columnCheck;
  private final OperationRunner runner;
  private final RowCommitter committer;
  private SqlTransaction transaction;
  private boolean hasEndedTransaction;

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
        return new OwnedProxy<>(DatabaseMetaData.class, delegate.getMetaData(), proxy).proxy;
      }
      case "nativeSQL" -> {
        TaggedSql tagged = session.tagStatements((String) arguments[0], null);
        arguments[0] = tagged.text();
        // The driver's own interfaces run it.
        getTransaction().recordStatement(tagged.properties());
      }
      case "commit" -> {
        hasEndedTransaction = true;
        commitTransaction();
      }
      case "setAutoCommit" -> {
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
        hasEndedTransaction = true;
        transaction.markEnded();
      }
      case "close", "abort" -> transaction.markEnded();
      default -> {}
    }
    return callDelegate(method, arguments);
  }

  private Statement createStatement(Method method, Object[] arguments) throws SQLException {
    Attempt admitted = getAdmittedAttempt();
    RequestHeader header = admitted.header();
    boolean hasStableTypes = session.adoptColumnTypes(admitted.state());
    Set<SqlSession.Property> properties = Set.of();
    RequestHeader commentHeader = delegate.getAutoCommit() ? header : null;
    if (arguments.length > 0 && arguments[0] instanceof String sql) {
      TaggedSql tagged = session.tagStatements(sql, commentHeader);
      arguments[0] = tagged.text();
      properties = tagged.properties();
    }
    Statement statement = (Statement) requireNonNull(callDelegate(method, arguments));
    // For RETURN_GENERATED_KEYS, the driver appends RETURNING *.
    if (!hasStableTypes
        || properties.contains(SqlSession.Property.SELECTS_ALL_COLUMNS)
        || (arguments.length == 2
            && Objects.equals(arguments[1], Statement.RETURN_GENERATED_KEYS))) {
      session.disableServerPreparation(statement);
    }
    return new FencedStatement(
            method.getReturnType().asSubclass(Statement.class),
            statement,
            this,
            properties,
            commentHeader,
            admitted.state().getWideningEpoch())
        .proxy;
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
