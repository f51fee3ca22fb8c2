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
    List<SettledRange> legacyRanges = settled.listLegacyRanges();
    legacyRanges.forEach(range -> applyRange(settled, range));
    if (!legacyRanges.isEmpty() && !isTruncated()) {
      settled.deleteLegacyRanges();
    }
    InboxWatermarks.listRanges(watermark).forEach(range -> applyRange(settled, range));
  }

  private void applyRange(SettledMessages settled, SettledRange range) {
    if (isTruncated()) {
      return;
    }
    List<SettledRange> touching =
        settled.listTouchingRanges(range.getStart(), range.getEnd(), MAX_WRITE_COUNT);
    SettledRangeBuilder gapBuilder = new SettledRangeBuilder(range.getStart());
    touching.forEach(stored -> gapBuilder.excludeRange(stored.getStart(), stored.getEnd()));
    long end =
        touching.size() < MAX_WRITE_COUNT
            ? range.getEnd()
            : touching.get(MAX_WRITE_COUNT - 1).getEnd();
    List<SettledRange> gaps = gapBuilder.build(end);
    if (gaps.isEmpty()) {
      return;
    }
    for (SettledRange gap : gaps) {
      long removedBelow = removeMarkers(settled.source(), gap);
      if (removedBelow < gap.getEnd()) {
        end = removedBelow;
        break;
      }
    }
    long maxStart = end;
    List<SettledRange> merged =
        touching.stream().filter(stored -> stored.getStart() <= maxStart).toList();
    settled.addRange(range.getStart(), end, merged);
    writeCount += 1 + merged.size();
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
