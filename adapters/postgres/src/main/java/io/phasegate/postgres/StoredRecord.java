package io.phasegate.postgres;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ScannedRecord;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * One row of {@link RecordTable#selectRecords}.
 *
 * @param tupleId the row's physical address, as in {@link HeapPosition}
 */
record StoredRecord(String key, long revision, Envelope envelope, long tupleId) {
  static StoredRecord readRow(ResultSet row) throws SQLException {
    return new StoredRecord(
        row.getString(1),
        row.getLong(2),
        ResultColumns.readEnvelope(row, 3),
        HeapPosition.decodeTupleId(row.getBytes(6)));
  }

  ScannedRecord toScannedRecord(int tableIndex) {
    return ScannedRecord.newBuilder()
        .setLocator(new RecordLocator(tableIndex, key).encode())
        .setRevision(revision)
        .setEnvelope(envelope)
        .build();
  }
}
