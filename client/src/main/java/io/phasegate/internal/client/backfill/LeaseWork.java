package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.LeaseTerms;
import io.phasegate.protocol.ScanResponse;
import java.util.concurrent.CompletableFuture;

/** What a lease does with each batch of its range. Implementations are thread-safe. */
interface LeaseWork {
  CompletableFuture<ScanResponse> scanRecords(ByteString start, ByteString end, int maxBytes);

  /** Like {@link #scanRecords}, but the response may hold its records in a packed form. */
  default CompletableFuture<ScanResponse> scanUncountedRecords(
      ByteString start, ByteString end, int maxBytes) {
    return scanRecords(start, end, maxBytes);
  }

  /** Returns the size to which the batches of {@link #scanUncountedRecords} may grow. */
  default int getMaxBatchBytes(LeaseTerms terms) {
    return terms.getBatchBytes();
  }

  /** Returns whether {@link #writeBatch} may get the records of one scan in several parts. */
  default boolean acceptsPartialResults() {
    return true;
  }

  /** Returns whether the locator of a record can be compared with the end of a range. */
  default boolean hasOrderedLocators() {
    return false;
  }

  BatchConversion createConversion(ScanResponse scan);

  CompletableFuture<BatchResult> writeBatch(ScanResponse scan, BatchConversion.Result batch);
}
