package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares the disk full while it still has room for elections, deletes and flushes. A ballast file
 * holds a part of that room, and is deleted then, because another program can take all free space.
 * {@link #isFull} and {@link #isLow} are thread-safe.
 */
final class DiskReserve implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskReserve.class);
  private static final long MAX_RESERVE_BYTES = 1L << 30;

  /** The ballast covers the memtables, which are no larger than the log or than this. */
  private static final long MAX_BALLAST_BYTES = 256 << 20;

  /** The ballast of an empty node, and what one sample adds. */
  private static final long BALLAST_STEP_BYTES = 4 << 20;

  private static final Duration SHORT_INTERVAL = Duration.ofMillis(100);
  private static final Duration LONG_INTERVAL = Duration.ofSeconds(1);

  /** With this multiple of the reserve free, no node fills the disk in a long interval. */
  private static final int AMPLE_RESERVE_MULTIPLE = 4;

  /** Below this multiple of the reserve, the remaining space is for applications' writes. */
  private static final int LOW_RESERVE_MULTIPLE = 2;

  private final Disk disk;
  private final Path directory;
  private final Path ballastFile;
  private final EventLoop loop;
  private final long reserveBytes;
  private long ballastBytes;
  private volatile boolean full;
  private volatile boolean low;

  /** Deletes the ballast at once if the disk is full, so that the node can start. */
  DiskReserve(Environment environment, Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    this.ballastFile = directory.resolve("ballast");
    this.loop = environment.createEventLoop("disk-reserve");
    disk.createDirectories(directory);
    this.reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalBytes(directory) / 10);
    updateState(disk.getUsableBytes(directory));
  }

  /** Samples the disk until {@link #close}. */
  void start(LongSupplier logBytes) {
    loop.execute(() -> sampleRepeatedly(logBytes));
  }

  boolean isFull() {
    return full;
  }

  /** Returns whether the disk is full, or so close to it that a backfill must wait. */
  boolean isLow() {
    return low;
  }

  private void sampleRepeatedly(LongSupplier logBytes) {
    Duration interval = LONG_INTERVAL;
    try {
      long usableBytes = disk.getUsableBytes(directory);
      updateState(usableBytes);
      if (growBallast(logBytes.getAsLong())
          || usableBytes < AMPLE_RESERVE_MULTIPLE * reserveBytes) {
        interval = SHORT_INTERVAL;
      }
    } catch (UncheckedIOException e) {
      // The log reports a failed disk, and the next sample finds a full one.
      LOGGER.debug("Cannot update ballastFile={}", ballastFile, e);
    }
    loop.schedule(interval, () -> sampleRepeatedly(logBytes));
  }

  /** The state ends a quarter above the reserve, so that it does not change with each flush. */
  private void updateState(long usableBytes) {
    low = usableBytes < LOW_RESERVE_MULTIPLE * reserveBytes - ballastBytes;
    boolean wasFull = full;
    full = usableBytes < (wasFull ? reserveBytes / 4 * 5 : reserveBytes - ballastBytes);
    if (full) {
      ballastBytes = 0;
      disk.deleteRecursively(ballastFile);
    }
    if (full != wasFull) {
      LOGGER.warn(
          "The disk of directory={} has isFull={}, with usableBytes={} and reserveBytes={}",
          directory,
          full,
          usableBytes,
          reserveBytes);
    }
  }

  /** Returns whether the ballast is still too small. */
  private boolean growBallast(long logBytes) {
    long targetBytes =
        Math.min(Math.min(MAX_BALLAST_BYTES, reserveBytes / 2), BALLAST_STEP_BYTES + logBytes);
    if (!full && ballastBytes < targetBytes) {
      ballastBytes =
          disk.extendFile(ballastFile, Math.min(targetBytes, ballastBytes + BALLAST_STEP_BYTES));
    }
    return !full && ballastBytes < targetBytes;
  }

  @Override
  public void close() {
    loop.close();
  }
}
