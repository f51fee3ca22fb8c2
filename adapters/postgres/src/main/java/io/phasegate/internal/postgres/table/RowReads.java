package io.phasegate.internal.postgres.table;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.postgres.application.SqlTableFills;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.store.PageReader;
import io.phasegate.internal.postgres.store.RecordLocator;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.postgres.store.StoredRecord;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.Row;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Reads rows by key. */
public final class RowReads {
  private final PageReader reader = new PageReader();

  public static GetRowResponse getRow(FencedSession session, GetRowRequest request)
      throws SQLException {
    Limits.checkKey(request.getKey());
    if (SqlTableRules.isSqlTable(session.catalog().getFence(), request.getFormat())) {
      return SqlTableFills.prepareFill(session, request);
    }
    RecordTable table = session.getRowTable(request.getFormat());
    List<Boolean> cacheable = addCacheabilityQuery(session, request.getFormat());
    Optional<StoredRecord> row = table.findRecord(session.pipeline(), request.getKey());
    if (row.isEmpty()) {
      return GetRowResponse.getDefaultInstance();
    }
    Envelope envelope = row.get().envelope();
    FenceRules.checkReadable(
        request.getFormat(), envelope.getVersion(), request.getReadableVersionsList());
    return GetRowResponse.newBuilder()
        .setRevision(row.get().revision())
        .setEnvelope(envelope)
        .setUncacheable(!cacheable.contains(true))
        .build();
  }

  /**
   * Asks whether every write invalidates. Neither enforce nor a subscription raises a fence, so a
   * cached catalog does not show them.
   */
  private static List<Boolean> addCacheabilityQuery(FencedSession session, String format) {
    Sql definition = Sql.of("FROM phasegate.formats WHERE format = $1", format);
    return session
        .pipeline()
        .addQuery(
            Sql.of(
                "SELECT $1 AND NOT EXISTS $2",
                session.catalog().findDefinition(format).orElseThrow().enforced()
                    ? Sql.of("true")
                    : Sql.of("(SELECT (definition::json ->> 'enforced')::boolean $1)", definition),
                Subscriptions.selectIds(
                    Sql.of("SELECT phasegate.find_table(definition) $1", definition))),
            row -> row.getBoolean(1));
  }

  /** Lists in key order, in which an update cannot move a row to another page. */
  ListRowsResponse listRows(FencedSession session, ListRowsRequest request) throws SQLException {
    RecordTable table = session.getRowTable(request.getFormat());
    KeyColumns keys = table.keys();
    Sql condition =
        request.getPageToken().isEmpty()
            ? table.filter()
            : Sql.of(
                "($1) > ($2)",
                keys.listColumns(),
                keys.bindKey(RecordLocator.decode(request.getPageToken(), 1).key()));
    PageReader.Page page =
        reader.readPage(
            session.pipeline(),
            table,
            Sql.of("$1 ORDER BY $2", table.selectRecords(condition), keys.listColumns()),
            request.getMaxBytes());
    ListRowsResponse.Builder response = ListRowsResponse.newBuilder();
    for (StoredRecord row : page.records()) {
      FenceRules.checkReadable(
          request.getFormat(), row.envelope().getVersion(), request.getReadableVersionsList());
      response.addRows(
          Row.newBuilder()
              .setKey(row.key())
              .setRevision(row.revision())
              .setEnvelope(row.envelope()));
    }
    if (page.truncated()) {
      response.setNextPageToken(new RecordLocator(0, page.getLastRecord().key()).encode());
    }
    return response.build();
  }
}
