package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.ScanResponse;
import java.util.concurrent.CompletableFuture;

/** What a lease does with each batch of its range. Implementations are thread-safe. */
interface LeaseWork {
  CompletableFuture<ScanResponse> scanRecords(ByteString start, ByteString end, int maxBytes);

  BatchConversion createConversion(ScanResponse scan);

  CompletableFuture<BatchResult> writeBatch(ScanResponse scan, BatchConversion.Result batch);
}
