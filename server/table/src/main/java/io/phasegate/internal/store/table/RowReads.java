package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.RecordCursor;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.ScannedRecord;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads rows. */
final class RowReads {
  private RowReads() {}

  static GetRowResponse getRow(ShardTransaction transaction, GetRowRequest request) {
    return createResponse(request, findRow(transaction, request)).build();
  }

  static Optional<ScannedRecord> findRow(ShardTransaction transaction, GetRowRequest request) {
    Limits.checkKey(request.getKey());
    return transaction
        .getRecords()
        .find(request.getFormat(), TableKeys.createRowLocator(request.getKey()));
  }

  static GetRowResponse.Builder createResponse(GetRowRequest request, Optional<ScannedRecord> row) {
    if (row.isEmpty()) {
      return GetRowResponse.newBuilder();
    }
    Envelope envelope = row.get().getEnvelope();
    FenceRules.checkReadable(
        request.getFormat(), envelope.getVersion(), request.getReadableVersionsList());
    return GetRowResponse.newBuilder().setRevision(row.get().getRevision()).setEnvelope(envelope);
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
