package io.phasegate.marketplace.change;

import io.phasegate.core.format.JsonCodec;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.v1.ListingV1;
import io.phasegate.marketplace.v1.LoginV1;
import io.phasegate.marketplace.v1.OrderV1;
import io.phasegate.marketplace.v2.ListingV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.Money;
import io.phasegate.marketplace.v2.OrderLine;
import io.phasegate.marketplace.v2.OrderV2;

/** A lossless change that nests and renames fields. */
public final class V1ToV2 {
  private V1ToV2() {}

  public static Formats<ListingV2, LoginV2, OrderV2> addVersions(
      Formats<ListingV1, LoginV1, OrderV1> old) {
    return new Formats<>(
        old.listing()
            .addVersion(
                2, JsonCodec.of(ListingV2.class), V1ToV2::upgradeListing, V1ToV2::downgradeListing),
        old.login()
            .addVersion(
                2, JsonCodec.of(LoginV2.class), V1ToV2::upgradeLogin, V1ToV2::downgradeLogin),
        old.order()
            .addVersion(
                2, JsonCodec.of(OrderV2.class), V1ToV2::upgradeOrder, V1ToV2::downgradeOrder),
        new Formats.Types<>(ListingV2.class, LoginV2.class, OrderV2.class));
  }

  public static ListingV2 upgradeListing(ListingV1 listing) {
    return new ListingV2(
        listing.id(),
        listing.editId(),
        listing.title(),
        new ListingV2.Seller(listing.sellerName(), listing.sellerFax()),
        new Money(listing.priceCents(), listing.currency()),
        listing.description());
  }

  public static ListingV1 downgradeListing(ListingV2 listing) {
    return new ListingV1(
        listing.id(),
        listing.editId(),
        listing.title(),
        listing.seller().name(),
        listing.seller().fax(),
        listing.price().cents(),
        listing.price().currency(),
        listing.description());
  }

  private static LoginV2 upgradeLogin(LoginV1 login) {
    return new LoginV2(
        login.userId(),
        login.token(),
        new LoginV2.Device(login.ipAddress(), login.browser()),
        login.language(),
        login.recentSearches());
  }

  private static LoginV1 downgradeLogin(LoginV2 login) {
    return new LoginV1(
        login.userId(),
        login.token(),
        login.device().ipAddress(),
        login.device().browser(),
        login.locale(),
        login.recentSearches());
  }

  private static OrderV2 upgradeOrder(OrderV1 order) {
    Money unitPrice = new Money(order.unitPriceCents(), order.currency());
    return new OrderV2(
        order.id(),
        order.paymentId(),
        new OrderLine(order.listingId(), order.quantity(), unitPrice),
        order.note());
  }

  private static OrderV1 downgradeOrder(OrderV2 order) {
    OrderLine line = order.line();
    return new OrderV1(
        order.id(),
        order.paymentId(),
        line.listingId(),
        line.quantity(),
        line.unitPrice().cents(),
        line.unitPrice().currency(),
        order.note());
  }
}
