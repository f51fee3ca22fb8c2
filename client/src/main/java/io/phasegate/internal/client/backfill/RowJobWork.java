package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.table.OlderForms;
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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Applies a named job to the rows of one shard. Each row commits on condition of its revision, with
 * an inbox marker, so a repeated lease changes no row twice. The marker is also read between the
 * row and the call, so the function never gets its own result. A record's locator is its key here,
 * and the record of a row that is done has no envelope.
 */
record RowJobWork(
    WorkerContext context,
    TableStore table,
    RowCommitter committer,
    RowJob<?> job,
    RangeLease lease,
    JobPageSize pageSize)
    implements LeaseWork {
  /** A row that is still rewritten during each call of the function is then quarantined. */
  private static final Duration CONFLICT_TIMEOUT = Duration.ofSeconds(10);

  /** Each reservation delays the row's other writers. */
  private static final int MAX_RESERVATION_COUNT = 3;

  /** The conflicts of one row so far, and the time of its first commit. */
  private record Conflicts(int count, long startNanos) {}

  @Override
  public CompletableFuture<ScanResponse> scanRecords(
      ByteString start, ByteString end, int maxBytes) {
    int pageBytes = Math.min(maxBytes, pageSize.getScanBytes());
    return listRows(start, pageBytes)
        .thenCompose(
            page ->
                Futures.collectResults(
                        page.getRecordsList().stream().map(this::clearEnvelopeIfDone).toList())
                    .thenApply(rows -> page.toBuilder().clearRecords().addAllRecords(rows).build()))
        .thenCompose(
            page -> {
              int pendingCount = listPendingRows(page.getRecordsList()).size();
              pageSize.recordPage(pendingCount == 0 && page.getRecordsCount() > 0);
              return pendingCount > 1 && pageBytes > pageSize.getMaxBytes()
                  ? scanRecords(start, end, maxBytes)
                  : CompletableFuture.completedFuture(page);
            });
  }

  private static List<ScannedRecord> listPendingRows(List<ScannedRecord> rows) {
    return rows.stream().filter(ScannedRecord::hasEnvelope).toList();
  }

  private CompletableFuture<ScannedRecord> clearEnvelopeIfDone(ScannedRecord row) {
    return isDone(row.getLocator().toStringUtf8())
        .thenApply(isDone -> isDone ? row.toBuilder().clearEnvelope().build() : row);
  }

  /** A commit that cannot succeed reads the marker. */
  private CompletableFuture<Boolean> isDone(String key) {
    return committer
        .commitEncodedRow(createRequest(createWrite(key, Long.MAX_VALUE)), lease.getExpectedState())
        .thenApply(response -> response.getOutcome() != CommitResponse.Outcome.CONFLICT);
  }

  private CompletableFuture<ScanResponse> listRows(ByteString start, int maxBytes) {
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
                        .setMaxBytes(maxBytes)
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

  /** {@link JobPageSize} keeps the batches of a slow function short. */
  @Override
  public boolean acceptsPartialResults() {
    return false;
  }

  @Override
  public BatchConversion createConversion(ScanResponse scan) {
    return new BatchConversion(this::applyFunction, listPendingRows(scan.getRecordsList()));
  }

  private Envelope applyFunction(ScannedRecord record) {
    long startNanos = context.getNowNanos();
    try {
      return job.applyToRow(
          record.getLocator().toStringUtf8(), record.getEnvelope(), lease.getExpectedState());
    } finally {
      pageSize.recordCall(record.getSerializedSize(), context.getNowNanos() - startNanos);
    }
  }

  @Override
  public CompletableFuture<BatchResult> writeBatch(
      ScanResponse scan, BatchConversion.Result batch) {
    int doneCount = scan.getRecordsCount() - listPendingRows(scan.getRecordsList()).size();
    return writeRows(batch, new Conflicts(0, context.getNowNanos()))
        .thenApply(BatchResult.ofCount(doneCount)::combineWith);
  }

  private CompletableFuture<BatchResult> writeRows(
      BatchConversion.Result batch, Conflicts conflicts) {
    return Futures.collectResults(
            Stream.concat(
                    batch.records().stream().map(row -> writeRow(row, conflicts)),
                    batch.failures().stream().map(this::confirmFailure))
                .toList())
        .thenApply(
            results -> results.stream().reduce(BatchResult.ofCount(0), BatchResult::combineWith));
  }

  private CompletableFuture<BatchResult> writeRow(ConvertedRecord row, Conflicts conflicts) {
    return CompletableFuture.completedFuture(row)
        .thenCompose(this::commitRow)
        .handle(
            (response, error) -> {
              if (error != null) {
                return handleRefusal(row, PhasegateException.from(error));
              }
              return response.getOutcome() == CommitResponse.Outcome.CONFLICT
                  ? repeatRow(row, conflicts)
                  : CompletableFuture.completedFuture(BatchResult.ofCount(1));
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<CommitResponse> commitRow(ConvertedRecord row) {
    RowWrite.Builder write =
        createWrite(row.getLocator().toStringUtf8(), row.getExpectedRevision())
            .setPut(row.getEnvelope());
    if (table.needsOlderForms(lease.getFormat())) {
      write.addAllOlderForms(
          OlderForms.createForms(job.format(), lease.getExpectedState(), row.getEnvelope()));
    }
    return committer.commitEncodedRow(createRequest(write), lease.getExpectedState());
  }

  /** A refusal that does not depend on the row also fails the confirmation, and so the lease. */
  private CompletableFuture<BatchResult> handleRefusal(
      ConvertedRecord row, PhasegateException failure) {
    return switch (failure.getCode()) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, CONVERSION_FAILED, FAILED_PRECONDITION ->
          confirmFailure(BatchConversion.describeRefusal(row, failure));
      default -> CompletableFuture.failedFuture(failure);
    };
  }

  /** Applies the function to the value that a concurrent write has stored. */
  private CompletableFuture<BatchResult> repeatRow(ConvertedRecord row, Conflicts earlier) {
    Conflicts conflicts = new Conflicts(earlier.count() + 1, earlier.startNanos());
    if (conflicts.count() > MAX_RESERVATION_COUNT
        && context.getNowNanos() - conflicts.startNanos() > CONFLICT_TIMEOUT.toNanos()) {
      return confirmFailure(
          BatchConversion.describeRefusal(
              row,
              new PhasegateException(
                  ErrorCode.CONFLICT,
                  "the row was rewritten during each of callCount=%d calls of the function"
                      .formatted(conflicts.count()))));
    }
    String key = row.getLocator().toStringUtf8();
    boolean reserves = conflicts.count() <= MAX_RESERVATION_COUNT;
    return CompletableFuture.completedFuture(key)
        .thenComposeAsync(
            unused -> context.converters().readAndConvertBatch(() -> readRow(key, reserves)),
            context.executor())
        .thenCompose(batch -> writeRows(batch, conflicts));
  }

  private CompletableFuture<BatchConversion> readRow(String key, boolean reserves) {
    return context
        .runner()
        .run(
            attempt -> {
              GetRowRequest.Builder request =
                  GetRowRequest.newBuilder()
                      .setHeader(attempt.header())
                      .setFormat(lease.getFormat())
                      .setKey(key)
                      .addAllReadableVersions(job.format().getVersions());
              return reserves
                  ? table.reserveRow(request.setLongReservation(true).build())
                  : table.getRow(request.build());
            })
        .thenCompose(
            row ->
                row.hasEnvelope()
                    ? clearEnvelopeIfDone(createRecord(key, row.getRevision(), row.getEnvelope()))
                    : CompletableFuture.completedFuture(ScannedRecord.getDefaultInstance()))
        .thenApply(row -> new BatchConversion(this::applyFunction, listPendingRows(List.of(row))));
  }

  /** Ignores a failure on a row that is already done. */
  private CompletableFuture<BatchResult> confirmFailure(QuarantinedRecord failure) {
    String key = failure.getLocator().toStringUtf8();
    return isDone(key)
        .thenApply(
            isDone ->
                !isDone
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
