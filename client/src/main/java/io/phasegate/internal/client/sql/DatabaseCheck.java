package io.phasegate.internal.client.sql;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Keeps an application's SQL off a former primary, an empty database and another cluster's. */
final class DatabaseCheck {
  /** The time for which a caller waits for the cluster's database. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final String UNCONFIRMED_PRIMARY =
      "neither the coordinator nor all standbys confirm that the server is the primary";

  private DatabaseCheck() {}

  /** Throws unless the server is still the primary, after a transaction has ended on it. */
  static void awaitConfirmation(SqlSession session, OperationRunner runner) throws SQLException {
    if (session.confirmPrimary()) {
      return;
    }
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    do {
      if (runner.getEnvironment().getMonotonicNanos() - startNanos >= TIMEOUT.toNanos()) {
        throw new PhasegateException(ErrorCode.UNAVAILABLE, UNCONFIRMED_PRIMARY);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (!session.confirmPrimary());
  }

  private static Optional<String> findMismatch(SqlSession session, RequestHeader header)
      throws SQLException {
    Optional<String> mismatch = session.findDatabaseMismatch(header);
    return mismatch.isPresent() || session.confirmPrimary()
        ? mismatch
        : Optional.of(UNCONFIRMED_PRIMARY);
  }

  /**
   * Returns the refusal if the database is the wrong one, and then aborts {@code connection} so
   * that its pool replaces it. The right one receives a generation shortly after the process does.
   */
  static Optional<SQLException> abortIfWrong(
      Connection connection, SqlSession session, OperationRunner runner, Duration timeout)
      throws SQLException {
    FleetState state = runner.getState();
    RequestHeader header =
        RequestHeader.newBuilder()
            .setEpoch(state.getEpoch())
            .setClusterId(state.getCluster().getId())
            .build();
    Optional<String> mismatch = findMismatch(session, header);
    if (mismatch.isEmpty()) {
      return Optional.empty();
    }
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    while (mismatch.isPresent()
        && runner.getEnvironment().getMonotonicNanos() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      mismatch = findMismatch(session, header);
    }
    if (mismatch.isPresent()) {
      connection.abort(Runnable::run);
    }
    return mismatch.map(
        reason ->
            SqlTransaction.createRefusal(new PhasegateException(ErrorCode.UNAVAILABLE, reason)));
  }
}
