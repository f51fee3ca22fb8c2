package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A build that lacks a residual's version removes the parts of what it erases, and nothing else.
 */
class ErasureTest {
  record Address(String city) {}

  record FullAddress(String city, String street) {}

  record Friend(String id) {}

  record NamedFriend(String id, String nickname) {}

  record OldPerson(String name, Integer birthYear, Address address, List<Friend> friends) {
    Person toPerson() {
      String text = Objects.toString(name, "");
      int end = text.lastIndexOf(' ');
      String[] given = text.substring(0, Math.max(end, 0)).split("/", 2);
      return new Person(
          given.length == 2 ? given[0] : "",
          given[given.length - 1],
          text.substring(end + 1),
          birthYear == null ? null : birthYear * 10_000 + 101,
          address == null ? null : new FullAddress(address.city(), ""),
          friends.stream().map(friend -> new NamedFriend(friend.id(), "")).toList(),
          "");
    }
  }

  record Person(
      String title,
      String first,
      String last,
      Integer birthDate,
      FullAddress address,
      List<NamedFriend> friends,
      String coupon) {
    OldPerson toOldPerson() {
      return new OldPerson(
          (title + " " + first + " " + last).strip(),
          birthDate == null ? null : birthDate / 10_000,
          address == null ? null : new Address(address.city()),
          friends.stream().map(friend -> new Friend(friend.id())).toList());
    }
  }

  private static final Upgrade<OldPerson, Person> PEOPLE =
      Upgrade.of(
          JsonCodec.of(OldPerson.class),
          JsonCodec.of(Person.class).withListKey("friends", "id"),
          OldPerson::toPerson,
          Person::toOldPerson);
  private static final Person PERSON =
      new Person(
          "Professor",
          "Mary",
          "Smith",
          19800517,
          new FullAddress("Oslo", "Kaigata"),
          List.of(new NamedFriend("a", "Bobby"), new NamedFriend("b", "Kimmy")),
          "WELCOME");
  private static final OldPerson OLD = PERSON.toOldPerson();
  private static final List<String> PARTS =
      List.of("Professor", "Mary", "19800517", "Kaigata", "Bobby", "Kimmy", "WELCOME");

  @Test
  void removesPartsOfSplitField() {
    for (String name : Arrays.asList(null, "", "deleted user")) {
      checkErasure(
          new OldPerson(name, OLD.birthYear(), OLD.address(), OLD.friends()), "Professor", "Mary");
    }
  }

  @Test
  void removesRefinementAndHiddenFieldsOfNullSource() {
    OldPerson erased = new OldPerson(OLD.name(), null, null, OLD.friends());
    checkErasure(erased, "19800517", "Kaigata");
    checkErasure(new OldPerson(OLD.name(), null, OLD.address(), OLD.friends()), "19800517");
    checkErasure(new OldPerson(OLD.name(), OLD.birthYear(), null, OLD.friends()), "Kaigata");

    Envelope converted =
        PEOPLE.newBuild().convert(PEOPLE.writeThenEdit(PERSON, erased), States.SWITCHED);

    assertThat(converted.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("19800517", "Kaigata");
  }

  @Test
  void removesRefinement() {
    checkErasure(new OldPerson(OLD.name(), null, OLD.address(), OLD.friends()), "19800517");
    checkErasure(new OldPerson(OLD.name(), 0, OLD.address(), OLD.friends()), "19800517");
    checkErasure(new OldPerson(OLD.name(), 1990, OLD.address(), OLD.friends()), "19800517");
  }

  @Test
  void removesRefinementWithinOneElement() {
    record OldLine(String sku, String legacySku, long dollars) {}
    record Line(String sku, long cents, String note) {}
    record OldOrder(List<OldLine> lines) {}
    record Order(List<Line> lines) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            JsonCodec.of(OldOrder.class).withListKey("lines", "sku"),
            JsonCodec.of(Order.class).withListKey("lines", "sku"),
            old ->
                new Order(
                    old.lines().stream()
                        .map(line -> new Line(line.sku(), line.dollars() * 100, ""))
                        .toList()),
            order ->
                new OldOrder(
                    order.lines().stream()
                        .map(line -> new OldLine(line.sku(), line.sku(), line.cents() / 100))
                        .toList()));

    Envelope stored =
        upgrade.writeThenEdit(
            new Order(List.of(new Line("a", 123456, "ripe"), new Line("b", 654321, "sliced"))),
            new OldOrder(List.of(new OldLine("b", "edited", 6543), new OldLine("a", "a", 0))));

    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("123456");
    assertThat(upgrade.newBuild().decode(stored).lines())
        .containsExactly(new Line("b", 654321, "sliced"), new Line("a", 0, "ripe"));
  }

  @Test
  void removesRefinementOfEnumThatIsChangedAndChangedBack() {
    Upgrade<OldPayment, Payment> upgrade = createPaymentUpgrade();
    Envelope stored =
        upgrade.writeThenEdit(new Payment(State.REFUNDED), new OldPayment(OldState.PAID));
    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("REFUNDED");

    stored = upgrade.oldBuild().encode(new OldPayment(OldState.CANCELLED), States.ONLY_V1, stored);

    assertThat(upgrade.newBuild().decode(stored)).isEqualTo(new Payment(State.CANCELLED));
    assertThat(
            upgrade.readAfterEdit(new Payment(State.REFUNDED), new OldPayment(OldState.CANCELLED)))
        .isEqualTo(new Payment(State.REFUNDED));
  }

  @Test
  void writeOfTheValueThatOldCodeAlreadySeesIsNoEdit() {
    assertThat(
            createPaymentUpgrade()
                .readAfterEdit(new Payment(State.REFUNDED), new OldPayment(OldState.CANCELLED)))
        .isEqualTo(new Payment(State.REFUNDED));
  }

  @Test
  void removesDigitsOfNumberThatIsChangedAndChangedBack() {
    Envelope stored =
        PEOPLE.writeThenEdit(PERSON, new OldPerson(OLD.name(), 1990, OLD.address(), OLD.friends()));

    stored = PEOPLE.oldBuild().encode(OLD, States.ONLY_V1, stored);

    assertThat(PEOPLE.newBuild().decode(stored).birthDate()).isEqualTo(19800101);
  }

  @Test
  void removesHiddenFieldOfRenamedObject() {
    checkErasureOfRenamedObject("Ann");
  }

  @Test
  void removesHiddenFieldOfRenamedObjectBesideAnotherEdit() {
    checkErasureOfRenamedObject("deleted");
  }

  @Test
  void removesHiddenFieldsOfRenamedList() {
    record OldAlbum(List<String> urls) {}
    record Photo(String url, String caption) {}
    record Album(List<Photo> photos) {}
    Upgrade<OldAlbum, Album> upgrade =
        Upgrade.of(
            JsonCodec.of(OldAlbum.class),
            JsonCodec.of(Album.class).withListKey("photos", "url"),
            old -> new Album(Upgrade.mapElements(old.urls(), url -> new Photo(url, ""))),
            album -> new OldAlbum(Upgrade.mapElements(album.photos(), Photo::url)));
    Album written = new Album(List.of(new Photo("a.jpg", "passport"), new Photo("b.jpg", "beach")));

    assertThat(upgrade.writeThenEdit(written, new OldAlbum(List.of())).toString())
        .doesNotContain("passport", "beach");
    assertThat(upgrade.writeThenEdit(written, new OldAlbum(List.of("b.jpg"))).toString())
        .doesNotContain("passport");
    assertThat(upgrade.readAfterEdit(written, new OldAlbum(List.of("b.jpg"))).photos())
        .containsExactly(new Photo("b.jpg", "beach"));
  }

  private static void checkErasureOfRenamedObject(String editedName) {
    record OldTenant(String name, Address address) {}
    record Tenant(String name, FullAddress home) {}
    Envelope stored =
        Upgrade.of(
                OldTenant.class,
                Tenant.class,
                old ->
                    new Tenant(
                        old.name(),
                        old.address() == null ? null : new FullAddress(old.address().city(), "")),
                value ->
                    new OldTenant(
                        value.name(),
                        value.home() == null ? null : new Address(value.home().city())))
            .writeThenEdit(
                new Tenant("Ann", new FullAddress("Oslo", "Kaigata")),
                new OldTenant(editedName, null));

    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("Kaigata");
  }

  @Test
  void keepsHiddenFieldOfRenamedObjectThatMovesWithAnEdit() {
    record OldTenant(Address planned, Address current) {}
    record Tenant(FullAddress home, boolean hasMoved) {}
    Upgrade<OldTenant, Tenant> upgrade =
        Upgrade.of(
            OldTenant.class,
            Tenant.class,
            old -> {
              Address address = old.current() == null ? old.planned() : old.current();
              return new Tenant(
                  address == null ? null : new FullAddress(address.city(), ""),
                  old.current() != null);
            },
            value -> {
              Address address = value.home() == null ? null : new Address(value.home().city());
              return value.hasMoved() ? new OldTenant(null, address) : new OldTenant(address, null);
            });

    assertThat(
            upgrade.readAfterEdit(
                new Tenant(new FullAddress("Olso", "Kaigata"), false),
                new OldTenant(null, new Address("Oslo"))))
        .isEqualTo(new Tenant(new FullAddress("Oslo", "Kaigata"), true));
  }

  @Test
  void keepsDigitsOfNumberThatMovesToAText() {
    record OldInvoice(long due, String paid) {}
    record Invoice(long totalCents, String paid) {}
    assertThat(
            Upgrade.of(
                    OldInvoice.class,
                    Invoice.class,
                    old -> new Invoice((old.due() + Long.parseLong(old.paid())) * 100, old.paid()),
                    value ->
                        new OldInvoice(
                            value.totalCents() / 100 - Long.parseLong(value.paid()), value.paid()))
                .readAfterEdit(new Invoice(1999, "0"), new OldInvoice(0, "19")))
        .isEqualTo(new Invoice(1999, "19"));
  }

  @Test
  void keepsDigitsOfNumberThatMovesToAnotherField() {
    record OldInvoice(long due, long paid) {}
    record Invoice(long totalCents, long paid) {}
    assertThat(
            Upgrade.of(
                    OldInvoice.class,
                    Invoice.class,
                    old -> new Invoice((old.due() + old.paid()) * 100, old.paid()),
                    value -> new OldInvoice(value.totalCents() / 100 - value.paid(), value.paid()))
                .readAfterEdit(new Invoice(1999, 0), new OldInvoice(0, 19)))
        .isEqualTo(new Invoice(1999, 19));
  }

  @Test
  void storesRecordThatFitsOnlyWithoutItsErasureSources() {
    Function<Integer, Person> createPerson =
        length ->
            new Person(
                "", "", "", PERSON.birthDate(), PERSON.address(), List.of(), "c".repeat(length));
    int length = Limits.MAX_ENVELOPE_BYTES - 1000;
    int size =
        PEOPLE
            .newBuild()
            .encode(createPerson.apply(length), States.ONLY_V1, null)
            .getSerializedSize();
    Person written = createPerson.apply(length + Limits.MAX_ENVELOPE_BYTES - size + 1);

    assertThat(PEOPLE.newBuild().decode(PEOPLE.newBuild().encode(written, States.ONLY_V1, null)))
        .isEqualTo(written);
  }

  @Test
  @ExpectedToFail("old code cannot decode a value that the residual holds whole")
  void removesErasedPartOfOpaqueValue() {
    Format<Address> oldBuild = Format.define("address", 1, JsonCodec.of(Address.class));
    Format<FullAddress> newBuild =
        oldBuild.addVersion(
            2,
            new NonceCodecTest.NonceCodec<>(JsonCodec.of(FullAddress.class)),
            Converter.<Address, FullAddress>of(old -> new FullAddress(old.city(), ""))
                .withMerge(
                    (converted, previous) -> new FullAddress(converted.city(), previous.street())),
            Converter.<FullAddress, Address>of(value -> new Address(value.city()))
                .withMerge((converted, previous) -> converted));

    Envelope stored =
        new Upgrade<>(oldBuild, newBuild)
            .writeThenEdit(new FullAddress("Oslo", "Kaigata"), new Address(null));

    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1)).doesNotContain("Oslo");
  }

  enum OldState {
    PAID,
    CANCELLED
  }

  enum State {
    PAID,
    CANCELLED,
    REFUNDED
  }

  record OldPayment(OldState state) {}

  record Payment(State state) {}

  private static Upgrade<OldPayment, Payment> createPaymentUpgrade() {
    return Upgrade.of(
        OldPayment.class,
        Payment.class,
        old -> new Payment(State.valueOf(old.state().name())),
        value -> new OldPayment(value.state() == State.PAID ? OldState.PAID : OldState.CANCELLED));
  }

  @Test
  void givesNoHiddenFieldOfAnErasedObjectToItsSuccessor() {
    Envelope stored = PEOPLE.newBuild().encode(PERSON, States.ONLY_V1, null);
    for (Address address : Arrays.asList(new Address("Bergen"), null, new Address("Paris"))) {
      OldPerson edited = new OldPerson(OLD.name(), OLD.birthYear(), address, OLD.friends());
      stored = PEOPLE.oldBuild().encode(edited, States.ONLY_V1, stored);
    }

    assertThat(PEOPLE.newBuild().decode(stored).address()).isEqualTo(new FullAddress("Paris", ""));
  }

  @Test
  void keepsRefinementThatTheMergeKeepsBesideANullSource() {
    record OldLimit(Long seconds) {}
    record Limit(boolean unlimited, Long millis) {}
    assertThat(
            Upgrade.of(
                    OldLimit.class,
                    Limit.class,
                    old ->
                        old.seconds() == null
                            ? new Limit(true, null)
                            : new Limit(false, old.seconds() * 1000),
                    value -> new OldLimit(value.unlimited() ? null : value.millis() / 1000))
                .readAfterEdit(new Limit(false, 1500L), new OldLimit(null)))
        .isEqualTo(new Limit(true, 1500L));
  }

  @Test
  void keepsWrittenNullWhenOldCodeClearsOneOfTwoInputs() {
    record OldContact(String phone, String email) {}
    record Contact(String mobile, String email, String preferred) {}
    Upgrade<OldContact, Contact> upgrade =
        Upgrade.of(
            OldContact.class,
            Contact.class,
            old ->
                new Contact(
                    old.phone(), old.email(), old.phone() == null ? old.email() : old.phone()),
            contact -> new OldContact(contact.mobile(), contact.email()));

    assertThat(
            upgrade.readAfterEdit(
                new Contact("555", null, null), new OldContact(null, "a@b.example")))
        .isEqualTo(new Contact(null, "a@b.example", null));
  }

  @Test
  void removesHiddenFieldsOfErasedElement() {
    checkErasure(
        new OldPerson(OLD.name(), OLD.birthYear(), OLD.address(), List.of(new Friend("b"))),
        "Bobby");
    checkErasure(
        new OldPerson(OLD.name(), OLD.birthYear(), OLD.address(), List.of()), "Bobby", "Kimmy");
  }

  @Test
  void keepsPartsThatAnEditLeavesValid() {
    checkErasure(OLD);
    checkErasure(
        new OldPerson(
            "Professor Mary Jones",
            OLD.birthYear(),
            new Address("Bergen"),
            List.of(new Friend("c"), new Friend("b"), new Friend("a"))));
  }

  @Test
  void keepsFieldThatIsOnlyBoundedByTheEditedOne() {
    record OldStock(long count) {}
    record Stock(long count, long bound) {}
    record ValidStock(long count, long reservedCount) {
      ValidStock {
        if (reservedCount > count) {
          throw new IllegalArgumentException("reservedCount exceeds count");
        }
      }
    }
    for (long defaultFactor : List.of(0L, 1L)) {
      assertThat(
              Upgrade.of(
                      OldStock.class,
                      ValidStock.class,
                      old -> new ValidStock(old.count(), old.count() * defaultFactor),
                      stock -> new OldStock(stock.count()))
                  .readAfterEdit(new ValidStock(100, 5), new OldStock(99)))
          .isEqualTo(new ValidStock(99, 5));
      assertThat(
              Upgrade.of(
                      OldStock.class,
                      Stock.class,
                      old -> new Stock(old.count(), old.count() * defaultFactor),
                      stock -> new OldStock(Math.max(stock.count(), stock.bound())))
                  .readAfterEdit(new Stock(100, 5), new OldStock(99)))
          .isEqualTo(new Stock(99, 5));
    }
  }

  @Test
  void removesPartsOfSplitFieldWithinOneElement() {
    record OldGuest(String id, String name) {}
    record Guest(String id, String first, String last, String diet) {}
    record OldParty(List<OldGuest> guests) {}
    record Party(List<Guest> guests) {}
    Upgrade<OldParty, Party> upgrade =
        Upgrade.of(
            JsonCodec.of(OldParty.class).withListKey("guests", "id"),
            JsonCodec.of(Party.class).withListKey("guests", "id"),
            old ->
                new Party(
                    old.guests().stream()
                        .map(guest -> new Guest(guest.id(), guest.name(), "", ""))
                        .toList()),
            party ->
                new OldParty(
                    party.guests().stream()
                        .map(
                            guest ->
                                new OldGuest(
                                    guest.id(), (guest.first() + " " + guest.last()).strip()))
                        .toList()));

    Envelope stored =
        upgrade.writeThenEdit(
            new Party(
                List.of(new Guest("a", "Mary", "Smith", "vegan"), new Guest("b", "Bo", "Li", ""))),
            new OldParty(List.of(new OldGuest("b", "Bo Li"), new OldGuest("a", "deleted"))));

    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("Mary", "Smith");
    assertThat(upgrade.newBuild().decode(stored).guests())
        .containsExactly(new Guest("b", "Bo", "Li", ""), new Guest("a", "deleted", "", "vegan"));
  }

  @Test
  void restoresNoSiblingOfAnErasedPart() {
    record OldName(String name) {}
    record Name(String first, String middle, String last) {}
    Upgrade<OldName, Name> upgrade =
        Upgrade.of(
            OldName.class,
            Name.class,
            old -> {
              String[] words = old.name().split(" ", 3);
              return words.length == 3
                  ? new Name(words[0], words[1], words[2])
                  : new Name(words[0], "", words.length == 2 ? words[1] : "");
            },
            name ->
                new OldName(
                    (name.first() + " " + (name.middle() + " " + name.last()).strip()).strip()));

    Envelope stored =
        upgrade.writeThenEdit(new Name("Mary Ann", "", "Smith"), new OldName("Jo Ann Smith"));

    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1)).doesNotContain("Mary");
    assertThat(upgrade.newBuild().decode(stored)).isEqualTo(new Name("Jo", "Ann", "Smith"));
  }

  @Test
  void removesPartsFromProtobufResidual() {
    Upgrade<OrderMessages.V1, OrderMessages.V2> upgrade =
        Upgrade.of(
            ProtobufCodec.of(OrderMessages.V1.getDefaultInstance()),
            ProtobufCodec.of(OrderMessages.V2.getDefaultInstance()).withListKey("items", "sku"),
            old -> OrderMessages.V2.newBuilder().setFirst(old.getName()).build(),
            value ->
                OrderMessages.V1
                    .newBuilder()
                    .setName((value.getFirst() + " " + value.getLast()).strip())
                    .build());
    Envelope stored =
        upgrade.writeThenEdit(
            OrderMessages.V2.newBuilder().setFirst("Mary").setLast("Smith").setCents(5).build(),
            OrderMessages.V1.getDefaultInstance());
    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("Mary", "Smith");
    assertThat(upgrade.newBuild().decode(stored))
        .isEqualTo(OrderMessages.V2.newBuilder().setCents(5).build());
  }

  @Test
  void keepsFieldsThatABranchOfTheConverterHides() {
    record OldCustomer(String type, String name) {}
    record Customer(String type, String company, String first, String last) {}
    Upgrade<OldCustomer, Customer> upgrade =
        Upgrade.of(
            OldCustomer.class,
            Customer.class,
            old ->
                "company".equals(old.type())
                    ? new Customer(old.type(), old.name(), "", "")
                    : new Customer(old.type(), "", old.name(), ""),
            value ->
                new OldCustomer(
                    value.type(),
                    "company".equals(value.type())
                        ? value.company()
                        : (value.first() + " " + value.last()).strip()));

    // The second company's name contains the hidden fields, but is not computed from them.
    for (String company : List.of("Acme", "Mary Smith")) {
      assertThat(
              upgrade.readAfterEdit(
                  new Customer("company", company, "Mary", "Smith"),
                  new OldCustomer("company", "Initech")))
          .isEqualTo(new Customer("company", "Initech", "Mary", "Smith"));
    }
  }

  @Test
  void keepsRefinementAfterConsistentEditOfTwoFields() {
    record OldBooking(long startHour, long endHour) {}
    record Booking(long startHour, long durationMinutes) {}
    assertThat(
            Upgrade.of(
                    OldBooking.class,
                    Booking.class,
                    old -> new Booking(old.startHour(), (old.endHour() - old.startHour()) * 60),
                    value ->
                        new OldBooking(
                            value.startHour(), value.startHour() + value.durationMinutes() / 60))
                .readAfterEdit(new Booking(9, 90), new OldBooking(14, 15)))
        .isEqualTo(new Booking(14, 90));
  }

  @Test
  void keepsRefinementAfterEditToSentinelValue() {
    record OldLimit(long seconds) {}
    record Limit(boolean unlimited, long millis) {}
    assertThat(
            Upgrade.of(
                    OldLimit.class,
                    Limit.class,
                    old ->
                        old.seconds() == 9999
                            ? new Limit(true, 0)
                            : new Limit(false, old.seconds() * 1000),
                    value -> new OldLimit(value.unlimited() ? 9999 : value.millis() / 1000))
                .readAfterEdit(new Limit(false, 1500), new OldLimit(9999)))
        .isEqualTo(new Limit(true, 1500));
  }

  @Test
  void keepsHiddenFieldsOfElementThatMovesToAnotherList() {
    record OldCart(List<Friend> items, List<Friend> saved) {}
    record Item(String id, boolean saved, String note) {}
    record Cart(List<Item> items) {}
    BiFunction<Cart, Boolean, List<Friend>> selectItems =
        (cart, saved) ->
            cart.items().stream()
                .filter(item -> item.saved() == saved)
                .map(item -> new Friend(item.id()))
                .toList();
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class).withListKey("items", "id").withListKey("saved", "id"),
            JsonCodec.of(Cart.class).withListKey("items", "id"),
            old ->
                new Cart(
                    Stream.concat(
                            old.items().stream().map(item -> new Item(item.id(), false, "")),
                            old.saved().stream().map(item -> new Item(item.id(), true, "")))
                        .toList()),
            cart -> new OldCart(selectItems.apply(cart, false), selectItems.apply(cart, true)));

    assertThat(
            upgrade.readAfterEdit(
                new Cart(List.of(new Item("a", false, "gift"))),
                new OldCart(List.of(), List.of(new Friend("a")))))
        .isEqualTo(new Cart(List.of(new Item("a", true, "gift"))));
  }

  @Test
  void keepsHiddenFieldsOfElementThatTheConverterAdds() {
    record OldAlerts(List<Friend> channels) {}
    record Channel(String id, boolean enabled, String sound) {}
    record Alerts(List<Channel> channels) {}
    Upgrade<OldAlerts, Alerts> upgrade =
        Upgrade.of(
            JsonCodec.of(OldAlerts.class).withListKey("channels", "id"),
            JsonCodec.of(Alerts.class).withListKey("channels", "id"),
            old ->
                new Alerts(
                    Stream.concat(old.channels().stream().map(Friend::id), Stream.of("sms"))
                        .distinct()
                        .map(id -> new Channel(id, old.channels().contains(new Friend(id)), ""))
                        .toList()),
            alerts ->
                new OldAlerts(
                    alerts.channels().stream()
                        .filter(Channel::enabled)
                        .map(channel -> new Friend(channel.id()))
                        .toList()));

    assertThat(
            upgrade.readAfterEdit(
                new Alerts(List.of(new Channel("sms", true, "bell"))), new OldAlerts(List.of())))
        .isEqualTo(new Alerts(List.of(new Channel("sms", false, "bell"))));
  }

  @Test
  void keepsHiddenFieldsOfObjectThatMovesToAnotherField() {
    record OldTenant(Address address, Address formerAddress) {}
    record Tenant(FullAddress address, boolean movedOut) {}
    Upgrade<OldTenant, Tenant> upgrade =
        Upgrade.of(
            OldTenant.class,
            Tenant.class,
            old -> {
              Address address = old.address() == null ? old.formerAddress() : old.address();
              return new Tenant(
                  address == null ? null : new FullAddress(address.city(), ""),
                  old.formerAddress() != null);
            },
            value -> {
              Address address =
                  value.address() == null ? null : new Address(value.address().city());
              return value.movedOut() ? new OldTenant(null, address) : new OldTenant(address, null);
            });

    assertThat(
            upgrade.readAfterEdit(
                new Tenant(new FullAddress("Oslo", "Kaigata"), false),
                new OldTenant(null, new Address("Oslo"))))
        .isEqualTo(new Tenant(new FullAddress("Oslo", "Kaigata"), true));

    Envelope stored =
        upgrade.writeThenEdit(
            new Tenant(new FullAddress("Oslo", "Kaigata"), false),
            new OldTenant(new Address("Bergen"), null));
    for (String city : List.of("Bergen", "Molde")) {
      stored =
          upgrade.oldBuild().encode(new OldTenant(null, new Address(city)), States.ONLY_V1, stored);
    }
    assertThat(upgrade.newBuild().decode(stored))
        .isEqualTo(new Tenant(new FullAddress("Molde", "Kaigata"), true));
  }

  @Test
  void keepsFieldThatOnlyADerivedTextShows() {
    record OldBook(String title, String label) {}
    record Book(String title, String author, String language) {}
    assertThat(
            Upgrade.of(
                    OldBook.class,
                    Book.class,
                    old -> new Book(old.title(), "unknown", "en"),
                    book -> new OldBook(book.title(), book.title() + " by " + book.author()))
                .readAfterEdit(new Book("Emma", "Austen", "de"), new OldBook("Emma", "Emma")))
        .isEqualTo(new Book("Emma", "Austen", "de"));
  }

  /** Also asserts that the new build reads what it would have merged from the whole residual. */
  private static void checkErasure(OldPerson edited, String... erasedParts) {
    Envelope written = PEOPLE.newBuild().encode(PERSON, States.ONLY_V1, null);
    Envelope stored = PEOPLE.oldBuild().encode(edited, States.ONLY_V1, written);
    String residual = stored.getResiduals(0).getData().toString(StandardCharsets.ISO_8859_1);
    assertThat(PARTS.stream().filter(part -> !residual.contains(part)))
        .containsExactly(erasedParts);
    assertThat(PEOPLE.newBuild().decode(stored))
        .isEqualTo(
            PEOPLE.newBuild().decode(written.toBuilder().setPayload(stored.getPayload()).build()));
  }
}
