package io.phasegate.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.GetMarkerResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.StoredMarker;
import io.phasegate.store.replicated.Keys;
import io.phasegate.store.replicated.ShardTransaction;
import io.phasegate.store.replicated.storage.Cursor;
import java.util.ArrayList;
import java.util.List;

/** The markers of handled message steps, and the watermarks behind which they are removed. */
final class Inbox {
  /** Bounds the time for which one request occupies the shard's loop. */
  private static final int MAX_REMOVED_MARKER_COUNT = 512;

  private Inbox() {}

  static GetMarkerResponse getMarker(
      ShardTransaction transaction, InboxMarkerId id, List<Integer> readableVersions) {
    GetMarkerResponse.Builder response = GetMarkerResponse.newBuilder();
    // Most messages are above the watermark, and need not parse its thousands of exceptions.
    if (id.getSequence() < transaction.getLong(createBoundKey(id.getSource()))
        && InboxWatermarks.isSettled(
            getWatermark(transaction, TableKeys.WATERMARK, id.getSource()), id.getSequence())) {
      return response.setSettled(true).build();
    }
    byte[] key = TableKeys.createMarkerKey(id);
    transaction
        .findMessage(key, StoredMarker.parser())
        .ifPresent(
            stored -> {
              InboxMarker.Builder marker = stored.getMarker().toBuilder().setId(id);
              transaction
                  .getRecords()
                  .find(marker.getResultFormat(), ByteString.copyFrom(key))
                  .ifPresent(
                      result -> {
                        FenceRules.checkReadable(
                            marker.getResultFormat(),
                            result.getEnvelope().getVersion(),
                            readableVersions);
                        marker.setResult(result.getEnvelope());
                      });
              response.setStoredMarker(stored.toBuilder().setMarker(marker));
            });
    return response.build();
  }

  /** Stores {@code marker}, which is neither present nor settled. */
  static void addMarker(
      ShardTransaction transaction, InboxMarker marker, List<CacheKey> invalidations) {
    byte[] key = TableKeys.createMarkerKey(marker.getId());
    transaction.put(
        key,
        StoredMarker.newBuilder()
            .setMarker(marker.toBuilder().clearId().clearResult())
            .addAllInvalidations(invalidations)
            .build()
            .toByteArray());
    if (marker.hasResult()) {
      transaction
          .getRecords()
          .insert(
              marker.getResultFormat(),
              ByteString.copyFrom(key),
              transaction.getCommandSequence(),
              marker.getResult());
    }
    getMarkerCounts(transaction).addToCount(marker.getId().getSource(), 1);
  }

  static AdvanceWatermarksResponse advanceWatermarks(
      ShardTransaction transaction, AdvanceWatermarksRequest request) {
    int removedCount = 0;
    for (InboxWatermark reported : request.getWatermarksList()) {
      String source = reported.getSource();
      InboxWatermark watermark = getWatermark(transaction, TableKeys.WATERMARK, source);
      if (!watermark.equals(reported)) {
        watermark = InboxWatermarks.merge(watermark, reported);
        putWatermark(transaction, TableKeys.WATERMARK, watermark);
        transaction.putLong(createBoundKey(source), watermark.getSettledBelow());
      }
      removedCount +=
          removeSettledMarkers(transaction, watermark, MAX_REMOVED_MARKER_COUNT - removedCount);
    }
    return AdvanceWatermarksResponse.newBuilder()
        .setRemovedMarkerCount(removedCount)
        .setTruncated(removedCount == MAX_REMOVED_MARKER_COUNT)
        .build();
  }

  static NamedCounters getMarkerCounts(ShardTransaction transaction) {
    return new NamedCounters(transaction, TableKeys.MARKER_COUNT);
  }

  /**
   * Removes up to {@code maxCount} markers. A second watermark covers the messages whose markers
   * are already removed, so that each pass skips their tombstones, even behind an old dead letter.
   */
  private static int removeSettledMarkers(
      ShardTransaction transaction, InboxWatermark settled, int maxCount) {
    String source = settled.getSource();
    InboxWatermark removed = getWatermark(transaction, TableKeys.REMOVAL_WATERMARK, source);
    if (maxCount == 0 || removed.equals(settled)) {
      return 0;
    }
    List<byte[]> keys = new ArrayList<>();
    for (long sequence : removed.getUnsettledSequencesList()) {
      if (InboxWatermarks.isSettled(settled, sequence)) {
        keys.addAll(
            listSettledKeys(transaction, settled, sequence, sequence + 1, maxCount - keys.size()));
      }
    }
    keys.addAll(
        listSettledKeys(
            transaction,
            settled,
            removed.getSettledBelow(),
            settled.getSettledBelow(),
            maxCount - keys.size()));
    keys.forEach(key -> removeMarker(transaction, key));
    getMarkerCounts(transaction).addToCount(source, -keys.size());

    long removedBelow =
        keys.size() < maxCount
            ? settled.getSettledBelow()
            : TableKeys.parseMarkerKey(keys.get(maxCount - 1)).getSequence();
    putWatermark(
        transaction,
        TableKeys.REMOVAL_WATERMARK,
        InboxWatermarks.merge(removed, settled.toBuilder().setSettledBelow(removedBelow).build()));
    return keys.size();
  }

  private static List<byte[]> listSettledKeys(
      ShardTransaction transaction,
      InboxWatermark settled,
      long startSequence,
      long endSequence,
      int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    try (Cursor cursor =
        transaction.openCursor(
            TableKeys.createMarkerPrefix(settled.getSource(), startSequence),
            TableKeys.createMarkerPrefix(settled.getSource(), endSequence))) {
      while (keys.size() < maxCount && cursor.advance()) {
        byte[] key = cursor.getKey();
        if (InboxWatermarks.isSettled(settled, TableKeys.parseMarkerKey(key).getSequence())) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  private static void removeMarker(ShardTransaction transaction, byte[] key) {
    StoredMarker stored = transaction.findMessage(key, StoredMarker.parser()).orElseThrow();
    transaction
        .getRecords()
        .deleteIfPresent(stored.getMarker().getResultFormat(), ByteString.copyFrom(key));
    transaction.delete(key);
  }

  private static byte[] createBoundKey(String source) {
    return Keys.createKey(TableKeys.WATERMARK_BOUND, Keys.encodeName(source));
  }

  private static InboxWatermark getWatermark(
      ShardTransaction transaction, char kind, String source) {
    return transaction
        .findMessage(Keys.createKey(kind, Keys.encodeName(source)), InboxWatermark.parser())
        .orElse(InboxWatermark.getDefaultInstance());
  }

  private static void putWatermark(
      ShardTransaction transaction, char kind, InboxWatermark watermark) {
    transaction.put(
        Keys.createKey(kind, Keys.encodeName(watermark.getSource())), watermark.toByteArray());
  }
}
