package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.Database.CallClass;
import io.phasegate.internal.postgres.jdbc.Database.Repetition;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.RecordConversion;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.AdvanceColumnsRequest;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/**
 * The store's calls on the columns of SQL tables. They follow the database's own fence, and so also
 * run while the store is suspended after a restore.
 */
public record SqlTableColumns(Database database) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  public CompletableFuture<AdvanceColumnsResponse> advanceColumns(AdvanceColumnsRequest request) {
    AdvanceColumnsResponse.Builder response = AdvanceColumnsResponse.newBuilder();
    // A report must not queue behind the steps of other tables.
    return database
        .submitCall(
            request.getReportOnly() ? CallClass.BACKGROUND : CallClass.COLUMNS,
            Repetition.NEVER,
            connection -> runStep(connection, request, response))
        .thenCompose(
            round ->
                round
                    .map(this::visitPages)
                    .orElseGet(() -> CompletableFuture.completedFuture(response.getLagMillis())))
        .thenApply(lagMillis -> response.setLagMillis(lagMillis).build());
  }

  private static Optional<PageRound> runStep(
      Connection connection, AdvanceColumnsRequest request, AdvanceColumnsResponse.Builder response)
      throws SQLException {
    Pipeline pipeline = new Pipeline(connection, List.of());
    SqlTableSnapshot snapshot = SqlTableSnapshot.load(pipeline, request.getFormat());
    response
        .setFenceEpoch(snapshot.fence().getEpoch())
        .addAllReadyChanges(snapshot.listReadyChanges())
        .setLiveVersionsReady(
            snapshot.areVersionsReady(
                Catalog.getLiveVersions(snapshot.fence(), request.getFormat())));
    if (request.getReportOnly()) {
      response.setVersion(snapshot.findUncontractedVersion());
      return Optional.empty();
    }
    Optional<ColumnStep> step = snapshot.findNextStep(pipeline, request.getMaxVersion());
    if (step.isEmpty()) {
      return Optional.empty();
    }
    ColumnStepRunner.Result result =
        new ColumnStepRunner(connection, pipeline, request, snapshot).runStep(step.get());
    response
        .setVersion(result.version())
        .setActivity(result.activity())
        .setBackfilling(result.round().isPresent());
    if (result.round().isEmpty()) {
      // The next call can be the first round, which must not have the full budget during a lag.
      response.setLagMillis(RecordConversion.readReplicationLag(pipeline));
    }
    return result.round();
  }

  /** Returns the highest replication lag that a worker saw. */
  private CompletableFuture<Integer> visitPages(PageRound round) {
    Deque<List<PageRound.PageRange>> slices = new ConcurrentLinkedDeque<>(round.slices());
    return IntStream.range(0, Math.min(round.workerCount(), round.slices().size()))
        .mapToObj(
            index ->
                submitCall(
                    connection ->
                        new PageWorker(new Pipeline(connection, List.of()), round)
                            .visitSlices(slices)))
        .reduce(
            CompletableFuture.completedFuture(0),
            (first, second) -> first.thenCombine(second, Math::max));
  }

  public CompletableFuture<List<ColumnChangeReport>> planChanges(
      FormatCapability table, long maxRowCount) {
    List<ColumnChange> declared =
        table.getVersionsList().stream()
            .filter(VersionLayout::hasColumnChange)
            .map(VersionLayout::getColumnChange)
            .toList();
    return submitCall(
        connection ->
            SqlTableSnapshot.load(new Pipeline(connection, List.of()), table.getFormat())
                .createReports(connection, declared, maxRowCount));
  }

  public CompletableFuture<Boolean> hasRows(String format) {
    TableName table = TableName.ofSqlTable(format);
    return submitCall(
        connection -> {
          Pipeline pipeline = new Pipeline(connection, List.of());
          if (table.listLeaves(pipeline).isEmpty()) {
            return false;
          }
          return !pipeline
              .commitTextQuery(Sql.of("SELECT '' FROM $1 LIMIT 1", table.quoteTableName()))
              .isEmpty();
        });
  }

  /** Completes when every SQL table has the columns of its live versions. */
  public CompletableFuture<Void> awaitLiveColumns() {
    return database
        .submitCall(
            CallClass.BACKGROUND,
            Repetition.IDEMPOTENT,
            connection -> {
              Pipeline pipeline = new Pipeline(connection, List.of());
              FleetState fence = Catalog.load(pipeline, StoreKind.TABLE).getFence();
              for (Map.Entry<String, FormatState> format : fence.getFormatsMap().entrySet()) {
                if (format.getValue().getSqlTable()
                    && !new SqlTableSnapshot(
                            format.getKey(),
                            StoredColumnChange.loadAll(pipeline, format.getKey()),
                            fence)
                        .areVersionsReady(format.getValue().getLiveVersionsList())) {
                  return false;
                }
              }
              return true;
            })
        .thenCompose(
            ready ->
                ready
                    ? CompletableFuture.allOf()
                    : Futures.createDelay(database.getEnvironment(), POLL_INTERVAL)
                        .thenCompose(unused -> awaitLiveColumns()));
  }

  private <R> CompletableFuture<R> submitCall(Database.Work<Connection, R> work) {
    return database.submitCall(CallClass.COLUMNS, Repetition.NEVER, work);
  }
}
