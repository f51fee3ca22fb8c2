package io.phasegate.internal.postgres.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Splits and scans tables in physical order, which needs no index. A record that moves behind the
 * scan is found by the next count, and converted in the next pass. An exhaustive scan comes here
 * only if {@link KeyScanner} lacks an index. Like each unbounded one, it then returns to the start
 * of a table that has been rewritten.
 */
final class HeapScanner {
  /** Bounds the time of a scan through pages that have nothing to convert. */
  private static final int MAX_PAGES_PER_SCAN = 4_096;

  private static final int MAX_RANGE_COUNT = 256;

  private final PageReader reader = new PageReader();

  ScanResponse scanRecords(Pipeline pipeline, List<RecordTable> tables, ScanRequest request)
      throws SQLException {
    HeapPosition start = HeapPosition.decodeStart(request.getRange());
    HeapPosition end = HeapPosition.decodeEnd(request.getRange(), tables.size());
    if (!start.isBefore(end)) {
      pipeline.commit();
      return ScanResponse.getDefaultInstance();
    }
    int tableIndex = start.tableIndex();
    RecordTable table = tables.get(tableIndex);
    HeapPosition next =
        HeapPosition.createPageStart(tableIndex, start.getPage() + MAX_PAGES_PER_SCAN).limitTo(end);
    Sql condition =
        Sql.of(
            "t.ctid >= $1::tid AND t.ctid < $2::tid AND $3",
            HeapPosition.formatTupleId(start.tupleId()),
            HeapPosition.formatTupleId(next.tupleId()),
            table.createScanCondition(request));
    // A parallel scan, or an index scan for the filter, would not return rows in physical order.
    pipeline.addSetting("max_parallel_workers_per_gather", "0");
    pipeline.addStatement(Sql.of("LOCK $1 IN ACCESS SHARE MODE", table.name()));
    List<Long> fileIds =
        pipeline.addQuery(
            Sql.of("SELECT pg_relation_filenode($1::text::regclass)", table.name().text()),
            row -> row.getLong(1));
    List<Long> pageCounts = RecordTable.addPageCountQuery(pipeline, List.of(table));
    PageReader.Page page =
        reader.readPage(pipeline, table, table.selectRecords(condition), request.getMaxBytes());
    long fileId = fileIds.get(0);
    boolean isUnbounded = request.getRange().getEnd().isEmpty();
    if (isUnbounded && HeapPosition.hasOtherFile(request.getRange().getStart(), fileId)) {
      return ScanResponse.newBuilder()
          .setNextStart(new HeapPosition(tableIndex, 0).encodeWithFile(fileId))
          .build();
    }
    if (page.truncated()) {
      next = new HeapPosition(tableIndex, page.getLastRecord().tupleId() + 1);
    } else if (next.getPage() >= pageCounts.get(0)) {
      next = new HeapPosition(tableIndex + 1, 0);
    }
    ScanResponse.Builder response = ScanResponse.newBuilder();
    for (StoredRecord record : page.records()) {
      FenceRules.checkReadable(
          request.getFormat(), record.envelope().getVersion(), request.getReadableVersionsList());
      response.addRecords(record.toScannedRecord(tableIndex));
    }
    if (next.isBefore(end)) {
      response.setNextStart(
          isUnbounded && next.tableIndex() == tableIndex
              ? next.encodeWithFile(fileId)
              : next.encode());
    }
    return response.setScanToken(ScanTokens.createToken(page.records())).build();
  }

  /** Divides a range into parts with the same number of pages. */
  static SplitRangeResponse splitRange(
      Pipeline pipeline, List<RecordTable> tables, SplitRangeRequest request) throws SQLException {
    HeapPosition start = HeapPosition.decodeStart(request.getRange());
    HeapPosition end = HeapPosition.decodeEnd(request.getRange(), tables.size());
    List<Long> pageCounts = RecordTable.addPageCountQuery(pipeline, tables);
    pipeline.commit();
    // Numbers the pages of the range consecutively across its tables.
    NavigableMap<Long, HeapPosition> tableStarts = new TreeMap<>();
    long totalPageCount = 0;
    for (HeapPosition first = start;
        first.isBefore(end);
        first = new HeapPosition(first.tableIndex() + 1, 0)) {
      tableStarts.put(totalPageCount, first);
      HeapPosition last =
          HeapPosition.createPageStart(first.tableIndex(), pageCounts.get(first.tableIndex()))
              .limitTo(end);
      totalPageCount += Math.max(0, last.getPage() - first.getPage());
    }
    long rangeCount =
        Math.min(
            totalPageCount,
            Math.min(MAX_RANGE_COUNT, Integer.toUnsignedLong(request.getMaxRangeCount())));
    SplitRangeResponse.Builder response = SplitRangeResponse.newBuilder();
    LocatorRange.Builder remainder = request.getRange().toBuilder();
    for (long index = 1; index < rangeCount; index++) {
      long pageIndex = index * totalPageCount / rangeCount;
      Map.Entry<Long, HeapPosition> table = requireNonNull(tableStarts.floorEntry(pageIndex));
      HeapPosition first = table.getValue();
      ByteString bound =
          HeapPosition.createPageStart(
                  first.tableIndex(), first.getPage() + pageIndex - table.getKey())
              .encode();
      response.addRanges(remainder.clone().setEnd(bound));
      remainder.setStart(bound);
    }
    return response.addRanges(remainder).build();
  }
}
