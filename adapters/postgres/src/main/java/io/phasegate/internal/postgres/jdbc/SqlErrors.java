package io.phasegate.internal.postgres.jdbc;

import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/** Classifies errors by their SQLSTATE. */
public final class SqlErrors {
  private static final String FENCE_RAISED = "PG001";
  private static final String CONDITION_FAILED = "PG002";
  private static final String WRONG_SERVER = "PG004";
  private static final String UNREPLICATED_COMMIT = "PG005";
  private static final String SUSPENDED = "PG006";
  private static final String UNCHECKED_SERVER = "PG007";
  private static final String OTHER_CLUSTER = "PG008";
  private static final String OLDER_GENERATION = "PG009";
  private static final String MISSING_SCHEMA = "PG020";
  private static final String EXPIRED_LEASE = "PG022";
  private static final String SUSPENDED_IN_OLDER_GENERATION = "PG023";
  private static final String OUTDATED_SCHEMA = "PG024";
  private static final String PARTIAL_RESTORE = "PG025";
  private static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final String UNDEFINED_COLUMN = "42703";
  private static final String UNDEFINED_FUNCTION = "42883";
  private static final String INVALID_SCHEMA_NAME = "3F000";
  private static final String READ_ONLY_TRANSACTION = "25006";
  private static final String UNDEFINED_TABLE = "42P01";

  /**
   * The server can raise these after it has committed: it handles a pending cancellation, lock
   * timeout or transaction timeout when it logs the statement, and can then lack a resource.
   */
  private static final Pattern STATES_AFTER_COMMIT =
      Pattern.compile("(53|57|58|XX)...|55P03|25P04");

  private SqlErrors() {}

  /**
   * Returns {@code error} if the server has proved the abort or the connection has ended, and
   * otherwise an error with the SQLSTATE 08007.
   *
   * @param error of a request that ends with COMMIT, after which {@code connection} has sent
   *     nothing
   */
  public static SQLException classifyCommitError(SQLException error, Connection connection)
      throws SQLException {
    if (isConnectionLoss(error) || !STATES_AFTER_COMMIT.matcher(getState(error)).matches()) {
      return error;
    }
    // Only a function or a constraint check gives an error a context, and both precede the commit.
    boolean isAborted =
        !connection.isClosed()
            && (connection.unwrap(BaseConnection.class).getTransactionState()
                    != TransactionState.IDLE
                || findServerMessage(error).map(ServerErrorMessage::getWhere).isPresent());
    return isAborted
        ? error
        : new SQLException(
            "the transaction may have committed before the error with sqlState=%s: %s"
                .formatted(getState(error), getMessage(error)),
            TRANSACTION_RESOLUTION_UNKNOWN,
            error);
  }

  /**
   * Returns the name of the {@link Pipeline#addCondition} that aborted the transaction, if one did.
   */
  public static Optional<String> findFailedCondition(SQLException error) {
    return getState(error).equals(CONDITION_FAILED)
        ? Optional.of(getMessage(error))
        : Optional.empty();
  }

  public static SQLException createWrongServerError(String reason) {
    return new SQLException(reason, WRONG_SERVER);
  }

  public static SQLException createMissingSchemaError(String reason) {
    return new SQLException(reason, MISSING_SCHEMA);
  }

  public static SQLException createOutdatedSchemaError(String reason) {
    return new SQLException(reason, OUTDATED_SCHEMA);
  }

  public static SQLException createPartialRestoreError(String reason) {
    return new SQLException(reason, PARTIAL_RESTORE);
  }

  public static boolean isMissingSchema(PhasegateException failure) {
    return hasState(failure, MISSING_SCHEMA);
  }

  public static boolean isPartialRestore(PhasegateException failure) {
    return hasState(failure, PARTIAL_RESTORE);
  }

  private static boolean hasState(PhasegateException failure, String state) {
    return failure.getCause() instanceof SQLException error && getState(error).equals(state);
  }

  /**
   * Returns whether the server is a standby, a former primary, empty or another cluster's. A former
   * primary can have missed an upgrade.
   */
  static boolean isWrongServer(SQLException error) {
    return List.of(WRONG_SERVER, OTHER_CLUSTER, MISSING_SCHEMA, OUTDATED_SCHEMA)
        .contains(getState(error));
  }

  public static SQLException createGenerationError(long fenceEpoch, long requestEpoch) {
    return new SQLException(
        "minimumEpoch=%d is of an older generation than epoch=%d; the server may be an old primary"
            .formatted(fenceEpoch, requestEpoch),
        OLDER_GENERATION);
  }

  /** Returns whether the server is a former primary if {@code error} persists. */
  static boolean suggestsFormerPrimary(SQLException error) {
    return List.of(OLDER_GENERATION, EXPIRED_LEASE).contains(getState(error));
  }

  static boolean isSuspendedInOlderGeneration(SQLException error) {
    return getState(error).equals(SUSPENDED_IN_OLDER_GENERATION);
  }

  static boolean isExpiredLease(SQLException error) {
    return getState(error).equals(EXPIRED_LEASE);
  }

  /**
   * Throws if the wait for a synchronous standby was cancelled. The server then reports success
   * with a warning, whose text depends on its locale.
   */
  public static void checkReplicated(@Nullable SQLWarning firstWarning) throws SQLException {
    for (SQLWarning warning = firstWarning; warning != null; warning = warning.getNextWarning()) {
      if (warning instanceof PSQLWarning serverWarning
          && "SyncRepWaitForLSN".equals(serverWarning.getServerErrorMessage().getRoutine())) {
        throw new SQLException(
            "no synchronous standby has confirmed the commit, so a failover can undo it",
            UNREPLICATED_COMMIT);
      }
    }
  }

  /** Returns whether a newer epoch, or the coordinator's next step, can end {@code error}. */
  public static boolean isFenceRefusal(SQLException error) {
    return List.of(
            FENCE_RAISED,
            SUSPENDED,
            SUSPENDED_IN_OLDER_GENERATION,
            UNCHECKED_SERVER,
            OLDER_GENERATION)
        .contains(getState(error));
  }

  public static boolean awaitsCoordinator(SQLException error) {
    return isSuspension(error) || isUncheckedServer(error);
  }

  static boolean isUncheckedServer(SQLException error) {
    return getState(error).equals(UNCHECKED_SERVER);
  }

  static boolean isSuspension(SQLException error) {
    return List.of(SUSPENDED, SUSPENDED_IN_OLDER_GENERATION).contains(getState(error));
  }

  /** Returns whether a called function, or its schema, does not exist. */
  public static boolean isUndefinedFunction(SQLException error) {
    return List.of(UNDEFINED_FUNCTION, INVALID_SCHEMA_NAME).contains(getState(error));
  }

  static boolean isUndefinedObject(SQLException error) {
    return isUndefinedFunction(error)
        || List.of(UNDEFINED_COLUMN, UNDEFINED_TABLE).contains(getState(error));
  }

  public static boolean isReadOnlyViolation(SQLException error) {
    return getState(error).equals(READ_ONLY_TRANSACTION);
  }

  public static boolean isPermissionDenied(SQLException error) {
    return getState(error).equals(INSUFFICIENT_PRIVILEGE);
  }

  public static boolean isLockTimeout(SQLException error) {
    return getState(error).equals(LOCK_NOT_AVAILABLE);
  }

  /** Returns whether a statement built from an outdated {@link Catalog} can cause {@code error}. */
  public static boolean suggestsOutdatedCatalog(SQLException error) {
    return List.of(FENCE_RAISED, OLDER_GENERATION, UNDEFINED_COLUMN, UNDEFINED_TABLE)
        .contains(getState(error));
  }

  /** Returns whether the connection ended, in which case its transaction may have committed. */
  public static boolean isConnectionLoss(SQLException error) {
    String state = getState(error);
    return state.isEmpty()
        || (state.startsWith("08") && !state.equals(TRANSACTION_RESOLUTION_UNKNOWN))
        || state.startsWith("57P");
  }

  /** Translates the failure of a transaction. */
  public static PhasegateException translateError(SQLException error) {
    PhasegateException failure = createRefusal(error);
    // A suppressed exception is a failed ROLLBACK, so the abort is not confirmed.
    return isConnectionLoss(error)
            || List.of(UNREPLICATED_COMMIT, TRANSACTION_RESOLUTION_UNKNOWN)
                .contains(getState(error))
            || error.getSuppressed().length > 0
        ? failure.withUnknownOutcome()
        : failure;
  }

  /** Translates a failure that is known to have had no effect. */
  public static PhasegateException createRefusal(SQLException error) {
    return new PhasegateException(
        Failure.newBuilder()
            .setCode(getCode(error))
            .setMessage("PostgreSQL: " + getMessage(error) + " (sqlState=" + getState(error) + ")")
            .build(),
        error);
  }

  private static ErrorCode getCode(SQLException error) {
    if (isConnectionLoss(error)) {
      return ErrorCode.UNAVAILABLE;
    }
    String state = getState(error);
    return switch (state) {
      case LOCK_NOT_AVAILABLE -> ErrorCode.TIMEOUT;
      case FENCE_RAISED,
          CONDITION_FAILED,
          UNREPLICATED_COMMIT,
          TRANSACTION_RESOLUTION_UNKNOWN,
          WRONG_SERVER,
          MISSING_SCHEMA,
          OUTDATED_SCHEMA,
          UNCHECKED_SERVER,
          EXPIRED_LEASE,
          OLDER_GENERATION ->
          ErrorCode.UNAVAILABLE;
      // The caller must release its epoch, because the next generation waits for that.
      case SUSPENDED, SUSPENDED_IN_OLDER_GENERATION -> ErrorCode.STALE_EPOCH;
      case OTHER_CLUSTER -> ErrorCode.CLUSTER_MISMATCH;
      case INSUFFICIENT_PRIVILEGE -> ErrorCode.PERMISSION_DENIED;
      default -> getCodeOfClass(state.substring(0, 2));
    };
  }

  private static ErrorCode getCodeOfClass(String errorClass) {
    return switch (errorClass) {
      // Data exception, integrity constraint violation
      case "22", "23" -> ErrorCode.INVALID_ARGUMENT;
      // Invalid authorization
      case "28" -> ErrorCode.PERMISSION_DENIED;
      // Deadlock, insufficient resources, cancellation
      case "40", "53", "57" -> ErrorCode.UNAVAILABLE;
      // Program limit exceeded
      case "54" -> ErrorCode.LIMIT_EXCEEDED;
      // System error, internal error
      case "58", "XX" -> ErrorCode.INTERNAL;
      default -> ErrorCode.FAILED_PRECONDITION;
    };
  }

  private static String getState(SQLException error) {
    return requireNonNullElse(error.getSQLState(), "");
  }

  /** Omits the server's detail, which can contain a whole row. */
  public static String getMessage(SQLException error) {
    return findServerMessage(error)
        .map(ServerErrorMessage::getMessage)
        .orElseGet(() -> String.valueOf(error.getMessage()));
  }

  private static Optional<ServerErrorMessage> findServerMessage(SQLException error) {
    return error instanceof PSQLException driverError
        ? Optional.ofNullable(driverError.getServerErrorMessage())
        : Optional.empty();
  }
}
