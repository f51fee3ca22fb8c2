package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.RangeLease;
import io.phasegate.internal.spi.ScannedPages;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StagingTarget;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the conversions of frozen records to a shard's staged copy. Thread-safe. */
final class StagingWork implements LeaseWork {
  private static final int MAX_PAGE_BYTES = Limits.MAX_BATCH_BYTES / 4;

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
    return shard.scanRecords(start, end, maxBytes);
  }

  @Override
  public BatchConversion createConversion(ScanResponse scan) {
    return new BatchConversion(
        record -> format.convertForStaging(record.getEnvelope(), contractedState),
        shard.hasQuarantinedRecords()
            ? shard.listUnquarantinedRecords(ScannedPages.parsePages(scan)).iterator()
            : ScannedPages.iterateRecords(scan),
        new RecordPageWriter(scan.getSerializedSize() / 4 * 5));
  }

  /** Also writes a scan with no record, which marks its range as staged. */
  @Override
  public CompletableFuture<BatchResult> writeBatch(
      ScanResponse scan, BatchConversion.Result batch) {
    BatchResult failures = BatchResult.ofFailures(batch.failures());
    ByteString page = batch.page().getPage();
    boolean isComplete = batch.failures().isEmpty() && !shard.hasQuarantinedRecords();
    if (scan.getScanToken().isEmpty() || (page.isEmpty() && scan.getPagesCount() > 0)) {
      return CompletableFuture.completedFuture(failures);
    }
    if (isComplete && page.size() <= MAX_PAGE_BYTES) {
      return sendPage(scan, page).thenApply(failures::combineWith);
    }
    return writeSubset(
            ScannedPages.parsePages(scan),
            Messages.parseMessage(RecordPage.parser(), page).getRecordsList())
        .thenApply(failures::combineWith);
  }

  /**
   * Sends the scan's other records with no envelope. Halves {@code converted} if it is too large
   * for one request.
   */
  private CompletableFuture<BatchResult> writeSubset(
      ScanResponse scan, List<ScannedRecord> converted) {
    if (converted.size() > 1
        && converted.stream().mapToLong(ScannedRecord::getSerializedSize).sum() > MAX_PAGE_BYTES) {
      int middle = converted.size() / 2;
      return writeSubset(scan, converted.subList(0, middle))
          .thenCompose(
              first ->
                  writeSubset(scan, converted.subList(middle, converted.size()))
                      .thenApply(first::combineWith));
    }
    RecordPage.Builder page = RecordPage.newBuilder();
    int index = 0;
    for (ScannedRecord scanned : scan.getRecordsList()) {
      boolean isConverted =
          index < converted.size()
              && converted.get(index).getLocator().equals(scanned.getLocator());
      page.addRecords(
          isConverted ? converted.get(index++) : scanned.toBuilder().clearEnvelope().build());
    }
    return sendPage(scan, page.build().toByteString());
  }

  private CompletableFuture<BatchResult> sendPage(ScanResponse scan, ByteString page) {
    ConvertRequest request =
        ConvertRequest.newBuilder()
            .setScanToken(scan.getScanToken())
            .setStagingTarget(target)
            .setStagedRecords(page)
            .build();
    return shard.sendRequest(request).thenApply(response -> new BatchResult(response, List.of()));
  }
}
