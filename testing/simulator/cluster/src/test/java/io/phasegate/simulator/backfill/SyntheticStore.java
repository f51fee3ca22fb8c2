package io.phasegate.simulator.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.Simulation;
import io.phasegate.simulator.StubStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A store of identical records that keeps one bit for each, and takes a fixed time to write a
 * batch.
 */
final class SyntheticStore extends StubStore {
  static final int BATCH_RECORD_COUNT = 10;
  static final Duration WRITE_TIME = Duration.ofMillis(10);

  private final Simulation simulation;
  private final List<BitSet> oldRecords = new ArrayList<>();
  private final int shardRecordCount;
  private Envelope sourceRecord = Carts.encodeOldCart("old");
  private long fenceEpoch;
  private int scanCount;
  private boolean dropsNextScan;
  private int conflictingBatchCount;

  /** The first {@code oldRecordCount} of each shard's {@code shardRecordCount} records are old. */
  SyntheticStore(Simulation simulation, int shardCount, int shardRecordCount, int oldRecordCount) {
    this.simulation = simulation;
    this.shardRecordCount = shardRecordCount;
    for (int shard = 0; shard < shardCount; shard++) {
      oldRecords.add(new BitSet());
      oldRecords.get(shard).set(0, oldRecordCount);
    }
  }

  /** Makes the next {@code batchCount} batches convert nothing. */
  void setConflictingBatchCount(int batchCount) {
    conflictingBatchCount = batchCount;
  }

  /** Sets the contents of the records that remain to be converted. */
  void setSourceRecord(Envelope record) {
    sourceRecord = record;
  }

  void dropNextScan() {
    dropsNextScan = true;
  }

  int getScanCount() {
    return scanCount;
  }

  @Override
  public int getShardCount() {
    return oldRecords.size();
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    fenceEpoch = request.getState().getEpoch();
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return CompletableFuture.completedFuture(
        VersionCounts.newBuilder()
            .setFenceEpoch(fenceEpoch)
            .putRecordCounts(
                sourceRecord.getVersion(), oldRecords.get(request.getShard()).cardinality())
            .build());
  }

  @Override
  public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    int start = decodeLocator(request.getRange().getStart(), 0);
    int length = decodeLocator(request.getRange().getEnd(), shardRecordCount) - start;
    int rangeCount = Math.max(1, Math.min(request.getMaxRangeCount(), length));
    SplitRangeResponse.Builder response = SplitRangeResponse.newBuilder();
    for (int index = 0; index < rangeCount; index++) {
      response
          .addRangesBuilder()
          .setStart(encodeLocator(start + length * index / rangeCount))
          .setEnd(encodeLocator(start + length * (index + 1) / rangeCount));
    }
    return CompletableFuture.completedFuture(response.build());
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    if (dropsNextScan) {
      dropsNextScan = false;
      return new CompletableFuture<>();
    }
    scanCount++;
    int start = decodeLocator(request.getRange().getStart(), 0);
    int end = decodeLocator(request.getRange().getEnd(), shardRecordCount);
    ScanResponse.Builder response = ScanResponse.newBuilder();
    IntStream.range(start, Math.min(end, start + BATCH_RECORD_COUNT))
        .filter(oldRecords.get(request.getShard())::get)
        .forEach(
            index ->
                response
                    .addRecordsBuilder()
                    .setLocator(encodeLocator(index))
                    .setEnvelope(sourceRecord));
    if (start + BATCH_RECORD_COUNT < end) {
      response.setNextStart(encodeLocator(start + BATCH_RECORD_COUNT));
    }
    return CompletableFuture.completedFuture(response.build());
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    if (conflictingBatchCount > 0) {
      conflictingBatchCount--;
      return CompletableFuture.completedFuture(ConvertResponse.getDefaultInstance());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          BitSet shard = oldRecords.get(request.getShard());
          int initialCount = shard.cardinality();
          request
              .getRecordsList()
              .forEach(record -> shard.clear(decodeLocator(record.getLocator(), 0)));
          return ConvertResponse.newBuilder()
              .setConvertedCount(initialCount - shard.cardinality())
              .build();
        },
        task -> simulation.schedule(WRITE_TIME, task));
  }

  private static ByteString encodeLocator(int index) {
    return ByteString.copyFromUtf8(HexFormat.of().toHexDigits(index));
  }

  private static int decodeLocator(ByteString locator, int unboundedIndex) {
    return locator.isEmpty() ? unboundedIndex : HexFormat.fromHexDigits(locator.toStringUtf8());
  }
}
