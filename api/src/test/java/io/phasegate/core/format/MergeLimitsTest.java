package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The results where the old version's bytes cannot show what its writer meant. */
class MergeLimitsTest {
  record OldLine(String sku, int quantity) {}

  record OldCart(List<OldLine> lines) {}

  record Line(String sku, int quantity, String note) {}

  record Cart(List<Line> lines) {}

  private static final Upgrade<OldCart, Cart> CARTS =
      Upgrade.of(
          JsonCodec.of(OldCart.class),
          JsonCodec.of(Cart.class).withListKey("lines", "sku"),
          old ->
              new Cart(mapElements(old.lines(), line -> new Line(line.sku(), line.quantity(), ""))),
          cart ->
              new OldCart(
                  mapElements(cart.lines(), line -> new OldLine(line.sku(), line.quantity()))));

  @Test
  void elementWhoseKeyIsCorrectedIsNew() {
    assertThat(
            CARTS
                .readAfterEdit(
                    new Cart(List.of(new Line("lmap", 1, "for Ann"))),
                    new OldCart(List.of(new OldLine("lamp", 1))))
                .lines())
        .containsExactly(new Line("lamp", 1, ""));
  }

  @Test
  void givesNoHiddenFieldToElementThatReplacesAnother() {
    assertThat(
            CARTS
                .readAfterEdit(
                    new Cart(List.of(new Line("lamp", 1, "for Ann"))),
                    new OldCart(List.of(new OldLine("mug", 1))))
                .lines())
        .containsExactly(new Line("mug", 1, ""));
  }

  @Test
  void matchesEqualElementsInOrder() {
    Line first = new Line("lamp", 1, "for Ann");

    assertThat(
            CARTS
                .readAfterEdit(
                    new Cart(List.of(first, new Line("lamp", 1, "for Bo"))),
                    new OldCart(List.of(new OldLine("lamp", 1))))
                .lines())
        .containsExactly(first);
  }

  @Test
  @ExpectedToFail(
      value = "an admitted build could not decode the row",
      withExceptions = AssertionError.class)
  void acceptsRowThatTheLiveOldVersionCannotRepresent() {
    record OldCounter(int count) {}
    record Counter(long count) {}
    Format<Counter> build =
        Upgrade.of(
                OldCounter.class,
                Counter.class,
                old -> new Counter(old.count()),
                counter -> new OldCounter(Math.toIntExact(counter.count())))
            .newBuild();

    assertThatCode(() -> build.encode(new Counter(Long.MAX_VALUE), States.SWITCHED, null))
        .doesNotThrowAnyException();
  }
}
