package io.phasegate.client.cache;

import io.phasegate.protocol.EntryReply;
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

  /** Returns a reply whose revision, or whose miss, a majority shares. */
  static @Nullable EntryReply findAgreedReply(Replies replies) {
    for (int index = 0; index < replies.getReplicaCount(); index++) {
      EntryReply reply = replies.findReply(index);
      if (reply != null
          && replies.hasMajority(other -> other.getRevision() == reply.getRevision())) {
        return reply;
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
   * Returns whether only a bound that several keys share keeps a stored entry from being current.
   * No replica need have lost anything for that, so a miss would lose an acknowledged write.
   */
  static boolean isEntryHiddenByBound(Replies replies) {
    return findCurrentReply(replies) == null
        && replies.countReplies(reply -> reply.getRevision() != 0 && !reply.getTableBacked()) > 0
        && replies.countReplies(
                reply -> reply.getRevision() == 0 && reply.getOrder().getSequence() != 0)
            > 0;
  }

  private static boolean isCurrent(Replies replies, EntryReply candidate) {
    boolean isWrite =
        candidate.getDeleted() || (candidate.getRevision() != 0 && !candidate.getTableBacked());
    // An entry that release 0.1.0 wrote to an external server has no order.
    return isWrite
        && candidate.getOrder().getSequence() != 0
        && replies.hasMajority(other -> !mayReplace(other, candidate));
  }

  private static boolean mayReplace(EntryReply other, EntryReply candidate) {
    int comparison = Replies.compareOrders(other, candidate);
    if (comparison != 0) {
      return comparison > 0;
    }
    // Concurrent writes can share an order, so a replica without the entry may have lost the
    // winner.
    return !candidate.getDeleted()
        && (other.getRevision() == 0 || other.getRevision() > candidate.getRevision());
  }
}
