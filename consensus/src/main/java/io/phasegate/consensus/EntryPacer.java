package io.phasegate.consensus;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Releases a group's deferred commands at each multiple of an interval. All groups of a node then
 * append together, and share their packets, wakeups and fsyncs. Thread-safe.
 */
final class EntryPacer {
  private static final long INTERVAL_NANOS = 4_000_000;

  private final GroupContext group;
  private final BooleanSupplier release;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  /** {@code release} runs on the group's loop, and returns whether it found any command. */
  EntryPacer(GroupContext group, BooleanSupplier release) {
    this.group = group;
    this.release = release;
  }

  void scheduleRelease() {
    if (!scheduled.getAndSet(true)) {
      long elapsedNanos =
          Math.floorMod(group.host().environment().getMonotonicNanos(), INTERVAL_NANOS);
      group.loop().schedule(Duration.ofNanos(INTERVAL_NANOS - elapsedNanos), this::releaseCommands);
    }
  }

  private void releaseCommands() {
    scheduled.set(false);
    if (release.getAsBoolean()) {
      // Otherwise the next command would wake the loop only to set its timer.
      scheduleRelease();
    }
  }
}
