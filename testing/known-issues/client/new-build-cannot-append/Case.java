import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * Version 2 joins the two keyed lists of a cart. The new build appends one line with {@code update},
 * and then tries {@code put}, which the error advises. CONTROL: the cart has no saved line.
 */
public class Case {
  record LineV1(String sku, int quantity) {}

  record CartV1(List<LineV1> lines, List<LineV1> saved) {}

  record Line(String sku, int quantity) {}

  record Cart(List<Line> lines) {}

  static Cart convertUp(CartV1 old) {
    return new Cart(
        Stream.concat(old.lines().stream(), old.saved().stream())
            .map(line -> new Line(line.sku(), line.quantity()))
            .toList());
  }

  static CartV1 convertDown(Cart cart) {
    return new CartV1(cart.lines().stream().map(line -> new LineV1(line.sku(), line.quantity())).toList(), List.of());
  }

  static String tryWrite(Runnable write) {
    try {
      write.run();
      return "written";
    } catch (PhasegateException e) {
      System.out.println(e.getMessage());
      return e.getCode().name();
    }
  }

  public static void main(String[] arguments) {
    Fixture.checkResult("update=written put=written", () -> {
      Format<CartV1> oldFormat = Format.define("cart", 1, JsonCodec.of(CartV1.class).withListKey("lines", "sku"));
      Format<Cart> newFormat =
          oldFormat.addVersion(2, JsonCodec.of(Cart.class).withListKey("lines", "sku"), Case::convertUp, Case::convertDown);
      Table<CartV1> oldCarts = Fixture.connectSession("old", oldFormat).getTable(oldFormat);
      Table<Cart> carts = Fixture.connectSession("new", newFormat).getTable(newFormat);

      List<LineV1> saved = Fixture.IS_CONTROL ? List.of() : List.of(new LineV1("B", 2));
      oldCarts.put("key", new CartV1(List.of(new LineV1("A", 1)), saved)).getOrThrow();
      Cart stored = carts.get("key").getOrThrow().orElseThrow();
      Cart edited = new Cart(Stream.concat(stored.lines().stream(), Stream.of(new Line("C", 3))).toList());
      return "update=%s put=%s"
          .formatted(
              tryWrite(() -> carts.update("key", unused -> edited).getOrThrow()),
              tryWrite(() -> carts.put("key", edited).getOrThrow()));
    });
  }
}
