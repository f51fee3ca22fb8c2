package io.phasegate.internal.store.replicated.storage;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Builds a RocksDB write batch in its serialized form, which takes one native call in place of one
 * per mutation. The form is that of RocksDB's write-ahead log, so it is stable across releases.
 */
final class WriteBatches {
  /** A sequence number, which RocksDB assigns, and the mutation count. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private static final int TYPE_AND_FAMILY_BYTES = 2;

  // The record types that are followed by a column family ID.
  private static final byte TYPE_DELETION = 0x4;
  private static final byte TYPE_VALUE = 0x5;
  private static final byte TYPE_RANGE_DELETION = 0xE;

  private WriteBatches() {}

  static WriteBatch createBatch(List<Mutation> mutations, int bulkFamilyId) {
    int byteCount = HEADER_BYTES;
    for (Mutation mutation : mutations) {
      byteCount += computeSize(mutation);
    }
    byte[] serialized = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(serialized);
    try {
      output.writeFixed64NoTag(0);
      output.writeFixed32NoTag(mutations.size());
      for (Mutation mutation : mutations) {
        writeMutation(
            output, mutation, KeyValueStorage.isBulkKey(mutation.key()) ? bulkFamilyId : 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new WriteBatch(serialized);
  }

  private static int computeSize(Mutation mutation) {
    byte[] operand = findOperand(mutation);
    return TYPE_AND_FAMILY_BYTES
        + CodedOutputStream.computeByteArraySizeNoTag(mutation.key())
        + (operand == null ? 0 : CodedOutputStream.computeByteArraySizeNoTag(operand));
  }

  private static void writeMutation(CodedOutputStream output, Mutation mutation, int familyId)
      throws IOException {
    byte[] operand = findOperand(mutation);
    if (mutation instanceof Mutation.Put) {
      output.write(TYPE_VALUE);
    } else {
      output.write(operand == null ? TYPE_DELETION : TYPE_RANGE_DELETION);
    }
    output.writeUInt32NoTag(familyId);
    output.writeByteArrayNoTag(mutation.key());
    if (operand != null) {
      output.writeByteArrayNoTag(operand);
    }
  }

  private static byte @Nullable [] findOperand(Mutation mutation) {
    if (mutation instanceof Mutation.Put put) {
      return put.value();
    }
    return mutation instanceof Mutation.DeleteRange range ? range.end() : null;
  }
}
