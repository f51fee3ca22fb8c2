package io.phasegate.internal.client.backfill;

import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.ConvertResponse;
import java.util.List;
import java.util.stream.Stream;

/** The store's response to the write of a batch, and the batch's records to quarantine. */
record BatchResult(ConvertResponse response, List<QuarantinedRecord> failures) {
  static BatchResult ofCount(int recordCount) {
    return new BatchResult(
        ConvertResponse.newBuilder().setConvertedCount(recordCount).build(), List.of());
  }

  static BatchResult ofFailures(List<QuarantinedRecord> failures) {
    return new BatchResult(ConvertResponse.getDefaultInstance(), failures);
  }

  BatchResult combineWith(BatchResult later) {
    return new BatchResult(
        later.response.toBuilder()
            .setConvertedCount(response.getConvertedCount() + later.response.getConvertedCount())
            .build(),
        Stream.concat(failures.stream(), later.failures.stream()).toList());
  }
}
