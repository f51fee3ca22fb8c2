package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.ApplicationTriggers;
import io.phasegate.internal.postgres.table.TableDefinition;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Writes one converted batch. */
public final class RecordConversion {
  /**
   * Below deadlock_timeout, so a batch releases its row locks before an application's commit fails.
   */
  private static final String ROW_LOCK_TIMEOUT = "50ms";

  /** Counts only standbys. An archiver replays nothing, and a logical consumer confirms rarely. */
  private static final Sql REPLICATION_LAG_QUERY =
      Sql.of(
          """
      SELECT least(coalesce(extract(epoch FROM max(greatest(flush_lag, replay_lag))), 0) * 1000,
        2147483647)::integer
      FROM pg_stat_replication WHERE replay_lsn IS NOT NULL
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
      """);

  private RecordConversion() {}

  /** Returns how many milliseconds the standbys are behind. */
  public static int readReplicationLag(Pipeline pipeline) throws SQLException {
    return pipeline.commitQuery(REPLICATION_LAG_QUERY, row -> row.getInt(1)).get(0);
  }

  static ConvertResponse convertRecords(
      FencedSession session, List<RecordTable> tables, ConvertRequest request) throws SQLException {
    Pipeline pipeline = session.pipeline();
    List<ConvertedRecord> records = request.getRecordsList();
    if (records.isEmpty()) {
      pipeline.commit();
      return ConvertResponse.getDefaultInstance();
    }
    records.forEach(record -> session.checkWrite(request.getFormat(), record.getEnvelope()));
    RecordTable table =
        tables.get(RecordLocator.decode(records.get(0).getLocator(), tables.size()).tableIndex());
    Optional<TableMapping> mapping =
        session
            .catalog()
            .findDefinition(request.getFormat())
            .map(TableDefinition::mapping)
            .filter(rows -> rows.quoteTableName().equals(table.name()));
    if (mapping.isPresent()) {
      return new ApplicationTriggers(mapping.get().toTableName())
          .commitConversion(pipeline, () -> addUpdate(pipeline, table, tables.size(), request))
          .get(0);
    }
    List<ConvertResponse> response = addUpdate(pipeline, table, tables.size(), request);
    pipeline.commit();
    return response.get(0);
  }

  private static List<ConvertResponse> addUpdate(
      Pipeline pipeline, RecordTable storedTable, int tableCount, ConvertRequest request) {
    List<ConvertedRecord> records = request.getRecordsList();
    // The columns of other versions keep their values, which a conversion does not change.
    RecordTable table =
        storedTable.prepareWrite(pipeline, records.stream().map(ConvertedRecord::getEnvelope));
    String[] keys =
        records.stream()
            .map(record -> RecordLocator.decode(record.getLocator(), tableCount).key())
            .toArray(String[]::new);
    InputRows<ConvertedRecord> input =
        table
            .createInput(records, ConvertedRecord::getEnvelope)
            .addArray("key", "text", keys)
            .addArray("tuple_id", "text", ScanTokens.findTupleIds(request.getScanToken(), keys))
            .addLongs("expected_revision", ConvertedRecord::getExpectedRevision)
            .addLongs("expected_version", ConvertedRecord::getExpectedVersion);
    // A conversion that a crash undoes is repeated. VersionCounter flushes the log before it
    // reports.
    pipeline.addSetting("synchronous_commit", "off");
    pipeline.addSetting("lock_timeout", ROW_LOCK_TIMEOUT);

    // The key is compared because a vacuum can give the tuple ID to another row with the same
    // revision. IS TRUE keeps the planner from using the key's index.
    Sql update =
        Sql.of(
            """
        WITH converted AS (
          UPDATE $1 t SET ($2) = ($3) FROM $4
          WHERE t.ctid = u.tuple_id::tid AND ($5 = u.key AND $6) IS TRUE
            AND t.phasegate_revision = u.expected_revision
            AND t.phasegate_version = u.expected_version
          RETURNING 1)
        SELECT count(*), ($7) FROM converted
        """,
            table.name(),
            table.listEnvelopeNames(),
            table.listUpdatedEnvelopeValues(),
            table.decodeInput(input),
            table.keys().getKeyExpression(),
            table.filter(),
            REPLICATION_LAG_QUERY);
    return pipeline.addQuery(
        update,
        row ->
            ConvertResponse.newBuilder()
                .setConvertedCount(row.getInt(1))
                .setLagMillis(row.getInt(2))
                .build());
  }
}
