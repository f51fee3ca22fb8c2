package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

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
  void removesRefinement() {
    checkErasure(new OldPerson(OLD.name(), null, OLD.address(), OLD.friends()), "19800517");
    checkErasure(new OldPerson(OLD.name(), 0, OLD.address(), OLD.friends()), "19800517");
  }

  @Test
  void removesHiddenFieldsOfErasedObjectOrElement() {
    checkErasure(new OldPerson(OLD.name(), OLD.birthYear(), null, OLD.friends()), "Kaigata");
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
