package io.phasegate.marketplace.change;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.v2.ListingV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.OrderV2;
import io.phasegate.marketplace.v3.ListingV3;
import io.phasegate.marketplace.v3.LoginV3;
import io.phasegate.marketplace.v3.OrderV3;

/**
 * A change that is lossy in both directions. The converters simply drop what the other version
 * lacks; the library keeps those fields as residuals.
 */
public final class V2ToV3 {
  private V2ToV3() {}

  public static Formats<ListingV3, LoginV2, OrderV3> addVersions(
      Formats<ListingV2, LoginV2, OrderV2> old) {
    return new Formats<>(
        old.listing()
            .addVersion(
                3, JsonCodec.of(ListingV3.class), V2ToV3::upgradeListing, V2ToV3::downgradeListing),
        old.login(),
        old.order()
            .addVersion(
                3, JsonCodec.of(OrderV3.class), V2ToV3::upgradeOrder, V2ToV3::downgradeOrder),
        new Formats.Types<>(ListingV3.class, LoginV2.class, OrderV3.class));
  }

  /** Adds version 3 of the login, which only some scenarios change. */
  public static Format<LoginV3> addLoginVersion(Format<LoginV2> old) {
    return old.addVersion(
        3, JsonCodec.of(LoginV3.class), V2ToV3::upgradeLogin, V2ToV3::downgradeLogin);
  }

  private static LoginV3 upgradeLogin(LoginV2 login) {
    return new LoginV3(
        login.userId(), login.token(), login.device(), 0, login.locale(), login.recentSearches());
  }

  private static LoginV2 downgradeLogin(LoginV3 login) {
    return new LoginV2(
        login.userId(), login.token(), login.device(), login.locale(), login.recentSearches());
  }

  private static ListingV3 upgradeListing(ListingV2 listing) {
    return new ListingV3(
        listing.id(),
        listing.editId(),
        listing.title(),
        listing.seller().name(),
        listing.price(),
        null,
        listing.description());
  }

  private static ListingV2 downgradeListing(ListingV3 listing) {
    return new ListingV2(
        listing.id(),
        listing.editId(),
        listing.title(),
        new ListingV2.Seller(listing.seller(), 0),
        listing.price(),
        listing.description());
  }

  private static OrderV3 upgradeOrder(OrderV2 order) {
    return new OrderV3(order.id(), order.paymentId(), order.line(), 0, order.note());
  }

  private static OrderV2 downgradeOrder(OrderV3 order) {
    return new OrderV2(order.id(), order.paymentId(), order.line(), order.note());
  }
}
