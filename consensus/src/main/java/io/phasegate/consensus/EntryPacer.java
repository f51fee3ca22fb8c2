package io.phasegate.consensus;

import java.time.Duration;

/**
 * Delays a busy group's small entries until the next multiple of an interval. All groups of a node
 * then append together, and share their packets, wakeups and fsyncs. Confined to the group's loop.
 */
final class EntryPacer {
  private static final long INTERVAL_NANOS = 1_000_000;

  /** A group whose last entry is older than this appends at once. */
  private static final long IDLE_NANOS = 20 * INTERVAL_NANOS;

  /** How soon the queued commands need an entry. */
  enum Urgency {
    NONE,
    DEFERRABLE,
    IMMEDIATE
  }

  private final GroupContext group;
  private final Runnable dueListener;
  private long lastEntryNanos;
  private boolean waiting;
  private boolean due;

  EntryPacer(GroupContext group, Runnable dueListener) {
    this.group = group;
    this.dueListener = dueListener;
    this.lastEntryNanos = getNowNanos() - IDLE_NANOS;
  }

  /** Returns whether to append now. For a deferred entry, the listener runs when it is due. */
  boolean admitEntry(Urgency urgency) {
    if (urgency == Urgency.NONE) {
      return false;
    }
    long nowNanos = getNowNanos();
    if (due || urgency == Urgency.IMMEDIATE || nowNanos - lastEntryNanos >= IDLE_NANOS) {
      due = false;
      lastEntryNanos = nowNanos;
      return true;
    }
    if (!waiting) {
      waiting = true;
      group
          .loop()
          .schedule(
              Duration.ofNanos(INTERVAL_NANOS - Math.floorMod(nowNanos, INTERVAL_NANOS)),
              this::endWait);
    }
    return false;
  }

  private void endWait() {
    waiting = false;
    due = true;
    dueListener.run();
  }

  private long getNowNanos() {
    return group.host().environment().getMonotonicNanos();
  }
}
