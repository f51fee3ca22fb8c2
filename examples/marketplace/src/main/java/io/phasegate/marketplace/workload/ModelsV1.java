package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v1.ListingV1;
import io.phasegate.marketplace.v1.LoginV1;
import io.phasegate.marketplace.v1.OrderV1;

/** Generates the records of version 1. */
public final class ModelsV1 {
  public static final Models<ListingV1, LoginV1, OrderV1> MODELS =
      new Models<>(
          RecordModel.of(ModelsV1::generateListing, ListingV1::editId)
              .withFieldGroup(ListingFields.FAX_GROUP, ListingV1::sellerFax),
          RecordModel.of(ModelsV1::generateLogin, LoginV1::token),
          RecordModel.of(ModelsV1::generateOrder, OrderV1::paymentId));

  private ModelsV1() {}

  private static ListingV1 generateListing(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    return new ListingV1(
        fields.id(),
        fields.editId(),
        fields.title(),
        fields.sellerName(),
        fields.sellerFax(),
        fields.priceCents(),
        fields.currency(),
        fields.description());
  }

  private static LoginV1 generateLogin(RecordSeed seed) {
    LoginFields fields = LoginFields.generateFields(seed);
    return new LoginV1(
        fields.userId(),
        fields.token(),
        fields.ipAddress(),
        fields.browser(),
        fields.language(),
        fields.recentSearches());
  }

  private static OrderV1 generateOrder(RecordSeed seed) {
    OrderFields fields = OrderFields.generateFields(seed);
    return new OrderV1(
        fields.id(),
        fields.paymentId(),
        fields.listingId(),
        fields.quantity(),
        fields.unitPriceCents(),
        fields.currency(),
        fields.note());
  }
}
