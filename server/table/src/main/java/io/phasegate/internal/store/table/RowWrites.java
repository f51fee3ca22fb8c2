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
    List<Optional<ScannedRecord>> currentRows = new ArrayList<>();
    for (RowWrite write : request.getWritesList()) {
      Optional<ScannedRecord> row =
          transaction
              .getRecords()
              .find(write.getFormat(), TableKeys.createRowLocator(write.getKey()));
      if (!meetsConditions(write, row)) {
        return response
            .setOutcome(CommitResponse.Outcome.CONFLICT)
            .setConflictIndex(currentRows.size())
            .build();
      }
      currentRows.add(row);
    }
    boolean keepsResiduals = false;
    for (int index = 0; index < currentRows.size(); index++) {
      applyWrite(transaction, request.getWrites(index), currentRows.get(index));
      RowWrite write = request.getWrites(index);
      if (keepsAnyResidual(write, currentRows.get(index))) {
        keepsResiduals = true;
        if (write.hasPut() && request.getInvalidationsCount() > 0) {
          response.putMergedPuts(
              index, addKeptResiduals(write, currentRows.get(index).orElseThrow().getEnvelope()));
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

  private static boolean meetsConditions(RowWrite write, Optional<ScannedRecord> row) {
    if (write.hasExpectedRevision()
        && write.getExpectedRevision() != row.map(ScannedRecord::getRevision).orElse(0L)
        && !hasEquivalentDigest(write, row)) {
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

  private static Envelope addKeptResiduals(RowWrite write, Envelope stored) {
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
