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
