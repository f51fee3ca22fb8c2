package io.phasegate.internal.client.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.WriteOrder;
import java.util.Comparator;
import java.util.Objects;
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
}
