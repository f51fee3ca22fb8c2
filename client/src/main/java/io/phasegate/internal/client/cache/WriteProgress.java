package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.EntryReply;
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
   */
  record SentWrite(
      WriteOrder order,
      long revision,
      @Nullable EntryReply previous,
      ByteString mergedWrites,
      int mergeBelowVersion,
      int writerVersion,
      boolean copiesPrevious) {}

  /** Above the order of every write that a replica had stored when this one began. */
  @Nullable WriteOrder minOrder;

  int priority = 1;

  /** Null until the first refusal. */
  @Nullable WritePriority contendedPriority;

  @Nullable SentWrite lastWrite;

  /** Whether no majority has answered {@link #lastWrite}. */
  boolean lastWriteUndecided;
}
