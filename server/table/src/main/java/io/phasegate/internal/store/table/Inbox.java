package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.TableRules;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.StoredMarker;
import java.util.List;
import java.util.Optional;

/** The markers of handled message steps, and the fences of deliveries. */
final class Inbox {
  private Inbox() {}

  /**
   * Returns whether the message is settled, or a later delivery has fenced {@code deliveryCount}.
   */
  static boolean isSuperseded(
      ShardTransaction transaction, String source, long sequence, int deliveryCount) {
    return new SettledMessages(transaction, source).containsSequence(sequence)
        || deliveryCount < getFencedDeliveryCount(transaction, createFenceKey(source, sequence));
  }

  static FenceDeliveriesResponse fenceDeliveries(
      ShardTransaction transaction, FenceDeliveriesRequest request) {
    TableRules.checkRequest(request);
    String source = request.getSource();
    long sequence = request.getSequence();
    boolean isReopened =
        Generations.isAboveLostDeliveries(request.getDeliveryCount())
            && new RetainedMessages(transaction, source).reopenMessage(sequence);
    byte[] fenceKey = createFenceKey(source, sequence);
    FenceDeliveriesResponse.Builder response = FenceDeliveriesResponse.newBuilder();
    // The cursor of the settled ranges would not show the reopening.
    if (isReopened
        ? request.getDeliveryCount() < getFencedDeliveryCount(transaction, fenceKey)
        : isSuperseded(transaction, source, sequence, request.getDeliveryCount())) {
      return response.setSuperseded(true).build();
    }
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

  /**
   * Returns the stored marker with the ID of {@code requested}, and its result if that has the same
   * format.
   */
  static Optional<StoredMarker> findMarker(
      ShardTransaction transaction, InboxMarker requested, List<Integer> readableVersions) {
    InboxMarkerId id = requested.getId();
    byte[] key = TableKeys.createMarkerKey(id);
    return transaction
        .findMessage(key, StoredMarker.parser())
        .map(
            stored -> {
              InboxMarker.Builder marker = stored.getMarker().toBuilder().setId(id);
              transaction
                  .getRecords()
                  .find(marker.getResultFormat(), ByteString.copyFrom(key))
                  .filter(result -> marker.getResultFormat().equals(requested.getResultFormat()))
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

  static NamedCounters getMarkerCounts(ShardTransaction transaction) {
    return new NamedCounters(transaction, TableKeys.MARKER_COUNT);
  }
}
