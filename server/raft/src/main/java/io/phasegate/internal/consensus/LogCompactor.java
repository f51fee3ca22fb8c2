package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.consensus.log.SharedLog;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the oldest segments of the shared log once every group has released them. */
final class LogCompactor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCompactor.class);

  /** How many times its usual size the log may reach for the sake of followers that catch up. */
  private static final int MAX_RETENTION_FACTOR = 8;

  /** Otherwise the log of the deletes would use up the reserve of a full disk. */
  private static final int FULL_DISK_SEGMENT_COUNT = 2;

  private final HostResources host;
  private final Collection<Replica<?>> replicas;
  private final AtomicBoolean running = new AtomicBoolean();

  /**
   * In the background pool, each deletion would wait for all queued flushes, and the log would
   * grow.
   */
  private final WorkerPool deletionPool;

  LogCompactor(HostResources host, Collection<Replica<?>> replicas) {
    this.host = host;
    this.replicas = replicas;
    this.deletionPool = host.environment().createWorkerPool("raft-compactor", 1);
  }

  /** Starts to delete the segments beyond the retained ones, unless already doing so. */
  void compactLog() {
    if (running.compareAndSet(false, true)) {
      deleteNextSegment();
    }
  }

  @Override
  public void close() {
    deletionPool.close();
  }

  private void deleteNextSegment() {
    SharedLog log = host.sharedLog();
    int segment = log.getFirstSegment();
    int segmentCount = log.getLastSegment() - segment + 1;
    int retainedCount =
        host.diskReserve().isFull()
            ? FULL_DISK_SEGMENT_COUNT
            : host.options().retainedSegmentCount();
    if (segmentCount <= retainedCount) {
      running.set(false);
      return;
    }
    boolean retainForFollowers = segmentCount <= MAX_RETENTION_FACTOR * retainedCount;
    CompletableFuture<Boolean> released = CompletableFuture.completedFuture(true);
    for (Replica<?> replica : replicas) {
      released =
          released.thenCombine(
              replica.releaseSegment(segment, retainForFollowers), Boolean::logicalAnd);
    }
    released
        .thenAcceptAsync(
            releasedByAll -> {
              if (releasedByAll) {
                log.deleteFirstSegment();
                deleteNextSegment();
              } else {
                running.set(false);
              }
            },
            deletionPool)
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                LOGGER.warn("Deletion of log segment={} failed", segment, error);
                running.set(false);
              }
            });
  }
}
