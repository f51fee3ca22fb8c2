package io.phasegate.simulator.backfill;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.Envelope;
import java.util.function.UnaryOperator;

/** A change that renames one field and drops another. */
final class Carts {
  static final Format<OldCart> OLD_BUILD =
      Format.define(BackfillFixture.FORMAT, 1, JsonCodec.of(OldCart.class));
  static final Format<Cart> NEW_BUILD = createNewBuild(UnaryOperator.identity());

  record OldCart(String name, String fax) {}

  record Cart(String owner) {}

  private Carts() {}

  static Format<Cart> createNewBuild(UnaryOperator<String> nameConverter) {
    return OLD_BUILD.addVersion(
        2,
        JsonCodec.of(Cart.class),
        old -> new Cart(nameConverter.apply(old.name())),
        cart -> new OldCart(cart.owner(), ""));
  }

  static Envelope encodeOldCart(String name) {
    return OLD_BUILD.encode(
        new OldCart(name, "fax"),
        BackfillFixture.INITIAL.getFormatsOrThrow(BackfillFixture.FORMAT),
        null);
  }
}
