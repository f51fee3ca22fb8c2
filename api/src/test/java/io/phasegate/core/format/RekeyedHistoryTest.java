package io.phasegate.core.format;

import static io.phasegate.core.format.EditedChange.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.OrderMessages.V1;
import io.phasegate.core.format.OrderMessages.V2;
import io.phasegate.protocol.Envelope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeded histories in which old code edits a collection whose round trip changes its keys. */
class RekeyedHistoryTest {
  record LineV1(String sku, int quantity, long dollars) {}

  record Line(String sku, int quantity, long cents, String giftNote) {}

  static Line convertUp(LineV1 line) {
    return new Line(line.sku(), line.quantity(), line.dollars() * 100, null);
  }

  static LineV1 convertDown(Line line) {
    return new LineV1(line.sku(), line.quantity(), line.cents() / 100);
  }

  record Shipment(String warehouse, String trackingNumber, List<Line> items) {}

  record Delivery(String buyer, List<Shipment> shipments) {}

  record LinesV1(String buyer, List<LineV1> lines) {}

  record CartLine(String sku, int quantity, long cents, String giftNote, boolean removed) {}

  record Cart(String buyer, List<CartLine> lines) {}

  record Address(String label, String street, String city, boolean primary) {}

  record CustomerV1(String name, String street, String city) {}

  record Customer(String name, List<Address> addresses) {}

  record PageV1(String name, String text) {}

  record Page(String name, String language, Map<String, String> texts) {}

  record ListsV1(List<LineV1> items, List<LineV1> savedItems) {}

  record Lists(List<Line> items, List<Line> savedItems) {}

  private static final int HISTORY_COUNT = 400;

  private static final EditedChange<LinesV1, Delivery> DELIVERIES =
      EditedChange.create(
          LinesV1.class,
          JsonCodec.of(Delivery.class)
              .withListKey("shipments", "warehouse")
              .withListKey("shipments[].items", "sku"),
          old ->
              new Delivery(
                  old.buyer(),
                  List.of(
                      new Shipment(
                          "main", null, mapElements(old.lines(), RekeyedHistoryTest::convertUp)))),
          delivery ->
              new LinesV1(
                  delivery.buyer(),
                  delivery.shipments().stream()
                      .flatMap(shipment -> shipment.items().stream())
                      .map(RekeyedHistoryTest::convertDown)
                      .toList()));

  private static final EditedChange<LinesV1, Cart> CARTS =
      EditedChange.create(
          LinesV1.class,
          JsonCodec.of(Cart.class).withListKey("lines", "sku"),
          old ->
              new Cart(
                  old.buyer(),
                  mapElements(
                      old.lines(),
                      line ->
                          new CartLine(
                              line.sku(), line.quantity(), line.dollars() * 100, null, false))),
          cart ->
              new LinesV1(
                  cart.buyer(),
                  cart.lines().stream()
                      .filter(line -> !line.removed())
                      .map(line -> new LineV1(line.sku(), line.quantity(), line.cents() / 100))
                      .toList()));

  private static final EditedChange<CustomerV1, Customer> CUSTOMERS =
      EditedChange.create(
          CustomerV1.class,
          JsonCodec.of(Customer.class).withListKey("addresses", "label"),
          old ->
              new Customer(
                  old.name(), List.of(new Address("home", old.street(), old.city(), true))),
          customer -> {
            Address shown =
                customer.addresses().stream()
                    .filter(Address::primary)
                    .findFirst()
                    .orElse(new Address("", null, null, false));
            return new CustomerV1(customer.name(), shown.street(), shown.city());
          });

  private static final EditedChange<PageV1, Page> PAGES =
      EditedChange.create(
          PageV1.class,
          JsonCodec.of(Page.class),
          old ->
              new Page(old.name(), "en", old.text() == null ? Map.of() : Map.of("en", old.text())),
          page -> new PageV1(page.name(), page.texts().get(page.language())));

  private static final EditedChange<ListsV1, Lists> LISTS =
      EditedChange.create(
          ListsV1.class,
          JsonCodec.of(Lists.class).withListKey("items", "sku"),
          old ->
              new Lists(
                  mapElements(old.items(), RekeyedHistoryTest::convertUp),
                  mapElements(old.savedItems(), RekeyedHistoryTest::convertUp)),
          value ->
              new ListsV1(
                  mapElements(value.items(), RekeyedHistoryTest::convertDown),
                  mapElements(value.savedItems(), RekeyedHistoryTest::convertDown)));

  private final Random random = new Random(77);

  @ParameterizedTest
  @ValueSource(
      strings = {"buyer", "quantity", "price", "remove", "append", "prepend", "swap", "several"})
  void keepsFieldsOfRegroupedLines(String kind) {
    int refusedCount = 0;
    for (int index = 0; index < HISTORY_COUNT / 4; index++) {
      List<String> warehouses = new ArrayList<>(List.of("main", "east", "west"));
      Collections.shuffle(warehouses, random);
      List<Shipment> shipments = new ArrayList<>();
      for (String warehouse : warehouses.subList(0, 1 + random.nextInt(3))) {
        List<Line> items = new ArrayList<>();
        for (int count = random.nextInt(3); count >= 0; count--) {
          items.add(createLine(warehouse.charAt(0) + "-" + count));
        }
        shipments.add(new Shipment(warehouse, "track" + random.nextInt(1000), items));
      }
      Delivery delivery = new Delivery("Al", shipments);
      LinesV1 editedLines = editLines(DELIVERIES.down().apply(delivery), kind);
      boolean isRefused =
          DELIVERIES.checkHistory(
              delivery,
              List.of(editedLines),
              read ->
                  shipments.stream()
                      .allMatch(
                          shipment ->
                              read.shipments().stream()
                                  .anyMatch(
                                      other ->
                                          other.warehouse().equals(shipment.warehouse())
                                              && shipment
                                                  .trackingNumber()
                                                  .equals(other.trackingNumber())
                                              && shipment.items().stream()
                                                  .allMatch(
                                                      line ->
                                                          isLineConserved(
                                                              line,
                                                              editedLines,
                                                              other.items().stream()
                                                                  .filter(
                                                                      item ->
                                                                          item.sku()
                                                                              .equals(line.sku()))
                                                                  .findFirst())))));
      refusedCount += isRefused ? 1 : 0;
    }
    // A reordering across parents, or several insertions, can be ambiguous.
    assertThat(refusedCount)
        .isLessThanOrEqualTo(kind.equals("swap") || kind.equals("several") ? HISTORY_COUNT / 8 : 0);
  }

  @Test
  void keepsHiddenLineWithTheKeyOfAnEditedOne() {
    for (int index = 0; index < HISTORY_COUNT; index++) {
      String kind = EDIT_KINDS.get(index % EDIT_KINDS.size());
      boolean hasEqualKeys = random.nextBoolean();
      List<CartLine> cartLines = new ArrayList<>();
      for (int count = random.nextInt(3); count >= 0; count--) {
        for (boolean removed : random.nextBoolean() ? List.of(false, true) : List.of(false)) {
          Line line = createLine((removed && !hasEqualKeys ? "R" : "S") + count);
          cartLines.add(
              new CartLine(line.sku(), line.quantity(), line.cents(), line.giftNote(), removed));
        }
      }
      Collections.shuffle(cartLines, random);
      Cart cart = new Cart("Al", cartLines);
      LinesV1 editedCart = editLines(CARTS.down().apply(cart), kind);
      Function<CartLine, Line> toLine =
          line -> new Line(line.sku(), line.quantity(), line.cents(), line.giftNote());
      CARTS.checkMergedHistory(
          cart,
          editedCart,
          read ->
              cartLines.stream()
                  .allMatch(
                      line ->
                          line.removed()
                              ? read.lines().contains(line)
                              : isLineConserved(
                                  toLine.apply(line),
                                  editedCart,
                                  read.lines().stream()
                                      .filter(
                                          other ->
                                              !other.removed() && other.sku().equals(line.sku()))
                                      .map(toLine)
                                      .findFirst())));
    }
  }

  @Test
  void editsTheAddressThatOldCodeSees() {
    for (int index = 0; index < HISTORY_COUNT; index++) {
      List<String> labels = new ArrayList<>(List.of("home", "work", "parents"));
      Collections.shuffle(labels, random);
      int addressCount = 1 + random.nextInt(3);
      int primaryIndex = random.nextInt(addressCount);
      List<Address> addresses = new ArrayList<>();
      for (int position = 0; position < addressCount; position++) {
        addresses.add(
            new Address(
                labels.get(position),
                random.nextInt(3) + " Main Street",
                random.nextBoolean() ? "Salem" : "Boston",
                position == primaryIndex));
      }
      Address primary = addresses.get(primaryIndex);
      CustomerV1 editedCustomer =
          new CustomerV1(
              random.nextBoolean() ? "Al" : "Bo",
              random.nextInt(8) == 0 ? null : random.nextInt(3) + " Main Street",
              random.nextBoolean() ? "Salem" : "Boston");
      List<Address> expectedAddresses = new ArrayList<>(addresses);
      expectedAddresses.set(
          primaryIndex,
          new Address(primary.label(), editedCustomer.street(), editedCustomer.city(), true));
      CUSTOMERS.checkMergedHistory(
          new Customer("Al", addresses),
          editedCustomer,
          read -> read.addresses().equals(expectedAddresses));
    }
  }

  @Test
  void editsTheTranslationThatOldCodeSees() {
    for (int index = 0; index < HISTORY_COUNT; index++) {
      Map<String, String> texts = new TreeMap<>();
      String language = List.of("en", "fr", "de").get(random.nextInt(3));
      for (String code : List.of("en", "fr", "de")) {
        if (code.equals(language) || random.nextBoolean()) {
          texts.put(code, "text" + random.nextInt(3));
        }
      }
      PageV1 editedPage =
          new PageV1(
              random.nextBoolean() ? "a" : "b",
              random.nextInt(8) == 0 ? null : "text" + random.nextInt(4));
      Map<String, String> expectedTexts = new TreeMap<>(texts);
      expectedTexts.compute(language, (code, text) -> editedPage.text());
      PAGES.checkMergedHistory(
          new Page("a", language, texts),
          editedPage,
          read -> read.equals(new Page(editedPage.name(), language, expectedTexts)));
    }
  }

  @Test
  void followsLineIntoSiblingListUnlessThatHadItsKey() {
    for (int index = 0; index < HISTORY_COUNT; index++) {
      List<Line> items = new ArrayList<>(List.of(createLine("A"), createLine("B")));
      boolean isMove = random.nextBoolean();
      List<Line> saved =
          new ArrayList<>(List.of(isMove ? createLine("C") : new Line("B", 1, 300, null)));
      Lists written = new Lists(List.copyOf(items), List.copyOf(saved));
      Line moved = items.remove(1);
      boolean isRepriced = isMove && random.nextBoolean();
      if (isMove) {
        saved.add(isRepriced ? new Line("B", 9, 4200, moved.giftNote()) : moved);
      }
      Lists expected = new Lists(items, saved);
      LISTS.checkMergedHistory(written, LISTS.down().apply(expected), expected::equals);
    }
  }

  @Test
  void mergesEditOfRegroupedLineThroughThreeVersions() {
    record Invoice(String buyer, List<Shipment> shipments, String coupon) {}
    Format<Invoice> newestBuild =
        DELIVERIES
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(Invoice.class)
                    .withListKey("shipments", "warehouse")
                    .withListKey("shipments[].items", "sku"),
                delivery -> new Invoice(delivery.buyer(), delivery.shipments(), null),
                invoice -> new Delivery(invoice.buyer(), invoice.shipments()));
    IntFunction<Invoice> createInvoice =
        quantity ->
            new Invoice(
                "Al",
                List.of(
                    new Shipment(
                        "east",
                        "track",
                        List.of(
                            new Line("A", quantity, 1999, "for Al"),
                            new Line("B", 2, 550, "for Bo")))),
                "SPRING");
    Envelope written = newestBuild.encode(createInvoice.apply(1), States.ONLY_V1, null);

    Envelope edited =
        DELIVERIES
            .oldBuild()
            .encode(
                new LinesV1("Al", List.of(new LineV1("A", 7, 19), new LineV1("B", 2, 5))),
                States.ONLY_V1,
                written);
    Envelope rewritten =
        DELIVERIES.newBuild().encode(DELIVERIES.newBuild().decode(edited), States.SWITCHED, edited);

    for (Envelope stored :
        List.of(
            edited,
            rewritten,
            newestBuild.convert(edited, States.createState(3, 1, 2, 3)),
            newestBuild.convertForStaging(edited, States.createState(3, 3)))) {
      assertThat(newestBuild.decode(stored)).isEqualTo(createInvoice.apply(7));
    }
  }

  @Test
  void mergesEditOfProtobufElementThatHasTheKeyOfAHiddenOne() {
    Upgrade<V1, V2> upgrade =
        Upgrade.of(
            ProtobufCodec.of(V1.getDefaultInstance()).withListKey("items", "sku"),
            ProtobufCodec.of(V2.getDefaultInstance()).withListKey("items", "sku"),
            old ->
                V2.newBuilder()
                    .addAllItems(
                        mapElements(
                            old.getItemsList(),
                            item -> createItem(item.getSku(), item.getQuantity(), "")))
                    .build(),
            order ->
                V1.newBuilder()
                    .addAllItems(
                        order.getItemsList().stream()
                            .filter(item -> !item.getNote().equals("removed"))
                            .map(
                                item ->
                                    V1.Item.newBuilder()
                                        .setSku(item.getSku())
                                        .setQuantity(item.getQuantity())
                                        .build())
                            .toList())
                    .build());
    IntFunction<V2> createOrder =
        quantity ->
            V2.newBuilder()
                .addItems(createItem("A", 3, "removed"))
                .addItems(createItem("A", quantity, "for Al"))
                .build();

    assertThat(
            upgrade.readAfterEdit(
                createOrder.apply(1),
                V1.newBuilder().addItems(V1.Item.newBuilder().setSku("A").setQuantity(7)).build()))
        .isEqualTo(createOrder.apply(7));
  }

  @Test
  @ExpectedToFail(
      value = "a nested key is often unique only in its parent",
      withExceptions = AssertionError.class)
  void keepsFieldsOfLineThatMovesToAnotherParent() {
    record ShipmentV1(String warehouse, List<LineV1> items) {}
    record DeliveryV1(List<ShipmentV1> shipments) {}
    Upgrade<DeliveryV1, Delivery> upgrade =
        Upgrade.of(
            JsonCodec.of(DeliveryV1.class)
                .withListKey("shipments", "warehouse")
                .withListKey("shipments[].items", "sku"),
            JsonCodec.of(Delivery.class)
                .withListKey("shipments", "warehouse")
                .withListKey("shipments[].items", "sku"),
            old ->
                new Delivery(
                    "",
                    mapElements(
                        old.shipments(),
                        shipment ->
                            new Shipment(
                                shipment.warehouse(),
                                null,
                                mapElements(shipment.items(), RekeyedHistoryTest::convertUp)))),
            delivery ->
                new DeliveryV1(
                    mapElements(
                        delivery.shipments(),
                        shipment ->
                            new ShipmentV1(
                                shipment.warehouse(),
                                mapElements(shipment.items(), RekeyedHistoryTest::convertDown)))));
    Line line = new Line("A", 1, 550, "for Al");

    Delivery read =
        upgrade.readAfterEdit(
            new Delivery(
                "",
                List.of(
                    new Shipment("east", null, List.of(line)),
                    new Shipment("west", null, List.of()))),
            new DeliveryV1(
                List.of(
                    new ShipmentV1("east", List.of()),
                    new ShipmentV1("west", List.of(convertDown(line))))));

    assertThat(read.shipments().get(1).items()).containsExactly(line);
  }

  @Test
  @ExpectedToFail(
      value = "erasure addresses an element by a key that can name a hidden one",
      withExceptions = AssertionError.class)
  void erasesRemovedLineOfRekeyedCollection() {
    Delivery delivery =
        new Delivery(
            "Al", List.of(new Shipment("east", "track", List.of(new Line("A", 1, 550, "for Al")))));

    Envelope stored = DELIVERIES.writeThenEdit(delivery, List.of(new LinesV1("Al", List.of())));

    assertThat(stored.getResiduals(0).getData().toStringUtf8()).doesNotContain("for Al");
  }

  private static OrderMessages.Item createItem(String sku, int quantity, String note) {
    return OrderMessages.Item.newBuilder().setSku(sku).setQuantity(quantity).setNote(note).build();
  }

  private Line createLine(String sku) {
    return new Line(
        sku,
        1 + random.nextInt(3),
        100 + random.nextInt(4) * 150,
        random.nextInt(4) == 0 ? null : "note" + random.nextInt(1000));
  }

  private static final List<String> EDIT_KINDS =
      List.of("buyer", "quantity", "price", "remove", "append", "prepend", "swap", "several");

  private LinesV1 editLines(LinesV1 old, String kind) {
    List<LineV1> lines = new ArrayList<>(old.lines());
    int index = random.nextInt(Math.max(1, lines.size()));
    LineV1 line = lines.isEmpty() ? null : lines.get(index);
    switch (line == null ? "append" : kind) {
      case "buyer" -> {
        return new LinesV1("Bo", lines);
      }
      case "quantity" ->
          lines.set(index, new LineV1(line.sku(), line.quantity() + 1, line.dollars()));
      case "price" -> lines.set(index, new LineV1(line.sku(), line.quantity(), line.dollars() + 1));
      case "remove" -> lines.remove(index);
      case "append" -> lines.add(new LineV1("N" + random.nextInt(1000000), 1, 3));
      case "prepend" -> lines.add(0, new LineV1("N" + random.nextInt(1000000), 1, 3));
      case "swap" -> Collections.swap(lines, index, (index + 1) % lines.size());
      default -> {
        LinesV1 result = old;
        for (int count = 0; count < 3; count++) {
          result = editLines(result, EDIT_KINDS.get(random.nextInt(6)));
        }
        return result;
      }
    }
    return new LinesV1(old.buyer(), lines);
  }

  /** A line that old code still has keeps its note, and its cents unless the dollars changed. */
  private static boolean isLineConserved(Line written, LinesV1 edited, Optional<Line> read) {
    return edited.lines().stream()
        .filter(line -> line.sku().equals(written.sku()))
        .allMatch(
            line ->
                read.isPresent()
                    && Objects.equals(read.get().giftNote(), written.giftNote())
                    && read.get().cents()
                        == (line.dollars() == written.cents() / 100
                            ? written.cents()
                            : line.dollars() * 100));
  }
}
