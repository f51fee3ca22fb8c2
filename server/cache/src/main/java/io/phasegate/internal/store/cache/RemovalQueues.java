package io.phasegate.internal.store.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalBatch;
import io.phasegate.protocol.RemovalPosition;
import io.phasegate.protocol.WriteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The removals of a replica that each of its peers has yet to acknowledge. Thread-safe. */
final class RemovalQueues {
  /** A peer's current stream, and its start number if that is known. */
  record PeerStream(long id, long peerStartNumber) {}

  private final List<Deque<Removal>> queues = new ArrayList<>();
  private final LongSupplier streamIdSource;
  private volatile List<PeerStream> streams;
  private long lastSequence;
  private WriteOrder highestOrder = WriteOrder.getDefaultInstance();
  private final long capacity;
  private volatile int maxQueuedCount;
  private final Set<Integer> silentPeerIndexes = ConcurrentHashMap.newKeySet();

  RemovalQueues(int peerCount, long capacity, LongSupplier streamIdSource) {
    this.capacity = capacity;
    this.streamIdSource = streamIdSource;
    this.streams =
        IntStream.range(0, peerCount)
            .mapToObj(index -> new PeerStream(streamIdSource.getAsLong(), 0))
            .toList();
    streams.forEach(unused -> queues.add(new ArrayDeque<>()));
  }

  /** Returns the sequence of {@code removal}. */
  synchronized long addRemoval(Removal removal) {
    queues.forEach(queue -> queue.add(removal));
    highestOrder = WriteOrders.getHigherOrder(highestOrder, removal.getOrder());
    updateMaxQueuedCount();
    return ++lastSequence;
  }

  /** Returns the highest order of the removals so far. */
  synchronized WriteOrder getHighestOrder() {
    return highestOrder;
  }

  long getCapacity() {
    return capacity;
  }

  /** A full queue accepts removals too, so the replica must store no further entries. */
  boolean isFull() {
    return maxQueuedCount >= (silentPeerIndexes.isEmpty() ? getNearlyFullCount() : capacity);
  }

  /**
   * Returns whether the queues should get no removal that an eviction can replace. That of a silent
   * peer shrinks only after a listing of all keys, so writes continue in its remaining space.
   */
  boolean isStalled() {
    return maxQueuedCount >= getNearlyFullCount() && !silentPeerIndexes.isEmpty();
  }

  void setPeerSilent(int peerIndex, boolean isSilent) {
    if (isSilent) {
      silentPeerIndexes.add(peerIndex);
    } else {
      silentPeerIndexes.remove(peerIndex);
    }
  }

  private long getNearlyFullCount() {
    return capacity * 3 / 4;
  }

  /** Returns whether removals that can wait should, so that the queues do not become full. */
  boolean hasBacklog() {
    return maxQueuedCount > getBacklogCount();
  }

  long getBacklogCount() {
    return capacity / 4;
  }

  private void updateMaxQueuedCount() {
    int maxCount = 0;
    for (Deque<Removal> queue : queues) {
      maxCount = Math.max(maxCount, queue.size());
    }
    maxQueuedCount = maxCount;
  }

  /** Returns the streams by peer index. */
  List<PeerStream> getStreams() {
    return streams;
  }

  /** Returns the oldest removals of a peer, which stay queued. */
  synchronized RemovalBatch.Builder createBatch(int peerIndex, int maxCount) {
    Deque<Removal> queue = queues.get(peerIndex);
    List<Removal> removals = queue.stream().limit(maxCount).toList();
    return RemovalBatch.newBuilder()
        .setPosition(
            RemovalPosition.newBuilder()
                .setStreamId(streams.get(peerIndex).id())
                .setSequence(lastSequence - queue.size() + removals.size()))
        .addAllRemovals(removals);
  }

  /** Removes and returns the oldest {@code removalCount} removals of a peer. */
  synchronized List<Removal> takeRemovals(int peerIndex, int removalCount) {
    List<Removal> removals =
        Stream.generate(queues.get(peerIndex)::remove).limit(removalCount).toList();
    updateMaxQueuedCount();
    return removals;
  }

  synchronized int countRemovals(int peerIndex) {
    return queues.get(peerIndex).size();
  }

  /** Makes the positions that a peer has reported so far prove nothing. */
  synchronized void restartStream(int peerIndex, long peerStartNumber) {
    List<PeerStream> changed = new ArrayList<>(streams);
    changed.set(peerIndex, new PeerStream(streamIdSource.getAsLong(), peerStartNumber));
    streams = List.copyOf(changed);
  }
}
