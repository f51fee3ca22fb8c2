package io.phasegate.core.format;

import static io.phasegate.core.format.States.ONLY_V1;
import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Histories of common changes that a merge by declared field rules got wrong. They are a minimum
 * for any other design; see journal/declared-rules.md.
 */
class OrdinaryHistoryTest {
  record Money(long cents, String currency) {}

  record OldListing(String title, long dollars) {}

  record Listing(String title, Money price) {}

  private static final Upgrade<OldListing, Listing> LISTINGS = createListingUpgrade("USD");
  private static final Listing LAMP = new Listing("Lamp", new Money(1999, "EUR"));

  private static Upgrade<OldListing, Listing> createListingUpgrade(String defaultCurrency) {
    return Upgrade.of(
        OldListing.class,
        Listing.class,
        old -> new Listing(old.title(), new Money(old.dollars() * 100, defaultCurrency)),
        listing -> new OldListing(listing.title(), listing.price().cents() / 100));
  }

  @Test
  void everyBuildReadsReplacesAndConvertsTheFirstEncoding() throws IOException {
    Format<Listing> build = LISTINGS.newBuild();
    Envelope stored = build.encode(LAMP, ONLY_V1, null);

    assertThat(ResidualData.parseFrom(stored.getResiduals(0).getData()).getEncodingVersion())
        .isEqualTo(1);
    assertThat(build.decode(stored)).isEqualTo(LAMP);
    assertThat(build.encode(LAMP, ONLY_V1, stored)).isEqualTo(stored);
    Envelope converted = build.convert(stored, States.SWITCHED);
    assertThat(converted.getVersion()).isEqualTo(2);
    assertThat(build.decode(converted)).isEqualTo(LAMP);
    assertThat(LISTINGS.readAfterEdit(LAMP, new OldListing("Desk", 19)))
        .isEqualTo(new Listing("Desk", LAMP.price()));
  }

  @Test
  void editOfTheAmountKeepsTheCurrency() {
    Envelope stored = LISTINGS.writeThenEdit(LAMP, new OldListing("Lamp", 25));

    Listing expected = new Listing("Lamp", new Money(2500, "EUR"));
    assertThat(LISTINGS.newBuild().decode(stored)).isEqualTo(expected);
    assertThat(LISTINGS.newBuild().decode(Upgrade.toReleasedForm(stored))).isEqualTo(expected);
    assertThat(createListingUpgrade("USD").newBuild().decode(stored)).isEqualTo(expected);
  }

  @Test
  void erasedDigitsDoNotReturnWithTheEarlierAmount() {
    Envelope stored = LISTINGS.writeThenEdit(LAMP, new OldListing("Lamp", 25));

    stored = LISTINGS.oldBuild().encode(new OldListing("Lamp", 19), ONLY_V1, stored);

    assertThat(LISTINGS.newBuild().decode(stored).price()).isEqualTo(new Money(1900, "EUR"));
  }

  @Test
  void correctedDefaultChangesNoWrittenCurrency() {
    for (Listing written : List.of(LAMP, new Listing("Lamp", new Money(1900, "USD")))) {
      Envelope stored = LISTINGS.newBuild().encode(written, ONLY_V1, null);

      assertThat(createListingUpgrade("EUR").newBuild().decode(stored)).isEqualTo(written);
    }
  }

  @Test
  void oldBuildMayRenameAJavaField() {
    record RenamedListing(String title, @JsonProperty("dollars") long price) {}
    Envelope stored =
        Format.define("record", 1, JsonCodec.of(RenamedListing.class))
            .encode(
                new RenamedListing("Lamp", 19),
                ONLY_V1,
                LISTINGS.newBuild().encode(LAMP, ONLY_V1, null));

    assertThat(LISTINGS.newBuild().decode(stored)).isEqualTo(LAMP);
  }

  @Test
  void addedTagKeepsTheWeightsOfTheOthers() {
    record OldProduct(List<String> tags) {}
    record Product(Map<String, Integer> tags) {}
    Upgrade<OldProduct, Product> upgrade =
        Upgrade.of(
            OldProduct.class,
            Product.class,
            old -> {
              Map<String, Integer> weights = new LinkedHashMap<>();
              old.tags().forEach(tag -> weights.put(tag, 1));
              return new Product(weights);
            },
            product -> new OldProduct(List.copyOf(product.tags().keySet())));

    assertThat(
            upgrade
                .readAfterEdit(new Product(Map.of("red", 7)), new OldProduct(List.of("red", "new")))
                .tags())
        .isEqualTo(Map.of("red", 7, "new", 1));
  }

  @Test
  void editOfOneQuantityKeepsAllNotes() {
    record OldLine(String sku, int quantity) {}
    record Line(String sku, int quantity, String note) {}
    record OldCart(List<OldLine> lines) {}
    record Cart(List<Line> lines) {}
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class),
            JsonCodec.of(Cart.class).withListKey("lines", "sku"),
            old ->
                new Cart(
                    mapElements(old.lines(), line -> new Line(line.sku(), line.quantity(), ""))),
            cart ->
                new OldCart(
                    mapElements(cart.lines(), line -> new OldLine(line.sku(), line.quantity()))));

    Cart read =
        upgrade.readAfterEdit(
            new Cart(List.of(new Line("a", 1, "gift"), new Line("b", 1, "fragile"))),
            new OldCart(List.of(new OldLine("a", 2), new OldLine("b", 1))));

    assertThat(read.lines()).containsExactly(new Line("a", 2, "gift"), new Line("b", 1, "fragile"));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = OldCard.class, name = "card"))
  sealed interface OldMethod {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  sealed interface Method {}

  record OldCard(String number, int expiryYear) implements OldMethod {}

  record Card(String number, int expiryYear, String nickname) implements Method {}

  @Test
  void editOfASubtypeKeepsItsNewField() {
    record OldWallet(OldMethod method) {}
    record Wallet(Method method) {}
    Upgrade<OldWallet, Wallet> upgrade =
        Upgrade.of(
            OldWallet.class,
            Wallet.class,
            old ->
                new Wallet(
                    old.method() instanceof OldCard card
                        ? new Card(card.number(), card.expiryYear(), "")
                        : null),
            wallet ->
                new OldWallet(
                    wallet.method() instanceof Card card
                        ? new OldCard(card.number(), card.expiryYear())
                        : null));

    assertThat(
            upgrade.readAfterEdit(
                new Wallet(new Card("4242", 2027, "work")),
                new OldWallet(new OldCard("4242", 2031))))
        .isEqualTo(new Wallet(new Card("4242", 2031, "work")));
  }

  @Test
  void addedLineTakesItsDefaultFromTheOrder() {
    record OldLine(String sku, long cents) {}
    record OldOrder(String currency, List<OldLine> lines) {}
    record Line(String sku, Money price) {}
    record Order(String currency, List<Line> lines) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            JsonCodec.of(OldOrder.class).withListKey("lines", "sku"),
            JsonCodec.of(Order.class).withListKey("lines", "sku"),
            old ->
                new Order(
                    old.currency(),
                    mapElements(
                        old.lines(),
                        line -> new Line(line.sku(), new Money(line.cents(), old.currency())))),
            order ->
                new OldOrder(
                    order.currency(),
                    mapElements(
                        order.lines(), line -> new OldLine(line.sku(), line.price().cents()))));
    Line written = new Line("a", new Money(5, "EUR"));

    Order read =
        upgrade.readAfterEdit(
            new Order("USD", List.of(written)),
            new OldOrder("USD", List.of(new OldLine("a", 5), new OldLine("b", 7))));

    assertThat(read.lines()).containsExactly(written, new Line("b", new Money(7, "USD")));
  }

  @Test
  void readsAndReplacesAValueThatTheConverterCorrects() {
    record OldUser(String country) {}
    record User(String country, String phone) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old -> new User("UK".equals(old.country()) ? "GB" : old.country(), ""),
            user -> new OldUser(user.country()));
    Format<User> build = upgrade.newBuild();
    Envelope stored = upgrade.oldBuild().encode(new OldUser("UK"), ONLY_V1, null);

    assertThat(build.decode(stored)).isEqualTo(new User("GB", ""));
    assertThat(build.decode(build.encode(new User("FR", ""), ONLY_V1, stored)))
        .isEqualTo(new User("FR", ""));
  }

  @Test
  void readsTextThatTheConverterMapsTruncatesOrStrips() {
    checkTextIsRead("REFUNDED", text -> text.equals("REFUNDED") ? "CANCELLED" : text);
    checkTextIsRead("x".repeat(81), text -> text.substring(0, Math.min(80, text.length())));
    checkTextIsRead("Good ", String::strip);
  }

  private static void checkTextIsRead(String text, UnaryOperator<String> convertDown) {
    record Review(String text) {}
    checkReadsItsWrite(
        Upgrade.of(
                Review.class,
                Review.class,
                old -> old,
                review ->
                    review.text() == null ? review : new Review(convertDown.apply(review.text())))
            .newBuild(),
        new Review(text));
  }

  @Test
  void readsNumberThatTheConverterSaturates() {
    record OldCounter(int count) {}
    record Counter(long count) {}
    checkReadsItsWrite(
        Upgrade.of(
                OldCounter.class,
                Counter.class,
                old -> new Counter(old.count()),
                counter -> new OldCounter((int) Math.min(counter.count(), Integer.MAX_VALUE)))
            .newBuild(),
        new Counter(3_000_000_000L));
  }

  @Test
  void readsElementThatTheConverterOmits() {
    record Payment(String kind, long cents) {}
    record Bill(List<Payment> payments) {}
    JsonCodec<Bill> codec = JsonCodec.of(Bill.class).withListKey("payments", "kind");
    UnaryOperator<Bill> omitGiftCards =
        bill ->
            new Bill(
                bill.payments().stream()
                    .filter(payment -> !"GIFT_CARD".equals(payment.kind()))
                    .toList());
    checkReadsItsWrite(
        Upgrade.of(codec, codec, old -> old, omitGiftCards).newBuild(),
        new Bill(List.of(new Payment("CARD", 5), new Payment("GIFT_CARD", 7))));
  }

  @Test
  void nestsFlatFieldsInAnOptionalObject() {
    record Address(String street, String city, String zip) {}
    record OldUser(String street, String city) {}
    record User(Address address) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old ->
                new User(
                    old.street() == null && old.city() == null
                        ? null
                        : new Address(old.street(), old.city(), null)),
            user ->
                user.address() == null
                    ? new OldUser(null, null)
                    : new OldUser(user.address().street(), user.address().city()));

    checkReadsItsWrite(upgrade.newBuild(), new User(null));
    assertThat(
            upgrade.readAfterEdit(
                new User(new Address("Kaigata 1", "Oslo", "0150")),
                new OldUser("Kaigata 2", "Oslo")))
        .isEqualTo(new User(new Address("Kaigata 2", "Oslo", "0150")));
  }

  @Test
  void omittedEmptyTextIsNoEdit() {
    enum Status {
      NONE,
      ON_HOLD,
      PAID
    }
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record OldOrder(String id, String status) {}
    record Order(String id, Status status) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            OldOrder.class,
            Order.class,
            old -> new Order(old.id(), "paid".equals(old.status()) ? Status.PAID : Status.NONE),
            order -> new OldOrder(order.id(), order.status() == Status.PAID ? "paid" : ""));

    assertThat(upgrade.readAfterEdit(new Order("7", Status.ON_HOLD), new OldOrder("7", "")))
        .isEqualTo(new Order("7", Status.ON_HOLD));
  }

  @Test
  void otherOrderOfJsonKeysIsNoEdit() throws IOException {
    record OldItem(JsonNode attributes) {}
    record Item(JsonNode attributes, String searchText) {}
    Upgrade<OldItem, Item> upgrade =
        Upgrade.of(
            OldItem.class,
            Item.class,
            old -> new Item(old.attributes(), old.attributes().path("size").asText()),
            item -> new OldItem(item.attributes()));
    ObjectMapper mapper = new ObjectMapper();
    Item written = new Item(mapper.readTree("{\"size\":\"L\",\"fit\":\"slim\"}"), "large");

    assertThat(
            upgrade.readAfterEdit(
                written, new OldItem(mapper.readTree("{\"fit\":\"slim\",\"size\":\"L\"}"))))
        .isEqualTo(written);
  }

  @Test
  void editTwoVersionsBelowKeepsTheDigitsOfAnotherField() {
    record First(String size) {}
    record Second(int width, int height) {}
    record Third(int widthMillimeters, int height) {}
    Upgrade<First, Second> split =
        Upgrade.of(
            First.class,
            Second.class,
            old -> {
              String[] sides = old.size().split("x", 2);
              return new Second(Integer.parseInt(sides[0]), Integer.parseInt(sides[1]));
            },
            size -> new First(size.width() + "x" + size.height()));
    Format<Third> newest =
        split
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(Third.class),
                size -> new Third(size.width() * 10, size.height()),
                size -> new Second(size.widthMillimeters() / 10, size.height()));

    assertThat(
            new Upgrade<>(split.oldBuild(), newest)
                .readAfterEdit(new Third(305, 40), new First("30x50")))
        .isEqualTo(new Third(305, 50));
  }

  @Test
  void fieldThatAConstructorRejectsTakesItsRefinementAlong() {
    record First(int kilograms) {}
    record Second(int kilograms, int reserved) {
      Second {
        if (reserved > kilograms) {
          throw new IllegalArgumentException("reserved exceeds kilograms");
        }
      }
    }
    record Third(int kilograms, long reservedGrams) {}
    Upgrade<First, Second> added =
        Upgrade.of(
            First.class,
            Second.class,
            old -> new Second(old.kilograms(), 0),
            stock -> new First(stock.kilograms()));
    Format<Third> newest =
        added
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(Third.class),
                stock -> new Third(stock.kilograms(), stock.reserved() * 1000L),
                stock -> new Second(stock.kilograms(), (int) (stock.reservedGrams() / 1000)));

    assertThat(
            new Upgrade<>(added.oldBuild(), newest)
                .readAfterEdit(new Third(100, 5500), new First(4)))
        .isEqualTo(new Third(4, 0));
  }

  @Test
  void nextVersionAddsAFieldToAComputedObject() {
    record TaxedMoney(long cents, String currency, boolean taxed) {}
    record TaxedListing(String title, TaxedMoney price) {}
    checkReadsItsWrite(
        LISTINGS
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(TaxedListing.class),
                old ->
                    new TaxedListing(
                        old.title(),
                        new TaxedMoney(old.price().cents(), old.price().currency(), false)),
                taxed ->
                    new Listing(
                        taxed.title(), new Money(taxed.price().cents(), taxed.price().currency()))),
        new TaxedListing("Lamp", new TaxedMoney(1999, "EUR", true)));
  }

  @Test
  void editWinsOverACheckThatNoSampleReaches() {
    record OldSeats(int seats, String plan) {}
    record Seats(int seats, String plan, int guests) {
      Seats {
        if ("FREE".equals(plan) && guests > 0) {
          throw new IllegalArgumentException("plan=FREE has no guests");
        }
      }
    }
    Upgrade<OldSeats, Seats> upgrade =
        Upgrade.of(
            OldSeats.class,
            Seats.class,
            old -> new Seats(old.seats(), old.plan(), 0),
            seats -> new OldSeats(seats.seats(), seats.plan()));

    assertThat(upgrade.readAfterEdit(new Seats(5, "PRO", 2), new OldSeats(5, "FREE")))
        .isEqualTo(new Seats(5, "FREE", 0));
  }

  @Test
  void oldCodeErasesOrReplacesTheOnlyElementThatItSees() {
    record OldUser(String address) {}
    record User(List<String> addresses) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old -> new User(old.address() == null ? List.of() : List.of(old.address())),
            user -> new OldUser(user.addresses().isEmpty() ? null : user.addresses().get(0)));
    User written = new User(List.of("home", "office"));

    assertThat(upgrade.readAfterEdit(written, new OldUser(null)).addresses()).isEmpty();
    assertThat(upgrade.readAfterEdit(written, new OldUser("cabin")).addresses())
        .containsExactly("cabin", "office");
  }

  record OldShirt(String sku, String size) {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String getKey() {
      return sku + "/" + size;
    }
  }

  record Shirt(String sku, String size, String note) {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String getKey() {
      return sku + "/" + size;
    }
  }

  @Test
  void keyOfTwoFieldsIdentifiesTheRemainingElement() {
    record OldCart(List<OldShirt> lines) {}
    record Cart(List<Shirt> lines) {}
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class),
            JsonCodec.of(Cart.class).withListKey("lines", "key"),
            old ->
                new Cart(mapElements(old.lines(), line -> new Shirt(line.sku(), line.size(), ""))),
            cart ->
                new OldCart(
                    mapElements(cart.lines(), line -> new OldShirt(line.sku(), line.size()))));
    Shirt large = new Shirt("shirt", "L", "for Bo");

    Cart read =
        upgrade.readAfterEdit(
            new Cart(List.of(new Shirt("shirt", "S", "for Ann"), large)),
            new OldCart(List.of(new OldShirt("shirt", "L"))));

    assertThat(read.lines()).containsExactly(large);
  }

  @Test
  void recordsShareNoMutableDefault() {
    record OldUser(String name) {}
    record User(String name, List<String> roles) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old -> new User(old.name(), new ArrayList<>()),
            user -> new OldUser(user.name()));
    Envelope stored = upgrade.oldBuild().encode(new OldUser("Ann"), ONLY_V1, null);

    upgrade.newBuild().decode(stored).roles().add("admin");

    assertThat(upgrade.newBuild().decode(stored).roles()).isEmpty();
  }

  @Test
  void storesThreeDefaultsInEachOfManyElements() {
    record OldFollower(int id) {}
    record Follower(int id, boolean muted, boolean blocked, int rank) {}
    record OldShop(List<OldFollower> followers) {}
    record Shop(List<Follower> followers) {}
    Format<Shop> build =
        Upgrade.of(
                JsonCodec.of(OldShop.class),
                JsonCodec.of(Shop.class).withListKey("followers", "id"),
                old ->
                    new Shop(
                        mapElements(
                            old.followers(), item -> new Follower(item.id(), false, false, 0))),
                shop ->
                    new OldShop(mapElements(shop.followers(), item -> new OldFollower(item.id()))))
            .newBuild();
    Shop written =
        new Shop(
            IntStream.range(0, 14_000).mapToObj(id -> new Follower(id, false, false, 0)).toList());

    Envelope stored = build.encode(written, ONLY_V1, null);

    assertThat(stored.getSerializedSize()).isLessThan(Limits.MAX_ENVELOPE_BYTES / 2);
    assertThat(build.decode(stored)).isEqualTo(written);
  }

  private static <T> void checkReadsItsWrite(Format<T> build, T written) {
    assertThat(build.decode(build.encode(written, ONLY_V1, null))).isEqualTo(written);
  }
}
