package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v1.ProtobufListingV1;

/** Generates the Protobuf listings of version 1. */
public final class ProtobufModelV1 {
  public static final RecordModel<ProtobufListingV1> MODEL =
      RecordModel.of(ProtobufModelV1::generateListing, ProtobufListingV1::getEditId)
          .withFieldGroup(ListingFields.FAX_GROUP, ProtobufListingV1::getSellerFax);

  private ProtobufModelV1() {}

  private static ProtobufListingV1 generateListing(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    return ProtobufListingV1.newBuilder()
        .setId(fields.id())
        .setEditId(fields.editId())
        .setTitle(fields.title())
        .setSellerName(fields.sellerName())
        .setSellerFax(fields.sellerFax())
        .setPriceCents(fields.priceCents())
        .setCurrency(fields.currency())
        .setDescription(fields.description())
        .build();
  }
}
