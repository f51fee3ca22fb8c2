package io.phasegate.marketplace.workload;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.Listing;

/** The part of a listing that search results show. It is cached, and has no table of its own. */
public record ListingCard(long id, long editId, String title) {
  private static final Format<ListingCard> FORMAT =
      Format.define("listing-card", 1, JsonCodec.of(ListingCard.class));

  static <L extends Listing> Dataset<ListingCard> createDataset(Dataset.Rows<L> listings) {
    return new Dataset.DerivedEntries<>(
        "listing-cards",
        FORMAT,
        RecordModel.of(ListingCard::generateCard, ListingCard::editId),
        listings,
        listing -> new ListingCard(listing.id(), listing.editId(), listing.title()));
  }

  private static ListingCard generateCard(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    return new ListingCard(fields.id(), fields.editId(), fields.title());
  }
}
