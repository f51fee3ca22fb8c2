import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;

/**
 * docs/reference/lossy-changes.md: "A shipping address equal to the billing address moves with it, unless
 * `withMerge` keeps it." This merge function returns the previous shipping address. CONTROL: the written
 * addresses differ.
 */
public class Case {
  record Address(String street, String city) {}

  record OrderV1(Address billing) {}

  record Order(Address billing, Address shipping) {}

  public static void main(String[] arguments) {
    Address billing = new Address("1 Main Street", "Salem");
    Address shipping = Fixture.IS_CONTROL ? new Address("9 Oak Lane", "Dover") : new Address("1 Main Street", "Salem");
    Fixture.checkResult(shipping.toString(), () -> {
      Format<OrderV1> oldFormat = Format.define("order", 1, JsonCodec.of(OrderV1.class));
      Format<Order> newFormat =
          Fixture.callOrRefuse(
              () ->
                  oldFormat.addVersion(
                      2,
                      JsonCodec.of(Order.class),
                      Converter.of((OrderV1 old) -> new Order(old.billing(), old.billing()))
                          .withMerge((converted, previous) -> new Order(converted.billing(), previous.shipping())),
                      Converter.of((Order order) -> new OrderV1(order.billing()))));
      return Fixture.readAfterOldEdit(
              oldFormat, newFormat, new Order(billing, shipping), old -> new OrderV1(new Address("2 Dock Road", "Boston")))
          .shipping()
          .toString();
    });
  }
}
