package io.phasegate.internal.postgres.recovery;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.recovery.ServerSurvey.Answer;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences the former primaries that the coordinator can reach through its URL. Thread-safe. */
public final class FormerPrimaries implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormerPrimaries.class);

  /** A heartbeat waits indefinitely for a synchronous standby that was promoted. */
  private static final Duration STALLED_POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration FENCE_CHECK_INTERVAL = Duration.ofMillis(500);

  /** A fence takes 3 s from the last renewal by a store that has not moved yet. */
  private static final int MAX_FENCE_CHECK_COUNT = 30;

  private static final Sql TERMINATE_WAITING_COMMITS =
      Sql.of(
          """
          SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
          WHERE datname = current_database() AND usename = session_user AND wait_event = 'SyncRep'
          """);

  private record Primary(
      String runId, String databaseId, String timeline, long heartbeatCount, boolean isStalled) {
    /**
     * A primary that still commits, or one whose standby was promoted earlier, has acknowledged
     * writes that the standby lacks. A restart can make one heartbeat visible that no standby has
     * confirmed.
     */
    boolean isSuccessorOf(Primary other) {
      return other.isStalled
          && databaseId.equals(other.databaseId)
          && timeline.compareTo(other.timeline) > 0
          && heartbeatCount + 1 >= other.heartbeatCount;
    }
  }

  private final ServerSurvey survey;
  private final StoreKind kind;
  private final Environment environment;
  private final IntConsumer hostSelector;
  private final WorkerPool worker;
  private final AtomicBoolean isSurveyRunning = new AtomicBoolean();
  private volatile String fencedRunId = "";
  private volatile boolean closed;

  /** {@code hostSelector} moves the store's connections to the host with the given index. */
  public FormerPrimaries(
      ServerSurvey survey, StoreKind kind, Environment environment, IntConsumer hostSelector) {
    this.survey = survey;
    this.kind = kind;
    this.environment = environment;
    this.hostSelector = hostSelector;
    this.worker = environment.createWorkerPool("postgres-survey", 1);
  }

  boolean acceptsDataLoss() {
    return survey.acceptsDataLoss;
  }

  /** Looks for a promoted standby if {@code poll} fails or stalls, and then moves to it. */
  void watchPoll(CompletableFuture<?> poll) {
    poll.whenComplete(
        (result, error) -> {
          if (error != null) {
            startSurvey(this::moveToSuccessor);
          }
        });
    scheduleStallCheck(poll);
  }

  /**
   * Returns whether the server with {@code runId} serves nobody, and otherwise tries to stop it.
   */
  boolean confirmFence(String runId) {
    if (runId.equals(fencedRunId)) {
      return true;
    }
    startSurvey(
        () -> {
          for (Answer<Primary> primary : listPrimaries()) {
            if (primary.value().runId().equals(runId) && fenceServer(primary, List.of(kind))) {
              fencedRunId = runId;
            }
          }
        });
    return false;
  }

  /** The coordinator has used a server again, which has renewed its lease. */
  void forgetFence() {
    fencedRunId = "";
  }

  @Override
  public void close() {
    closed = true;
    worker.close();
  }

  private void scheduleStallCheck(CompletableFuture<?> poll) {
    environment.schedule(
        STALLED_POLL_TIMEOUT,
        () -> {
          if (!poll.isDone() && !closed) {
            startSurvey(this::moveToSuccessor);
            scheduleStallCheck(poll);
          }
        });
  }

  /** The next poll repeats a survey that is skipped here. */
  private void startSurvey(Runnable task) {
    if (isSurveyRunning.compareAndSet(false, true)) {
      worker.execute(
          () -> {
            try {
              task.run();
            } finally {
              isSurveyRunning.set(false);
            }
          });
    }
  }

  private void moveToSuccessor() {
    List<Answer<Primary>> primaries = listPrimaries();
    for (Answer<Primary> former : primaries) {
      for (Answer<Primary> successor : primaries) {
        if (successor.value().isSuccessorOf(former.value())) {
          LOGGER.warn(
              "store={} leaves hostIndex={} of its URL for hostIndex={}, which was promoted",
              kind,
              former.hostIndex(),
              successor.hostIndex());
          endCommitsOnceFenced(former, MAX_FENCE_CHECK_COUNT);
          hostSelector.accept(successor.hostIndex());
        }
      }
    }
  }

  /**
   * The termination makes the waiting commits of both stores visible, and the successor lacks them.
   * So no process may use {@code former} any more.
   */
  private void endCommitsOnceFenced(Answer<Primary> former, int remainingCheckCount) {
    if (fenceServer(former, List.of(StoreKind.TABLE, StoreKind.QUEUE))) {
      survey.queryServer(former.hostIndex(), TERMINATE_WAITING_COMMITS, row -> row.getLong(1));
    } else if (remainingCheckCount > 1) {
      environment.schedule(
          FENCE_CHECK_INTERVAL,
          () -> {
            if (!closed) {
              worker.execute(() -> endCommitsOnceFenced(former, remainingCheckCount - 1));
            }
          });
    }
  }

  private List<Answer<Primary>> listPrimaries() {
    return survey.queryServers(
        Sql.of(
            """
            SELECT phasegate.get_run_id(), phasegate.get_database_id(), phasegate.get_timeline(store), heartbeat_count,
              current_setting('transaction_read_only')::boolean OR EXISTS (SELECT FROM pg_stat_activity
                WHERE wait_event = 'SyncRep' AND query_start < now() - interval '1 second')
            FROM phasegate.heartbeats WHERE store = $1 AND NOT pg_is_in_recovery()
            """,
            kind.name()),
        row ->
            new Primary(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getLong(4),
                row.getBoolean(5)));
  }

  /**
   * Returns whether every lease of {@code stores} has expired. A renewal since the last call
   * restarts that wait. A failover tool can have made the transactions read-only by default.
   */
  private boolean fenceServer(Answer<Primary> server, List<StoreKind> stores) {
    Sql query =
        Sql.of(
            """
            SET transaction_read_only = off;
            DELETE FROM phasegate.known_standbys WHERE standby_name = 'successor' AND store IN (
              SELECT store FROM phasegate.primary_leases WHERE store = ANY($1) AND renewal_time <> 'epoch');
            SELECT bool_and(phasegate.record_successor(store)) FROM unnest($1) store
            WHERE phasegate.get_run_id() = $2
            """,
            Sql.bindTexts(stores.stream().map(StoreKind::name).toList()),
            server.value().runId());
    return survey.queryServer(server.hostIndex(), query, row -> row.getBoolean(1)).orElse(false);
  }
}
