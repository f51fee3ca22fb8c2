package io.phasegate.internal.store.cache;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.RemovalPosition;
import io.phasegate.protocol.WriteOrder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The segments and the token counter of one incarnation of a replica. Thread-safe. */
final class ReplicaMemory {

  private final Environment environment;
  private final long startNanos;
  private final long incarnation;
  private final AtomicLong tokenCounter = new AtomicLong();
  private final MemoryLayout layout;
  private final ChunkPool chunkPool;
  private final List<Segment> segments;
  private volatile boolean awaitingCopies = true;

  private final RemovalQueues removalQueues;
  private volatile List<RemovalPosition> removalPositions = List.of();

  /** The generation of the replica map in which the replica finished copying. */
  private volatile long copiedGeneration = Long.MAX_VALUE;

  ReplicaMemory(Environment environment, MemoryLayout layout, int peerCount) {
    this.removalQueues =
        new RemovalQueues(peerCount, layout.getRemovalCapacity(), environment::nextRandomLong);
    this.layout = layout;
    this.environment = environment;
    this.startNanos = environment.getMonotonicNanos();
    this.incarnation = environment.nextRandomLong() | 1;
    this.chunkPool = new ChunkPool(layout.segmentBytes());
    this.segments =
        IntStream.range(0, layout.segmentCount())
            .mapToObj(
                index ->
                    new Segment(index, layout, chunkPool, removalQueues, this::getElapsedNanos))
            .toList();
  }

  ChunkPool getChunkPool() {
    return chunkPool;
  }

  List<Segment> getSegments() {
    return segments;
  }

  Segment getSegment(EntryKey key) {
    return getSegment(key.hash());
  }

  Segment getSegment(long keyHash) {
    return segments.get(layout.getSegmentIndex(keyHash));
  }

  RemovalQueues getRemovalQueues() {
    return removalQueues;
  }

  /** Returns how far the removals of each peer have been applied. */
  List<RemovalPosition> getRemovalPositions() {
    return removalPositions;
  }

  void setRemovalPositions(List<RemovalPosition> removalPositions) {
    this.removalPositions = removalPositions;
  }

  /** Makes the replica as empty as after a start. */
  void dropEntries() {
    awaitingCopies = true;
    copiedGeneration = Long.MAX_VALUE;
    visitSegments(segment -> segment.dropEntries(getNextCounter()));
  }

  /** Refuses every later write up to {@code sequence}, and reserves only higher ones. */
  void revokeWrites(long sequence) {
    visitSegments(segment -> segment.reservations.revokeWritesOfAllKeys(sequence));
  }

  boolean isCopyComplete() {
    return copiedGeneration != Long.MAX_VALUE;
  }

  void completeCopy(long generation) {
    copiedGeneration = generation;
  }

  /**
   * Returns a bound of the writes that an earlier incarnation, or a replaced replica, has applied.
   */
  WriteOrder getStartOrder(long generation, long startNumber) {

    return WriteOrders.createOrder(Math.min(generation, copiedGeneration), startNumber, 0);
  }

  /** Returns whether the entries that the replica lacks are about to arrive from its peers. */
  boolean isAwaitingCopies() {
    return awaitingCopies;
  }

  void setAwaitingCopies(boolean awaitingCopies) {
    this.awaitingCopies = awaitingCopies;
  }

  long getElapsedNanos() {
    return environment.getMonotonicNanos() - startNanos;
  }

  FillToken issueToken() {
    return FillToken.newBuilder()
        .setIncarnation(incarnation)
        .setCounter(tokenCounter.incrementAndGet())
        .build();
  }

  /** Returns the minimum counter that revokes every token issued so far. */
  long getNextCounter() {
    return tokenCounter.get() + 1;
  }

  boolean isOwnToken(FillToken token) {
    return token.getIncarnation() == incarnation;
  }

  /** Calls {@code action} with each segment, holding that segment's lock. */
  void visitSegments(Consumer<Segment> action) {
    for (Segment segment : segments) {
      synchronized (segment) {
        action.accept(segment);
      }
    }
  }

  long getUsedBytes() {
    LongAdder usedBytes = new LongAdder();
    visitSegments(segment -> usedBytes.add(segment.getUsedBytes()));
    return usedBytes.sum();
  }
}
