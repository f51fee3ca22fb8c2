package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.ScanSummary;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;
import java.util.Optional;

/**
 * States what a scan saw and returned: a checksum, followed by the {@link ScanSummary}. The
 * checksum covers the summary and each record's locator, revision and versions.
 */
final class ScanToken {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ByteString summary;
  private long checksum;

  private ScanToken(ByteString summary, int shard, String format) {
    this.summary = summary;
    addBytes(summary);
    addValue(shard);
    addBytes(ByteString.copyFromUtf8(format));
  }

  static ByteString create(ScanSummary summary, ScanRequest request, List<ScannedRecord> records) {
    ScanToken token =
        new ScanToken(summary.toByteString(), request.getShard(), request.getFormat());
    for (ScannedRecord record : records) {
      token.addRecord(
          record.getLocator(),
          record.getRevision(),
          record.getEnvelope().getVersion(),
          ExemptMessages.listResidualVersions(record.getEnvelope()));
    }
    return token.serialize();
  }

  /** Returns what the scan saw, if {@code request} has exactly that scan's records. */
  static Optional<ScanSummary> findSummary(ConvertRequest request) {
    if (request.getScanToken().size() < Long.BYTES) {
      return Optional.empty();
    }
    ByteString summary = request.getScanToken().substring(Long.BYTES);
    ScanToken token = new ScanToken(summary, request.getShard(), request.getFormat());
    for (ConvertedRecord record : request.getRecordsList()) {
      token.addRecord(
          record.getLocator(),
          record.getExpectedRevision(),
          record.getExpectedVersion(),
          record.getExpectedResidualVersionsList());
    }
    return token.serialize().equals(request.getScanToken())
        ? Optional.of(Messages.parseMessage(ScanSummary.parser(), summary))
        : Optional.empty();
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
    return ByteString.copyFrom(Keys.encodeLong(checksum)).concat(summary);
  }
}
