package io.phasegate.internal.store.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.EnvelopeDigests;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.RowWrite;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;
import java.util.Optional;

/**
 * Lets a merging put read what its row will hold after the writes in progress, so that it need not
 * wait for their commit. The put succeeds only if the row then has exactly that envelope, so a
 * wrong prediction costs a conflict and loses nothing.
 */
final class RowPredictions {
  /** No row reaches it. The next value marks a commit that only reads its marker. */
  private static final long PREDICTED_REVISION = Long.MAX_VALUE - 1;

  private RowPredictions() {}

  static GetRowResponse predictRow(
      ShardTransaction transaction, GetRowRequest request, List<RowWrite> pendingWrites) {
    Optional<ScannedRecord> row = RowReads.findRow(transaction, request);
    for (RowWrite write : pendingWrites) {
      row = predictWrite(write, row);
    }
    GetRowResponse.Builder response = RowReads.createResponse(request, row);
    if (response.getRevision() == PREDICTED_REVISION) {
      response.setPredictedDigest(EnvelopeDigests.computeDigest(response.getEnvelope()));
    }
    return response.build();
  }

  /** Returns whether {@code row} is the prediction from which {@code write} was computed. */
  static boolean isFulfilled(RowWrite write, Optional<ScannedRecord> row) {
    return row.isPresent()
        && !write.getPredictedDigest().isEmpty()
        && write
            .getPredictedDigest()
            .equals(EnvelopeDigests.computeDigest(row.get().getEnvelope()));
  }

  private static Optional<ScannedRecord> predictWrite(RowWrite write, Optional<ScannedRecord> row) {
    if (!(write.hasPut() || write.hasDelete()) || !RowWrites.meetsConditions(write, row)) {
      return row;
    }
    if (write.hasDelete()) {
      return Optional.empty();
    }
    try {
      Envelope envelope =
          row.map(stored -> RowWrites.addKeptResiduals(write, stored.getEnvelope()))
              .orElse(write.getPut());
      return Optional.of(
          ScannedRecord.newBuilder().setRevision(PREDICTED_REVISION).setEnvelope(envelope).build());
    } catch (PhasegateException refusalOfWrite) {
      return row;
    }
  }
}
