package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordSeed;

/** The generated content of an order, which each version arranges in its own layout. */
record OrderFields(
    long id,
    long paymentId,
    long listingId,
    int quantity,
    long unitPriceCents,
    String currency,
    String note) {
  /** The field group that version 3 has. */
  static final int REFERRAL_GROUP = 1;

  private static final int OTHER_FIELD_BYTES = 112;

  static OrderFields generateFields(RecordSeed seed) {
    return new OrderFields(
        seed.getKey(),
        seed.getWriteId(0),
        seed.nextInt(30_000_000),
        1 + seed.nextInt(5),
        seed.nextInt(100_000),
        seed.nextElement(ListingFields.CURRENCIES),
        seed.nextText(OTHER_FIELD_BYTES));
  }
}
