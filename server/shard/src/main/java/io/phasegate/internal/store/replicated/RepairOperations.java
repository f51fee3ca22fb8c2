package io.phasegate.internal.store.replicated;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScannedRecord;
import java.util.Optional;

/** Lets an operator read, replace or discard one record. */
final class RepairOperations {
  private final ShardLogic logic;

  RepairOperations(ShardLogic logic) {
    this.logic = logic;
  }

  InspectRecordResponse inspectRecord(ShardTransaction transaction, InspectRecordRequest request) {
    InspectRecordResponse.Builder response = InspectRecordResponse.newBuilder();
    transaction
        .getRecords()
        .find(request.getFormat(), request.getLocator())
        .ifPresent(
            record ->
                response
                    .setRecord(record)
                    .setKey(
                        logic.describeLocator(
                            transaction, request.getFormat(), request.getLocator())));
    return response.build();
  }

  Empty repairRecord(ShardTransaction transaction, RepairRecordRequest request) {
    VersionedRecords records = transaction.getRecords();
    String format = request.getFormat();
    Optional<ScannedRecord> current = records.find(format, request.getLocator());
    if (current.isEmpty() || current.get().getRevision() != request.getExpectedRevision()) {
      throw new PhasegateException(
          ErrorCode.CONFLICT,
          "the record of format="
              + format
              + " has revision="
              + current.map(ScannedRecord::getRevision).orElse(0L)
              + ", not expectedRevision="
              + request.getExpectedRevision());
    }
    if (request.hasReplacement()) {
      records.checkWrite(request.getHeader(), format, request.getReplacement());
      records.replace(
          format, current.get(), transaction.getCommandSequence(), request.getReplacement());
    } else {
      records.delete(format, current.get());
    }
    logic.onRecordRepaired(transaction, request);
    return Empty.getDefaultInstance();
  }
}
