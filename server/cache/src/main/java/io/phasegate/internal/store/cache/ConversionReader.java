package io.phasegate.internal.store.cache;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;

/**
 * Steps through the records of a {@link ConvertRequest}. It keeps no object for a record, because
 * each collection of a conversion's garbage pauses the replica's requests.
 */
final class ConversionReader {
  private static final int RECORD_TAG =
      ConvertRequest.RECORDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int KEY_TAG =
      ConvertedRecord.LOCATOR_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int REVISION_TAG =
      ConvertedRecord.EXPECTED_REVISION_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int VERSION_TAG =
      ConvertedRecord.EXPECTED_VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int ENVELOPE_TAG =
      ConvertedRecord.ENVELOPE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  ByteString key = ByteString.EMPTY;
  long expectedRevision;
  int expectedVersion;
  ByteString envelopeBytes = ByteString.EMPTY;

  private final CodedInputStream input;

  ConversionReader(ConvertRequest request) {
    ByteString records =
        request.getRecordsCount() == 0
            ? request.getPackedRecords()
            : ConvertRequest.newBuilder()
                .addAllRecords(request.getRecordsList())
                .build()
                .toByteString();
    input = records.newCodedInput();
    input.enableAliasing(true);
  }

  /**
   * Moves to the first or next record, and returns whether there is one. Throws INVALID_ARGUMENT.
   */
  boolean advance() {
    try {
      int tag = input.readTag();
      if (tag == RECORD_TAG) {
        readRecord();
      } else if (tag != 0) {
        throw new IOException("tag=" + tag + " is not that of a record");
      }
      return tag != 0;
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "packedRecords is malformed: " + e.getMessage());
    }
  }

  private void readRecord() throws IOException {
    key = ByteString.EMPTY;
    expectedRevision = 0;
    expectedVersion = 0;
    envelopeBytes = ByteString.EMPTY;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case KEY_TAG -> key = input.readBytes();
        case REVISION_TAG -> expectedRevision = input.readUInt64();
        case VERSION_TAG -> expectedVersion = input.readUInt32();
        case ENVELOPE_TAG -> envelopeBytes = input.readBytes();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }
}
