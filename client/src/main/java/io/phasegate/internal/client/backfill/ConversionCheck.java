package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ScanResponse;
import java.util.concurrent.CompletableFuture;

/** Converts records to the build's newest version in memory, and reports those that fail. */
record ConversionCheck(ShardAccess shard, Format<?> format, FormatState state)
    implements LeaseWork {
  /**
   * Returns {@code stored} as the backfill would convert it after a switch to the newest version.
   */
  static Envelope convertToNewestVersion(Format<?> format, FormatState state, Envelope stored) {
    return format.convert(
        stored, state.toBuilder().setWriteVersion(format.getNewestVersion()).build());
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(
      ByteString start, ByteString end, int maxBytes) {
    return shard.scanRecords(start, end, maxBytes);
  }

  @Override
  public BatchConversion createConversion(ScanResponse scan) {
    return new BatchConversion(
        record -> convertToNewestVersion(format, state, record.getEnvelope()),
        scan.getRecordsList());
  }

  @Override
  public CompletableFuture<BatchResult> writeBatch(
      ScanResponse scan, BatchConversion.Result batch) {
    return CompletableFuture.completedFuture(
        BatchResult.ofCount(batch.records().size())
            .combineWith(BatchResult.ofFailures(batch.failures())));
  }
}
