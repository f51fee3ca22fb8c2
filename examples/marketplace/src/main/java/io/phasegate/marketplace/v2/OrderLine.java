package io.phasegate.marketplace.v2;

/** A quantity of one listing. */
public record OrderLine(long listingId, int quantity, Money unitPrice) {
  public long computeTotalCents() {
    return quantity * unitPrice.cents();
  }
}
