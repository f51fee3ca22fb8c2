package io.phasegate.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.core.store.TableRules;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.StoredMarker;
import io.phasegate.store.driver.Messages;
import io.phasegate.store.replicated.Keys;
import io.phasegate.store.replicated.ShardTransaction;
import io.phasegate.store.replicated.storage.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The markers of handled message steps, and the watermarks behind which they are removed. */
final class Inbox {
  /** Bounds the time for which one request occupies the shard's loop. */
  private static final int MAX_REMOVED_MARKER_COUNT = 512;

  private record MarkerEntry(ByteString key, String resultFormat) {}

  private Inbox() {}

  /**
   * Returns whether the message is settled, or a later delivery has fenced {@code deliveryCount}.
   */
  static boolean isSuperseded(
      ShardTransaction transaction, String source, long sequence, int deliveryCount) {
    return isSettled(transaction, source, sequence)
        || deliveryCount < getFencedDeliveryCount(transaction, createFenceKey(source, sequence));
  }

  private static boolean isSettled(ShardTransaction transaction, String source, long sequence) {
    // Most messages are above the watermark, and need not parse its thousands of exceptions.
    return sequence < transaction.getLong(createBoundKey(source))
        && InboxWatermarks.isSettled(
            getWatermark(transaction, TableKeys.WATERMARK, source), sequence);
  }

  static FenceDeliveriesResponse fenceDeliveries(
      ShardTransaction transaction, FenceDeliveriesRequest request) {
    TableRules.checkRequest(request);
    String source = request.getSource();
    long sequence = request.getSequence();
    FenceDeliveriesResponse.Builder response = FenceDeliveriesResponse.newBuilder();
    if (isSuperseded(transaction, source, sequence, request.getDeliveryCount())) {
      return response.setSuperseded(true).build();
    }
    byte[] fenceKey = createFenceKey(source, sequence);
    if (transaction.get(fenceKey) == null) {
      getMarkerCounts(transaction).addToCount(source, 1);
    }
    transaction.put(
        fenceKey,
        StoredMarker.newBuilder()
            .setMinDeliveryCount(request.getDeliveryCount())
            .build()
            .toByteArray());
    try (Cursor cursor =
        transaction.openCursor(
            TableKeys.createMarkerPrefix(source, sequence),
            TableKeys.createMarkerPrefix(source, sequence + 1))) {
      while (cursor.advance()) {
        String step = TableKeys.parseMarkerKey(cursor.getKey()).getStep();
        if (!step.isEmpty()) {
          response.addCommittedSteps(step);
        }
      }
    }
    return response.build();
  }

  /** A delivery fence is the marker of the empty step name, so it is removed like any marker. */
  private static byte[] createFenceKey(String source, long sequence) {
    return TableKeys.createMarkerKey(
        InboxMarkerId.newBuilder().setSource(source).setSequence(sequence).build());
  }

  private static int getFencedDeliveryCount(ShardTransaction transaction, byte[] fenceKey) {
    return transaction
        .findMessage(fenceKey, StoredMarker.parser())
        .map(StoredMarker::getMinDeliveryCount)
        .orElse(0);
  }

  static Optional<StoredMarker> findMarker(
      ShardTransaction transaction, InboxMarkerId id, List<Integer> readableVersions) {
    byte[] key = TableKeys.createMarkerKey(id);
    return transaction
        .findMessage(key, StoredMarker.parser())
        .map(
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
              return stored.toBuilder().setMarker(marker).build();
            });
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
    List<MarkerEntry> markers = new ArrayList<>();
    for (long sequence : removed.getUnsettledSequencesList()) {
      if (InboxWatermarks.isSettled(settled, sequence)) {
        markers.addAll(
            listSettledMarkers(
                transaction, settled, sequence, sequence + 1, maxCount - markers.size()));
      }
    }
    markers.addAll(
        listSettledMarkers(
            transaction,
            settled,
            removed.getSettledBelow(),
            settled.getSettledBelow(),
            maxCount - markers.size()));
    markers.forEach(marker -> removeMarker(transaction, marker));
    getMarkerCounts(transaction).addToCount(source, -markers.size());

    long removedBelow =
        markers.size() < maxCount
            ? settled.getSettledBelow()
            : TableKeys.parseMarkerKey(markers.get(maxCount - 1).key().toByteArray()).getSequence();
    putWatermark(
        transaction,
        TableKeys.REMOVAL_WATERMARK,
        InboxWatermarks.merge(removed, settled.toBuilder().setSettledBelow(removedBelow).build()));
    return markers.size();
  }

  private static List<MarkerEntry> listSettledMarkers(
      ShardTransaction transaction,
      InboxWatermark settled,
      long startSequence,
      long endSequence,
      int maxCount) {
    List<MarkerEntry> markers = new ArrayList<>();
    try (Cursor cursor =
        transaction.openCursor(
            TableKeys.createMarkerPrefix(settled.getSource(), startSequence),
            TableKeys.createMarkerPrefix(settled.getSource(), endSequence))) {
      while (markers.size() < maxCount && cursor.advance()) {
        byte[] key = cursor.getKey();
        if (InboxWatermarks.isSettled(settled, TableKeys.parseMarkerKey(key).getSequence())) {
          markers.add(
              new MarkerEntry(
                  ByteString.copyFrom(key),
                  Messages.parseMessage(StoredMarker.parser(), cursor.getValue())
                      .getMarker()
                      .getResultFormat()));
        }
      }
    }
    return markers;
  }

  private static void removeMarker(ShardTransaction transaction, MarkerEntry marker) {
    transaction.getRecords().deleteIfPresent(marker.resultFormat(), marker.key());
    transaction.delete(marker.key().toByteArray());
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
