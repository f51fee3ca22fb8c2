package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordSeed;
import java.util.List;

/** The generated content of a listing, which each version arranges in its own layout. */
record ListingFields(
    long id,
    long editId,
    String title,
    String sellerName,
    long sellerFax,
    long priceCents,
    String currency,
    String description) {
  /** The field group that versions 1 and 2 have. */
  static final int FAX_GROUP = 1;

  /** The field group that version 3 has. */
  static final int PROMOTION_GROUP = 2;

  static final List<String> CURRENCIES = List.of("EUR", "GBP", "USD");
  private static final int OTHER_FIELD_BYTES = 135;

  static ListingFields generateFields(RecordSeed seed) {
    return new ListingFields(
        seed.getKey(),
        seed.getWriteId(0),
        seed.nextWord() + " " + seed.nextWord(),
        seed.nextWord(),
        seed.getWriteId(FAX_GROUP),
        seed.nextInt(100_000),
        seed.nextElement(CURRENCIES),
        seed.nextText(OTHER_FIELD_BYTES));
  }
}
