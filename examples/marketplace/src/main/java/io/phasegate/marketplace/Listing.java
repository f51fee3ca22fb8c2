package io.phasegate.marketplace;

/** What the programs use of a listing, in any version. */
public interface Listing {
  long id();

  /** Returns the ID of the seller's last edit. */
  long editId();

  String title();
}
