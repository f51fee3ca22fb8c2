package io.phasegate.marketplace.v3;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.v2.LoginV2;
import java.util.Map;

/** The formats of a build whose oldest version is 3. Logins stay in version 2 by default. */
public final class FormatsV3 {
  public static final Formats<ListingV3, LoginV2, OrderV3> FORMATS =
      new Formats<>(
          Format.define("listing", 3, JsonCodec.of(ListingV3.class)),
          Format.define("login", 2, JsonCodec.of(LoginV2.class)),
          Format.define("order", 3, JsonCodec.of(OrderV3.class)),
          new Formats.Types<>(ListingV3.class, LoginV2.class, OrderV3.class));

  public static final Formats<ListingV3, LoginV3, OrderV3> FORMATS_WITH_LOGIN_V3 =
      FORMATS.withLogin(Format.define("login", 3, JsonCodec.of(LoginV3.class)), LoginV3.class);

  private FormatsV3() {}

  /** Returns whether the release's {@code parameters} select version 3 of the login. */
  public static boolean hasLoginV3(Map<String, String> parameters) {
    return "v3".equals(parameters.get("logins"));
  }
}
