package io.phasegate.internal.store.replicated.storage;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the range compactions and file deletions of a process's databases at the pace of {@link
 * ReclamationPolicy}. Thread-safe.
 */
final class SpaceReclaimer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final long DELETION_CHUNK_BYTES = 1 << 20;

  /** An open database. */
  interface Database {
    boolean isShortOfSpace();
  }

  final SstFileManager fileManager = createFileManager();
  private final Set<Database> databases = ConcurrentHashMap.newKeySet();
  private final Queue<BooleanSupplier> compactions = new ConcurrentLinkedQueue<>();
  private final Environment environment;
  private final EventLoop loop;

  /**
   * The time for which compactions must yet be queued before one starts. Confined to the thread.
   */
  private long remainingDelayNanos;

  SpaceReclaimer(Environment environment) {
    this.environment = environment;
    remainingDelayNanos = drawDelayNanos();
    loop = environment.createEventLoop("range-compaction");
    loop.schedule(TICK_INTERVAL, this::handleTick);
  }

  void addDatabase(Database database) {
    databases.add(database);
  }

  void removeDatabase(Database database) {
    databases.remove(database);
  }

  /** {@code compaction} returns false if it found nothing to compact. */
  void submitCompaction(BooleanSupplier compaction) {
    compactions.add(compaction);
  }

  private void handleTick() {
    try {
      boolean isShortOfSpace = databases.stream().anyMatch(Database::isShortOfSpace);
      updateDeletionRate(isShortOfSpace);
      if (!compactions.isEmpty()) {
        remainingDelayNanos -= TICK_INTERVAL.toNanos();
      }
      while (!compactions.isEmpty() && (isShortOfSpace || remainingDelayNanos <= 0)) {
        long startNanos = environment.getMonotonicNanos();
        if (compactions.remove().getAsBoolean()) {
          remainingDelayNanos =
              ReclamationPolicy.computeDelayNanos(environment.getMonotonicNanos() - startNanos)
                  + drawDelayNanos();
        }
      }
    } catch (RuntimeException e) {
      LOGGER.warn("The release of deleted data's disk space failed, and continues", e);
    }
    loop.schedule(TICK_INTERVAL, this::handleTick);
  }

  private synchronized void updateDeletionRate(boolean isShortOfSpace) {
    if (fileManager.isOwningHandle()) {
      fileManager.setDeleteRateBytesPerSecond(
          ReclamationPolicy.computeDeletedBytesPerSecond(
              fileManager.getTotalSize(), isShortOfSpace));
    }
  }

  private long drawDelayNanos() {
    return Math.floorMod(
        environment.nextRandomLong(), ReclamationPolicy.MAX_RANDOM_DELAY.toNanos());
  }

  private static SstFileManager createFileManager() {
    try {
      return new SstFileManager(
          Env.getDefault(),
          null,
          ReclamationPolicy.MIN_DELETED_BYTES_PER_SECOND,
          // Above this ratio files are deleted at once, and a swap makes nearly all of them trash.
          /* maxTrashDbRatio= */ Double.MAX_VALUE,
          DELETION_CHUNK_BYTES);
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot create the RocksDB file manager: " + e, e);
    }
  }

  @Override
  public void close() {
    loop.close();
    synchronized (this) {
      fileManager.close();
    }
  }
}
