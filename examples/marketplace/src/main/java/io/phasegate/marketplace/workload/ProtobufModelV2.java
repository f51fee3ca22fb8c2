package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v2.ProtobufListingV2;

/** Generates the Protobuf listings of version 2. */
public final class ProtobufModelV2 {
  public static final RecordModel<ProtobufListingV2> MODEL =
      RecordModel.of(ProtobufModelV2::generateListing, ProtobufListingV2::getEditId)
          .withFieldGroup(ListingFields.FAX_GROUP, listing -> listing.getSeller().getFax());

  private ProtobufModelV2() {}

  private static ProtobufListingV2 generateListing(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    return ProtobufListingV2.newBuilder()
        .setId(fields.id())
        .setEditId(fields.editId())
        .setTitle(fields.title())
        .setSeller(
            ProtobufListingV2.Seller.newBuilder()
                .setName(fields.sellerName())
                .setFax(fields.sellerFax()))
        .setPrice(
            ProtobufListingV2.Money.newBuilder()
                .setCents(fields.priceCents())
                .setCurrency(fields.currency()))
        .setDescription(fields.description())
        .build();
  }
}
