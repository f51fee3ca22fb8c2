package io.phasegate.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that need conversion. A range bound is a two-byte segment index followed by a
 * key, and the locator of an entry is its key. Confined to the replica's background loop.
 */
final class EntryScanner {
  private static final int MAX_SUSPENDED_SCAN_COUNT = 256;

  /** Bounds the time of a scan that finds few entries. */
  private static final int MAX_VISITED_ENTRY_COUNT = 200_000;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;

  /** The remaining keys of a segment, by the request that will continue with them. */
  private final Map<ScanRequest, List<String>> suspendedScans = new LinkedHashMap<>();

  EntryScanner(ReplicaMemory memory, ReplicaFence fence) {
    this.memory = memory;
    this.fence = fence;
  }

  static SplitRangeResponse splitRange(SplitRangeRequest request) {
    LocatorRange range = request.getRange();
    int firstSegment = Position.parseStart(range).segmentIndex();
    int segmentCount = Position.parseEnd(range).segmentIndex() - firstSegment;
    int rangeCount = Math.max(1, Math.min(segmentCount, request.getMaxRangeCount()));
    SplitRangeResponse.Builder response = SplitRangeResponse.newBuilder();
    ByteString start = range.getStart();
    for (int index = 1; index <= rangeCount; index++) {
      ByteString end =
          index == rangeCount
              ? range.getEnd()
              : new Position(firstSegment + segmentCount * index / rangeCount, "").toBytes();
      response.addRanges(LocatorRange.newBuilder().setStart(start).setEnd(end));
      start = end;
    }
    return response.build();
  }

  ScanResponse scanRecords(ScanRequest request) {
    FenceRules.checkEpoch(fence.getFence(), request.getHeader());
    Limits.checkSize(
        "maxBytes", Integer.toUnsignedLong(request.getMaxBytes()), Limits.MAX_BATCH_BYTES);
    Position position = Position.parseStart(request.getRange());
    Position end = Position.parseEnd(request.getRange());
    ScanResponse.Builder response = ScanResponse.newBuilder();
    List<String> keys = suspendedScans.remove(describeScan(request, request.getRange().getStart()));
    int responseBytes = 0;
    int visitedEntryCount = 0;
    while (position.isBefore(end)) {
      if (visitedEntryCount >= MAX_VISITED_ENTRY_COUNT) {
        return response.setNextStart(position.toBytes()).build();
      }
      Segment segment = memory.getSegments().get(position.segmentIndex());
      if (keys == null) {
        keys = new ArrayList<>();
        visitedEntryCount += collectKeys(request, segment, keys);
        Position start = position;
        keys.removeIf(
            key ->
                key.compareTo(start.key()) < 0
                    || !new Position(start.segmentIndex(), key).isBefore(end));
        Collections.sort(keys);
      }
      for (int index = 0; index < keys.size(); index++) {
        if (responseBytes >= Math.max(1, request.getMaxBytes())) {
          response.setNextStart(new Position(position.segmentIndex(), keys.get(index)).toBytes());
          suspendScan(
              describeScan(request, response.getNextStart()), keys.subList(index, keys.size()));
          return response.build();
        }
        ScannedRecord scanned =
            readRecord(
                request,
                segment,
                EntryKey.of(request.getFormat(), ByteString.copyFromUtf8(keys.get(index))));
        if (scanned != null) {
          response.addRecords(scanned);
          responseBytes += scanned.getSerializedSize();
        }
      }
      keys = null;
      position = new Position(position.segmentIndex() + 1, "");
    }
    return response.build();
  }

  /**
   * Adds the keys of the entries that the request selects, and returns the segment's entry count.
   */
  private static int collectKeys(ScanRequest request, Segment segment, List<String> keys) {
    synchronized (segment) {
      return segment.visitEntries(
          request.getFormat(),
          entry -> {
            if (isSelected(request, entry)) {
              keys.add(entry.getKey().toStringUtf8());
            }
          });
    }
  }

  private static boolean isSelected(ScanRequest request, StoredEntry entry) {
    return entry.getVersion() != request.getTargetVersion()
        || (!entry.getResiduals().isEmpty()
            && entry.getResiduals().get(0).getVersion() < request.getMinResidualVersion());
  }

  private @Nullable ScannedRecord readRecord(ScanRequest request, Segment segment, EntryKey key) {
    synchronized (segment) {
      StoredEntry entry = segment.findEntry(key, memory.getElapsedNanos());
      if (entry == null || !isSelected(request, entry)) {
        return null;
      }
      if (!fence
          .getFence()
          .getFormatsOrDefault(key.format(), FormatState.getDefaultInstance())
          .getLiveVersionsList()
          .contains(entry.getVersion())) {
        // The entry is table-backed, or this replica was excluded while its version was contracted.
        segment.evictEntry(entry);
        return null;
      }
      return request.getReadableVersionsList().contains(entry.getVersion())
          ? entry.toScannedRecord()
          : null;
    }
  }

  private static ScanRequest describeScan(ScanRequest request, ByteString start) {
    return request.toBuilder()
        .clearMaxBytes()
        .setRange(request.getRange().toBuilder().setStart(start))
        .build();
  }

  private void suspendScan(ScanRequest continuation, List<String> remainingKeys) {
    suspendedScans.put(continuation, remainingKeys);
    if (suspendedScans.size() > MAX_SUSPENDED_SCAN_COUNT) {
      suspendedScans.remove(suspendedScans.keySet().iterator().next());
    }
  }

  private record Position(int segmentIndex, String key) {
    static Position parseStart(LocatorRange range) {
      return range.getStart().isEmpty() ? new Position(0, "") : parse(range.getStart());
    }

    static Position parseEnd(LocatorRange range) {
      return range.getEnd().isEmpty()
          ? new Position(ReplicaMemory.SEGMENT_COUNT, "")
          : parse(range.getEnd());
    }

    private static Position parse(ByteString bound) {
      int segmentIndex = bound.size() < Short.BYTES ? -1 : bound.asReadOnlyByteBuffer().getShort();
      if (segmentIndex < 0 || segmentIndex >= ReplicaMemory.SEGMENT_COUNT) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "range has a bound with the invalid segmentIndex=" + segmentIndex);
      }
      return new Position(segmentIndex, bound.substring(Short.BYTES).toStringUtf8());
    }

    boolean isBefore(Position other) {
      return segmentIndex != other.segmentIndex
          ? segmentIndex < other.segmentIndex
          : key.compareTo(other.key) < 0;
    }

    ByteString toBytes() {
      return ByteString.copyFrom(new byte[] {(byte) (segmentIndex >> 8), (byte) segmentIndex})
          .concat(ByteString.copyFromUtf8(key));
    }
  }
}
