package io.phasegate.internal.consensus.log;

import java.util.concurrent.Executor;

/**
 * Decides when one group's records start a write of the shared log. A leader needs its own copy of
 * an entry no sooner than a follower's response. If another leader's entry arrived within that time
 * for the previous paced entry, the next one waits to share that entry's fsync. Confined to the
 * group's loop.
 */
final class SyncTrigger {
  private final LogWriter writer;
  private final Executor loop;
  private boolean nextAppendPaced;
  private boolean hasPacedAppend;
  private boolean expectsUrgentAppend;
  private long urgentCountAtPacedAppend;

  SyncTrigger(LogWriter writer, Executor loop) {
    this.writer = writer;
    this.loop = loop;
  }

  void markNextAppendPaced() {
    nextAppendPaced = true;
  }

  void handleAppend() {
    boolean paced = nextAppendPaced;
    nextAppendPaced = false;
    if (paced) {
      hasPacedAppend = true;
      urgentCountAtPacedAppend = writer.getUrgentAppendCount().get();
    } else {
      writer.getUrgentAppendCount().incrementAndGet();
    }
    if (!paced || !expectsUrgentAppend) {
      // The tasks that are already queued on the loop add their records to the same batch.
      loop.execute(writer::startWriting);
    }
  }

  void endDeferral() {
    nextAppendPaced = false;
    if (hasPacedAppend) {
      hasPacedAppend = false;
      expectsUrgentAppend = writer.getUrgentAppendCount().get() != urgentCountAtPacedAppend;
      writer.startWriting();
    }
  }
}
