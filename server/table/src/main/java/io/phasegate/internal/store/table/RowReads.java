package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.RecordCursor;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.ScannedRecord;
import java.util.function.Supplier;

/** Reads rows. */
final class RowReads {
  private RowReads() {}

  static GetRowResponse getRow(ShardTransaction transaction, GetRowRequest request) {
    Limits.checkKey(request.getKey());
    GetRowResponse.Builder response = GetRowResponse.newBuilder();
    transaction
        .getRecords()
        .find(request.getFormat(), TableKeys.createRowLocator(request.getKey()))
        .ifPresent(
            row -> {
              FenceRules.checkReadable(
                  request.getFormat(),
                  row.getEnvelope().getVersion(),
                  request.getReadableVersionsList());
              response.setRevision(row.getRevision()).setEnvelope(row.getEnvelope());
            });
    return response.build();
  }

  static Supplier<ListRowsResponse> prepareListing(
      ShardTransaction transaction, ListRowsRequest request) {
    RecordCursor cursor =
        transaction
            .getRecords()
            .openCursor(request.getFormat(), TableKeys.createRowRange(request.getPageToken()));
    return () -> {
      try (cursor) {
        ListRowsResponse.Builder response = ListRowsResponse.newBuilder();
        for (ScannedRecord row : cursor.readBatch(request.getMaxBytes())) {
          FenceRules.checkReadable(
              request.getFormat(),
              row.getEnvelope().getVersion(),
              request.getReadableVersionsList());
          response.addRows(
              Row.newBuilder()
                  .setKey(TableKeys.extractRowKey(row.getLocator()))
                  .setRevision(row.getRevision())
                  .setEnvelope(row.getEnvelope()));
        }
        if (cursor.hasNext()) {
          response.setNextPageToken(
              ByteString.copyFromUtf8(TableKeys.extractRowKey(cursor.getNextLocator())));
        }
        return response.build();
      }
    };
  }
}
