package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.SqlStore;
import io.phasegate.internal.postgres.jdbc.ConnectionSource;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.Database.CallClass;
import io.phasegate.internal.postgres.jdbc.Database.Repetition;
import io.phasegate.internal.postgres.jdbc.Database.Work;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.recovery.DatabaseRecovery;
import io.phasegate.internal.postgres.recovery.FormerPrimaries;
import io.phasegate.internal.postgres.recovery.ServerHealth;
import io.phasegate.internal.postgres.recovery.ServerSurvey;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the table and the queue share: one shard, its fence, and the backfill's operations. */
public abstract class PostgresStore implements FencedStore {
  /**
   * The database accepts no fence, so it is never resumed. Its generation still suspends the cache
   * entries of the replaced rows.
   */
  private static final RecoveryState PARTIAL_RESTORE_STATE =
      RecoveryState.newBuilder().setSuspended(true).setRecoveryId(1).build();

  private final Database database;
  private final ServerSurvey serverSurvey;
  private final FormerPrimaries formerPrimaries;
  private final ControlOperations control;
  private final DatabaseRecovery recovery;
  private final HeapScanner scanner = new HeapScanner();
  private final KeyScanner keyScanner = new KeyScanner();
  private volatile @Nullable Catalog cachedCatalog;
  private volatile boolean hasAdoptedState;
  private volatile Map<String, Integer> tableVersions = Map.of();
  private volatile FleetState adoptedState = FleetState.getDefaultInstance();

  public PostgresStore(
      Database database, ServerSurvey serverSurvey, StoreKind kind, SchemaChanges schemaChanges) {
    this.serverSurvey = serverSurvey;
    this.database = database;
    this.control = new ControlOperations(kind, schemaChanges);
    this.formerPrimaries =
        new FormerPrimaries(serverSurvey, kind, database.getEnvironment(), database::selectHost);
    this.recovery = new DatabaseRecovery(kind, database.getEnvironment(), formerPrimaries);
  }

  /** Returns the tables with records of {@code format}. Locators contain an index in this list. */
  public abstract List<RecordTable> listRecordTables(Catalog catalog, String format);

  @Override
  public final int getShardCount() {
    return 1;
  }

  @Override
  public final List<String> getNodeIds(int shard) {
    return List.of();
  }

  @Override
  public final void adoptState(FleetState state) {
    hasAdoptedState = true;
    adoptedState = state;
    recovery.recordAdoptedState(state);
    database.forbidSchemaCreation();
  }

  /** Implements {@link SqlStore#declareTableVersions}. */
  public final void declareTableVersions(Map<String, Integer> versions) {
    tableVersions = Map.copyOf(versions);
  }

  public final FleetState getAdoptedState() {
    return adoptedState;
  }

  @Override
  public final CompletableFuture<Empty> checkLink(int shard) {
    return runFleetStatements(CallClass.CHECK);
  }

  @Override
  public final CompletableFuture<Empty> announceSession(int shard, MemberIdentity identity) {
    return runFleetStatements(
        CallClass.CONTROL,
        Sql.of(
            "INSERT INTO phasegate.announced_sessions VALUES ($1, $2) ON CONFLICT DO NOTHING",
            identity.getSessionId(),
            identity.toByteArray()));
  }

  @Override
  public final CompletableFuture<List<MemberIdentity>> drainAnnouncedSessions(int shard) {
    return callUnfenced(
        CallClass.CONTROL,
        pipeline ->
            pipeline.commitQuery(
                Sql.of("DELETE FROM phasegate.announced_sessions RETURNING identity"),
                row -> ResultColumns.readMessage(row, 1, MemberIdentity.parser())));
  }

  /**
   * Every process sends these several times a second, so they lack the settings of a {@link
   * Pipeline}, which cost more than they do.
   */
  private CompletableFuture<Empty> runFleetStatements(CallClass callClass, Sql... statements) {
    return database.submitCall(
        callClass,
        Repetition.UNTIL_RESUMED,
        connection -> {
          Sql check = Sql.of("$1 FROM phasegate.wait_for_restore()", recovery.createServingCheck());
          Sql request = Sql.join(";", Stream.concat(Stream.of(check), Stream.of(statements)));
          try (PreparedStatement prepared = connection.prepareStatement(request.text())) {
            request.bindParameters(prepared);
            prepared.execute();
          }
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public final CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    recovery.recordFenceRequest(request);
    database.assumeCoordinatorRole();
    database.forbidSchemaCreation();
    return database.submitCall(
        CallClass.CONTROL,
        Repetition.IDEMPOTENT,
        /* mayCreateSchema= */ !recovery.hasHadFence(),
        connection -> {
          Pipeline pipeline = new Pipeline(connection, List.of());
          boolean hasHeartbeat = recovery.checkDatabase(pipeline);
          control.raiseFence(pipeline, request.getState());
          recovery.recordStoredEpoch(request.getState().getEpoch());
          if (hasAdoptedState && !hasHeartbeat) {
            // A copy without a heartbeat could not be told from an empty database.
            recovery.commitHeartbeat(pipeline);
          }
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public final long getEnforcedEpoch() {
    return control.enforcedEpoch().get();
  }

  @Override
  public final void prepareFenceChecks() {
    getConnections().keepCheckConnection();
  }

  @Override
  public final CompletableFuture<Empty> checkFence(CheckFenceRequest request) {
    return callFenced(
        CallClass.CHECK,
        request.getHeader(),
        session -> {
          session.pipeline().commit();
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public final void recordLoggedDeparture(int shard, long standbyDepartureCount) {
    recovery.recordLoggedDeparture(standbyDepartureCount);
  }

  @Override
  public final CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    database.assumeCoordinatorRole();
    return recovery
        .trackPoll(
            () ->
                pollDatabase(
                    CallClass.CONTROL,
                    recovery::commitHeartbeat,
                    RecoveryState.getDefaultInstance()))
        .exceptionallyCompose(
            error ->
                SqlErrors.isPartialRestore(PhasegateException.from(error))
                    ? CompletableFuture.completedFuture(PARTIAL_RESTORE_STATE)
                    : CompletableFuture.failedFuture(error))
        .thenApply(
            state -> {
              if (!state.getSuspended() && state.getFence().hasCluster()) {
                completeUpgrade(state.getFence());
                repairTriggers();
              }
              return state;
            });
  }

  /** Starts what remains to do for the data of an earlier release. Called with each heartbeat. */
  public void completeUpgrade(FleetState fence) {}

  /**
   * Starts to add the triggers that an application's DDL has left out. Called with each heartbeat.
   */
  public void repairTriggers() {}

  /** Returns {@code initialResult} until the cluster's first fence has created the schema. */
  private <R> CompletableFuture<R> pollDatabase(
      CallClass callClass, Work<Pipeline, R> work, R initialResult) {
    boolean expectsSchema = recovery.hasHadFence();
    return callUnchecked(callClass, Repetition.NEVER, work)
        .exceptionallyCompose(
            error ->
                !expectsSchema && SqlErrors.isMissingSchema(PhasegateException.from(error))
                    ? CompletableFuture.completedFuture(initialResult)
                    : CompletableFuture.failedFuture(error));
  }

  /** Fails unless the database is the coordinator's. It may be suspended. */
  public final CompletableFuture<Empty> checkDatabase(CallClass callClass) {
    return callUnchecked(
        callClass,
        Repetition.NEVER,
        pipeline -> {
          recovery.checkDatabase(pipeline);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public final CompletableFuture<Empty> resumeShard(ResumeShardRequest request) {
    return awaitRestoredSchema().thenCompose(unused -> endSuspension(request));
  }

  /** Completes when a restored database has what the admitted builds need. */
  public CompletableFuture<Void> awaitRestoredSchema() {
    return CompletableFuture.allOf();
  }

  private CompletableFuture<Empty> endSuspension(ResumeShardRequest request) {
    return callUnchecked(
        CallClass.CONTROL,
        Repetition.IDEMPOTENT,
        pipeline -> {
          recovery.checkDatabase(pipeline);
          control.raiseFence(pipeline, request.getFence());
          recovery.resumeStore(pipeline, request);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public final CompletableFuture<Empty> checkHealth(int shard) {
    return pollDatabase(
        CallClass.BACKGROUND,
        pipeline -> {
          // A heartbeat waits while the standby is down, but reads must continue.
          recovery.renewLease(pipeline);
          ServerHealth.checkWritable(pipeline.withPreamble(recovery.createServingCheck()));
          return Empty.getDefaultInstance();
        },
        Empty.getDefaultInstance());
  }

  @Override
  public final CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return callUnfenced(CallClass.CONTROL, pipeline -> control.confirmProposal(pipeline, request));
  }

  @Override
  public final CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    // A starting process has no generation, and the first primary of the URL can be a former one.
    AtomicLong highestEpoch = new AtomicLong(-1);
    return callUnchecked(
        CallClass.CONTROL,
        Repetition.IDEMPOTENT,
        pipeline -> {
          if (highestEpoch.get() < 0) {
            highestEpoch.set(serverSurvey.readHighestEpoch());
          }
          return control.admitProcess(
              pipeline
                  .withPreamble(recovery.createServingCheck(0, highestEpoch.get()))
                  .withPreamble(recovery.createServingCheck()),
              request.getProcess());
        });
  }

  @Override
  public final CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return callUnfenced(
        CallClass.COUNT,
        pipeline -> {
          Catalog catalog = Catalog.load(pipeline, control.kind());
          return new VersionCounter(
                  pipeline, catalog, listRecordTables(catalog, request.getFormat()))
              .countVersions(request.getFormat());
        });
  }

  @Override
  public final CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND,
        pipeline ->
            HeapScanner.splitRange(
                pipeline, loadRecordTables(pipeline, request.getFormat()), request));
  }

  @Override
  public final CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    return callFenced(
        CallClass.BACKGROUND,
        request.getHeader(),
        session -> {
          Pipeline pipeline = session.pipeline();
          List<RecordTable> tables = listRecordTables(session.catalog(), request.getFormat());
          return KeyScanner.acceptsRequest(request)
              ? keyScanner.scanRecords(pipeline, tables, request)
              : scanner.scanRecords(pipeline, tables, request);
        });
  }

  @Override
  public final CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    return callFenced(
        CallClass.BACKGROUND,
        request.getHeader(),
        session ->
            RecordConversion.convertRecords(
                session, listRecordTables(session.catalog(), request.getFormat()), request));
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND,
        pipeline ->
            RecordRepair.inspectRecord(
                pipeline, loadRecordTables(pipeline, request.getFormat()), request));
  }

  @Override
  public final CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    return callFenced(
        CallClass.BACKGROUND,
        request.getHeader(),
        session ->
            RecordRepair.repairRecord(
                session, listRecordTables(session.catalog(), request.getFormat()), request));
  }

  @Override
  public final void close() {
    database.close();
    formerPrimaries.close();
  }

  public final ConnectionSource getConnections() {
    return database.getConnections();
  }

  public final Optional<Catalog> findCachedCatalog() {
    return Optional.ofNullable(cachedCatalog);
  }

  public final <R> CompletableFuture<R> callUnfenced(CallClass callClass, Work<Pipeline, R> work) {
    return callUnchecked(
        callClass,
        Repetition.UNTIL_RESUMED,
        pipeline ->
            work.run(
                (callClass == CallClass.CONTROL ? pipeline : database.restrictPipeline(pipeline))
                    .withPreamble(recovery.createServingCheck())));
  }

  /** Like {@link #callUnchecked}, but only in the database of the adopted state. */
  public final <R> CompletableFuture<R> callIdentified(
      CallClass callClass, Work<Pipeline, R> work) {
    return callUnchecked(
        callClass,
        Repetition.IDEMPOTENT,
        pipeline -> work.run(pipeline.withPreamble(createIdentityCheck())));
  }

  public final Sql createIdentityCheck() {
    return recovery.createIdentityCheck();
  }

  /** Runs {@code work} also while the store is suspended. */
  final <R> CompletableFuture<R> callUnchecked(
      CallClass callClass, Repetition repetition, Work<Pipeline, R> work) {
    return database.submitCall(
        callClass, repetition, connection -> work.run(new Pipeline(connection, List.of())));
  }

  public final <R> CompletableFuture<R> callFenced(
      CallClass callClass, RequestHeader header, Work<FencedSession, R> work) {
    return database.submitCall(
        callClass, Repetition.IDEMPOTENT, connection -> runFenced(connection, header, work));
  }

  public final <R> CompletableFuture<R> callFencedAtMostOnce(
      CallClass callClass, RequestHeader header, Work<FencedSession, R> work) {
    return database.submitCall(
        callClass, Repetition.AT_MOST_ONCE, connection -> runFenced(connection, header, work));
  }

  /**
   * Uses the cached catalog, and the current one after a refusal that the cached one may explain.
   */
  private <R> R runFenced(Connection connection, RequestHeader header, Work<FencedSession, R> work)
      throws SQLException {
    Catalog catalog = cachedCatalog;
    if (catalog != null) {
      try {
        return work.run(
            FencedSession.open(
                database.restrictPipeline(new Pipeline(connection, List.of())),
                catalog,
                header,
                tableVersions));
      } catch (SQLException e) {
        if (!SqlErrors.suggestsOutdatedCatalog(e)) {
          throw e;
        }
      } catch (PhasegateException e) {
        // A call without a cluster ID can have cached another cluster's catalog.
        if (!e.getFailure().hasFence() && e.getCode() != ErrorCode.CLUSTER_MISMATCH) {
          throw e;
        }
      }
    }
    Sql check = recovery.createServingCheck(header.getClusterId(), header.getEpoch());
    catalog = loadAndCacheCatalog(new Pipeline(connection, List.of(check, createIdentityCheck())));
    return work.run(
        FencedSession.open(
            database.restrictPipeline(new Pipeline(connection, List.of())),
            catalog,
            header,
            tableVersions));
  }

  public final Catalog refreshCatalog(Pipeline pipeline) throws SQLException {
    return loadAndCacheCatalog(pipeline.withPreamble(recovery.createServingCheck()));
  }

  /** {@code checkedPipeline} refuses another database, whose catalog must not be cached. */
  private Catalog loadAndCacheCatalog(Pipeline checkedPipeline) throws SQLException {
    Catalog catalog = Catalog.load(checkedPipeline, control.kind());
    cachedCatalog = catalog;
    return catalog;
  }

  private List<RecordTable> loadRecordTables(Pipeline pipeline, String format) throws SQLException {
    return listRecordTables(Catalog.load(pipeline, control.kind()), format);
  }
}
