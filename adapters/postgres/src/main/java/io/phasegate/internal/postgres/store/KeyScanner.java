package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.Outbox;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Scans tables in a {@link KeyOrder}, in which no update and no rewrite moves a record behind the
 * scan. It is slower than {@link HeapScanner}, and its range cannot be split. Thread-safe.
 */
final class KeyScanner {
  /** Bounds the time of a scan through rows that are not selected. */
  private static final int MAX_ROWS_PER_SCAN = 2_048;

  private final PageReader reader = new PageReader();

  /** Returns whether {@code request} continues a scan in key order, or starts one. */
  static boolean acceptsRequest(ScanRequest request) {
    return request.getRange().getStart().isEmpty()
        ? request.getExhaustive() && request.getRange().getEnd().isEmpty()
        : KeyPosition.isEncoded(request.getRange().getStart());
  }

  ScanResponse scanRecords(Pipeline pipeline, List<RecordTable> tables, ScanRequest request)
      throws SQLException {
    KeyPosition start = KeyPosition.decode(request.getRange().getStart());
    if (start.tableIndex() >= tables.size()) {
      pipeline.commit();
      return ScanResponse.getDefaultInstance();
    }
    RecordTable table = tables.get(start.tableIndex());
    Sql selection = table.createScanCondition(request);
    long rowLimit = reader.getRowLimit(table, request.getMaxBytes());
    KeyOrder order = KeyOrder.load(pipeline, table);
    pipeline.addSetting("row_security", "off");
    List<Candidate> candidates =
        pipeline.commitQuery(
            createCandidateQuery(table, order, start, selection, rowLimit),
            row -> new Candidate(row.getString(1), row.getBoolean(2)));
    List<String> keys = candidates.stream().map(Candidate::key).toList();
    PageReader.Page page =
        keys.isEmpty()
            ? new PageReader.Page(List.of(), /* truncated= */ false)
            : reader.readPage(
                pipeline, table, selectByKeys(table, keys, selection), request.getMaxBytes());
    Optional<String> lastKey = Optional.empty();
    if (page.truncated()) {
      lastKey = Optional.of(page.getLastRecord().key());
    } else if (keys.size() == rowLimit || candidates.stream().anyMatch(Candidate::isAtLimit)) {
      lastKey = Optional.of(keys.get(keys.size() - 1));
    }
    ScanResponse.Builder response = ScanResponse.newBuilder();
    for (StoredRecord record : page.records()) {
      FenceRules.checkReadable(
          request.getFormat(), record.envelope().getVersion(), request.getReadableVersionsList());
      response.addRecords(record.toScannedRecord(start.tableIndex()));
    }
    KeyPosition next = start.advanceTo(order.id(), lastKey);
    return response
        .setNextStart(next.tableIndex() < tables.size() ? next.encode() : ByteString.EMPTY)
        .setScanToken(ScanTokens.createToken(page.records()))
        .build();
  }

  /** The key of a selected row, or of the row at {@link #MAX_ROWS_PER_SCAN}. */
  private record Candidate(String key, boolean isAtLimit) {}

  /** A position in another order says nothing about this one, so the table starts again then. */
  private static Sql createCandidateQuery(
      RecordTable table, KeyOrder order, KeyPosition start, Sql selection, long rowLimit) {
    List<Sql> ranges =
        start
            .lastKey()
            .filter(key -> start.orderId() == order.id())
            .map(order::listRangesAfter)
            .orElse(List.of(Sql.of("true")));
    Sql maxRowCount = Sql.formatInteger(MAX_ROWS_PER_SCAN);
    return Sql.of(
        """
        SELECT key, row_number = $2 FROM (
          SELECT *, row_number() OVER () FROM (SELECT * FROM ($1) ranges LIMIT $2) ordered) numbered
        WHERE is_selected OR row_number = $2 LIMIT $3
        """,
        Sql.join(
            " UNION ALL ",
            ranges.stream()
                .map(
                    range ->
                        Sql.of(
                            "(SELECT $1 AS key, $2 AS is_selected FROM $3 t WHERE $4 AND $5 ORDER BY $6 LIMIT $7)",
                            table.keys().getKeyExpression(),
                            selection,
                            table.name(),
                            // Only the outbox's index begins with the format.
                            Outbox.isOutbox(table) ? table.filter() : Sql.of("true"),
                            range,
                            order.listSortKeys(),
                            maxRowCount))),
        maxRowCount,
        rowLimit);
  }

  /** The limit keeps the planner from reordering the join, so the rows have the keys' order. */
  private static Sql selectByKeys(RecordTable table, List<String> keys, Sql selection) {
    return Sql.of(
        "SELECT found.* FROM $1, LATERAL ($2 LIMIT 1) found",
        table.keys().createKeyRelation(keys),
        table.selectRecords(
            Sql.of(
                "($1) = ($2) AND $3 AND $4",
                table.keys().listColumns(),
                table.keys().listInputValues(),
                Outbox.isOutbox(table) ? table.filter() : Sql.of("true"),
                selection)));
  }
}
