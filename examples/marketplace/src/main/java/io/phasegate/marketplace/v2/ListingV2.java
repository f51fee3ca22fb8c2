package io.phasegate.marketplace.v2;

import io.phasegate.marketplace.Listing;

/** An item for sale. */
public record ListingV2(
    long id, long editId, String title, Seller seller, Money price, String description)
    implements Listing {
  /** Who sells the item. A {@code fax} of 0 means none. */
  public record Seller(String name, long fax) {}
}
