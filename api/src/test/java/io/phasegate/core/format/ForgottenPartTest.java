package io.phasegate.core.format;

import static io.phasegate.core.format.EditedChange.mapElements;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A hotfix corrects a converter to the old version that omitted or changed a part of the record.
 */
class ForgottenPartTest {
  record Location(String street, String city) {}

  record LineV1(String sku, int quantity, long dollars) {}

  record Line(String sku, int quantity, long cents, String giftNote) {}

  record OrderV1(String buyer, Location location, List<LineV1> lines) {}

  record Order(String buyer, Location location, List<Line> lines) {}

  static Line convertUp(LineV1 line) {
    return new Line(line.sku(), line.quantity(), line.dollars() * 100, null);
  }

  static LineV1 convertDown(Line line) {
    return new LineV1(line.sku(), line.quantity(), line.cents() / 100);
  }

  private static final JsonCodec<Order> CODEC =
      JsonCodec.of(Order.class).withListKey("lines", "sku");
  private static final Order ORDER =
      new Order(
          "Al",
          new Location("1 Main Street", "Salem"),
          List.of(new Line("A", 1, 1999, "for Al"), new Line("B", 2, 550, "for Bo")));

  enum Fault {
    NULL_OBJECT,
    NULL_LIST,
    OMITTED_LINE,
    LOWERCASE_KEY
  }

  @ParameterizedTest
  @EnumSource
  void restoresUneditedRecord(Fault fault) {
    assertThat(readAfterHotfix(fault, List.of())).isEqualTo(ORDER);
  }

  @ParameterizedTest
  @EnumSource(names = {"NULL_OBJECT", "NULL_LIST", "OMITTED_LINE"})
  void restoresForgottenPartBesideAnEdit(Fault fault) {
    assertThat(readAfterHotfix(fault, List.of(editBuyer(fault))))
        .isEqualTo(new Order("Bo", ORDER.location(), ORDER.lines()));
  }

  @Test
  void refusesEditedRecordWhoseKeysTheFaultChanged() {
    assertThatThrownBy(
            () -> readAfterHotfix(Fault.LOWERCASE_KEY, List.of(editBuyer(Fault.LOWERCASE_KEY))))
        .hasMessageContaining("would lose data of field=lines");
  }

  private static OrderV1 editBuyer(Fault fault) {
    OrderV1 shown = convertWithFault(fault, ORDER);
    return new OrderV1("Bo", shown.location(), shown.lines());
  }

  private static Order readAfterHotfix(Fault fault, List<OrderV1> edits) {
    EditedChange<OrderV1, Order> faulty =
        EditedChange.create(
            OrderV1.class,
            CODEC,
            ForgottenPartTest::convertOrderUp,
            order -> convertWithFault(fault, order));
    return faulty
        .oldBuild()
        .addVersion(
            2,
            CODEC,
            Converter.of(ForgottenPartTest::convertOrderUp),
            Converter.of(ForgottenPartTest::convertOrderDown).withRevision(1))
        .decode(faulty.writeThenEdit(ORDER, edits));
  }

  private static OrderV1 convertWithFault(Fault fault, Order order) {
    OrderV1 old = convertOrderDown(order);
    return switch (fault) {
      case NULL_OBJECT -> new OrderV1(old.buyer(), null, old.lines());
      case NULL_LIST -> new OrderV1(old.buyer(), old.location(), null);
      case OMITTED_LINE ->
          new OrderV1(old.buyer(), old.location(), old.lines().stream().limit(1).toList());
      case LOWERCASE_KEY ->
          new OrderV1(
              old.buyer(),
              old.location(),
              mapElements(
                  old.lines(),
                  line ->
                      new LineV1(
                          line.sku().toLowerCase(Locale.ROOT), line.quantity(), line.dollars())));
    };
  }

  private static Order convertOrderUp(OrderV1 old) {
    return new Order(
        old.buyer(), old.location(), mapElements(old.lines(), ForgottenPartTest::convertUp));
  }

  private static OrderV1 convertOrderDown(Order order) {
    return new OrderV1(
        order.buyer(),
        order.location(),
        mapElements(order.lines(), ForgottenPartTest::convertDown));
  }
}
