package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.protocol.Limits;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads records up to a limit in bytes, which SQL's LIMIT cannot express. Thread-safe. */
public final class PageReader {
  private static final int INITIAL_ROW_LIMIT = 64;
  private static final int MAX_ROW_LIMIT = 10_000;

  /** An upper bound of what a record's Protobuf encoding adds to its key, payload and residuals. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** Sets the row limit, so that the server encodes few payloads beyond the limit in bytes. */
  private final Map<Sql, Long> meanRecordBytesByTable = new ConcurrentHashMap<>();

  /** A prefix of a query's rows; {@code truncated} if the query may have more. */
  public record Page(List<StoredRecord> records, boolean truncated) {
    public StoredRecord getLastRecord() {
      return records.get(records.size() - 1);
    }
  }

  private record SizedRecord(StoredRecord record, long cumulativeBytes) {}

  private static long limitBytes(int requestedBytes) {
    return Math.max(1, Math.min(Integer.toUnsignedLong(requestedBytes), Limits.MAX_BATCH_BYTES));
  }

  /** Returns the number of rows that are expected to fill a page. */
  long getRowLimit(RecordTable table, int requestedBytes) {
    Long meanRecordBytes = meanRecordBytesByTable.get(table.name());
    return meanRecordBytes == null
        ? INITIAL_ROW_LIMIT
        : Math.min(MAX_ROW_LIMIT, limitBytes(requestedBytes) / meanRecordBytes + 1);
  }

  /** Commits {@code pipeline} with {@code query}, which is a {@link RecordTable#selectRecords}. */
  public Page readPage(Pipeline pipeline, RecordTable table, Sql query, int requestedBytes)
      throws SQLException {
    long maxBytes = limitBytes(requestedBytes);
    long rowLimit = getRowLimit(table, requestedBytes);
    Sql size =
        Sql.of("(octet_length(key) + $1 + $2)", RecordTable.ENVELOPE_BYTES, RECORD_OVERHEAD_BYTES);
    // A policy then fails the query, instead of hiding rows from it.
    pipeline.addSetting("row_security", "off");
    List<SizedRecord> rows =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT * FROM (
          SELECT *, sum($3) OVER (ROWS UNBOUNDED PRECEDING) AS cumulative_bytes
          FROM ($1 LIMIT $2) candidates) sized
        WHERE cumulative_bytes - $3 < $4 OR payload IS NULL
        """,
                query,
                rowLimit,
                size,
                maxBytes),
            row -> new SizedRecord(table.readRecord(row), row.getLong(7)));
    if (rows.isEmpty()) {
      return new Page(List.of(), false);
    }
    long totalBytes = rows.get(rows.size() - 1).cumulativeBytes();
    meanRecordBytesByTable.put(table.name(), totalBytes / rows.size());
    return new Page(
        rows.stream().map(SizedRecord::record).toList(),
        rows.size() == rowLimit || totalBytes >= maxBytes);
  }
}
