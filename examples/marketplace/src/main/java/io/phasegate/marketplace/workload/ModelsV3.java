package io.phasegate.marketplace.workload;

import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.Money;
import io.phasegate.marketplace.v3.ListingV3;
import io.phasegate.marketplace.v3.LoginV3;
import io.phasegate.marketplace.v3.OrderV3;

/** Generates the records of version 3. */
public final class ModelsV3 {
  public static final Models<ListingV3, LoginV2, OrderV3> MODELS =
      new Models<>(
          RecordModel.of(ModelsV3::generateListing, ListingV3::editId)
              .withFieldGroup(ListingFields.PROMOTION_GROUP, ModelsV3::getCampaignId),
          SharedModels.LOGIN_MODEL,
          RecordModel.of(ModelsV3::generateOrder, OrderV3::paymentId)
              .withFieldGroup(OrderFields.REFERRAL_GROUP, OrderV3::referralId));

  public static final Models<ListingV3, LoginV3, OrderV3> MODELS_WITH_LOGIN_V3 =
      new Models<>(
          MODELS.listing(),
          RecordModel.of(ModelsV3::generateLogin, LoginV3::token)
              .withFieldGroup(LoginFields.SECOND_FACTOR_GROUP, LoginV3::secondFactorId),
          MODELS.order());

  private ModelsV3() {}

  private static LoginV3 generateLogin(RecordSeed seed) {
    LoginFields fields = LoginFields.generateFields(seed);
    return new LoginV3(
        fields.userId(),
        fields.token(),
        new LoginV2.Device(fields.ipAddress(), fields.browser()),
        seed.getWriteId(LoginFields.SECOND_FACTOR_GROUP),
        fields.language(),
        fields.recentSearches());
  }

  private static ListingV3 generateListing(RecordSeed seed) {
    ListingFields fields = ListingFields.generateFields(seed);
    long campaignId = seed.getWriteId(ListingFields.PROMOTION_GROUP);
    return new ListingV3(
        fields.id(),
        fields.editId(),
        fields.title(),
        fields.sellerName(),
        new Money(fields.priceCents(), fields.currency()),
        campaignId == WriteIds.ABSENT
            ? null
            : new ListingV3.Promotion(campaignId, 5 + (int) (campaignId % 50)),
        fields.description());
  }

  private static long getCampaignId(ListingV3 listing) {
    ListingV3.Promotion promotion = listing.promotion();
    return promotion == null ? WriteIds.ABSENT : promotion.campaignId();
  }

  private static OrderV3 generateOrder(RecordSeed seed) {
    OrderFields fields = OrderFields.generateFields(seed);
    return new OrderV3(
        fields.id(),
        fields.paymentId(),
        SharedModels.createOrderLine(fields),
        seed.getWriteId(OrderFields.REFERRAL_GROUP),
        fields.note());
  }
}
