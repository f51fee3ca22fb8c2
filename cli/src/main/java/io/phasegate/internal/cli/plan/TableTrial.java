package io.phasegate.internal.cli.plan;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StoreKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks a PostgreSQL table, in batches, which of one shard's converted records it would refuse. */
public final class TableTrial {
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  private final ShardReader reader;
  private final FailureLog failures;
  private final Map<ScannedRecord, ConvertedRecord> batch = new LinkedHashMap<>();
  private int batchBytes;

  TableTrial(ShardReader reader, FailureLog failures) {
    this.reader = reader;
    this.failures = failures;
  }

  /** Calls {@link PostgresTable#inspectChange}, if the table is on PostgreSQL. */
  public static List<String> inspectChange(Stores stores, String format, int targetVersion) {
    return stores.getAll().get(StoreKind.TABLE) instanceof PostgresTable table
        ? table.inspectChange(format, targetVersion).join()
        : List.of();
  }

  /** Calls {@link PostgresTable#planColumnChanges}. */
  public static List<ColumnChangeReport> planColumnChanges(
      Stores stores, FormatCapability sqlTable, long maxRowCount) {
    if (stores.getAll().get(StoreKind.TABLE) instanceof PostgresTable table) {
      return table.planColumnChanges(sqlTable, maxRowCount).join();
    }
    throw new PhasegateException(
        ErrorCode.FAILED_PRECONDITION,
        "table=" + sqlTable.getFormat() + " needs a table store of type=postgres");
  }

  void addRecord(ScannedRecord stored, Envelope converted) {
    ConvertedRecord record =
        ConvertedRecord.newBuilder()
            .setLocator(stored.getLocator())
            .setExpectedRevision(stored.getRevision())
            .setEnvelope(converted)
            .build();
    batch.put(stored, record);
    batchBytes += record.getSerializedSize();
    if (batchBytes >= MAX_BATCH_BYTES) {
      checkBatch();
    }
  }

  void checkBatch() {
    if (reader.store() instanceof PostgresTable table) {
      Map<ByteString, String> refusals =
          table.findRefusedConversions(reader.format(), List.copyOf(batch.values())).join();
      for (ScannedRecord stored : batch.keySet()) {
        String reason = refusals.get(stored.getLocator());
        if (reason != null) {
          failures.addFailure(reader, stored, reason);
        }
      }
    }
    batch.clear();
    batchBytes = 0;
  }
}
