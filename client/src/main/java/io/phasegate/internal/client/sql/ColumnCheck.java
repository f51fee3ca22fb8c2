package io.phasegate.internal.client.sql;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps an application's statements from seeing columns that a backfill has yet to fill, or of
 * which the process does not know.
 */
record ColumnCheck(SqlSession session, OperationRunner runner, Admission admission) {
  private static final String STATEMENT_COMPLETION_UNKNOWN = "40003";
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Throws if the build is not admitted. */
  @FunctionalInterface
  interface Admission {
    Attempt getAttempt() throws SQLException;
  }

  /** Describes why the columns of the database do not match a state, if they do not. */
  @FunctionalInterface
  private interface Inspection {
    Optional<String> findProblem(FleetState state) throws SQLException;
  }

  /** Returns the state that admits the next statement. */
  FleetState waitForColumns() throws SQLException {
    return waitForState(state -> session.findUnfilledTable(state).map(ColumnCheck::formatProblem));
  }

  /** Returns the state for which the next statement is adapted, once that knows every column. */
  FleetState waitForChanges() throws SQLException {
    FleetState admitted = waitForState(this::findUnknownChange);
    session.adoptColumnChanges(admitted);
    return admitted;
  }

  /** Runs no query in an open transaction, whose snapshot the application may not want yet. */
  private FleetState waitForState(Inspection inspection) throws SQLException {
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    while (true) {
      // Throws once the process learns of a rollback.
      Attempt admitted = admission.getAttempt();
      Optional<String> problem =
          session.getTransactionState() == SqlSession.TransactionState.IDLE
              ? inspection.findProblem(admitted.state())
              : Optional.empty();
      if (problem.isEmpty()) {
        return admitted.state();
      }
      if (runner.getEnvironment().getMonotonicNanos() - startNanos >= TIMEOUT.toNanos()) {
        throw SqlTransaction.createRefusal(
            new PhasegateException(ErrorCode.UNAVAILABLE, problem.get()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Returns the first attempt after the coordinator has verified the columns of a database that has
   * crashed or was restored. It holds no epoch meanwhile, because the verification ends with a
   * step.
   */
  static Attempt waitForVerification(OperationRunner runner) {
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    while (true) {
      Attempt admitted = runner.runBlocking(attempt -> attempt);
      try {
        SqlTableRules.checkColumnsVerified(admitted.state());
        return admitted;
      } catch (PhasegateException e) {
        if (runner.getEnvironment().getMonotonicNanos() - startNanos
            >= VERIFICATION_TIMEOUT.toNanos()) {
          throw e;
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** The process can have paused between {@link #waitForColumns} and its statement. */
  void checkResult(FleetState stateAtStart) throws SQLException {
    Optional<String> problem =
        session.findUnfilledTableAfterQuery(stateAtStart).map(ColumnCheck::formatProblem);
    if (problem.isPresent()) {
      throw new SQLException(
          "the result of the statement is withheld, because " + problem.get(),
          STATEMENT_COMPLETION_UNKNOWN);
    }
  }

  /**
   * Throws if the {@code statements} that have just run needed another text than they got for
   * {@code adaptedState}. A change can also begin while a process that knows of it runs a long
   * statement.
   */
  void checkAdaptation(FleetState adaptedState, List<TaggedSql> statements) throws SQLException {
    Optional<String> problem = findUnknownChange(adaptedState);
    if (problem.isEmpty()) {
      return;
    }
    SQLException refusal =
        new SQLException(
            "the statement has run, but its result is withheld, because " + problem.get(),
            STATEMENT_COMPLETION_UNKNOWN);
    try {
      FleetState admitted = admission.getAttempt().state();
      session.adoptColumnChanges(admitted);
      boolean isAdapted = findUnknownChange(admitted).isEmpty();
      for (TaggedSql statement : statements) {
        isAdapted = isAdapted && isStillAdapted(statement);
      }
      if (isAdapted) {
        return;
      }
    } catch (SQLException e) {
      refusal.initCause(e);
    }
    throw refusal;
  }

  private boolean isStillAdapted(TaggedSql statement) throws SQLException {
    TaggedSql current = session.tagStatements(statement.adaptedSql(), null);
    return current.adaptedSql().equals(statement.adaptedSql())
        && (statement.properties().contains(Property.MAY_RETURN_HIDDEN_COLUMNS)
            || !current.properties().contains(Property.MAY_RETURN_HIDDEN_COLUMNS));
  }

  private Optional<String> findUnknownChange(FleetState state) throws SQLException {
    return session
        .findNewerTable(state)
        .map(
            table ->
                "the columns of table=%s have changed after epoch=%d of this process"
                    .formatted(table, state.getEpoch()));
  }

  private static String formatProblem(String table) {
    return "the database lacks the filled columns of this build's version of table=" + table;
  }
}
