package io.phasegate.internal.store.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalEvidence;
import io.phasegate.protocol.WriteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** What a segment needs for a {@link RemovalEvidence}, by hash slot. Not thread-safe. */
final class RemovalHistory {
  /** The highest order that was recorded for each slot. */
  private final class OrderBounds {
    private static final int ORDER_LENGTH = 3;

    private long[] values = {};

    WriteOrder getBound(long keyHash) {
      int index = RemovedOrders.getSlot(keyHash, slotCount) * ORDER_LENGTH;
      return values.length == 0
          ? WriteOrder.getDefaultInstance()
          : WriteOrders.createOrder(values[index], values[index + 1], values[index + 2]);
    }

    void raiseBound(long keyHash, WriteOrder order) {
      WriteOrder bound = WriteOrders.getHigherOrder(getBound(keyHash), order);
      if (values.length == 0) {
        values = new long[slotCount * ORDER_LENGTH];
      }
      int index = RemovedOrders.getSlot(keyHash, slotCount) * ORDER_LENGTH;
      values[index] = bound.getGeneration();
      values[index + 1] = bound.getStartNumber();
      values[index + 2] = bound.getSequence();
    }
  }

  /** Bounds of the removals that one peer will not receive. A tracked key has its own. */
  private final class SkippedOrders {
    private final OrderBounds slotBounds = new OrderBounds();
    private Long2ObjectHashMap<WriteOrder> keyBounds = new Long2ObjectHashMap<>();

    WriteOrder getBound(long keyHash) {
      WriteOrder bound = keyBounds.get(keyHash);
      return bound == null ? slotBounds.getBound(keyHash) : bound;
    }

    void raiseBound(long keyHash, WriteOrder order) {
      slotBounds.raiseBound(keyHash, order);
      if (keyBounds.containsKey(keyHash)) {
        keyBounds.put(keyHash, WriteOrders.getHigherOrder(getBound(keyHash), order));
      }
    }

    void trackKeys(LongHashSet keyHashes) {
      Long2ObjectHashMap<WriteOrder> bounds = new Long2ObjectHashMap<>();
      keyHashes.forEachLong(keyHash -> bounds.put(keyHash, getBound(keyHash)));
      keyBounds = bounds;
    }
  }

  private final int slotCount;
  private final RemovalQueues queues;
  private final long[] sequences;
  private final OrderBounds evictedOrders = new OrderBounds();
  private final List<SkippedOrders> skippedOrdersByPeer = new ArrayList<>();

  RemovalHistory(int slotCount, RemovalQueues queues) {
    this.slotCount = slotCount;
    this.queues = queues;
    this.sequences = new long[slotCount];
    queues.getStreams().forEach(unused -> skippedOrdersByPeer.add(new SkippedOrders()));
  }

  void recordEviction(long keyHash, WriteOrder order) {
    evictedOrders.raiseBound(keyHash, order);
  }

  /** Queues the removal of a write for the peers. */
  void recordRemoval(long keyHash, WriteOrder order, long revision) {
    sequences[RemovedOrders.getSlot(keyHash, slotCount)] =
        queues.addRemoval(
            Removal.newBuilder().setKeyHash(keyHash).setOrder(order).setRevision(revision).build());
  }

  /** Keeps later skips of other keys from raising the bounds of exactly {@code keyHashes}. */
  void trackSkippedKeys(int peerIndex, LongHashSet keyHashes) {
    skippedOrdersByPeer.get(peerIndex).trackKeys(keyHashes);
  }

  /** Call it only if the replica's start order now covers every write that it has applied. */
  void clearSkippedOrders() {
    skippedOrdersByPeer.replaceAll(unused -> new SkippedOrders());
  }

  void recordSkippedRemoval(int peerIndex, Removal removal) {
    skippedOrdersByPeer.get(peerIndex).raiseBound(removal.getKeyHash(), removal.getOrder());
  }

  /** {@code startOrder} is a bound of the writes that earlier incarnations have applied. */
  RemovalEvidence createEvidence(long keyHash, WriteOrder startOrder) {
    RemovalEvidence.Builder evidence =
        RemovalEvidence.newBuilder()
            .setLostOrder(WriteOrders.getHigherOrder(evictedOrders.getBound(keyHash), startOrder))
            .setSequence(sequences[RemovedOrders.getSlot(keyHash, slotCount)]);
    List<RemovalQueues.PeerStream> streams = queues.getStreams();
    for (int index = 0; evidence.getSequence() != 0 && index < streams.size(); index++) {
      RemovalEvidence.Stream.Builder stream =
          evidence.addStreamsBuilder().setStreamId(streams.get(index).id());
      WriteOrder skipped = skippedOrdersByPeer.get(index).getBound(keyHash);
      // A peer that has started since has copied no entry that an earlier write replaces.
      if (skipped.getSequence() != 0
          && skipped.getStartNumber() >= streams.get(index).peerStartNumber()) {
        stream.setSkippedOrder(skipped);
      }
    }
    return evidence.build();
  }
}
