package io.phasegate.marketplace.v1;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.marketplace.Formats;

/** The formats of a build whose oldest version is 1. */
public final class FormatsV1 {
  public static final Formats<ListingV1, LoginV1, OrderV1> FORMATS =
      new Formats<>(
          Format.define("listing", 1, JsonCodec.of(ListingV1.class)),
          Format.define("login", 1, JsonCodec.of(LoginV1.class)),
          Format.define("order", 1, JsonCodec.of(OrderV1.class)),
          new Formats.Types<>(ListingV1.class, LoginV1.class, OrderV1.class));

  private FormatsV1() {}
}
