package io.phasegate.client.cache;

import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.WriteOrder;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from a majority's replies to a RESERVE how a write continues. */
final class ReservationRules {
  private static final Comparator<EntryReply> BY_RESERVED_ORDER =
      (first, second) ->
          WriteOrders.compareOrders(first.getReservedOrder(), second.getReservedOrder());

  private ReservationRules() {}

  /**
   * Returns the lowest order that exceeds the earlier reservations of a majority. No replica stores
   * a write before a majority has reserved its order, so that exceeds every stored write too.
   */
  static WriteOrder getMinOrder(Replies replies) {
    return Objects.requireNonNull(
            replies.findHighest(
                reply -> replies.hasMajority(other -> BY_RESERVED_ORDER.compare(other, reply) <= 0),
                BY_RESERVED_ORDER.reversed()))
        .getReservedOrder();
  }

  /** Returns whether another reply would save the round that makes a majority agree on an order. */
  static boolean isOrderDisputed(Replies replies) {
    WriteOrder grantedOrder = findGrantedOrder(replies);
    return grantedOrder != null
        && WriteOrders.compareOrders(grantedOrder, getMinOrder(replies)) < 0;
  }

  static WriteOrder getHighestOrder(Replies replies) {
    return Objects.requireNonNull(replies.findHighest(reply -> true, BY_RESERVED_ORDER))
        .getReservedOrder();
  }

  /** Returns the highest order that a majority has granted. */
  static @Nullable WriteOrder findGrantedOrder(Replies replies) {
    EntryReply highest =
        replies.findHighest(
            reply -> replies.hasMajority(other -> isGranted(other, reply.getReservedOrder())),
            BY_RESERVED_ORDER);
    return highest == null ? null : highest.getReservedOrder();
  }

  static boolean isGranted(EntryReply reply, WriteOrder order) {
    return reply.getApplied() && WriteOrders.compareOrders(reply.getReservedOrder(), order) >= 0;
  }

  /**
   * Returns a delete, or a chosen entry, that includes a concurrent write of the caller's fields.
   * The caller's set takes effect just before that write, and so need not be stored.
   */
  static @Nullable EntryReply findSuccessor(
      Replies replies, int writerVersion, WriteOrder minOrder) {
    Predicate<EntryReply> isSuccessor = reply -> isSuccessor(reply, writerVersion, minOrder);
    boolean isDeleted = replies.hasMajority(isSuccessor.and(EntryReply::getDeleted));
    return replies.findHighest(
        isSuccessor.and(
            reply -> reply.getDeleted() ? isDeleted : ReadRules.isChosen(replies, reply)),
        Replies::compareOrders);
  }

  /** Returns whether another reply could make {@link #findSuccessor} find one. */
  static boolean isReplacementDisputed(Replies replies, int writerVersion, WriteOrder minOrder) {
    return replies.countReplies(reply -> isSuccessor(reply, writerVersion, minOrder)) > 0
        && findSuccessor(replies, writerVersion, minOrder) == null;
  }

  /**
   * Returns whether {@code reply} is or has merged a delete, or a write of {@code writerVersion},
   * from {@code minOrder} on.
   */
  static boolean isSuccessor(EntryReply reply, int writerVersion, WriteOrder minOrder) {
    return writerVersion > 0
        && MergeHistory.listWrites(reply).stream()
            .anyMatch(
                write ->
                    (write.getWriterVersion() == 0 || write.getWriterVersion() == writerVersion)
                        && WriteOrders.compareOrders(write.getOrder(), minOrder) >= 0);
  }
}
