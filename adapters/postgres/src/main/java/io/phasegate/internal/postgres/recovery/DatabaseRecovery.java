package io.phasegate.internal.postgres.recovery;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.queue.Partitions;
import io.phasegate.internal.postgres.queue.UnsequencedMessages;
import io.phasegate.internal.postgres.schema.Schema;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.ReplacedServer;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.StoreKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Suspends a store whose database was restored, copied or promoted, and resumes it. Each poll of
 * the coordinator commits a {@link Heartbeat}, which a later server must have. Thread-safe.
 */
public final class DatabaseRecovery {
  /** After a longer interval without a poll, another leader may have committed heartbeats. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(5);

  private record Snapshot(
      Heartbeat stored,
      ServerRun currentRun,
      FleetState fence,
      boolean isRestoreComplete,
      long departureCount,
      List<String> synchronousNames) {}

  private final StoreKind kind;
  private final Environment environment;
  private final FormerPrimaries formerPrimaries;
  private final LeaseRenewals leases;
  private final SuccessorCheck successorCheck;

  /** The database has had a fence of at least this epoch. */
  private final AtomicLong storedEpoch = new AtomicLong();

  /** The highest fence that the coordinator has sent. */
  private final AtomicReference<FleetState> requestedFence =
      new AtomicReference<>(FleetState.getDefaultInstance());

  /** The highest epoch that an application in this process has adopted. */
  private final AtomicLong adoptedEpoch = new AtomicLong();

  private volatile long clusterId;
  private volatile long loggedDepartureCount;
  private volatile @Nullable Heartbeat previousHeartbeat;
  private volatile long pollEndNanos;

  public DatabaseRecovery(
      StoreKind kind, Environment environment, FormerPrimaries formerPrimaries) {
    this.kind = kind;
    this.environment = environment;
    this.formerPrimaries = formerPrimaries;
    this.leases = new LeaseRenewals(kind, formerPrimaries);
    this.successorCheck = new SuccessorCheck(kind, environment, formerPrimaries.acceptsDataLoss());
  }

  /** Remembers what the coordinator expects of the database. */
  public void recordFenceRequest(RaiseFenceRequest request) {
    clusterId = request.getState().getCluster().getId();
    requestedFence.accumulateAndGet(
        request.getState(), (known, sent) -> sent.getEpoch() > known.getEpoch() ? sent : known);
    recordStoredEpoch(request.getCompletedEpoch());
  }

  public void recordStoredEpoch(long epoch) {
    storedEpoch.accumulateAndGet(epoch, Math::max);
  }

  /** {@code count} is the highest {@code standby_departure_count} in the coordinator's log. */
  public void recordLoggedDeparture(long count) {
    loggedDepartureCount = count;
  }

  /** Remembers what an application expects of the database. */
  public void recordAdoptedState(FleetState state) {
    if (state.hasCluster()) {
      clusterId = state.getCluster().getId();
    }
    adoptedEpoch.accumulateAndGet(state.getEpoch(), Math::max);
  }

  /** Returns whether the cluster's database is known to have had a fence, and so a schema. */
  public boolean hasHadFence() {
    return storedEpoch.get() > 0;
  }

  /** Returns the statement that aborts a transaction unless the store serves this process. */
  public Sql createServingCheck() {
    return createServingCheck(clusterId, Math.max(storedEpoch.get(), adoptedEpoch.get()));
  }

  /** Like {@link #createServingCheck()}, and accepts a suspended store. */
  public Sql createIdentityCheck() {
    return Sql.of(
        "SELECT phasegate.check_identity($3, (SELECT cluster_id FROM phasegate.heartbeats WHERE store = $3), $1, $2)",
        clusterId,
        adoptedEpoch.get(),
        kind.name());
  }

  public Sql createServingCheck(long callerClusterId, long epoch) {
    return Sql.of(
        "SELECT phasegate.check_serving($1, $2, $3)", kind.name(), callerClusterId, epoch);
  }

  /** Runs {@code poll}, which calls {@link #commitHeartbeat}. */
  public CompletableFuture<RecoveryState> trackPoll(
      Supplier<CompletableFuture<RecoveryState>> poll) {
    if (environment.getMonotonicNanos() - pollEndNanos > MAX_POLL_INTERVAL.toNanos()) {
      previousHeartbeat = null;
      leases.forgetRenewals();
    }
    CompletableFuture<RecoveryState> result = poll.get();
    formerPrimaries.watchPoll(result);
    return result.whenComplete((state, error) -> pollEndNanos = environment.getMonotonicNanos());
  }

  public RecoveryState commitHeartbeat(Pipeline pipeline) throws SQLException {
    FleetState requested = requireNonNull(requestedFence.get());
    long loggedCount = loggedDepartureCount;
    Snapshot snapshot = loadCheckedSnapshot(pipeline);
    leases.renewLease(pipeline, snapshot.stored(), snapshot.currentRun());
    Heartbeat next =
        snapshot
            .stored()
            .createSuccessor(
                snapshot.currentRun(),
                previousHeartbeat,
                Generations.getGeneration(requested.getEpoch()),
                environment.nextRandomLong() | 1,
                leases.checkFormerServer(
                    pipeline, snapshot.stored(), snapshot.currentRun(), previousHeartbeat))
            .withCountAbove(loggedCount);
    addUnchangedCondition(pipeline, snapshot.stored(), snapshot.currentRun());
    List<List<String>> synchronousNames =
        pipeline.addQuery(
            Sql.of(
                """
            UPDATE phasegate.heartbeats SET heartbeat_count = $1, run_id = $2, database_id = $3,
              timeline = $4, statistics_reset_time = $5, suspension = $6, recovery_id = $7, $8
            """,
                next.count(),
                next.run().runId(),
                next.run().databaseId(),
                next.run().timeline(),
                next.run().statisticsResetTime(),
                next.suspension().name(),
                next.recoveryId(),
                Sql.of(
                    """
                checked_generation = $1, replaced_heartbeat_count = $2, former_server_may_run = $3,
                  earlier_recovery_ids = $4, former_server_may_serve = $5, inherited_heartbeat_count = $6,
                  standbys = $7
                WHERE store = $8 RETURNING $9
                """,
                    next.succession().checkedGeneration(),
                    next.succession().replacedCount(),
                    next.succession().formerServerMayRun(),
                    Sql.bindLongs(next.succession().earlierRecoveryIds()),
                    next.succession().formerServerMayServe(),
                    next.succession().inheritedCount(),
                    StandbyRecords.createNextValue(next.count(), loggedCount),
                    kind.name(),
                    StandbyRecords.RECORDED_SYNCHRONOUS_NAMES)),
            row -> ResultColumns.readList(row, 1, String[].class));
    if (kind == StoreKind.QUEUE) {
      pipeline.addStatement(Sql.of("SELECT phasegate.advance_queue_time()"));
    }
    pipeline.commit();
    previousHeartbeat = next;
    long requiredCount =
        successorCheck.recordHeartbeat(
            next.count(), snapshot.synchronousNames(), synchronousNames.get(0));
    if (kind == StoreKind.QUEUE && next.suspension() != Heartbeat.Suspension.NONE) {
      // A refusal of the resumption instead would begin a generation with each attempt.
      UnsequencedMessages.checkRestoredQueue(pipeline, requested);
    }
    return RecoveryState.newBuilder()
        .setFence(snapshot.fence())
        .setSuspended(next.suspension() != Heartbeat.Suspension.NONE)
        .setReplacedHeartbeatCount(next.succession().replacedCount())
        .setFormerServerMayRun(next.succession().formerServerMayRun())
        .setFormerServerMayServe(next.succession().isFormerServerUnrestricted(loggedCount))
        .setStandbyDepartureCount(Math.max(snapshot.departureCount(), requiredCount))
        .setRecoveryId(next.recoveryId())
        .build();
  }

  /**
   * Throws if the database is another cluster's, serves although the cluster has left it, or fails
   * the {@link SuccessorCheck}. Returns whether it has a heartbeat.
   */
  public boolean checkDatabase(Pipeline pipeline) throws SQLException {
    return loadCheckedSnapshot(pipeline).stored().count() > 0;
  }

  /** Like {@link #checkDatabase}, and lets the server answer reads by itself for some seconds. */
  public void renewLease(Pipeline pipeline) throws SQLException {
    Snapshot snapshot = loadCheckedSnapshot(pipeline);
    leases.renewLease(pipeline, snapshot.stored(), snapshot.currentRun());
  }

  /** Ends the suspension. The store has the fence of {@code request} already. */
  public void resumeStore(Pipeline pipeline, ResumeShardRequest request) throws SQLException {
    Snapshot snapshot = loadCheckedSnapshot(pipeline);
    if (snapshot.stored().recoveryId() != request.getRecoveryId()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "recoveryId=%d is not the database's recoveryId=%d"
              .formatted(request.getRecoveryId(), snapshot.stored().recoveryId()));
    }
    // setval could undo the nextval of a store that serves.
    if (snapshot.stored().suspension() != Heartbeat.Suspension.NONE) {
      addUnchangedCondition(pipeline, snapshot.stored(), snapshot.currentRun());
      long sequenceFloor = Generations.getSequenceFloor(request.getFence().getEpoch());
      if (kind == StoreKind.QUEUE) {
        Partitions.addLostSequences(pipeline, sequenceFloor);
      }
      pipeline.addStatement(
          Sql.of("SELECT phasegate.raise_counters($1, $2)", kind.name(), sequenceFloor));
      if (kind == StoreKind.TABLE) {
        // A rewind of the whole cluster can repeat the generation, but no revision or message ID.
        pipeline.addStatement(
            Sql.of(
                "SELECT phasegate.raise_sequence('phasegate.revisions', $1)",
                sequenceFloor + request.getRevisionOffset()));
        pipeline.addStatement(
            Sql.of(
                "SELECT phasegate.raise_message_counters($1)",
                sequenceFloor
                    + Math.floorMod(
                        environment.nextRandomLong(), Generations.MAX_SEQUENCE_OFFSET)));
      }
      if (kind == StoreKind.QUEUE) {
        UnsequencedMessages.resolveRestoredMessages(pipeline, request.getFence());
        addUnchangedCondition(pipeline, snapshot.stored(), snapshot.currentRun());
      }
      pipeline.addStatement(
          Sql.of(
              """
              UPDATE phasegate.heartbeats
              SET suspension = 'NONE', delivery_count_floor = greatest(delivery_count_floor, $1),
                replaced_heartbeat_count = 0, former_server_may_run = false,
                former_server_may_serve = false, inherited_heartbeat_count = 0,
                unsequenced_message_action = NULL
              WHERE store = $2
              """,
              Generations.getDeliveryCountFloor(sequenceFloor),
              kind.name()));
      pipeline.commit();
    }
  }

  private void addUnchangedCondition(Pipeline pipeline, Heartbeat stored, ServerRun currentRun) {
    pipeline.addCondition(
        "the heartbeat changed",
        Sql.of(
            """
            (SELECT heartbeat_count = $1 AND suspension = $2 AND phasegate.get_run_id() = $3
              FROM phasegate.heartbeats WHERE store = $4 FOR UPDATE)
            """,
            stored.count(),
            stored.suspension().name(),
            currentRun.runId(),
            kind.name()));
  }

  private Snapshot loadCheckedSnapshot(Pipeline pipeline) throws SQLException {
    long minEpoch = storedEpoch.get();
    long loggedCount = loggedDepartureCount;
    Heartbeat previous = previousHeartbeat;
    // Crash recovery resets the statistics, and a clean stop saves them.
    Sql query =
        Sql.of(
            """
            SELECT heartbeat_count, suspension, recovery_id,
              run_id, database_id, timeline, statistics_reset_time,
              phasegate.get_run_id(), phasegate.get_database_id(), phasegate.get_timeline(store),
              (SELECT extract(epoch FROM coalesce(stats_reset, pg_postmaster_start_time()))::text
                FROM pg_stat_bgwriter),
              state, checked_generation, replaced_heartbeat_count, former_server_may_run,
              EXISTS (SELECT FROM pg_policy WHERE polrelid = 'phasegate.schema_version'::regclass)
                AND NOT $2, earlier_recovery_ids, former_server_may_serve, inherited_heartbeat_count,
              (SELECT coalesce(max(departure_count), 0) FROM phasegate.list_recorded_standbys(standbys)), $3
            FROM phasegate.heartbeats JOIN phasegate.control USING (store) WHERE store = $1
            """,
            kind.name(),
            Schema.IS_RESTORE_RUNNING,
            StandbyRecords.RECORDED_SYNCHRONOUS_NAMES);
    Snapshot snapshot = pipeline.commitQuery(query, DatabaseRecovery::readSnapshot).get(0);
    ClusterIdentities.checkStore(snapshot.fence(), clusterId);
    checkRestoreComplete(snapshot);
    if (snapshot.stored().isOfReplacedServer(snapshot.currentRun(), previous)
        || snapshot
            .stored()
            .isOfListedServer(snapshot.currentRun(), previous, listReplacedServers())
        || (snapshot.stored().isServing(snapshot.currentRun())
            && (snapshot.fence().getEpoch() < minEpoch || lacksLatestRecovery(snapshot)))) {
      throw SqlErrors.createWrongServerError(
          "the database with minimumEpoch=%d is empty or an old primary; to use it anyway, run SELECT phasegate.accept_data_loss()"
              .formatted(snapshot.fence().getEpoch()));
    }
    boolean lacksFence =
        snapshot.fence().getEpoch() < minEpoch
            && snapshot.stored().suspension() != Heartbeat.Suspension.DATA_LOSS;
    successorCheck.checkDatabase(
        pipeline, snapshot.stored(), snapshot.currentRun(), previous, loggedCount, lacksFence);
    if (lacksFence) {
      // A step can follow the last heartbeat, and the next fence would hide its loss.
      addUnchangedCondition(pipeline, snapshot.stored(), snapshot.currentRun());
      pipeline.addStatement(
          Sql.of(
              "UPDATE phasegate.heartbeats SET suspension = 'DATA_LOSS', former_server_may_run = true, recovery_id = $1 WHERE store = $2",
              environment.nextRandomLong() | 1,
              kind.name()));
      pipeline.commit();
      return loadCheckedSnapshot(pipeline);
    }
    return snapshot;
  }

  /** A dump has the rows of the schema {@code phasegate} before those of other tables. */
  private static void checkRestoreComplete(Snapshot snapshot) {
    Heartbeat stored = snapshot.stored();
    if (!snapshot.isRestoreComplete()
        && stored.count() > 0
        && !stored.run().databaseId().equals(snapshot.currentRun().databaseId())
        && stored.succession().checkedGeneration() != Heartbeat.Succession.ACCEPTED_GENERATION) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the restore of a dump has not ended; to use the database anyway, run SELECT phasegate.accept_data_loss()");
    }
  }

  private List<ReplacedServer> listReplacedServers() {
    return requireNonNull(requestedFence.get()).getReplacedServersList().stream()
        .filter(server -> server.getStore().equals(kind.name()))
        .toList();
  }

  /** Returns whether the generation that awaits this database began for another server. */
  private boolean lacksLatestRecovery(Snapshot snapshot) {
    FleetState requested = requireNonNull(requestedFence.get());
    long recoveryId = snapshot.stored().recoveryId();
    return snapshot.fence().getEpoch() < requested.getEpoch()
        && requested.getRecoveryIdsOrDefault(kind.name(), recoveryId) != recoveryId;
  }

  private static Snapshot readSnapshot(ResultSet row) throws SQLException {
    return new Snapshot(
        new Heartbeat(
            row.getLong(1),
            readRun(row, 4),
            Heartbeat.Suspension.valueOf(row.getString(2)),
            row.getLong(3),
            new Heartbeat.Succession(
                row.getLong(13),
                row.getLong(14),
                row.getBoolean(15),
                row.getBoolean(18),
                row.getLong(19),
                ResultColumns.readList(row, 17, Long[].class))),
        readRun(row, 8),
        ResultColumns.readMessage(row, 12, ShardControlState.parser()).getFence(),
        row.getBoolean(16),
        row.getLong(20),
        ResultColumns.readList(row, 21, String[].class));
  }

  private static ServerRun readRun(ResultSet row, int firstIndex) throws SQLException {
    return new ServerRun(
        row.getString(firstIndex),
        row.getString(firstIndex + 1),
        row.getString(firstIndex + 2),
        row.getString(firstIndex + 3));
  }
}
