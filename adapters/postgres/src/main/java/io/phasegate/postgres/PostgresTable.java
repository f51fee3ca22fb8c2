package io.phasegate.postgres;

import io.phasegate.core.store.TableStore;
import io.phasegate.postgres.Database.CallClass;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.GetMarkerRequest;
import io.phasegate.protocol.GetMarkerResponse;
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
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The table store on one PostgreSQL database, and the adoption of its existing tables. */
public final class PostgresTable extends PostgresStore implements TableStore {
  private final RowReads reads = new RowReads();

  PostgresTable(Database database) {
    super(database, StoreKind.TABLE, new RowTableChanges());
  }

  /**
   * Declares an existing table as the rows of a format, without rewriting it. For a format that has
   * this table already, it adds the mapping's new versions.
   */
  public CompletableFuture<Empty> baselineTable(TableMapping mapping) {
    return callUnfenced(
        CallClass.CONTROL, pipeline -> TableAdoption.baselineTable(pipeline, mapping));
  }

  /** Makes the table of {@code format} refuse writers without an epoch, and returns the fence. */
  public CompletableFuture<FleetState> enforceTable(String format) {
    return callUnfenced(
        CallClass.CONTROL, pipeline -> TableAdoption.enforceTable(pipeline, format));
  }

  @Override
  List<RecordTable> listRecordTables(Catalog catalog, String format) {
    return Stream.concat(
            Stream.of(Inbox.getRecordTable(format), Outbox.getRecordTable(format)),
            catalog.findRowTable(format).stream())
        .toList();
  }

  @Override
  public CompletableFuture<GetRowResponse> getRow(GetRowRequest request) {
    return callFenced(
        CallClass.FOREGROUND, request.getHeader(), session -> RowReads.getRow(session, request));
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    return callFencedAtMostOnce(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> {
          CommitResponse response = new RowWrites(session).commit(request);
          if (response.hasStoredMarker()) {
            session.pipeline().awaitReplication();
          }
          return response;
        });
  }

  @Override
  public CompletableFuture<GetMarkerResponse> getMarker(GetMarkerRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> {
          GetMarkerResponse response =
              Inbox.getMarker(
                  session.pipeline(), request.getId(), request.getReadableResultVersionsList());
          if (response.hasStoredMarker()) {
            session.pipeline().awaitReplication();
          }
          return response;
        });
  }

  @Override
  public CompletableFuture<AdvanceWatermarksResponse> advanceWatermarks(
      AdvanceWatermarksRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> Inbox.advanceWatermarks(pipeline, request));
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
    return callUnfenced(
        CallClass.FOREGROUND, pipeline -> PendingWork.completeWork(pipeline, request));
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
