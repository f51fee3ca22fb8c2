package io.phasegate.internal.store.table;

import io.phasegate.core.store.TableRules;
import io.phasegate.internal.store.replicated.BulkLoads;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.VersionedRecords;
import io.phasegate.internal.store.replicated.protocol.PackedLoad;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.protocol.Row;
import java.util.List;

/** Packs bulk loads on the leader, and applies them on each replica. */
final class RowLoads {
  private RowLoads() {}

  static PackedLoad packRequest(LoadRowsRequest request, int shardCount) {
    // Packing checks each envelope's limits, and applying checks the fence.
    TableRules.checkRequest(request, shardCount, (format, envelope) -> {});
    return PackedLoad.newBuilder()
        .setHeader(request.getHeader())
        .setFormat(request.getFormat())
        .addAllGroups(packRows(request.getRowsList()))
        .build();
  }

  static LoadRowsResponse applyLoad(ShardTransaction transaction, PackedLoad load) {
    return LoadRowsResponse.newBuilder()
        .setInsertedCount(
            BulkLoads.insertAbsentRecords(
                transaction, load.getHeader(), load.getFormat(), load.getGroupsList()))
        .setRevision(transaction.getCommandSequence())
        .build();
  }

  private static List<PackedRecords> packRows(List<Row> rows) {
    return BulkLoads.packRecords(
        rows.stream()
            .map(
                row ->
                    VersionedRecords.createRecord(
                        TableKeys.createRowLocator(row.getKey()), 0, row.getEnvelope()))
            .toList());
  }
}
