package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.ExemptMessages;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScannedRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * States when a scan ran and what it returned: the last command that it saw, and a checksum of each
 * record's locator, revision and versions.
 */
final class ScanToken {
  private static final int TOKEN_BYTES = 2 * Long.BYTES;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long commandSequence;
  private long checksum;

  private ScanToken(long commandSequence, int shard, String format) {
    this.commandSequence = commandSequence;
    addValue(commandSequence);
    addValue(shard);
    addBytes(ByteString.copyFromUtf8(format));
  }

  static ByteString create(long commandSequence, ScanRequest request, List<ScannedRecord> records) {
    ScanToken token = new ScanToken(commandSequence, request.getShard(), request.getFormat());
    for (ScannedRecord record : records) {
      token.addRecord(
          record.getLocator(),
          record.getRevision(),
          record.getEnvelope().getVersion(),
          ExemptMessages.listResidualVersions(record.getEnvelope()));
    }
    return token.serialize();
  }

  /**
   * Returns the last command that the scan saw, if {@code request} has exactly that scan's records.
   */
  static OptionalLong findScanSequence(ConvertRequest request) {
    if (request.getScanToken().size() != TOKEN_BYTES) {
      return OptionalLong.empty();
    }
    long commandSequence = request.getScanToken().asReadOnlyByteBuffer().getLong();
    ScanToken token = new ScanToken(commandSequence, request.getShard(), request.getFormat());
    for (ConvertedRecord record : request.getRecordsList()) {
      token.addRecord(
          record.getLocator(),
          record.getExpectedRevision(),
          record.getExpectedVersion(),
          record.getExpectedResidualVersionsList());
    }
    return token.serialize().equals(request.getScanToken())
        ? OptionalLong.of(commandSequence)
        : OptionalLong.empty();
  }

  private void addRecord(
      ByteString locator, long revision, int version, List<Integer> residualVersions) {
    addBytes(locator);
    addValue(revision);
    addValue(version);
    addValue(residualVersions.size());
    for (int index = 0; index < residualVersions.size(); index++) {
      addValue(residualVersions.get(index));
    }
  }

  private void addBytes(ByteString bytes) {
    addValue(bytes.size());
    for (int index = 0; index < bytes.size(); index++) {
      addValue(bytes.byteAt(index));
    }
  }

  private void addValue(long value) {
    checksum = Long.rotateLeft((checksum + value) * MULTIPLIER, 29);
  }

  private ByteString serialize() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(TOKEN_BYTES).putLong(commandSequence).putLong(checksum).flip());
  }
}
