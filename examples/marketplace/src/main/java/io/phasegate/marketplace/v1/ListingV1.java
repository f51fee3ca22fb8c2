package io.phasegate.marketplace.v1;

import io.phasegate.marketplace.Listing;

/** An item for sale. */
public record ListingV1(
    long id,
    long editId,
    String title,
    String sellerName,
    long sellerFax,
    long priceCents,
    String currency,
    String description)
    implements Listing {}
