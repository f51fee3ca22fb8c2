package io.phasegate.internal.postgres.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlStore;
import io.phasegate.internal.postgres.application.ApplicationConnections;
import io.phasegate.internal.postgres.application.ApplicationSession;
import io.phasegate.internal.postgres.application.CheckedConnections;
import io.phasegate.internal.postgres.application.PrimaryLeases;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import io.phasegate.internal.postgres.column.ColumnReadiness;
import io.phasegate.internal.postgres.column.SqlTableColumns;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.Database.CallClass;
import io.phasegate.internal.postgres.jdbc.Database.Work;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.recovery.ServerSurvey;
import io.phasegate.internal.postgres.statement.BuildStatements;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.store.PendingWork;
import io.phasegate.internal.postgres.store.PostgresStore;
import io.phasegate.internal.postgres.store.RecordLocator;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.protocol.AdvanceColumnsRequest;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.sql.DataSource;

/** The table store on one PostgreSQL database, and the adoption of its existing tables. */
public final class PostgresTable extends PostgresStore implements SqlStore, SchemaStore {
  /** The index of a format's rows in {@link #listRecordTables}. */
  private static final int ROW_TABLE_INDEX = 2;

  public final CheckedConnections checkedConnections = new CheckedConnections();
  private final RowReads reads = new RowReads();
  private final AtomicBoolean isRepairRunning = new AtomicBoolean();
  private final KeyReservations reservations;
  private final SqlTableColumns sqlTables;
  public final BuildStatements buildStatements;
  public final ColumnReadiness columnReadiness;
  public final PrimaryLeases primaryLeases;

  public PostgresTable(Database database, ServerSurvey serverSurvey) {
    super(database, serverSurvey, StoreKind.TABLE, new RowTableChanges());
    reservations = new KeyReservations(database.getEnvironment().nextRandomLong());
    sqlTables = new SqlTableColumns(database);
    buildStatements =
        new BuildStatements(this::getAdoptedState, database.getEnvironment()::getMonotonicNanos);
    columnReadiness = new ColumnReadiness(database.getEnvironment()::getMonotonicNanos);
    primaryLeases = new PrimaryLeases(database.getEnvironment()::getMonotonicNanos);
  }

  /**
   * Declares an existing table as the rows of a format, without rewriting it. For a format that has
   * this table already, it adds the mapping's new versions.
   */
  public CompletableFuture<Empty> baselineTable(TableMapping mapping) {
    return callIdentified(
        CallClass.COUNT, pipeline -> TableBaseline.baselineTable(pipeline, mapping));
  }

  @Override
  public void repairTriggers() {
    if (isRepairRunning.compareAndSet(false, true)) {
      callUnfenced(CallClass.BACKGROUND, PartitionTriggers::addMissingTriggers)
          .whenComplete((unused, error) -> isRepairRunning.set(false));
    }
  }

  /** Returns the fence, also while the store is suspended. Changes nothing. */
  public CompletableFuture<FleetState> readFence() {
    return callIdentified(
        CallClass.CONTROL, pipeline -> Catalog.load(pipeline, StoreKind.TABLE).getFence());
  }

  /** Makes the table of {@code format} refuse writers without an epoch, and returns the fence. */
  public CompletableFuture<FleetState> enforceTable(String format) {
    return callIdentified(
        CallClass.COUNT, pipeline -> TableBaseline.enforceTable(pipeline, format));
  }

  /**
   * Fails with FAILED_PRECONDITION if a change to {@code targetVersion} cannot start. Otherwise
   * returns the dependencies that its contract will wait for. Changes nothing.
   *
   * @param targetVersion 0 for the newest live version
   */
  public CompletableFuture<List<String>> inspectChange(String format, int targetVersion) {
    return callUnfenced(
        CallClass.BACKGROUND,
        pipeline -> {
          Optional<VersionColumns> columns = VersionColumns.load(pipeline, format);
          return columns.isEmpty() ? List.of() : columns.get().inspectChange(targetVersion);
        });
  }

  /**
   * Returns, by locator, why the table would refuse some of {@code records}, which have one
   * version. Changes nothing.
   */
  public CompletableFuture<Map<ByteString, String>> findRefusedConversions(
      String format, List<ConvertedRecord> records) {
    return callUnfenced(
        CallClass.BACKGROUND,
        pipeline -> {
          List<Row> rows = new ArrayList<>();
          for (ConvertedRecord record : records) {
            RecordLocator locator = RecordLocator.decode(record.getLocator(), ROW_TABLE_INDEX + 1);
            if (locator.tableIndex() == ROW_TABLE_INDEX) {
              rows.add(
                  Row.newBuilder()
                      .setKey(locator.key())
                      .setEnvelope(record.getEnvelope())
                      .setRevision(record.getExpectedRevision())
                      .build());
            }
          }
          Map<ByteString, String> refusals = new HashMap<>();
          if (!rows.isEmpty()) {
            TableDefinition definition =
                Catalog.load(pipeline, StoreKind.TABLE).findDefinition(format).orElseThrow();
            new ConversionTrial(pipeline, definition, rows.get(0).getEnvelope().getVersion())
                .findRefusals(rows)
                .forEach(
                    (key, reason) ->
                        refusals.put(new RecordLocator(ROW_TABLE_INDEX, key).encode(), reason));
          }
          return refusals;
        });
  }

  @Override
  public CompletableFuture<Empty> prepareVersions(String format, List<Integer> liveVersions) {
    return callUnfenced(
        CallClass.BACKGROUND,
        pipeline -> {
          RowTableChanges.prepareVersions(pipeline, format, liveVersions);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public CompletableFuture<Empty> cleanUpVersions(String format) {
    return callUnfenced(
        CallClass.COUNT,
        pipeline -> {
          RowTableChanges.cleanUpColumns(pipeline, format);
          return Empty.getDefaultInstance();
        });
  }

  /**
   * Describes the uncontracted changes of a SQL table, or fails with the reason why one would be
   * refused. Converts up to {@code maxRowCount} rows in a trial, and changes nothing.
   */
  public CompletableFuture<List<ColumnChangeReport>> planColumnChanges(
      FormatCapability table, long maxRowCount) {
    return sqlTables.planChanges(table, maxRowCount);
  }

  @Override
  public CompletableFuture<AdvanceColumnsResponse> advanceColumns(AdvanceColumnsRequest request) {
    return checkDatabase(CallClass.COLUMNS)
        .thenCompose(unused -> sqlTables.advanceColumns(request));
  }

  @Override
  public CompletableFuture<Map<String, String>> findAlteredTables(List<String> formats) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> TableStamps.findAlteredTables(pipeline, formats));
  }

  /** Returns the current stamp of each cached table, as {@link #findAlteredTables} reports it. */
  public CompletableFuture<Map<String, String>> computeTableStamps() {
    return callIdentified(CallClass.BACKGROUND, TableStamps::computeStamps);
  }

  @Override
  public CompletableFuture<Empty> recordTableStamp(String format, String stamp) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> TableStamps.recordStamp(pipeline, format, stamp));
  }

  @Override
  public CompletableFuture<Boolean> hasSqlRows(String format) {
    return sqlTables.hasRows(format);
  }

  @Override
  public CompletableFuture<Void> awaitRestoredSchema() {
    return sqlTables.awaitLiveColumns();
  }

  /** A baseline can replace a generated table only while its format has one live version. */
  @Override
  public boolean needsOlderForms(String format) {
    return findCachedCatalog()
        .filter(catalog -> Catalog.getLiveVersions(catalog.getFence(), format).size() > 1)
        .map(catalog -> catalog.columnsByFormat().containsKey(format))
        .orElse(true);
  }

  @Override
  public List<RecordTable> listRecordTables(Catalog catalog, String format) {
    return Stream.concat(
            Stream.of(Inbox.getRecordTable(format), Outbox.getRecordTable(format)),
            catalog.findRowTable(format).stream())
        .toList();
  }

  @Override
  public Connection borrowConnection(DataSource pool) throws SQLException {
    return getConnections() instanceof ApplicationConnections connections
        ? connections.borrowForApplication()
        : pool.getConnection();
  }

  @Override
  public SqlSession openSqlSession(Connection connection, SortedMap<String, Integer> versions)
      throws SQLException {
    return new ApplicationSession(this, connection, versions);
  }

  @Override
  public List<String> listUndeclaredTables() {
    return buildStatements.undeclaredTables.listTables();
  }

  @Override
  public CompletableFuture<GetRowResponse> getRow(GetRowRequest request) {
    return callFenced(
        CallClass.FOREGROUND, request.getHeader(), session -> RowReads.getRow(session, request));
  }

  @Override
  public CompletableFuture<GetRowResponse> reserveRow(GetRowRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> {
          reservations.prepareRead(session.pipeline(), request);
          return RowReads.getRow(session, request);
        });
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    return callFencedAtMostOnce(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> {
          reservations.prepareCommit(session.pipeline(), request);
          CommitResponse response = commitRequest(session, request);
          reservations.recordOutcome(request, response);
          return response;
        });
  }

  public static CommitResponse commitRequest(FencedSession session, CommitRequest request)
      throws SQLException {
    CommitResponse response = new RowWrites(session).commit(request);
    if (response.hasStoredMarker()) {
      session.pipeline().awaitReplication();
    }
    return response;
  }

  @Override
  public CompletableFuture<FenceDeliveriesResponse> fenceDeliveries(
      FenceDeliveriesRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> {
          FenceDeliveriesResponse response = Inbox.fenceDeliveries(session.pipeline(), request);
          if (response.getCommittedStepsCount() > 0) {
            session.pipeline().awaitReplication();
          }
          return response;
        });
  }

  @Override
  public CompletableFuture<AdvanceWatermarksResponse> advanceWatermarks(
      AdvanceWatermarksRequest request) {
    Work<Pipeline, AdvanceWatermarksResponse> work =
        pipeline -> Inbox.advanceWatermarks(pipeline, request);
    return request.hasHeader()
        ? callFenced(
            CallClass.BACKGROUND, request.getHeader(), session -> work.run(session.pipeline()))
        : callUnfenced(CallClass.BACKGROUND, work);
  }

  @Override
  public CompletableFuture<ListPendingWorkResponse> listPendingWork(
      ListPendingWorkRequest request) {
    return callUnfenced(CallClass.BACKGROUND, pipeline -> PendingWork.listWork(pipeline, request));
  }

  @Override
  public CompletableFuture<ListOutboxResponse> listOutbox(ListOutboxRequest request) {
    return callFenced(
        CallClass.BACKGROUND,
        request.getHeader(),
        session -> {
          ListOutboxResponse response = Outbox.listEntries(session.pipeline(), request);
          if (response.getEntriesCount() > 0) {
            session.pipeline().awaitReplication();
          }
          return response;
        });
  }

  @Override
  public CompletableFuture<Empty> completePendingWork(CompletePendingWorkRequest request) {
    Work<Pipeline, Empty> work = pipeline -> PendingWork.completeWork(pipeline, request);
    return request.hasHeader()
        ? callFenced(
            CallClass.FOREGROUND, request.getHeader(), session -> work.run(session.pipeline()))
        : callUnfenced(CallClass.FOREGROUND, work);
  }

  @Override
  public CompletableFuture<LoadRowsResponse> loadRows(LoadRowsRequest request) {
    return callFencedAtMostOnce(
        CallClass.BACKGROUND,
        request.getHeader(),
        session -> new RowWrites(session).loadRows(request));
  }

  @Override
  public CompletableFuture<ListRowsResponse> listRows(ListRowsRequest request) {
    return callFenced(
        CallClass.BACKGROUND, request.getHeader(), session -> reads.listRows(session, request));
  }
}
