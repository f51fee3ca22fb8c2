package io.phasegate.harness.checker;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.history.WriteIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one field group of one key.
 *
 * <p>Write IDs are unique, so each read names its write and no search over orders is needed. The
 * history is linearizable unless some write A took effect before write B was last current, and B
 * took effect before a read of A began. Deletes share one ID; a miss is attributed to the delete
 * that explains it best.
 *
 * <p>Add all writes, then all linearizable reads to their writes, before the first query.
 */
final class Register {
  private final List<Write> writes = new ArrayList<>(2);
  private final Map<Long, Write> writesById = new HashMap<>(4);
  private long lastAcknowledgedMicros;
  private long lastReadMicros;
  private @Nullable SuccessorIndex byApplication;
  private @Nullable SuccessorIndex byAcknowledgement;
  private @Nullable WriteIndex latestAcknowledged;
  private @Nullable WriteIndex deletesByInvocation;

  Register(long initialWriteId) {
    addWrite(Write.createInitial(initialWriteId));
  }

  void addWrite(Write write) {
    if (write.outcome != Outcome.REFUSED) {
      writes.add(write);
    }
    if (write.writeId != WriteIds.ABSENT) {
      writesById.put(write.writeId, write);
    }
    if (write.outcome == Outcome.OK) {
      lastAcknowledgedMicros = Math.max(lastAcknowledgedMicros, write.acknowledgedMicros);
    }
  }

  void recordReadTime(long invokedMicros) {
    lastReadMicros = Math.max(lastReadMicros, invokedMicros);
  }

  /** Returns whether a read began after the last acknowledged write, and so could show its loss. */
  boolean isVerified() {
    return lastReadMicros >= lastAcknowledgedMicros;
  }

  /** Returns the write with {@code writeId}, unless it is a delete. */
  @Nullable Write findWrite(long writeId) {
    return writesById.get(writeId);
  }

  /** Returns the write added last that was not refused. */
  Write getLastWrite() {
    return writes.get(writes.size() - 1);
  }

  /** Returns the delete that can have taken effect last before {@code read} ended. */
  @Nullable Write findDelete(HistoryEntry read) {
    if (deletesByInvocation == null) {
      deletesByInvocation =
          new WriteIndex(
              writes.stream().filter(write -> write.writeId == WriteIds.ABSENT),
              write -> write.invokedMicros - 1,
              write -> write.acknowledgedMicros);
    }
    return deletesByInvocation.findHighest(read.getCompletedMicros(), null);
  }

  /** Returns a write that replaced {@code source} and took effect before {@code micros}. */
  @Nullable Write findAppliedSuccessor(Write source, long micros) {
    if (byApplication == null) {
      byApplication = new SuccessorIndex(writes, write -> write.appliedByMicros);
    }
    return byApplication.findSuccessor(source, micros);
  }

  /** Returns a write that replaced {@code source} and was acknowledged before {@code micros}. */
  @Nullable Write findAcknowledgedSuccessor(Write source, long micros) {
    if (byAcknowledgement == null) {
      byAcknowledgement = new SuccessorIndex(writes, write -> write.acknowledgedMicros);
    }
    return byAcknowledgement.findSuccessor(source, micros);
  }

  /**
   * Returns an acknowledged write that began after the unacknowledged {@code source} had ended, or
   * had been read.
   */
  @Nullable Write findSuccessorOfAbandonedWrite(Write source, HistoryEntry read) {
    Write latest = findLatestAcknowledgedWrite(read);
    return latest != null
            && latest.invokedMicros > Math.min(source.appliedByMicros, source.endMicros)
        ? latest
        : null;
  }

  /** Returns the write that began last, among those acknowledged before {@code read} began. */
  @Nullable Write findLatestAcknowledgedWrite(HistoryEntry read) {
    if (latestAcknowledged == null) {
      latestAcknowledged =
          new WriteIndex(
              writes.stream(), write -> write.acknowledgedMicros, write -> write.invokedMicros);
    }
    return latestAcknowledged.findHighest(read.getInvokedMicros(), null);
  }
}
