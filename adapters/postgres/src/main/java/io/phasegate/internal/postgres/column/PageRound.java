package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.AdvanceColumnsRequest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages that the workers of one call visit, for the row check or the backfill of a change.
 *
 * @param slices each is the work of one worker; empty if the stage has visited every page
 * @param keyColumns the primary key, by which a failure names its row
 * @param updatesEveryRow whether a row whose new values are all NULL needs an update too
 */
record PageRound(
    StoredColumnChange change,
    List<List<PageRange>> slices,
    int workerCount,
    int percentDone,
    Pacing pacing,
    List<String> keyColumns,
    boolean updatesEveryRow) {
  /** About 10 ms of work. A writer of one of a batch's rows waits for the whole batch. */
  private static final int BATCH_PAGE_COUNT = 128;

  /**
   * The slices of all workers stay in a default buffer pool between passes. A slice has several
   * batches, because a page can be pruned only after every snapshot of its previous pass has ended.
   */
  private static final int MAX_SLICE_PAGE_COUNT = 1024;

  /**
   * Identifies the copy of the database, and each attachment of partition c and its ancestors. No
   * trigger converts the writes of a detached partition, so it is visited again.
   */
  private static final Sql COPY_ID =
      Sql.of(
          """
          concat(phasegate.get_copy_id(), (SELECT string_agg(' ' || xmin, '' ORDER BY inhrelid)
            FROM pg_inherits WHERE inhrelid IN (SELECT relid FROM pg_partition_ancestors(c.oid))))
          """);

  private static final int MAX_SLICES_PER_WORKER = 8;
  private static final int ASSUMED_ROWS_PER_PAGE = 50;
  private static final int MIN_ROWS_PER_WORKER_SECOND = 20_000;

  /** The pages from {@code start} up to, but excluding, {@code end} of one file of {@code leaf}. */
  record PageRange(TableName leaf, long fileId, long start, long end) {}

  /**
   * The limits of one worker.
   *
   * @param dutyCycle the share of its time in which it has a statement in progress
   */
  record Pacing(double dutyCycle, double maxRowsPerSecond) {
    long getDelayNanos(long elapsedNanos, long rowCount) {
      return (long) Math.max(elapsedNanos / dutyCycle, rowCount * 1e9 / maxRowsPerSecond)
          - elapsedNanos;
    }
  }

  /** Requires a positive concurrency. */
  static PageRound load(Pipeline pipeline, StoredColumnChange change, AdvanceColumnsRequest request)
      throws SQLException {
    double rowsPerSecond =
        request.getMaxRowsPerSecond() == 0
            ? Double.POSITIVE_INFINITY
            : (double) request.getMaxRowsPerSecond();
    int workerCount =
        (int)
            Math.ceil(
                Math.min(request.getConcurrency(), rowsPerSecond / MIN_ROWS_PER_WORKER_SECOND));
    Pacing pacing =
        new Pacing(
            Math.min(1, request.getConcurrency() / workerCount), rowsPerSecond / workerCount);
    long maxSlicePageCount =
        (long)
            Math.max(
                1,
                Math.min(
                    MAX_SLICE_PAGE_COUNT * pacing.dutyCycle(),
                    pacing.maxRowsPerSecond() / ASSUMED_ROWS_PER_PAGE));

    TableName table = TableName.ofSqlTable(change.format());
    Sql files = selectFiles(change);
    pipeline.addStatement(Sql.of("LOCK $1 IN ACCESS SHARE MODE", table.quoteTableName()));
    pipeline.addStatement(
        Sql.of(
            """
        INSERT INTO phasegate.remaining_pages
        SELECT $1, $2, relfilenode, current_copy_id, size, int8multirange(int8range(0, size))
        FROM (SELECT relfilenode, $5 current_copy_id,
            pg_relation_size(c.oid) / current_setting('block_size')::integer size
          FROM $3 AND pages IS NULL) files
        WHERE $4 ON CONFLICT DO NOTHING
        """,
            change.startEpoch(),
            change.stage().name(),
            files,
            change.createCurrentCondition(),
            COPY_ID));
    pipeline.addCondition(
        "the partitions or the stage changed",
        Sql.of("NOT EXISTS (SELECT FROM $1 AND pages IS NULL)", files));
    List<Integer> percentDone =
        pipeline.addQuery(
            Sql.of(
                """
        SELECT 100 - ceil(100 * sum((SELECT sum(upper(r) - lower(r)) FROM unnest(pages) r))
          / nullif(sum(page_count), 0))
        FROM $1
        """,
                files),
            row -> row.getInt(1));
    List<String> keyColumns =
        pipeline.addQuery(RowCheck.createKeyQuery(table), row -> row.getString(1));
    List<PageRange> ranges =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT nspname, relname, relfilenode, lower(r), upper(r)
        FROM (SELECT nspname, relname, relfilenode, unnest(pages) r FROM $1) ranges
        ORDER BY 3, 4 LIMIT $2
        """,
                files,
                workerCount * maxSlicePageCount),
            row ->
                new PageRange(
                    TableName.read(row, 1), row.getLong(3), row.getLong(4), row.getLong(5)));
    long pageCount = ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    return new PageRound(
        change,
        splitRanges(
            ranges,
            workerCount * MAX_SLICES_PER_WORKER,
            Math.min(
                maxSlicePageCount,
                Math.max(BATCH_PAGE_COUNT, (pageCount + workerCount - 1) / workerCount))),
        workerCount,
        percentDone.get(0),
        pacing,
        keyColumns,
        !new RemovedPublishedColumns(pipeline, table)
            .listReusedColumns(ColumnPlan.listNames(change.plan().added()))
            .isEmpty());
  }

  /** Fails the transaction if the table has a file with pages that the stage has not visited. */
  static void addVisitedCondition(Pipeline pipeline, StoredColumnChange change) {
    pipeline.addCondition(
        "the partitions or the stage changed",
        Sql.of("NOT EXISTS (SELECT FROM $1 AND isempty(pages) IS NOT TRUE)", selectFiles(change)));
  }

  private static Sql selectFiles(StoredColumnChange change) {
    // A rewrite such as VACUUM FULL moves rows, and its new file is visited from the start. The
    // triggers have converted every row beyond the size that is recorded here.
    return Sql.of(
        """
        pg_class c JOIN pg_namespace n ON n.oid = relnamespace
          LEFT JOIN phasegate.remaining_pages ON start_epoch = $1 AND stage = $2
            AND file_id = relfilenode AND copy_id = $4
        WHERE c.oid IN $3 AND relkind = 'r'
        """,
        change.startEpoch(),
        change.stage().name(),
        TableName.ofSqlTable(change.format()).selectTree(),
        COPY_ID);
  }

  /**
   * Returns at most {@code sliceCount} slices from the start of {@code ranges}, divided into
   * batches.
   */
  private static List<List<PageRange>> splitRanges(
      List<PageRange> ranges, int sliceCount, long slicePageCount) {
    List<List<PageRange>> slices = new ArrayList<>();
    long assignedPageCount = 0;
    for (PageRange range : ranges) {
      long start = range.start();
      while (start < range.end() && assignedPageCount < sliceCount * slicePageCount) {
        long sliceOffset = assignedPageCount % slicePageCount;
        if (sliceOffset == 0) {
          slices.add(new ArrayList<>());
        }
        long end =
            Math.min(range.end(), start + Math.min(BATCH_PAGE_COUNT, slicePageCount - sliceOffset));
        slices.get(slices.size() - 1).add(new PageRange(range.leaf(), range.fileId(), start, end));
        assignedPageCount += end - start;
        start = end;
      }
    }
    return slices;
  }
}
