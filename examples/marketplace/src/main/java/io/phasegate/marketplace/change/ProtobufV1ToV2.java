package io.phasegate.marketplace.change;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.ProtobufCodec;
import io.phasegate.marketplace.v1.ProtobufListingV1;
import io.phasegate.marketplace.v2.ProtobufListingV2;

/** The first change of the listing, for Protobuf messages. */
public final class ProtobufV1ToV2 {
  private ProtobufV1ToV2() {}

  public static Format<ProtobufListingV2> addVersion(Format<ProtobufListingV1> old) {
    return old.addVersion(
        2,
        ProtobufCodec.of(ProtobufListingV2.getDefaultInstance()),
        ProtobufV1ToV2::upgradeListing,
        ProtobufV1ToV2::downgradeListing);
  }

  private static ProtobufListingV2 upgradeListing(ProtobufListingV1 listing) {
    return ProtobufListingV2.newBuilder()
        .setId(listing.getId())
        .setEditId(listing.getEditId())
        .setTitle(listing.getTitle())
        .setSeller(
            ProtobufListingV2.Seller.newBuilder()
                .setName(listing.getSellerName())
                .setFax(listing.getSellerFax()))
        .setPrice(
            ProtobufListingV2.Money.newBuilder()
                .setCents(listing.getPriceCents())
                .setCurrency(listing.getCurrency()))
        .setDescription(listing.getDescription())
        .build();
  }

  private static ProtobufListingV1 downgradeListing(ProtobufListingV2 listing) {
    return ProtobufListingV1.newBuilder()
        .setId(listing.getId())
        .setEditId(listing.getEditId())
        .setTitle(listing.getTitle())
        .setSellerName(listing.getSeller().getName())
        .setSellerFax(listing.getSeller().getFax())
        .setPriceCents(listing.getPrice().getCents())
        .setCurrency(listing.getPrice().getCurrency())
        .setDescription(listing.getDescription())
        .build();
  }
}
