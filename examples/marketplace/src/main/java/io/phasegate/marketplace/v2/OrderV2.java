package io.phasegate.marketplace.v2;

import io.phasegate.marketplace.Order;

/** A purchase that is waiting to be charged. */
public record OrderV2(long id, long paymentId, OrderLine line, String note) implements Order {
  @Override
  public long computeTotalCents() {
    return line.computeTotalCents();
  }
}
