package io.phasegate.marketplace.v1;

import io.phasegate.marketplace.Order;

/** A purchase that is waiting to be charged. */
public record OrderV1(
    long id,
    long paymentId,
    long listingId,
    int quantity,
    long unitPriceCents,
    String currency,
    String note)
    implements Order {
  @Override
  public long computeTotalCents() {
    return quantity * unitPriceCents;
  }
}
