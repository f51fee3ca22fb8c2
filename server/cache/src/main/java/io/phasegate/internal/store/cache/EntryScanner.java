package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.internal.store.driver.OverlayWriter;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the entries that need conversion, in copies of one chunk at a time. A range bound is a
 * two-byte segment index followed by an eight-byte address, and the locator of an entry is its key.
 * Thread-safe.
 */
final class EntryScanner {
  /** Bounds the time of a scan that finds few entries. */
  private static final int MAX_SCANNED_CHUNK_COUNT = 128;

  private static final int MAX_CONTRACTED_KEY_COUNT = 1024;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final int replicaIndex;
  private final Consumer<List<EntryKey>> contractedKeyListener;

  /**
   * {@code contractedKeyListener} replaces or removes cache-only entries of contracted versions.
   */
  EntryScanner(
      ReplicaMemory memory,
      ReplicaFence fence,
      int replicaIndex,
      Consumer<List<EntryKey>> contractedKeyListener) {
    this.contractedKeyListener = contractedKeyListener;
    this.memory = memory;
    this.fence = fence;
    this.replicaIndex = replicaIndex;
  }

  SplitRangeResponse splitRange(SplitRangeRequest request) {
    LocatorRange range = request.getRange();
    int firstSegment = ScanPosition.parseStart(range.getStart()).segmentIndex();
    int segmentCount =
        ScanPosition.parseEnd(range.getEnd(), memory.getSegments().size()).segmentIndex()
            - firstSegment;
    int rangeCount = Math.max(1, Math.min(segmentCount, request.getMaxRangeCount()));
    SplitRangeResponse.Builder response = SplitRangeResponse.newBuilder();
    ByteString start = range.getStart();
    for (int index = 1; index <= rangeCount; index++) {
      ByteString end =
          index == rangeCount
              ? range.getEnd()
              : new ScanPosition(firstSegment + segmentCount * index / rangeCount, 0).toBytes();
      response.addRanges(LocatorRange.newBuilder().setStart(start).setEnd(end));
      start = end;
    }
    return response.build();
  }

  /** Runs {@code yieldPoint} often, with no lock held. */
  ScanResponse scanRecords(ScanRequest request, Runnable yieldPoint) {
    List<EntryKey> contractedKeys = new ArrayList<>();
    ScanResponse response = scanRecords(request, contractedKeys, yieldPoint);
    if (!contractedKeys.isEmpty()) {
      contractedKeyListener.accept(contractedKeys);
    }
    return response;
  }

  /** Adds the keys of the cache-only entries of contracted versions to {@code contractedKeys}. */
  ScanResponse scanRecords(
      ScanRequest request, List<EntryKey> contractedKeys, Runnable yieldPoint) {
    ScanResponse.Builder response = ScanResponse.newBuilder();
    OverlayWriter records = new OverlayWriter();
    response
        .setNextStart(writeEntries(request, records, contractedKeys, yieldPoint))
        .addStoredGroupsBuilder()
        .setOverlay(records.toByteString());
    return request.getAcceptsStoredGroups()
        ? response.build()
        : response
            .addAllRecords(StoredGroups.listRecords(response.build()))
            .clearStoredGroups()
            .build();
  }

  /** Returns the start of the remaining range, which is empty at the end. */
  private ByteString writeEntries(
      ScanRequest request,
      OverlayWriter records,
      List<EntryKey> contractedKeys,
      Runnable yieldPoint) {
    FenceRules.checkEpoch(fence.getFence(), request.getHeader());
    Limits.checkSize(
        "maxBytes", Integer.toUnsignedLong(request.getMaxBytes()), Limits.MAX_BATCH_BYTES);
    ScanPosition position = ScanPosition.parseStart(request.getRange().getStart());
    ScanPosition end =
        ScanPosition.parseEnd(request.getRange().getEnd(), memory.getSegments().size());
    byte[] scratch = new byte[ChunkPool.MAX_CHUNK_BYTES];
    int remainingBytes = Math.max(1, request.getMaxBytes());
    for (int chunkCount = 0; position.isBefore(end); ) {
      if (chunkCount == MAX_SCANNED_CHUNK_COUNT) {
        return position.toBytes();
      }
      Segment segment = getSegment(position.segmentIndex());
      EntryLog.Chunk chunk;
      int formatId;
      synchronized (segment) {
        chunk = segment.copyChunk(request, position.address(), scratch);
        formatId = segment.findFormatId(request.getFormat());
      }
      if (chunk == null) {
        position = new ScanPosition(position.segmentIndex() + 1, 0);
        continue;
      }
      long nowNanos = memory.getElapsedNanos();
      List<Integer> liveVersions = getLiveVersions(request.getFormat());
      for (StoredEntry entry = chunk.findLiveEntry(0);
          entry != null;
          entry = entry.findNextLiveEntry()) {
        ScanPosition entryPosition = new ScanPosition(position.segmentIndex(), entry.getAddress());
        if (entryPosition.isBefore(position)
            || !entryPosition.isBefore(end)
            || entry.getFormatId() != formatId
            || entry.isTombstone()
            || !isSelected(request, entry)) {
          continue;
        }
        if (remainingBytes <= 0 || contractedKeys.size() == MAX_CONTRACTED_KEY_COUNT) {
          return entryPosition.toBytes();
        }
        if (entry.getField(Field.EXPIRY_NANOS) <= nowNanos
            || !liveVersions.contains(entry.getVersion())) {
          removeIfUnusable(
              segment, EntryKey.of(request.getFormat(), entry.copyKey()), nowNanos, contractedKeys);
        } else if (request.getReadableVersionsList().contains(entry.getVersion())) {
          remainingBytes -= entry.writeScannedRecord(records);
        }
      }
      chunkCount++;
      yieldPoint.run();
      position = new ScanPosition(position.segmentIndex(), chunk.getNextChunkAddress());
    }
    return ByteString.EMPTY;
  }

  /**
   * Permutes the segments differently on each replica. A conversion is offered to all replicas, so
   * concurrent scans of them must not return the same entries.
   */
  private Segment getSegment(int segmentIndex) {
    int permutedIndex =
        segmentIndex * (2 * replicaIndex + 1) + replicaIndex * memory.getSegments().size() / 3;
    return memory.getSegments().get(permutedIndex % memory.getSegments().size());
  }

  private static boolean isSelected(ScanRequest request, StoredEntry entry) {
    return entry.getVersion() != request.getTargetVersion()
        || (entry.hasFlag(Flag.HAS_RESIDUALS)
            && entry.getResiduals().get(0).getVersion() < request.getMinResidualVersion());
  }

  /**
   * Removes the entry if it has expired, or is table-backed and of a contracted version. A
   * cache-only one remains only if this replica was excluded from the contract.
   */
  private void removeIfUnusable(
      Segment segment, EntryKey key, long nowNanos, List<EntryKey> contractedKeys) {
    synchronized (segment) {
      StoredEntry entry = segment.findEntry(key, nowNanos);
      if (entry != null && !getLiveVersions(key.format()).contains(entry.getVersion())) {
        if (entry.hasFlag(Flag.TABLE_BACKED)) {
          segment.evictEntry(entry);
        } else if (!entry.isTombstone()) {
          contractedKeys.add(key);
        }
      }
    }
  }

  private List<Integer> getLiveVersions(String format) {
    return ContractedEntries.getLiveVersions(fence.getFence(), format);
  }
}
