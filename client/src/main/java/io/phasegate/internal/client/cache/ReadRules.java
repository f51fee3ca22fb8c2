package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.WriteOrder;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Decides from the replies to a READ which entry, if any, a reader may return. */
final class ReadRules {
  private static final Comparator<EntryReply> BY_REVISION =
      Comparator.comparingLong(EntryReply::getRevision);

  private ReadRules() {}

  /**
   * Returns the newest table-backed entry, if a majority holds one. A replica of that majority has
   * run the invalidation of each acknowledged write, and holds nothing older since.
   */
  static @Nullable EntryReply findRowEntry(Replies replies) {
    return replies.hasMajority(EntryReply::getTableBacked)
        ? replies.findHighest(EntryReply::getTableBacked, BY_REVISION)
        : null;
  }

  static boolean isRowReadDecided(Replies replies) {
    return replies.hasMajority(EntryReply::getTableBacked)
        || replies.hasMajority(reply -> !reply.getTableBacked());
  }

  /**
   * Returns a reply whose revision, or whose miss, a majority shares. An entry with a range keeps
   * its revision as a tombstone when it expires, and counts as expired if it has on any replica.
   */
  static @Nullable EntryReply findAgreedReply(Replies replies) {
    for (int index = 0; index < replies.getReplicaCount(); index++) {
      EntryReply reply = replies.findReply(index);
      if (reply != null
          && replies.hasMajority(other -> other.getRevision() == reply.getRevision())) {
        EntryReply expired =
            hasValue(reply)
                ? replies.findHighest(
                    other -> other.getDeleted() && other.getRevision() == reply.getRevision(),
                    BY_REVISION)
                : null;
        return expired == null ? reply : expired;
      }
    }
    return null;
  }

  /**
   * Returns a reply with the cache-only entry, or with the miss, that no acknowledged write has
   * replaced. If no majority agrees, that is the oldest write above which a majority has applied
   * nothing. Returns null if the replies prove neither.
   */
  static @Nullable EntryReply findCurrentReply(Replies replies) {
    EntryReply agreed = findAgreedReply(replies);
    return agreed != null
        ? agreed
        : replies.findHighest(
            reply -> isCurrent(replies, reply), Collections.reverseOrder(Replies::compareOrders));
  }

  /**
   * Returns whether {@code entry} is <em>chosen</em>: every later write merges it, or a write that
   * replaced it. A majority then holds it, or a later write of its writer version with no other
   * version's reservation in between. An entry that is not chosen can still be refused and sent
   * again.
   */
  static boolean isChosen(Replies replies, EntryReply entry) {
    return replies.hasMajority(
        other -> other.getRevision() == entry.getRevision() || isReplacedDirectly(entry, other));
  }

  private static boolean isReplacedDirectly(EntryReply entry, EntryReply other) {
    WriteOrder order = entry.getOrder();
    WriteOrder otherOrder = other.getOrder();
    return isEntry(other)
        && other.getWriterVersion() == entry.getWriterVersion()
        && otherOrder.getGeneration() == order.getGeneration()
        && otherOrder.getStartNumber() == order.getStartNumber()
        && mayReplace(other, entry)
        && otherOrder.getSequence() - order.getSequence() < other.getExclusiveSequenceCount();
  }

  /** Returns whether {@code reply} names a cache-only entry, which may be a tombstone. */
  static boolean isEntry(EntryReply reply) {
    return reply.getRevision() != 0 && !reply.getTableBacked();
  }

  /** Returns whether {@code reply} names a cache-only entry that is not a tombstone. */
  static boolean hasValue(EntryReply reply) {
    return isEntry(reply) && !reply.getDeleted();
  }

  /**
   * Returns the reply that a read returns: the current miss, or a chosen entry that is current or
   * not older than {@code earlier}, which was current earlier in that read.
   */
  static @Nullable EntryReply findReadResult(Replies replies, @Nullable EntryReply earlier) {
    EntryReply current = findCurrentReply(replies);
    if (current != null && (!isEntry(current) || isChosen(replies, current))) {
      return current;
    }
    return earlier == null
        ? null
        : replies.findHighest(
            reply -> isEntry(reply) && !mayReplace(earlier, reply) && isChosen(replies, reply),
            Replies::compareOrders);
  }

  /**
   * Returns whether a replica holds a value that the replies neither prove current nor replaced.
   */
  static boolean isValueUnproven(Replies replies) {
    return findCurrentReply(replies) == null && replies.countReplies(ReadRules::hasValue) > 0;
  }

  /**
   * Returns whether only a bound that several keys share keeps a stored entry from being current.
   * No replica need have lost anything for that, so a miss would lose an acknowledged write.
   */
  static boolean isEntryHiddenByBound(Replies replies) {
    return isValueUnproven(replies)
        && replies.countReplies(
                reply -> reply.getRevision() == 0 && reply.getOrder().getSequence() != 0)
            > 0;
  }

  private static boolean isCurrent(Replies replies, EntryReply candidate) {
    boolean isWrite = candidate.getDeleted() || isEntry(candidate);
    // An entry that release 0.1.0 wrote to an external server has no order.
    return isWrite
        && candidate.getOrder().getSequence() != 0
        && replies.hasMajority(other -> !mayReplace(other, candidate));
  }

  static boolean mayReplace(EntryReply other, EntryReply candidate) {
    int comparison = Replies.compareOrders(other, candidate);
    if (comparison != 0) {
      return comparison > 0;
    }
    // Concurrent writes can share an order, so a replica without the entry may have lost the
    // winner.
    return isEntry(candidate)
        && (other.getRevision() == 0 || other.getRevision() > candidate.getRevision());
  }
}
