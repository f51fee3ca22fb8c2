package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.util.Arrays;

/**
 * Validates and steps through a serialized {@code RecordPage} of staged records. It creates no
 * object for a record, because that would cost as much as compressing it.
 */
final class StagedRecordReader {
  // Each is a field number times 8, plus 0 for a number or 2 for a length-delimited value.
  private static final int RECORD_TAG = 10;
  private static final int LOCATOR_TAG = 10;
  private static final int REVISION_TAG = 16;
  private static final int ENVELOPE_TAG = 26;
  private static final int VERSION_TAG = 8;
  private static final int PAYLOAD_TAG = 18;

  private final byte[] bytes;
  private final CodedInputStream input;
  private final int expectedVersion;
  private int locatorStart;
  private int locatorEnd;
  private int previousLocatorStart;
  private int previousLocatorEnd;
  private boolean hasEnvelope;

  StagedRecordReader(byte[] bytes, int expectedVersion) {
    this.bytes = bytes;
    this.input = CodedInputStream.newInstance(bytes);
    this.expectedVersion = expectedVersion;
  }

  /**
   * Moves to the first or next record, and returns whether there is one. Throws INVALID_ARGUMENT.
   */
  boolean advance() {
    previousLocatorStart = locatorStart;
    previousLocatorEnd = locatorEnd;
    try {
      if (input.isAtEnd()) {
        return false;
      }
      checkTag(RECORD_TAG, input.readTag());
      int outerLimit = input.pushLimit(input.readRawVarint32());
      readLocator();
      int tag = input.readTag();
      if (tag == REVISION_TAG) {
        input.readRawVarint64();
        tag = input.readTag();
      }
      hasEnvelope = tag != 0;
      if (hasEnvelope) {
        checkTag(ENVELOPE_TAG, tag);
        readEnvelope();
      }
      leaveMessage(outerLimit);
      return true;
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "stagedRecords is malformed at offset=" + getEndOffset() + ": " + e.getMessage());
    }
  }

  /** Returns the offset after the current record. */
  int getEndOffset() {
    return input.getTotalBytesRead();
  }

  boolean hasEnvelope() {
    return hasEnvelope;
  }

  ByteString getLocator() {
    return ByteString.copyFrom(bytes, locatorStart, locatorEnd - locatorStart);
  }

  /** Returns the locator of the record before the latest {@link #advance}. */
  ByteString getPreviousLocator() {
    return ByteString.copyFrom(
        bytes, previousLocatorStart, previousLocatorEnd - previousLocatorStart);
  }

  private void readLocator() throws IOException {
    checkTag(LOCATOR_TAG, input.readTag());
    int length = input.readRawVarint32();
    int start = input.getTotalBytesRead();
    input.skipRawBytes(length);
    if (Arrays.compareUnsigned(bytes, locatorStart, locatorEnd, bytes, start, start + length)
        >= 0) {
      throw new IOException("the locators do not ascend");
    }
    locatorStart = start;
    locatorEnd = start + length;
  }

  private void readEnvelope() throws IOException {
    int length = input.readRawVarint32();
    Limits.checkSize("envelopeBytes", length, Limits.MAX_ENVELOPE_BYTES);
    int outerLimit = input.pushLimit(length);
    checkTag(VERSION_TAG, input.readTag());
    int version = input.readUInt32();
    if (version != expectedVersion) {
      throw new IOException("version=" + version + " is not the staged version=" + expectedVersion);
    }
    if (!input.isAtEnd()) {
      checkTag(PAYLOAD_TAG, input.readTag());
      input.skipRawBytes(input.readRawVarint32());
    }
    leaveMessage(outerLimit);
  }

  private void leaveMessage(int outerLimit) throws IOException {
    checkTag(0, input.readTag());
    input.popLimit(outerLimit);
  }

  private static void checkTag(int expectedTag, int tag) throws IOException {
    if (tag != expectedTag) {
      throw new IOException("tag=" + tag + " is not expectedTag=" + expectedTag);
    }
  }
}
