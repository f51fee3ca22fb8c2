package io.phasegate.internal.postgres.application;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.table.KeyColumns;
import io.phasegate.internal.postgres.table.Subscriptions;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** Decides whether a value from a row of a SQL table may be cached, and with which revision. */
public final class SqlTableFills {
  private SqlTableFills() {}

  /**
   * Such a row has no revision, so a fill uses the number of transactions that ended before its
   * load. That number is higher for a fill after a commit than for any fill that missed the commit,
   * which is how a reader overrules a cache replica that missed the invalidation.
   *
   * <p>A partitioned table is not cached, because no trigger sees the rows of a detached partition.
   * Neither is one that a subscription fills.
   */
  public static GetRowResponse prepareFill(FencedSession session, GetRowRequest request)
      throws SQLException {
    Sql tableId = Sql.of("phasegate.find_sql_table($1)", request.getFormat());
    List<Map.Entry<String, String>> keyColumns =
        session
            .pipeline()
            .addQuery(
                Sql.of(
                    """
            SELECT attname, atttypid::regtype::text || coalesce((SELECT ' COLLATE ' || collname
              FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic), '')
            FROM phasegate.list_key_columns($1)
            """,
                    tableId),
                row -> Map.entry(row.getString(1), row.getString(2)));
    GetRowResponse response =
        session
            .pipeline()
            .commitQuery(
                Sql.of(
                    """
            SELECT pg_snapshot_xmax(snapshot)::text::bigint - (SELECT count(*) FROM pg_snapshot_xip(snapshot)),
              NOT phasegate.is_recorded($2) OR EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = $1)
                OR EXISTS $3
            FROM pg_current_snapshot() snapshot
            """,
                    tableId,
                    request.getFormat(),
                    Subscriptions.selectIds(tableId)),
                row ->
                    GetRowResponse.newBuilder()
                        .setRevision(
                            Generations.getSequenceFloor(request.getHeader().getEpoch())
                                + row.getLong(1))
                        .setUncacheable(row.getBoolean(2))
                        .build())
            .get(0);
    checkKey(request, keyColumns);
    return response;
  }

  /** No commit would invalidate an entry whose key is not the text of a primary key. */
  private static void checkKey(GetRowRequest request, List<Map.Entry<String, String>> keyColumns) {
    List<KeyColumns.KeyType> types =
        keyColumns.stream()
            .flatMap(column -> KeyColumns.KeyType.findType(column.getValue()).stream())
            .toList();
    if (types.isEmpty() || types.size() < keyColumns.size()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "table=%s has primaryKey=%s; a cache needs one of text, integer or uuid columns"
              .formatted(request.getFormat(), keyColumns));
    }
    new KeyColumns(keyColumns.stream().map(Map.Entry::getKey).toList(), types)
        .parseKey(request.getKey());
  }
}
