package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.protocol.RangeLease;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.RowWrite;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Applies a named job to the rows of one shard. Each row commits on condition of its revision, with
 * an inbox marker, so a repeated lease changes no row twice. A record's locator is its key here.
 */
record RowJobWork(
    WorkerContext context,
    TableStore table,
    RowCommitter committer,
    RowJob<?> job,
    RangeLease lease)
    implements LeaseWork {
  /** Each row is a commit of its own, so this bounds the commits in flight. */
  private static final int MAX_PAGE_BYTES = 4096;

  @Override
  public CompletableFuture<ScanResponse> scanRecords(
      ByteString start, ByteString end, int maxBytes) {
    return context
        .runner()
        .run(
            attempt ->
                table.listRows(
                    ListRowsRequest.newBuilder()
                        .setHeader(attempt.header())
                        .setShard(lease.getShard())
                        .setFormat(lease.getFormat())
                        .addAllReadableVersions(job.format().getVersions())
                        .setPageToken(start)
                        .setMaxBytes(Math.min(maxBytes, MAX_PAGE_BYTES))
                        .build()))
        .thenApply(
            page ->
                ScanResponse.newBuilder()
                    .setNextStart(page.getNextPageToken())
                    .addAllRecords(
                        page.getRowsList().stream()
                            .map(
                                row ->
                                    createRecord(
                                        row.getKey(), row.getRevision(), row.getEnvelope()))
                            .toList())
                    .build());
  }

  @Override
  public BatchConversion createConversion(ScanResponse scan) {
    return new BatchConversion(
        record ->
            job.applyToRow(
                record.getLocator().toStringUtf8(), record.getEnvelope(), lease.getExpectedState()),
        scan.getRecordsList());
  }

  @Override
  public CompletableFuture<BatchResult> writeBatch(
      ScanResponse scan, BatchConversion.Result batch) {
    return Futures.collectResults(
            Stream.concat(
                    batch.records().stream().map(this::writeRow),
                    batch.failures().stream().map(this::confirmFailure))
                .toList())
        .thenApply(
            results -> results.stream().reduce(BatchResult.ofCount(0), BatchResult::combineWith));
  }

  private CompletableFuture<BatchResult> writeRow(ConvertedRecord row) {
    String key = row.getLocator().toStringUtf8();
    return committer
        .commitEncodedRow(
            createRequest(createWrite(key, row.getExpectedRevision()).setPut(row.getEnvelope())),
            lease.getExpectedState())
        .thenCompose(
            response ->
                response.getOutcome() == CommitResponse.Outcome.CONFLICT
                    ? repeatRow(key)
                    : CompletableFuture.completedFuture(BatchResult.ofCount(1)))
        .exceptionallyCompose(
            error -> {
              PhasegateException failure = PhasegateException.from(error);
              if (failure.getCode() != ErrorCode.INVALID_ARGUMENT
                  && failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
              }
              return confirmFailure(BatchConversion.describeRefusal(row, failure));
            });
  }

  /** Applies the function to the value that a concurrent write has stored. */
  private CompletableFuture<BatchResult> repeatRow(String key) {
    return context
        .runner()
        .run(
            attempt ->
                table.getRow(
                    GetRowRequest.newBuilder()
                        .setHeader(attempt.header())
                        .setFormat(lease.getFormat())
                        .setKey(key)
                        .addAllReadableVersions(job.format().getVersions())
                        .build()))
        .thenComposeAsync(
            row ->
                context
                    .converters()
                    .convertBatch(
                        createConversion(
                            ScanResponse.newBuilder()
                                .addAllRecords(
                                    row.hasEnvelope()
                                        ? List.of(
                                            createRecord(key, row.getRevision(), row.getEnvelope()))
                                        : List.of())
                                .build())),
            context.executor())
        .thenCompose(batch -> writeBatch(ScanResponse.getDefaultInstance(), batch));
  }

  /**
   * Ignores a failure on a row that is already done. A commit that cannot succeed reads the marker.
   */
  private CompletableFuture<BatchResult> confirmFailure(QuarantinedRecord failure) {
    String key = failure.getLocator().toStringUtf8();
    return committer
        .commitEncodedRow(createRequest(createWrite(key, Long.MAX_VALUE)), lease.getExpectedState())
        .thenApply(
            response ->
                response.getOutcome() == CommitResponse.Outcome.CONFLICT
                    ? BatchResult.ofFailures(
                        List.of(
                            failure.toBuilder()
                                .setReason("key=" + key + ": " + failure.getReason())
                                .build()))
                    : BatchResult.ofCount(1));
  }

  private RowWrite.Builder createWrite(String key, long expectedRevision) {
    return RowWrite.newBuilder()
        .setFormat(lease.getFormat())
        .setKey(key)
        .setExpectedRevision(expectedRevision);
  }

  private CommitRequest createRequest(RowWrite.Builder write) {
    return CommitRequest.newBuilder()
        .setShard(lease.getShard())
        .addWrites(write)
        .setMarker(
            InboxMarker.newBuilder()
                .setId(RecordPasses.createMarkerId(lease.getPass(), write.getKey())))
        .build();
  }

  private static ScannedRecord createRecord(String key, long revision, Envelope envelope) {
    return ScannedRecord.newBuilder()
        .setLocator(ByteString.copyFromUtf8(key))
        .setRevision(revision)
        .setEnvelope(envelope)
        .build();
  }
}
