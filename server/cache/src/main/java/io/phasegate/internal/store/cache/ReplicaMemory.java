package io.phasegate.internal.store.cache;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.FillToken;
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
  private final List<Segment> segments;
  private volatile boolean awaitingCopies = true;

  ReplicaMemory(Environment environment, MemoryLayout layout) {
    this.layout = layout;
    this.environment = environment;
    this.startNanos = environment.getMonotonicNanos();
    this.incarnation = environment.nextRandomLong() | 1;
    ChunkPool chunkPool = new ChunkPool(layout.segmentBytes());
    this.segments =
        IntStream.range(0, layout.segmentCount())
            .mapToObj(index -> new Segment(index, layout, chunkPool, this::getElapsedNanos))
            .toList();
  }

  List<Segment> getSegments() {
    return segments;
  }

  Segment getSegment(EntryKey key) {
    return segments.get(layout.getSegmentIndex(key.hash()));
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
