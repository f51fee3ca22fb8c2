package io.phasegate.internal.client.sql;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Keeps an application's queries from returning columns that a backfill has yet to fill. */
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

  /**
   * Returns the state that admits the next statement. Runs no query in an open transaction, whose
   * snapshot the application may not want yet.
   */
  FleetState waitForColumns() throws SQLException {
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    while (true) {
      // Throws once the process learns of a rollback.
      Attempt admitted = admission.getAttempt();
      Optional<String> problem =
          session.getTransactionState() == SqlSession.TransactionState.IDLE
              ? session.findUnfilledTable(admitted.state()).map(ColumnCheck::formatProblem)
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

  private static String formatProblem(String table) {
    return "the database lacks the filled columns of this build's version of table=" + table;
  }
}
