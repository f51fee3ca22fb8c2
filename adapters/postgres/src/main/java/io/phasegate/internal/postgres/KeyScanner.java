package io.phasegate.internal.postgres;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Scans tables in key order, in which no update and no rewrite moves a record behind the scan. It
 * is slower than {@link HeapScanner}, and its range cannot be split. Thread-safe.
 */
final class KeyScanner {
  /** Bounds the time of a scan through rows that are not selected. */
  private static final int MAX_ROWS_PER_SCAN = 2_048;

  private final PageReader reader = new PageReader();

  /**
   * Returns whether {@code request} continues a scan in key order, or starts one. Without an index
   * in that order, each page would sort its whole table.
   */
  static boolean acceptsRequest(Pipeline pipeline, List<RecordTable> tables, ScanRequest request)
      throws SQLException {
    if (!request.getRange().getStart().isEmpty()) {
      return KeyPosition.isEncoded(request.getRange().getStart());
    }
    if (!request.getExhaustive() || !request.getRange().getEnd().isEmpty()) {
      return false;
    }
    for (RecordTable table : tables) {
      if (!Outbox.isOutbox(table) && !hasOrderedIndex(pipeline, table)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasOrderedIndex(Pipeline pipeline, RecordTable table) throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT EXISTS (SELECT FROM pg_index
              WHERE indrelid = $1::text::regclass AND indisunique AND indisvalid AND indpred IS NULL
                AND $2 = ARRAY(SELECT attname::text COLLATE "default" FROM generate_series(0, indnkeyatts - 1) n
                  JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n]
                  JOIN pg_opclass c ON c.oid = indclass[n]
                  WHERE opcdefault AND indcollation[n] = attcollation AND indoption[n] = 0 ORDER BY n))
            """,
            table.name().text(),
            Sql.bindTexts(table.keys().names()));
    return pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0);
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
    List<Candidate> candidates = listCandidates(pipeline, table, start, selection, rowLimit);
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
    KeyPosition next = start.advanceTo(lastKey);
    return response
        .setNextStart(next.tableIndex() < tables.size() ? next.encode() : ByteString.EMPTY)
        .setScanToken(ScanTokens.createToken(page.records()))
        .build();
  }

  /** The key of a selected row, or of the row at {@link #MAX_ROWS_PER_SCAN}. */
  private record Candidate(String key, boolean isAtLimit) {}

  private static List<Candidate> listCandidates(
      Pipeline pipeline, RecordTable table, KeyPosition start, Sql selection, long rowLimit)
      throws SQLException {
    KeyColumns keys = table.keys();
    Sql query =
        Sql.of(
            """
            SELECT key, row_number = $7 FROM (
              SELECT *, row_number() OVER () FROM (
                SELECT $1 AS key, $2 AS is_selected FROM $3 t WHERE $4 AND $5 ORDER BY $6 LIMIT $7) ordered) numbered
            WHERE is_selected OR row_number = $7 LIMIT $8
            """,
            keys.getKeyExpression(),
            selection,
            table.name(),
            // Only the outbox's index begins with the format.
            Outbox.isOutbox(table) ? table.filter() : Sql.of("true"),
            start
                .lastKey()
                .map(key -> Sql.of("($1) > ($2)", keys.listColumns(), keys.bindKey(key)))
                .orElse(Sql.of("true")),
            keys.listColumns(),
            Sql.formatInteger(MAX_ROWS_PER_SCAN),
            rowLimit);
    return pipeline.commitQuery(query, row -> new Candidate(row.getString(1), row.getBoolean(2)));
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
