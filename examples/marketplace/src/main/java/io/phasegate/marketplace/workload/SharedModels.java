package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.Money;
import io.phasegate.marketplace.v2.OrderLine;

/** Generates the types of version 2 that version 3 still uses. */
final class SharedModels {
  static final RecordModel<LoginV2> LOGIN_MODEL =
      RecordModel.of(SharedModels::generateLogin, LoginV2::token);

  private SharedModels() {}

  static OrderLine createOrderLine(OrderFields fields) {
    return new OrderLine(
        fields.listingId(),
        fields.quantity(),
        new Money(fields.unitPriceCents(), fields.currency()));
  }

  private static LoginV2 generateLogin(RecordSeed seed) {
    LoginFields fields = LoginFields.generateFields(seed);
    return new LoginV2(
        fields.userId(),
        fields.token(),
        new LoginV2.Device(fields.ipAddress(), fields.browser()),
        fields.language(),
        fields.recentSearches());
  }
}
