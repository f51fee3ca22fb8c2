package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.WriteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A range of a key that may still be open.
 *
 * @param order the latest one that is known to be assigned
 */
record RangeHint(SequenceRange range, int writerVersion, WriteOrder order) {
  /** Returns the range of the entry in {@code reply}, if it has one. */
  static @Nullable RangeHint fromReply(EntryReply reply) {
    if (!ReadRules.hasValue(reply) || Writer.isShared(reply.getWriterVersion())) {
      return null;
    }
    SequenceRange range = MergeHistory.parseHistory(reply).getRange();
    return range.getFirstSequence() == 0
        ? null
        : new RangeHint(range, reply.getWriterVersion(), reply.getOrder());
  }

  WriteOrder createOrder(long sequence) {
    return order.toBuilder().setSequence(sequence).build();
  }

  boolean containsEntry(EntryReply reply) {
    long sequence = reply.getOrder().getSequence();
    return ReadRules.hasValue(reply)
        && reply.getWriterVersion() == writerVersion
        && sequence >= range.getFirstSequence()
        && sequence <= range.getLastSequence();
  }
}
