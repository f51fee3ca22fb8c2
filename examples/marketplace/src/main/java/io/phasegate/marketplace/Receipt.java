package io.phasegate.marketplace;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;

/** What the buyer of an order has been charged. */
public record Receipt(long orderId, long chargedCents, int chargeCount) {
  public static final Format<Receipt> FORMAT =
      Format.define("receipt", 1, JsonCodec.of(Receipt.class));

  Receipt addCharge(long cents) {
    return new Receipt(orderId, chargedCents + cents, chargeCount + 1);
  }
}
