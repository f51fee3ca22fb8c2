package io.phasegate.internal.store.table;

import io.phasegate.core.store.TableRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.VersionedRecords;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.RowWrite;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StoredMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Applies commits. */
final class RowWrites {

  private static final int FIRST_LAYOUT_WITH_RESIDUAL_LIMIT = 5;

  /** Every replica holds the merged rows of a commit on its heap, twice. */
  private static final int MAX_KEPT_RESIDUAL_BYTES = 64 << 20;

  /** Further rows of a commit are read twice instead of staying on the heap. */
  private static final int MAX_RETAINED_ROW_BYTES = 4 << 20;

  private final int shardCount;

  RowWrites(int shardCount) {
    this.shardCount = shardCount;
  }

  CommitResponse commit(ShardTransaction transaction, CommitRequest request) {
    TableRules.checkRequest(
        request,
        shardCount,
        (format, envelope) ->
            transaction.getRecords().checkWrite(request.getHeader(), format, envelope));
    CommitResponse.Builder response = CommitResponse.newBuilder();
    if (request.hasMarker()) {
      InboxMarkerId id = request.getMarker().getId();
      if (Inbox.isSuperseded(
          transaction, id.getSource(), id.getSequence(), request.getDeliveryCount())) {
        return response.setOutcome(CommitResponse.Outcome.SETTLED).build();
      }
      Optional<StoredMarker> existing =
          Inbox.findMarker(
              transaction, request.getMarker(), request.getReadableResultVersionsList());
      if (existing.isPresent()) {
        return response
            .setOutcome(CommitResponse.Outcome.DUPLICATE)
            .setStoredMarker(existing.get())
            .build();
      }
    }
    List<Optional<ScannedRecord>> retainedRows = new ArrayList<>();
    long readBytes = 0;
    long keptResidualBytes = 0;
    for (int index = 0; index < request.getWritesCount(); index++) {
      RowWrite write = request.getWrites(index);
      Optional<ScannedRecord> row = findRow(transaction, write);
      if (!meetsConditions(write, row)) {
        return response.setOutcome(CommitResponse.Outcome.CONFLICT).setConflictIndex(index).build();
      }
      readBytes += row.map(ScannedRecord::getSerializedSize).orElse(0);
      keptResidualBytes += row.map(stored -> countKeptBytes(write, stored.getEnvelope())).orElse(0);
      if (readBytes <= MAX_RETAINED_ROW_BYTES) {
        retainedRows.add(row);
      }
    }
    if (transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_RESIDUAL_LIMIT) {
      Limits.checkSize("keptResidualBytes", keptResidualBytes, MAX_KEPT_RESIDUAL_BYTES);
    }
    transaction.skipSequences(request.getSkippedRevisionCount());
    boolean keepsResiduals = false;
    for (int index = 0; index < request.getWritesCount(); index++) {
      RowWrite write = request.getWrites(index);
      Optional<ScannedRecord> row =
          index < retainedRows.size() ? retainedRows.get(index) : findRow(transaction, write);
      applyWrite(transaction, write, row);
      if (keepsAnyResidual(write, row)) {
        keepsResiduals = true;
        // Without the merged rows, the cache drops their entries.
        if (write.hasPut()
            && request.getInvalidationsCount() > 0
            && keptResidualBytes <= Limits.MAX_BATCH_BYTES) {
          response.putMergedPuts(index, addKeptResiduals(write, row.orElseThrow().getEnvelope()));
        }
      }
    }
    PendingInvalidations.add(transaction, request.getInvalidationsList());
    if (request.hasMarker()) {
      Inbox.addMarker(transaction, request.getMarker(), request.getInvalidationsList());
    }
    if (request.getOutboxMessagesCount() > 0) {
      response
          .setOutboxWriterId(Outbox.getWriterId(transaction))
          .setFirstOutboxSequence(Outbox.addMessages(transaction, request.getOutboxMessagesList()));
    }
    return response
        .setOutcome(CommitResponse.Outcome.COMMITTED)
        .setPutsStoredUnchanged(!keepsResiduals)
        .setRevision(transaction.getCommandSequence())
        .build();
  }

  private static Optional<ScannedRecord> findRow(ShardTransaction transaction, RowWrite write) {
    return transaction
        .getRecords()
        .find(write.getFormat(), TableKeys.createRowLocator(write.getKey()));
  }

  /** Returns the size of the residuals that {@code write} copies from {@code stored}. */
  private static int countKeptBytes(RowWrite write, Envelope stored) {
    int byteCount = 0;
    for (Residual residual : stored.getResidualsList()) {
      if (write.hasPut() && keepsResidual(write, residual.getVersion())) {
        byteCount += residual.getSerializedSize();
      }
    }
    return byteCount;
  }

  static boolean meetsConditions(RowWrite write, Optional<ScannedRecord> row) {
    if (write.hasExpectedRevision()
        && write.getExpectedRevision() != row.map(ScannedRecord::getRevision).orElse(0L)
        && !hasEquivalentDigest(write, row)
        && !RowPredictions.isFulfilled(write, row)) {
      return false;
    }
    List<Integer> replaceable = write.getReplaceableVersionsList();
    if (row.isEmpty() || replaceable.isEmpty()) {
      return true;
    }
    Envelope envelope = row.get().getEnvelope();
    return replaceable.contains(envelope.getVersion())
        && envelope.getResidualsList().stream()
            .allMatch(
                residual ->
                    replaceable.contains(residual.getVersion())
                        || (keepsResidual(write, residual.getVersion())
                            && !residual.getHasDependencies()));
  }

  private static boolean hasEquivalentDigest(RowWrite write, Optional<ScannedRecord> row) {
    return row.isPresent()
        && !write.getEquivalentDigest().isEmpty()
        && write.getEquivalentDigest().equals(row.get().getEnvelope().getHiddenFieldsDigest());
  }

  private static boolean keepsAnyResidual(RowWrite write, Optional<ScannedRecord> row) {
    return row.isPresent()
        && row.get().getEnvelope().getResidualsList().stream()
            .anyMatch(residual -> keepsResidual(write, residual.getVersion()));
  }

  private static boolean keepsResidual(RowWrite write, int version) {
    return write.getKeepResidualsAboveVersion() > 0
        && version > write.getKeepResidualsAboveVersion();
  }

  static Envelope addKeptResiduals(RowWrite write, Envelope stored) {
    Envelope merged = write.getPut();
    for (Residual residual : stored.getResidualsList()) {
      if (keepsResidual(write, residual.getVersion())) {
        merged = merged.toBuilder().addResiduals(residual).clearHiddenFieldsDigest().build();
        Limits.checkEnvelope(merged);
      }
    }
    return merged;
  }

  private static void applyWrite(
      ShardTransaction transaction, RowWrite write, Optional<ScannedRecord> currentRow) {
    VersionedRecords records = transaction.getRecords();
    long revision = transaction.getCommandSequence();
    if (write.hasPut()) {
      currentRow.ifPresentOrElse(
          row ->
              records.replace(
                  write.getFormat(), row, revision, addKeptResiduals(write, row.getEnvelope())),
          () ->
              records.insert(
                  write.getFormat(),
                  TableKeys.createRowLocator(write.getKey()),
                  revision,
                  write.getPut()));
    } else if (write.hasDelete()) {
      currentRow.ifPresent(row -> records.delete(write.getFormat(), row));
    }
  }
}
