package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v2.ListingV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.Money;
import io.phasegate.marketplace.v2.OrderV2;

/** Generates the records of version 2. */
public final class ModelsV2 {
  public static final Models<ListingV2, LoginV2, OrderV2> MODELS =
      new Models<>(
          RecordModel.of(ModelsV2::generateListing, ListingV2::editId)
              .withFieldGroup(ListingFields.FAX_GROUP, listing -> listing.seller().fax()),
          SharedModels.LOGIN_MODEL,
          RecordModel.of(ModelsV2::generateOrder, OrderV2::paymentId));

  private ModelsV2() {}

  private static ListingV2 generateListing(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    return new ListingV2(
        fields.id(),
        fields.editId(),
        fields.title(),
        new ListingV2.Seller(fields.sellerName(), fields.sellerFax()),
        new Money(fields.priceCents(), fields.currency()),
        fields.description());
  }

  private static OrderV2 generateOrder(RecordSeed seed) {
    OrderFields fields = OrderFields.generateFields(seed);
    return new OrderV2(
        fields.id(), fields.paymentId(), SharedModels.createOrderLine(fields), fields.note());
  }
}
