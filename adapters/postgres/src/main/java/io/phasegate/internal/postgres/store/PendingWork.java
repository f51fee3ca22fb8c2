package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.ChangedRowLog;
import io.phasegate.internal.postgres.table.Revisions;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.PendingInvalidation;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;

/** Records, lists and removes the work that remains after a commit. */
public final class PendingWork {
  private PendingWork() {}

  /** Records the invalidation of {@code keys} under the transaction's revision. */
  public static void addInvalidation(Pipeline pipeline, List<CacheKey> keys) {
    if (!keys.isEmpty()) {
      pipeline.addStatement(
          Sql.of(
              "INSERT INTO phasegate.invalidations VALUES ($1, $2)",
              Revisions.CURRENT,
              PendingInvalidation.newBuilder().addAllKeys(keys).build().toByteArray()));
    }
  }

  public static ListPendingWorkResponse listWork(Pipeline pipeline, ListPendingWorkRequest request)
      throws SQLException {
    long idLimit =
        request.hasInvalidationIdLimit() ? request.getInvalidationIdLimit() : Long.MAX_VALUE;
    List<PendingInvalidation> invalidations =
        pipeline.addQuery(
            Sql.of(
                """
                SELECT id, cache_keys FROM (
                  SELECT *, sum(octet_length(cache_keys)) OVER (ORDER BY id) - octet_length(cache_keys) AS earlier_bytes
                  FROM (SELECT id, cache_keys FROM phasegate.invalidations WHERE id < $1 ORDER BY id LIMIT $2) oldest) sized
                WHERE earlier_bytes < $3
                """,
                idLimit,
                Integer.toUnsignedLong(request.getMaxInvalidationCount()),
                Limits.MAX_LISTED_INVALIDATION_BYTES),
            row ->
                ResultColumns.readMessage(row, 2, PendingInvalidation.parser()).toBuilder()
                    .setId(row.getLong(1))
                    .build());
    List<String> formats = addDistinctQuery(pipeline, Sql.of("phasegate.outbox"), Sql.of("format"));
    List<String> sources =
        addDistinctQuery(pipeline, Sql.of("phasegate.markers"), Sql.of("source"));
    long nextId =
        pipeline
            .commitQuery(
                Sql.of("SELECT last_value + 1 FROM phasegate.revisions"), row -> row.getLong(1))
            .get(0);
    if (request.getMaxInvalidationCount() != 0) {
      invalidations.addAll(ChangedRowLog.listInvalidations(pipeline, idLimit));
    }
    return ListPendingWorkResponse.newBuilder()
        .addAllInvalidations(
            invalidations.stream()
                .sorted(Comparator.comparingLong(PendingInvalidation::getId))
                .limit(Integer.toUnsignedLong(request.getMaxInvalidationCount()))
                .toList())
        .setNextInvalidationId(nextId)
        .addAllOutboxFormats(formats)
        .addAllInboxSources(sources)
        .build();
  }

  public static Empty completeWork(Pipeline pipeline, CompletePendingWorkRequest request)
      throws SQLException {
    // Work that a crash restores is repeated, which has no further effect.
    pipeline.addSetting("synchronous_commit", "off");
    if (request.getInvalidationIdsCount() > 0) {
      ChangedRowLog.addRemoval(pipeline, request.getInvalidationIdsList());
      pipeline.addStatement(
          Sql.of(
              "DELETE FROM phasegate.invalidations WHERE id = ANY($1)",
              Sql.bindLongs(request.getInvalidationIdsList())));
    }
    if (request.getOutboxSequencesCount() > 0) {
      pipeline.addStatement(
          Sql.of(
              "DELETE FROM phasegate.outbox WHERE format = $1 AND sequence = ANY($2)",
              request.getOutboxFormat(),
              Sql.bindLongs(request.getOutboxSequencesList())));
    }
    pipeline.commit();
    return Empty.getDefaultInstance();
  }

  /** Lists the values of an index's first column with one lookup per value, not one per row. */
  private static List<String> addDistinctQuery(Pipeline pipeline, Sql table, Sql column) {
    return pipeline.addQuery(
        Sql.of(
            """
        WITH RECURSIVE found(name) AS (
          SELECT min($2) FROM $1
          UNION ALL SELECT (SELECT min($2) FROM $1 WHERE $2 > name) FROM found WHERE name IS NOT NULL)
        SELECT name FROM found WHERE name IS NOT NULL
        """,
            table,
            column),
        row -> row.getString(1));
  }
}
