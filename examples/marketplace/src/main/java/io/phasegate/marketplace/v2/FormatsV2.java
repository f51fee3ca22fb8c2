package io.phasegate.marketplace.v2;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.marketplace.Formats;

/** The formats of a build whose oldest version is 2. */
public final class FormatsV2 {
  public static final Formats<ListingV2, LoginV2, OrderV2> FORMATS =
      new Formats<>(
          Format.define("listing", 2, JsonCodec.of(ListingV2.class)),
          Format.define("login", 2, JsonCodec.of(LoginV2.class)),
          Format.define("order", 2, JsonCodec.of(OrderV2.class)),
          new Formats.Types<>(ListingV2.class, LoginV2.class, OrderV2.class));

  private FormatsV2() {}
}
