package io.phasegate.internal.client.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.WriteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write is complete or may be sent with a new order, so that it takes effect
 * once.
 *
 * @param minOrder above the order of every write that a replica had stored when this one began
 * @param lastWrite its latest send, if any
 */
record RetryRules(
    int writerVersion, WriteOrder minOrder, WriteProgress.@Nullable SentWrite lastWrite) {
  /**
   * Returns a successor that is chosen, or has expired on a majority. The write has taken effect,
   * or does so just before the one that the successor includes.
   */
  @Nullable EntryReply findSuccessor(Replies replies) {
    return replies.findHighest(
        reply ->
            isSuccessor(reply)
                && (ReadRules.isEntry(reply)
                    ? ReadRules.isChosen(replies, reply)
                    : replies.hasMajority(
                        other -> !ReadRules.isEntry(other) && isSuccessor(other))),
        Replies::compareOrders);
  }

  /** Returns whether another reply could show that the write is complete. */
  boolean isSuccessorDisputed(Replies replies) {
    return replies.countReplies(this::isSuccessor) > 0 && findSuccessor(replies) == null;
  }

  /**
   * Returns whether {@code reply} is or has merged a delete, or a write of {@code writerVersion},
   * from {@code minOrder} on, and {@code lastWrite} cannot replace it.
   */
  boolean isSuccessor(EntryReply reply) {
    return writerVersion >= 0
        && WriteOrders.compareOrders(reply.getOrder(), minOrder) >= 0
        && compareWithLastWrite(reply) >= 0
        && MergeHistory.listWrites(reply).stream()
            .anyMatch(
                write ->
                    (write.getWriterVersion() == MergeHistory.DELETE_WRITER_VERSION
                            || write.getWriterVersion() == writerVersion)
                        && WriteOrders.compareOrders(write.getOrder(), minOrder) >= 0);
  }

  /**
   * Returns whether the replicas may have lost a write that replaced {@code lastWrite}. Another
   * send could then restore a replaced value.
   *
   * @param current the current reply among {@code replies}, if they prove one
   */
  boolean isSuccessorLost(Replies replies, @Nullable EntryReply current) {
    if (lastWrite == null || writerVersion < 0) {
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
