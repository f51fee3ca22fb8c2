package io.phasegate.marketplace.v3;

import io.phasegate.marketplace.Order;
import io.phasegate.marketplace.v2.OrderLine;

/** A purchase that is waiting to be charged. A {@code referralId} of 0 means none. */
public record OrderV3(long id, long paymentId, OrderLine line, long referralId, String note)
    implements Order {
  @Override
  public long computeTotalCents() {
    return line.computeTotalCents();
  }
}
