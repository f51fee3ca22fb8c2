package io.phasegate.internal.postgres.store;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ScannedRecord;

/**
 * One row of {@link RecordTable#selectRecords}.
 *
 * @param tupleId the row's physical address, as in {@link HeapPosition}
 */
public record StoredRecord(String key, long revision, Envelope envelope, long tupleId) {

  ScannedRecord toScannedRecord(int tableIndex) {
    return ScannedRecord.newBuilder()
        .setLocator(new RecordLocator(tableIndex, key).encode())
        .setRevision(revision)
        .setEnvelope(envelope)
        .build();
  }
}
