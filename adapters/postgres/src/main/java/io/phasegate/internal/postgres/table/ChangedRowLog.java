package io.phasegate.internal.postgres.table;

import io.phasegate.core.store.TableRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.PendingInvalidation;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reads and removes the keys that triggers record in {@code phasegate.changed_rows}. */
public final class ChangedRowLog {
  private static final int MAX_LISTED_ROW_COUNT = 10_000;

  record Entry(long id, long rowIndex, ChangedRows.RowKey row) {}

  private ChangedRowLog() {}

  /** Fires the deferred triggers, so add it after the row writes. The commit fills the result. */
  static List<Entry> addTransactionQuery(Pipeline pipeline) {
    if (pipeline.isNested()) {
      // The application's constraints stay deferred, and its commit reports the rows.
      return List.of();
    }
    pipeline.addStatement(Sql.of("SET CONSTRAINTS ALL IMMEDIATE"));
    return addQuery(
        pipeline, Sql.of("id = nullif(current_setting('phasegate.change_id', true), '')::bigint"));
  }

  /** Labels the rows that this transaction changes with its marker. */
  static void addMarkerLabel(Pipeline pipeline, InboxMarkerId markerId) {
    pipeline.addSetting("phasegate.marker_id", formatLabel(markerId));
  }

  /** Returns the rows that the transaction of a marker changed, unless they are invalidated. */
  static List<Entry> listMarkerEntries(Pipeline pipeline, InboxMarkerId markerId)
      throws SQLException {
    List<Entry> entries = addQuery(pipeline, Sql.of("marker_id = $1", formatLabel(markerId)));
    pipeline.commit();
    return entries;
  }

  private static String formatLabel(InboxMarkerId markerId) {
    return markerId.getSource() + "/" + markerId.getSequence() + "/" + markerId.getStep();
  }

  /** Returns the rows of {@code entries}, which are not empty, under the ID of the first. */
  static ChangedRows toChangedRows(List<Entry> entries) {
    return ChangedRows.newBuilder()
        .setInvalidationId(entries.get(0).id())
        .addAllRows(entries.stream().map(Entry::row).toList())
        .build();
  }

  /**
   * Returns the oldest invalidations below {@code idLimit}, and removes those without a cache key.
   */
  public static List<PendingInvalidation> listInvalidations(Pipeline pipeline, long idLimit)
      throws SQLException {
    List<ChangedRows> transactions = listTransactions(pipeline, idLimit);
    if (transactions.isEmpty()) {
      return List.of();
    }
    // Read after the rows: the fills of a binding that this fence lacks will see their new values.
    FleetState fence = Catalog.load(pipeline, StoreKind.TABLE).getFence();
    List<PendingInvalidation> invalidations = new ArrayList<>();
    List<Long> uncachedIds = new ArrayList<>();
    for (ChangedRows rows : transactions) {
      List<CacheKey> keys = TableRules.listCacheKeys(fence, rows);
      if (keys.isEmpty()) {
        uncachedIds.add(rows.getInvalidationId());
      } else {
        invalidations.add(
            PendingInvalidation.newBuilder()
                .setId(rows.getInvalidationId())
                .addAllKeys(keys)
                .build());
      }
    }
    addRemoval(pipeline, uncachedIds);
    pipeline.commit();
    return invalidations;
  }

  public static void addRemoval(Pipeline pipeline, List<Long> ids) {
    pipeline.addStatement(
        Sql.of("DELETE FROM phasegate.changed_rows WHERE id = ANY($1)", Sql.bindLongs(ids)));
  }

  /** Returns all rows of each ID that it lists, because a completion removes them all. */
  private static List<ChangedRows> listTransactions(Pipeline pipeline, long idLimit)
      throws SQLException {
    List<Entry> entries =
        addQuery(
            pipeline,
            Sql.of("id < $1 ORDER BY id, row_index LIMIT $2", idLimit, MAX_LISTED_ROW_COUNT));
    pipeline.commit();
    List<ChangedRows> transactions =
        entries.stream()
            .collect(Collectors.groupingBy(Entry::id, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(ChangedRowLog::toChangedRows)
            .toList();
    if (entries.size() < MAX_LISTED_ROW_COUNT) {
      return transactions;
    }
    if (transactions.size() > 1) {
      return transactions.subList(0, transactions.size() - 1);
    }
    // The listed part of a larger transaction gets an ID of its own.
    Entry last = entries.get(entries.size() - 1);
    Sql split =
        Sql.of(
            """
            WITH part AS (SELECT nextval('phasegate.revisions') AS part_id),
            moved AS (UPDATE phasegate.changed_rows SET id = part_id FROM part
              WHERE id = $1 AND row_index <= $2)
            SELECT part_id FROM part
            """,
            last.id(),
            last.rowIndex());
    return pipeline.commitQuery(
        split, row -> transactions.get(0).toBuilder().setInvalidationId(row.getLong(1)).build());
  }

  private static List<Entry> addQuery(Pipeline pipeline, Sql condition) {
    return pipeline.addQuery(
        Sql.of("SELECT id, row_index, format, key FROM phasegate.changed_rows WHERE $1", condition),
        row ->
            new Entry(
                row.getLong(1),
                row.getLong(2),
                ChangedRows.RowKey.newBuilder()
                    .setFormat(row.getString(3))
                    .setKey(row.getString(4))
                    .build()));
  }
}
