package io.phasegate.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.ScannedPages;
import io.phasegate.core.store.StagingRules;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RangeLease;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StagingTarget;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the conversions of frozen records to a shard's staged copy. Thread-safe. */
final class StagingWork implements LeaseWork {
  private final ShardAccess shard;
  private final Format<?> format;
  private final StagingTarget target;
  private final FormatState contractedState;

  StagingWork(ShardAccess shard, Format<?> format, RangeLease lease, String build) {
    int version = StagingRules.getTargetVersion(lease.getStagingTarget());
    this.shard = shard;
    this.format = format;
    // The shard compares these with its own, so they must not be the lease's.
    this.target =
        StagingRules.findEquivalentTarget(
                lease.getStagingTarget(), format.getCapability().getVersionsList())
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.FAILED_PRECONDITION,
                        "this build lacks the staged converters to version=%d of format=%s"
                            .formatted(version, format.getName())))
            .toBuilder()
            .addAllBuilds(
                StagingRules.isBeforeSwitch(lease.getExpectedState()) ? List.of(build) : List.of())
            .build();
    this.contractedState =
        FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version).build();
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(
      ByteString start, ByteString end, int maxBytes) {
    return shard.scanRecords(start, end, maxBytes).thenApply(ScannedPages::parsePages);
  }

  @Override
  public BatchConversion createConversion(ScanResponse scan) {
    return new BatchConversion(
        record -> format.convertForStaging(record.getEnvelope(), contractedState),
        shard.listUnquarantinedRecords(scan));
  }

  /** Also writes a scan with no record, which marks its range as staged. */
  @Override
  public CompletableFuture<BatchResult> writeBatch(
      ScanResponse scan, BatchConversion.Result batch) {
    BatchResult failures = BatchResult.ofFailures(batch.failures());
    if (scan.getScanToken().isEmpty()
        || (batch.records().isEmpty() && scan.getRecordsCount() > 0)) {
      return CompletableFuture.completedFuture(failures);
    }
    return writeRecords(scan, batch.records()).thenApply(failures::combineWith);
  }

  /** Halves {@code records} if conversion has made them too large for one request. */
  private CompletableFuture<BatchResult> writeRecords(
      ScanResponse scan, List<ConvertedRecord> records) {
    if (records.stream().mapToLong(record -> record.getEnvelope().getSerializedSize()).sum()
        > Limits.MAX_BATCH_BYTES / 4) {
      int middle = records.size() / 2;
      return writeRecords(scan, records.subList(0, middle))
          .thenCompose(
              first ->
                  writeRecords(scan, records.subList(middle, records.size()))
                      .thenApply(first::combineWith));
    }
    RecordPage.Builder page = RecordPage.newBuilder();
    int index = 0;
    for (ScannedRecord scanned : scan.getRecordsList()) {
      ScannedRecord.Builder record =
          ScannedRecord.newBuilder()
              .setLocator(scanned.getLocator())
              .setRevision(scanned.getRevision());
      if (records.size() == scan.getRecordsCount()
          || (index < records.size()
              && records.get(index).getLocator().equals(scanned.getLocator()))) {
        record.setEnvelope(records.get(index++).getEnvelope());
      }
      page.addRecords(record.build());
    }
    ConvertRequest request =
        ConvertRequest.newBuilder()
            .setScanToken(scan.getScanToken())
            .setStagingTarget(target)
            .setStagedRecords(page.build().toByteString())
            .build();
    return shard.sendRequest(request).thenApply(response -> new BatchResult(response, List.of()));
  }
}
