package io.phasegate.internal.postgres.jdbc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.postgres.application.PrimaryLeases;
import io.phasegate.internal.postgres.schema.Schema;
import io.phasegate.protocol.ErrorCode;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;

/** Runs blocking JDBC work on bounded thread pools, and repeats it after retryable failures. */
public final class Database implements AutoCloseable {

  private static final int MAX_PENDING_CALL_COUNT = 20_000;
  private static final int CONTROL_THREAD_COUNT = 2;

  /** About half a second, within which the primary receives the fence of a new generation. */
  private static final int FENCE_WAIT_ATTEMPT_COUNT = 8;

  /** A restored primary receives the fence of a new generation within this time. */
  private static final Duration OUTDATED_SUSPENSION_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CHECK_RESPONSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration COUNT_RESPONSE_TIMEOUT = Duration.ofHours(6);
  private static final long BACKOFF_STEP_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 200;

  /** Each class has its own threads, so a backfill or a count delays no other call. */
  public enum CallClass {
    FOREGROUND,
    BACKGROUND,
    CONTROL,
    /**
     * A short query that writes nothing, on the {@link ConnectionReserve}. It is itself the test of
     * its connection, and so has a short timeout.
     */
    CHECK,
    COUNT,
    COLUMNS
  }

  /** Whether an attempt is repeated after a failure with an unknown outcome. */
  public enum Repetition {
    IDEMPOTENT,
    /** Idempotent, and also repeated while the store is suspended, because it has no epoch. */
    UNTIL_RESUMED,
    AT_MOST_ONCE,
    /** Not even after a refusal, because the caller polls. */
    NEVER
  }

  /** One attempt of a call. */
  @FunctionalInterface
  public interface Work<C, R> {
    R run(C context) throws SQLException;
  }

  private final Environment environment;
  private final ConnectionSource connections;

  /**
   * Runs the callbacks of results. A callback can block on another call, so it must hold none of
   * the bounded threads, and must not wait behind another callback.
   */
  private final ExecutorService completions =
      Executors.newCachedThreadPool(Database::createCompletionThread);

  private final Map<CallClass, WorkerPool> pools = new EnumMap<>(CallClass.class);
  private final Set<Call<?>> pendingCalls = ConcurrentHashMap.newKeySet();
  private final AbandonedCommits abandonedCommits = new AbandonedCommits();

  private final ProbeSchedule<PhasegateException> probeSchedule = new ProbeSchedule<>();

  /** Since when each call has found the server suspended in an older generation, or 0. */
  private final AtomicLong outdatedSuspensionNanos = new AtomicLong();

  private volatile boolean prepared;
  private volatile boolean schemaCreationForbidden;
  private volatile boolean isCoordinator;
  private volatile boolean closed;

  /** Opens no connection; the first call does, and checks the server. */
  public Database(ConnectionSource connections, int concurrentCallCount, Environment environment) {
    this.environment = environment;
    this.connections = connections;
    for (CallClass callClass : CallClass.values()) {
      int threadCount =
          switch (callClass) {
            case FOREGROUND, BACKGROUND, COLUMNS -> concurrentCallCount;
            case CONTROL, CHECK, COUNT -> CONTROL_THREAD_COUNT;
          };
      pools.put(
          callClass,
          environment.createWorkerPool(
              "postgres-" + callClass.name().toLowerCase(Locale.ROOT), threadCount));
    }
  }

  private static Thread createCompletionThread(Runnable task) {
    Thread thread = new Thread(task, "postgres-completion");
    thread.setDaemon(true);
    return thread;
  }

  public ConnectionSource getConnections() {
    return connections;
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Returns {@code pipeline}, which refuses writes while an earlier commit waits for a standby. */
  public Pipeline restrictPipeline(Pipeline pipeline) {
    return abandonedCommits.restrictPipeline(pipeline);
  }

  /** Makes later calls refuse a database without the schema, unless they permit its creation. */
  public void forbidSchemaCreation() {
    schemaCreationForbidden = true;
  }

  /** Lets later calls upgrade the schema, and keep their connections to a waiting server. */
  public void assumeCoordinatorRole() {
    isCoordinator = true;
    connections.removeLoginLimit();
  }

  /** Makes later calls prefer the URL's host with {@code hostIndex}, and ends those to others. */
  public void selectHost(int hostIndex) {
    prepared = false;
    connections.selectHost(hostIndex);
  }

  public <R> CompletableFuture<R> submitCall(
      CallClass callClass, Repetition repetition, Work<Connection, R> work) {
    return submitCall(callClass, repetition, /* mayCreateSchema= */ !schemaCreationForbidden, work);
  }

  public <R> CompletableFuture<R> submitCall(
      CallClass callClass,
      Repetition repetition,
      boolean mayCreateSchema,
      Work<Connection, R> work) {
    Call<R> call = new Call<>(callClass, repetition, mayCreateSchema, work);
    CompletableFuture<R> result = call.result;
    pendingCalls.add(call);
    result.whenComplete((value, error) -> pendingCalls.remove(call));
    if (closed) {
      result.completeExceptionally(createClosedError());
    } else if (callClass != CallClass.CONTROL
        && callClass != CallClass.CHECK
        && pendingCalls.size() > MAX_PENDING_CALL_COUNT) {
      result.completeExceptionally(
          new PhasegateException(
              ErrorCode.OVERLOADED,
              "pendingCallCount=%d exceeds the limit of %d"
                  .formatted(pendingCalls.size(), MAX_PENDING_CALL_COUNT)));
    } else if (connections.hasCallerConnection()) {
      // The result has no callback yet, and the caller's next call then also runs on its thread.
      call.runAttempt(Runnable::run);
    } else {
      call.submitAttempt();
    }
    return result;
  }

  @Override
  public void close() {
    closed = true;
    connections.close();
    pools.values().forEach(WorkerPool::close);
    completions.shutdown();
    pendingCalls.forEach(
        call -> call.result.completeExceptionally(createClosedError().withUnknownOutcome()));
  }

  private static PhasegateException createClosedError() {
    return new PhasegateException(ErrorCode.UNAVAILABLE, "the PostgreSQL store is closed");
  }

  /**
   * A process that is paused in the middle of a large request or response keeps its locks, and no
   * server timeout of PostgreSQL 14 covers that state.
   */
  private static void terminateStalledTransactions(Connection connection) {
    Pipeline pipeline = new Pipeline(connection, List.of());
    pipeline.addStatement(
        Sql.of(
            """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND usename = current_user
          AND (application_name = $1 OR application_name LIKE '%(phasegate)')
          AND wait_event_type = 'Client' AND xact_start IS NOT NULL
          AND state_change < now() - interval '1 second'
          AND pid IN (SELECT pid FROM pg_locks WHERE mode = 'ExclusiveLock' AND granted
            AND locktype IN ('advisory', 'transactionid'))
        """,
            ConnectionPool.APPLICATION_NAME));
    try {
      pipeline.commit();
    } catch (SQLException e) {
      throw SqlErrors.createRefusal(e);
    }
  }

  /** Returns true once for each timeout. The caller of the refused call repeats it. */
  private boolean recordOutdatedSuspension() {
    long nowNanos = environment.getMonotonicNanos();
    long startNanos = outdatedSuspensionNanos.compareAndExchange(0, nowNanos);
    return startNanos != 0
        && nowNanos - startNanos >= OUTDATED_SUSPENSION_TIMEOUT.toNanos()
        && outdatedSuspensionNanos.compareAndSet(startNanos, 0);
  }

  private static void probeStandbys(Connection connection) {
    try {
      PrimaryLeases.probeStandbys(connection.unwrap(BaseConnection.class));
    } catch (SQLException e) {
      throw SqlErrors.createRefusal(e);
    }
  }

  private final class Call<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final long deadlineNanos = environment.getMonotonicNanos() + RETRY_TIMEOUT.toNanos();
    private final CallClass callClass;
    private final Repetition repetition;
    private final boolean mayCreateSchema;
    private final Work<Connection, R> work;
    private @Nullable PhasegateException lastFailure;
    private int failureCount;
    private boolean outcomeUnknown;

    Call(
        CallClass callClass,
        Repetition repetition,
        boolean mayCreateSchema,
        Work<Connection, R> work) {
      this.mayCreateSchema = mayCreateSchema;
      this.callClass = callClass;
      this.repetition = repetition;
      this.work = work;
    }

    void submitAttempt() {
      requireNonNull(pools.get(callClass)).execute(() -> runAttempt(completions));
    }

    private void runAttempt(Executor completionExecutor) {
      if (environment.getMonotonicNanos() - deadlineNanos > 0) {
        failCall(
            requireNonNullElse(
                lastFailure,
                new PhasegateException(
                    ErrorCode.TIMEOUT, "no connection was free within timeout=" + RETRY_TIMEOUT)));
        return;
      }
      try {
        R value =
            callClass == CallClass.FOREGROUND && !isCoordinator
                ? runUnlessServerWaits()
                : runWithConnection();
        completionExecutor.execute(() -> result.complete(value));
      } catch (RuntimeException | Error e) {
        handleFailure(PhasegateException.from(e));
      }
    }

    private R runUnlessServerWaits() {
      Optional<PhasegateException> refusal =
          probeSchedule.findRefusal(environment.getMonotonicNanos());
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      try {
        R value = runWithConnection();
        probeSchedule.recordAnswer();
        return value;
      } catch (PhasegateException e) {
        if (e.getCause() instanceof SQLException error && SqlErrors.awaitsCoordinator(error)) {
          probeSchedule.recordRefusal(e, environment.getMonotonicNanos());
        } else {
          probeSchedule.recordAnswer();
        }
        throw e;
      }
    }

    private R runWithConnection() {
      Connection connection;
      try {
        connection =
            callClass == CallClass.CHECK
                ? connections.borrowForCheck()
                : connections.borrowConnection();
      } catch (SQLException e) {
        throw SqlErrors.createRefusal(e);
      }
      try {
        return runWork(connection);
      } catch (SQLException e) {
        throw SqlErrors.translateError(e);
      } finally {
        if (callClass == CallClass.CHECK) {
          connections.returnAfterCheck(connection);
        } else {
          connections.returnConnection(connection);
        }
      }
    }

    private R runWork(Connection connection) throws SQLException {
      int backendId = 0;
      boolean isRestricted = false;
      try {
        backendId = connection.unwrap(PGConnection.class).getBackendPID();
        connection.setNetworkTimeout(Runnable::run, (int) getResponseTimeout().toMillis());
        PoolerDateStyle.normalizeSetting(connection.unwrap(BaseConnection.class));
        if (!prepared) {
          Schema.prepareDatabase(
              Pipeline.createUnchecked(connection), mayCreateSchema, isCoordinator);
          prepared = true;
        }
        abandonedCommits.removeEnded(Pipeline.createUnchecked(connection));
        isRestricted = !abandonedCommits.isEmpty();
        R value = work.run(connection);
        if (outdatedSuspensionNanos.get() != 0) {
          outdatedSuspensionNanos.set(0);
        }
        return value;
      } catch (SQLException e) {
        if (e.getCause() instanceof SocketTimeoutException && callClass != CallClass.CHECK) {
          abandonedCommits.addBackend(backendId);
        } else if (SqlErrors.isReadOnlyViolation(e)
            && (isRestricted || !abandonedCommits.isEmpty())) {
          throw new PhasegateException(
              ErrorCode.UNAVAILABLE,
              "PostgreSQL: an earlier commit waits for a synchronous standby");
        }
        if (SqlErrors.isExpiredLease(e)) {
          probeStandbys(connection);
        }
        if (SqlErrors.isConnectionLoss(e)) {
          // After a restart or a failover, the other connections are broken and the server can
          // differ.
          prepared = false;
          connections.reportServerLoss(connection);
        } else if (SqlErrors.isWrongServer(e)
            || (SqlErrors.isSuspendedInOlderGeneration(e) && recordOutdatedSuspension())
            || (SqlErrors.suggestsFormerPrimary(e) && failureCount >= FENCE_WAIT_ATTEMPT_COUNT)) {
          prepared = false;
          connections.reportWrongServer(connection);
        } else if (SqlErrors.isUncheckedServer(e) && !isCoordinator) {
          connections.reportUncheckedServer(connection, e);
        } else if (SqlErrors.isSuspension(e)) {
          connections.reportSuspension();
        } else if (SqlErrors.isUndefinedObject(e)) {
          // The database can have been replaced without the loss of this connection.
          prepared = false;
        } else if (SqlErrors.isLockTimeout(e)) {
          terminateStalledTransactions(connection);
        }
        throw e;
      }
    }

    private Duration getResponseTimeout() {
      if (callClass == CallClass.CHECK) {
        return CHECK_RESPONSE_TIMEOUT;
      }
      return callClass == CallClass.COUNT || callClass == CallClass.COLUMNS
          ? COUNT_RESPONSE_TIMEOUT
          : RESPONSE_TIMEOUT;
    }

    private void handleFailure(PhasegateException failure) {
      lastFailure = failure;
      outcomeUnknown |= failure.isOutcomeUnknown();
      if (isRepeatable(failure)) {
        long backoffMillis = Math.min(MAX_BACKOFF_MILLIS, BACKOFF_STEP_MILLIS * failureCount++);
        environment.schedule(Duration.ofMillis(backoffMillis), this::submitAttempt);
      } else {
        failCall(failure);
      }
    }

    private boolean isRepeatable(PhasegateException failure) {
      return switch (repetition) {
        case IDEMPOTENT -> failure.isRetryable();
        case UNTIL_RESUMED ->
            failure.isRetryable()
                || (failure.getCause() instanceof SQLException error
                    && SqlErrors.isSuspension(error));
        case AT_MOST_ONCE -> failure.isRetryable() && !outcomeUnknown;
        case NEVER -> false;
      };
    }

    private void failCall(PhasegateException failure) {
      result.completeExceptionally(outcomeUnknown ? failure.withUnknownOutcome() : failure);
    }
  }
}
