package io.phasegate.marketplace.v3;

import io.phasegate.marketplace.Listing;
import io.phasegate.marketplace.v2.Money;
import org.jspecify.annotations.Nullable;

/** An item for sale. It has no fax number any more, and may have a promotion. */
public record ListingV3(
    long id,
    long editId,
    String title,
    String seller,
    Money price,
    @Nullable Promotion promotion,
    String description)
    implements Listing {
  /** A discount that a marketing campaign advertises. */
  public record Promotion(long campaignId, int percentOff) {}
}
