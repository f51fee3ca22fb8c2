package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what {@link Incarnations} knows of the peers' processes through a restart. A paused former
 * process would otherwise be unknown once all its peers have restarted. Thread-safe.
 */
final class IncarnationFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationFile.class);

  private final Disk disk;
  private final Path file;
  private final Incarnations incarnations;
  private final AtomicBoolean writing = new AtomicBoolean();
  private volatile int savedChangeCount;

  /** Adds the stored IDs to {@code incarnations}. */
  IncarnationFile(Disk disk, Path file, Incarnations incarnations) {
    this.disk = disk;
    this.file = file;
    this.incarnations = incarnations;
    if (disk.exists(file)) {
      incarnations.importIds(disk.readFile(file).toStringUtf8());
    }
    savedChangeCount = incarnations.getChangeCount();
  }

  /**
   * Starts a write on {@code executor} if the IDs have changed. The next call repeats a failure.
   */
  void saveIfChanged(Executor executor) {
    int changeCount = incarnations.getChangeCount();
    if (changeCount != savedChangeCount && writing.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            try {
              disk.replaceFile(file, ByteString.copyFromUtf8(incarnations.exportIds()));
              savedChangeCount = changeCount;
            } catch (UncheckedIOException e) {
              LOGGER.debug("Writing file={} failed and is retried", file, e);
            } finally {
              writing.set(false);
            }
          });
    }
  }
}
