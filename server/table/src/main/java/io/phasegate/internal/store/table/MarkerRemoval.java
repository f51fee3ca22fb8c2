package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.internal.spi.SettledRangeBuilder;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import io.phasegate.protocol.StoredMarker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request that records messages as settled. A sequence is recorded together with the removal of
 * its markers, so only unrecorded sequences are scanned, and no scan passes old tombstones.
 */
final class MarkerRemoval {
  /** Bounds the time for which one request occupies the shard's loop. */
  private static final int MAX_WRITE_COUNT = 512;

  private record MarkerEntry(ByteString key, String resultFormat) {}

  private final ShardTransaction transaction;
  private int writeCount;
  private int removedCount;

  /** The range that the current watermark has stored last, which no cursor shows yet. */
  private @Nullable SettledRange lastStoredRange;

  /** False for the ranges of earlier releases, whose log entries must keep their effect. */
  private boolean tracksStoredRange;

  private MarkerRemoval(ShardTransaction transaction) {
    this.transaction = transaction;
  }

  static AdvanceWatermarksResponse advanceWatermarks(
      ShardTransaction transaction, AdvanceWatermarksRequest request) {
    MarkerRemoval removal = new MarkerRemoval(transaction);
    request.getWatermarksList().forEach(removal::applyWatermark);
    return AdvanceWatermarksResponse.newBuilder()
        .setRemovedMarkerCount(removal.removedCount)
        .setTruncated(removal.isTruncated())
        .build();
  }

  private boolean isTruncated() {
    return writeCount >= MAX_WRITE_COUNT;
  }

  private void applyWatermark(InboxWatermark watermark) {
    SettledMessages settled = new SettledMessages(transaction, watermark.getSource());
    tracksStoredRange = false;
    lastStoredRange = null;
    List<SettledRange> legacyRanges = settled.listLegacyRanges();
    legacyRanges.forEach(range -> applyRange(settled, range.getStart(), range.getEnd(), null));
    if (!legacyRanges.isEmpty() && !isTruncated()) {
      settled.deleteLegacyRanges();
    }
    tracksStoredRange = watermark.getReadingEnd() != 0;
    RetainedMessages retained = new RetainedMessages(transaction, watermark.getSource());
    SettledRange window = retained.openWindow(watermark.getReadingEnd());
    for (SettledRange range : InboxWatermarks.listRanges(watermark)) {
      long start = range.getStart();
      long end = range.getEnd();
      applyRange(settled, start, Math.min(end, window.getStart()), null);
      applyRange(
          settled, Math.max(start, window.getStart()), Math.min(end, window.getEnd()), retained);
      applyRange(settled, Math.max(start, window.getEnd()), end, null);
    }
  }

  /** Removes the markers of the range, or adds it to {@code retained} unless that is null. */
  private void applyRange(
      SettledMessages settled, long start, long maxEnd, @Nullable RetainedMessages retained) {
    if (isTruncated() || start >= maxEnd) {
      return;
    }
    List<SettledRange> touching = listTouchingRanges(settled, start, maxEnd);
    SettledRangeBuilder gapBuilder = new SettledRangeBuilder(start);
    touching.forEach(stored -> gapBuilder.excludeRange(stored.getStart(), stored.getEnd()));
    long end =
        touching.size() < MAX_WRITE_COUNT ? maxEnd : touching.get(MAX_WRITE_COUNT - 1).getEnd();
    List<SettledRange> gaps = gapBuilder.build(end);
    if (gaps.isEmpty()) {
      return;
    }
    if (retained == null) {
      end = removeMarkers(settled.source(), gaps, end);
    } else {
      gaps.forEach(retained::addRange);
      retained.advanceWindow(Math.min(end, maxEnd));
      writeCount += gaps.size();
    }
    long maxStart = end;
    List<SettledRange> merged =
        touching.stream().filter(stored -> stored.getStart() <= maxStart).toList();
    SettledRange union = settled.addRange(start, end, merged);
    lastStoredRange = tracksStoredRange ? union : null;
    writeCount += 1 + merged.size();
  }

  private List<SettledRange> listTouchingRanges(SettledMessages settled, long start, long end) {
    if (lastStoredRange == null || lastStoredRange.getEnd() < start) {
      return settled.listTouchingRanges(start, end, MAX_WRITE_COUNT);
    }
    List<SettledRange> ranges = new ArrayList<>(List.of(lastStoredRange));
    ranges.addAll(
        settled.listTouchingRanges(lastStoredRange.getEnd() + 1, end, MAX_WRITE_COUNT - 1));
    return ranges;
  }

  /** Returns the sequence below which {@code gaps} have no marker left, at most {@code end}. */
  private long removeMarkers(String source, List<SettledRange> gaps, long end) {
    for (SettledRange gap : gaps) {
      long removedBelow = removeMarkers(source, gap);
      if (removedBelow < gap.getEnd()) {
        return removedBelow;
      }
    }
    return end;
  }

  /** Returns the sequence below which {@code range} has no marker left. */
  private long removeMarkers(String source, SettledRange range) {
    List<MarkerEntry> markers = new ArrayList<>();
    long removedBelow = range.getEnd();
    try (Cursor cursor =
        transaction.openCursor(
            TableKeys.createMarkerPrefix(source, range.getStart()),
            TableKeys.createMarkerPrefix(source, range.getEnd()))) {
      long previousSequence = -1;
      while (cursor.advance()) {
        byte[] key = cursor.getKey();
        long sequence = TableKeys.parseMarkerKey(key).getSequence();
        if (isTruncated() && sequence != previousSequence) {
          removedBelow = sequence;
          break;
        }
        previousSequence = sequence;
        writeCount++;
        markers.add(
            new MarkerEntry(
                ByteString.copyFrom(key),
                Messages.parseMessage(StoredMarker.parser(), cursor.getValue())
                    .getMarker()
                    .getResultFormat()));
      }
    }
    for (MarkerEntry marker : markers) {
      transaction.getRecords().deleteIfPresent(marker.resultFormat(), marker.key());
      transaction.delete(marker.key().toByteArray());
    }
    if (!markers.isEmpty()) {
      Inbox.getMarkerCounts(transaction).addToCount(source, -markers.size());
      removedCount += markers.size();
    }
    return removedBelow;
  }
}
