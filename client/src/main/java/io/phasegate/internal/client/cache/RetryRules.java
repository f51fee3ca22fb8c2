package io.phasegate.internal.client.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.Announcer;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.WriteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write is complete or may be sent with a new order, so that it takes effect
 * once.
 *
 * @param coveringVersion a further writer version whose sets replace all that this write does, or 0
 * @param minOrder above the order of every write that a replica had stored when this one began
 * @param lastWrite its latest send, if any
 * @param announcement its latest one, if any
 * @param announcedRangeEnd the end of the range in which that announcement can still get a sequence
 */
record RetryRules(
    int writerVersion,
    int coveringVersion,
    WriteOrder minOrder,
    WriteProgress.@Nullable SentWrite lastWrite,
    @Nullable Announcer announcement,
    @Nullable WriteOrder announcedRangeEnd) {
  RetryRules withoutLastWrite() {
    return new RetryRules(
        writerVersion, coveringVersion, minOrder, null, announcement, announcedRangeEnd);
  }

  /**
   * Returns a successor that is chosen, or has expired on a majority. The write has taken effect,
   * or does so just before the one that the successor includes.
   */
  @Nullable EntryReply findSuccessor(Replies replies) {
    return replies.findHighest(
        reply ->
            endsWriteOnceChosen(reply)
                && (ReadRules.isEntry(reply)
                    ? ReadRules.isChosen(replies, reply)
                    : replies.hasMajority(
                        other -> !ReadRules.isEntry(other) && isSuccessor(other))),
        Replies::compareOrders);
  }

  boolean endsWriteOnceChosen(EntryReply reply) {
    return isSuccessor(reply)
        && (announcedRangeEnd == null
            || WriteOrders.compareOrders(reply.getOrder(), announcedRangeEnd) > 0);
  }

  /** Returns whether another reply could show that the write is complete. */
  boolean isSuccessorDisputed(Replies replies) {
    return replies.countReplies(this::isSuccessor) > 0 && findSuccessor(replies) == null;
  }

  /**
   * Returns whether {@code reply} is or has merged a delete, or a write of {@code writerVersion},
   * from {@code minOrder} on, or has merged the announcement. {@code lastWrite} cannot replace it.
   */
  boolean isSuccessor(EntryReply reply) {
    return Writer.isShared(writerVersion)
        && compareWithLastWrite(reply) >= 0
        && (includesLaterWrite(reply)
            || (announcement != null && MergeHistory.includesAnnouncement(reply, announcement)));
  }

  private boolean includesLaterWrite(EntryReply reply) {
    return WriteOrders.compareOrders(reply.getOrder(), minOrder) >= 0
        && MergeHistory.listWrites(reply).stream()
            .anyMatch(
                write ->
                    (write.getWriterVersion() == MergeHistory.DELETE_WRITER_VERSION
                            || write.getWriterVersion() == writerVersion
                            || write.getWriterVersion() == coveringVersion)
                        && WriteOrders.compareOrders(write.getOrder(), minOrder) >= 0);
  }

  /**
   * Returns whether the replicas may have lost a write that replaced {@code lastWrite}. Another
   * send could then restore a replaced value.
   *
   * @param current the current reply among {@code replies}, if they prove one
   */
  boolean isSuccessorLost(Replies replies, @Nullable EntryReply current) {
    if (lastWrite == null || !Writer.isShared(writerVersion)) {
      return false;
    }
    if (current == null || !ReadRules.isEntry(current)) {
      // A second delete of an absent entry changes nothing.
      return writerVersion != MergeHistory.DELETE_WRITER_VERSION
          && !replies.hasMajority(reply -> compareWithLastWrite(reply) <= 0);
    }
    WriteOrder sentOrder = lastWrite.order();
    return !isSuccessor(current)
        && MergeHistory.listWrites(current).stream()
            .anyMatch(
                write ->
                    write.getWriterVersion() == MergeHistory.UNKNOWN_WRITER_VERSION
                        && WriteOrders.compareOrders(write.getOrder(), sentOrder) > 0);
  }

  private int compareWithLastWrite(EntryReply reply) {
    if (lastWrite == null) {
      return 1;
    }
    int comparison = WriteOrders.compareOrders(reply.getOrder(), lastWrite.order());
    return comparison == 0 && ReadRules.isEntry(reply)
        ? Long.compare(reply.getRevision(), lastWrite.revision())
        : comparison;
  }
}
