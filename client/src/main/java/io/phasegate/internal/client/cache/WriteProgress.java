package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.merge.ErasedFields;
import io.phasegate.protocol.Announcer;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.WriteOrder;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts of one {@code set} or {@code delete} share. A reader may have seen the write on
 * one replica, so an attempt that started afresh would put it above the writes that followed it.
 * The attempts never overlap.
 */
final class WriteProgress {
  /**
   * A write that replicas may have applied.
   *
   * @param previous the entry that it merged
   * @param mergeBelowVersion that of its reservation
   * @param writerVersion that of its reservation
   * @param copiesPrevious whether it stores {@code previous} again, which includes this write
   * @param range the one that it opens
   */
  record SentWrite(
      WriteOrder order,
      long revision,
      @Nullable EntryReply previous,
      ByteString mergedWrites,
      int mergeBelowVersion,
      int writerVersion,
      boolean copiesPrevious,
      @Nullable SequenceRange range) {
    /** Returns a write of a range, which is never sent again. */
    static SentWrite createSequenced(WriteOrder order, long revision) {
      return new SentWrite(order, revision, null, ByteString.EMPTY, 0, 0, false, null);
    }
  }

  /** Above the order of every write that a replica had stored when this one began. */
  @Nullable WriteOrder minOrder;

  int priority = 1;

  /**
   * That of a set, which must not change while a send can take effect; 0 before its first round.
   */
  int writerVersion;

  /** See {@link RetryRules}. It changes only together with {@link #writerVersion}. */
  int coveringVersion;

  /** Whether a set has seen a residual that it replaces, and that an older build would keep. */
  boolean replacesResidual;

  /** Whether a set has seen an entry from which it may erase the fields of a newer build. */
  boolean hasSeenErasableEntry;

  /** What the latest merge of a set has erased, or null if nothing. */
  @Nullable ErasedFields erasedFields;

  /** Null until the first refusal. */
  @Nullable WritePriority contendedPriority;

  @Nullable SentWrite lastWrite;

  /** Whether no majority has answered {@link #lastWrite}. */
  boolean lastWriteUndecided;

  /** The write joins no range that starts below this sequence. */
  long minJoinableSequence = 1;

  /** One that another writer's entry may include. */
  @Nullable Announcer announcement;

  /**
   * The end of the announcement's range, while its sequence is unknown. The write must end above
   * it, or a delayed announcement could take effect later.
   */
  @Nullable WriteOrder announcedRangeEnd;

  /**
   * Until the sequencer answers, the write counts as sent with the lowest order that it can get.
   */
  void recordAnnouncement(RangeHint hint, Announcer sent) {
    minOrder = null;
    lastWrite = SentWrite.createSequenced(hint.order(), /* revision= */ 0);
    announcement = sent;
    announcedRangeEnd = hint.createOrder(hint.range().getLastSequence());
  }

  void recordSequence(WriteOrder order, long revision) {
    minOrder = order;
    lastWrite = SentWrite.createSequenced(order, revision);
    announcedRangeEnd = null;
  }

  /** Returns whether a later set of the same build may have another result without this one. */
  boolean mayErase() {
    return erasedFields != null || (hasSeenErasableEntry && lastWrite == null);
  }

  /** Requires that nothing sent so far can take effect. */
  void forgetSends() {
    minOrder = null;
    lastWrite = null;
    lastWriteUndecided = false;
    announcement = null;
    announcedRangeEnd = null;
  }
}
