package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.store.RecordConversion;
import io.phasegate.internal.postgres.table.ApplicationTriggers;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Checks or converts slices of a {@link PageRound} inside the server. */
record PageWorker(Pipeline pipeline, PageRound round) {
  /**
   * A pass updates a share of each page. Pruning then frees the space in which the next pass makes
   * heap-only updates, which write no index.
   */
  private static final int PASS_COUNT = 6;

  /** Far below deadlock_timeout, so that a deadlock never aborts the application's transaction. */
  private static final String ROW_LOCK_TIMEOUT = "20ms";

  /**
   * For a statement that waits only for other workers, which extend the table or record progress.
   */
  private static final String WORKER_LOCK_TIMEOUT = "500ms";

  /** A worker takes no further slice after this, so that a new budget takes effect. */
  private static final Duration ROUND_DURATION = Duration.ofSeconds(1);

  private static final Duration LOCKED_ROW_DELAY = Duration.ofMillis(20);

  /** Returns how many milliseconds the replicas are behind afterwards. */
  int visitSlices(Deque<List<PageRound.PageRange>> sharedSlices) throws SQLException {
    long startNanos = System.nanoTime();
    List<PageRound.PageRange> slice = sharedSlices.poll();
    while (slice != null) {
      visitSlice(slice);
      slice =
          System.nanoTime() - startNanos < ROUND_DURATION.toNanos() ? sharedSlices.poll() : null;
    }
    return RecordConversion.readReplicationLag(pipeline);
  }

  private void visitSlice(List<PageRound.PageRange> slice) throws SQLException {
    boolean converts = round.change().stage() == StoredColumnChange.Stage.BACKFILL;
    int firstPass = converts && !round.updatesEveryRow() ? 0 : PASS_COUNT - 1;
    for (int pass = firstPass; pass < PASS_COUNT; pass++) {
      for (PageRound.PageRange range : slice) {
        long startNanos = System.nanoTime();
        long rowCount = converts ? convertRange(range, pass) : checkRange(range);
        LockSupport.parkNanos(
            round.pacing().getDelayNanos(System.nanoTime() - startNanos, rowCount));
      }
    }
  }

  private long checkRange(PageRound.PageRange range) throws SQLException {
    long rowCount =
        RowCheck.checkRows(
            pipeline,
            round.change().plan(),
            TableName.ofSqlTable(round.change().format()),
            round.keyColumns(),
            Sql.of("$1 WHERE $2", range.leaf().quoteTableName(), createRangeCondition(range)));
    pipeline.addSetting("synchronous_commit", "off");
    addProgress(range, Sql.of("'{}'::int8multirange"));
    pipeline.commit();
    return rowCount;
  }

  private long convertRange(PageRound.PageRange range, int pass) throws SQLException {
    Sql condition =
        Sql.of(
            "$1 AND get_byte(tidsend(ctid), 5) % $2 <= $3",
            createUnconvertedCondition(range), Sql.formatInteger(PASS_COUNT), pass);
    Sql leaf = range.leaf().quoteTableName();
    try {
      return commitUpdate(range, pass, ROW_LOCK_TIMEOUT, condition, Sql.of("'{}'::int8multirange"));
    } catch (SQLException e) {
      if (!SqlErrors.isLockTimeout(e)) {
        throw e;
      }
    }
    // The pages of locked rows remain for a later round.
    long rowCount =
        commitUpdate(
            range,
            pass,
            WORKER_LOCK_TIMEOUT,
            Sql.of(
                "ctid = ANY(ARRAY(SELECT ctid FROM $1 WHERE $2 FOR NO KEY UPDATE SKIP LOCKED))",
                leaf,
                condition),
            Sql.of(
                """
            (SELECT coalesce(range_agg(int8range(page, page + 1)), '{}')
              FROM (SELECT (ctid::text::point)[0]::bigint page FROM $1 WHERE $2) unconverted)
            """,
                leaf,
                createUnconvertedCondition(range)));
    if (rowCount == 0) {
      LockSupport.parkNanos(LOCKED_ROW_DELAY.toNanos());
    }
    return rowCount;
  }

  /**
   * The last pass converts every remaining row, and records that in the same transaction. So a
   * crash that loses asynchronous commits also loses their progress.
   */
  private long commitUpdate(
      PageRound.PageRange range, int pass, String lockTimeout, Sql condition, Sql unfinishedPages)
      throws SQLException {
    StoredColumnChange change = round.change();
    Sql assignments = Sql.ofVerbatim(change.plan().formatAssignments());
    return new ApplicationTriggers(TableName.ofSqlTable(change.format()))
        .commitConversion(
            pipeline,
            () -> {
              pipeline.addStatement(
                  Sql.of(
                      "SELECT set_config('synchronous_commit', 'off', true), set_config('row_security', 'off', true), set_config('lock_timeout', $1, true)",
                      lockTimeout));
              // After the stage, a former leader's statement could overwrite a NULL that a new
              // build wrote.
              List<Long> rowCounts =
                  pipeline.addQuery(
                      Sql.of(
                          "WITH converted AS (UPDATE $1 SET $2 WHERE $3 AND $4 RETURNING 1) SELECT count(*) FROM converted",
                          range.leaf().quoteTableName(),
                          assignments,
                          condition,
                          change.createCurrentCondition()),
                      row -> row.getLong(1));
              if (pass == PASS_COUNT - 1) {
                pipeline.addSetting("lock_timeout", WORKER_LOCK_TIMEOUT);
                addProgress(range, unfinishedPages);
              }
              return rowCounts;
            })
        .get(0);
  }

  private void addProgress(PageRound.PageRange range, Sql unfinishedPages) {
    pipeline.addStatement(
        Sql.of(
            """
        UPDATE phasegate.remaining_pages SET pages = pages - (int8multirange(int8range($1, $2)) - $3)
        WHERE start_epoch = $4 AND stage = $5 AND file_id = $6::oid AND file_id = pg_relation_filenode($7)
        """,
            range.start(),
            range.end(),
            unfinishedPages,
            round.change().startEpoch(),
            round.change().stage().name(),
            range.fileId(),
            range.leaf().getTableId()));
  }

  /**
   * A row is converted as a whole, and needs no write if all its new values are NULL. A partition
   * can be attached with defaults or outdated values in the new columns. Nothing marks a row whose
   * NULLs were sent to the subscribers, so one pass updates all rows then.
   */
  private Sql createUnconvertedCondition(PageRound.PageRange range) {
    if (round.updatesEveryRow()) {
      return Sql.of("$1 AND xmin <> pg_current_xact_id()::xid", createRangeCondition(range));
    }
    List<ColumnPlan.Column> added = round.change().plan().added();
    if (!range.leaf().equals(TableName.ofSqlTable(round.change().format()))) {
      return Sql.of(
          "$1 AND ($2)",
          createRangeCondition(range),
          Sql.ofVerbatim(
              added.stream()
                  .map(column -> column.formatDiffersFrom(column.castValue()))
                  .collect(Collectors.joining(" OR "))));
    }
    return Sql.of(
        "$1 AND $2 AND ($3)",
        createRangeCondition(range),
        Sql.ofVerbatim(
            added.stream()
                .map(column -> SqlNames.quoteName(column.name()) + " IS NOT DISTINCT FROM NULL")
                .collect(Collectors.joining(" AND "))),
        Sql.ofVerbatim(
            added.stream()
                .map(column -> "(" + column.value().toSql() + ") IS DISTINCT FROM NULL")
                .collect(Collectors.joining(" OR "))));
  }

  private static Sql createRangeCondition(PageRound.PageRange range) {
    return Sql.of(
        "ctid >= $1::tid AND ctid < $2::tid",
        "(" + range.start() + ",0)",
        "(" + range.end() + ",0)");
  }
}
