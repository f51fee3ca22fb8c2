package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A scan token lists the key and the tuple ID of each scanned record, in scan order. */
final class ScanTokens {
  private ScanTokens() {}

  static ByteString createToken(List<StoredRecord> records) {
    ByteString.Output token = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(token);
    try {
      for (StoredRecord record : records) {
        output.writeStringNoTag(record.key());
        output.writeUInt64NoTag(record.tupleId());
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return token.toByteString();
  }

  /**
   * Returns the tuple IDs of {@code keys}, which are a subsequence of the token's keys, as text.
   */
  static String[] findTupleIds(ByteString token, String[] keys) {
    CodedInputStream input = token.newCodedInput();
    String[] tupleIds = new String[keys.length];
    for (int index = 0; index < keys.length; index++) {
      try {
        while (!input.readString().equals(keys[index])) {
          input.readUInt64();
        }
        tupleIds[index] = HeapPosition.formatTupleId(input.readUInt64());
      } catch (IOException e) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "scanToken lacks key=" + keys[index] + ", or has it in another order");
      }
    }
    return tupleIds;
  }
}
