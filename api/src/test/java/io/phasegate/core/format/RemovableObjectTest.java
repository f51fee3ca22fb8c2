package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One version nests a nullable field in an object, and the other version clears that field. */
class RemovableObjectTest {
  record Flat(String name, String last4, String email) {}

  record Card(String last4, String token) {}

  record Contact(String email, String phone) {}

  record Nested(String name, Card card, Contact contact, String tier) {}

  private static final Nested CUSTOMER =
      new Nested("Al", new Card("2222", "tok_1"), new Contact("a", "555"), "gold");
  private static final Converter<Flat, Nested> NEST = Converter.of(RemovableObjectTest::nest);
  private static final Converter<Nested, Flat> FLATTEN = Converter.of(RemovableObjectTest::flatten);

  private static Nested nest(Flat flat) {
    return new Nested(
        flat.name(),
        flat.last4() == null ? null : new Card(flat.last4(), null),
        flat.email() == null ? null : new Contact(flat.email(), ""),
        "basic");
  }

  private static Flat flatten(Nested nested) {
    return new Flat(
        nested.name(),
        nested.card() == null ? null : nested.card().last4(),
        nested.contact() == null ? null : nested.contact().email());
  }

  private static Upgrade<Flat, Nested> createUpgrade(Converter<Flat, Nested> up) {
    Format<Flat> oldBuild = Format.define("record", 1, JsonCodec.of(Flat.class));
    return new Upgrade<>(oldBuild, oldBuild.addVersion(2, JsonCodec.of(Nested.class), up, FLATTEN));
  }

  @Test
  void removesOnlyDeclaredObject() {
    Flat edited = new Flat("Bo", null, null);

    assertThat(createUpgrade(NEST.withRemovableObject("card")).readAfterEdit(CUSTOMER, edited))
        .isEqualTo(new Nested("Bo", null, new Contact(null, "555"), "gold"));
    assertThat(createUpgrade(NEST).readAfterEdit(CUSTOMER, edited))
        .isEqualTo(new Nested("Bo", new Card(null, "tok_1"), new Contact(null, "555"), "gold"));
  }

  @Test
  void keepsObjectThatHadOnlyHiddenFieldsOrIsEdited() {
    Upgrade<Flat, Nested> upgrade = createUpgrade(NEST.withRemovableObject("card"));
    Card hiddenCard = new Card(null, "tok_1");

    assertThat(
            upgrade.readAfterEdit(
                new Nested("Al", hiddenCard, null, "gold"), new Flat("Bo", null, null)))
        .isEqualTo(new Nested("Bo", hiddenCard, null, "gold"));
    assertThat(upgrade.readAfterEdit(CUSTOMER, new Flat("Al", "3333", "a")).card())
        .isEqualTo(new Card("3333", "tok_1"));
  }

  @Test
  void givesLaterObjectNoFieldOfRemovedOne() {
    Upgrade<Flat, Nested> upgrade = createUpgrade(NEST.withRemovableObject("card"));
    Envelope removed = upgrade.writeThenEdit(CUSTOMER, new Flat("Al", null, "a"));

    Envelope added =
        upgrade.oldBuild().encode(new Flat("Al", "4444", "a"), States.ONLY_V1, removed);

    assertThat(upgrade.newBuild().decode(added))
        .isEqualTo(new Nested("Al", new Card("4444", null), CUSTOMER.contact(), "gold"));
  }

  @Test
  void keepsObjectWhileOldCodeReplacesOneOfItsFieldsByAnother() {
    record OldUser(String email, String phone) {}
    record Address(String email, String phone, String note) {}
    record User(Address address) {}
    Format<OldUser> oldBuild = Format.define("record", 1, JsonCodec.of(OldUser.class));
    Format<User> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(User.class),
            Converter.<OldUser, User>of(
                    old ->
                        new User(
                            old.email() == null && old.phone() == null
                                ? null
                                : new Address(old.email(), old.phone(), null)))
                .withRemovableObject("address"),
            Converter.of(
                user ->
                    user.address() == null
                        ? new OldUser(null, null)
                        : new OldUser(user.address().email(), user.address().phone())));
    Upgrade<OldUser, User> upgrade = new Upgrade<>(oldBuild, newBuild);
    User user = new User(new Address("a", null, "evenings"));

    assertThat(upgrade.readAfterEdit(user, new OldUser(null, "555")).address())
        .isEqualTo(new Address(null, "555", "evenings"));
    assertThat(upgrade.readAfterEdit(user, new OldUser(null, null)).address()).isNull();
  }

  @Test
  void removesOldObjectWhoseOnlyVisibleFieldNewCodeClears() {
    Format<Nested> oldBuild = Format.define("record", 1, JsonCodec.of(Nested.class));
    Format<Flat> newBuild =
        oldBuild.addVersion(2, JsonCodec.of(Flat.class), FLATTEN, NEST.withRemovableObject("card"));
    Envelope stored = oldBuild.encode(CUSTOMER, States.ONLY_V1, null);

    Envelope written = newBuild.encode(new Flat("Al", null, null), States.ONLY_V1, stored);

    assertThat(oldBuild.decode(written))
        .isEqualTo(new Nested("Al", null, new Contact(null, "555"), "gold"));
  }

  @Test
  void removesObjectOfListElement() {
    record OldTeam(List<Flat> members) {}
    record Team(List<Nested> members) {}
    Format<OldTeam> oldBuild =
        Format.define("record", 1, JsonCodec.of(OldTeam.class).withListKey("members", "name"));
    Format<Team> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(Team.class).withListKey("members", "name"),
            Converter.<OldTeam, Team>of(
                    old -> new Team(old.members().stream().map(NEST.function).toList()))
                .withRemovableObject("members[].card"),
            Converter.of(
                team -> new OldTeam(team.members().stream().map(FLATTEN.function).toList())));
    Nested other = new Nested("Bo", new Card("3333", "tok_2"), null, "gold");

    Team read =
        new Upgrade<>(oldBuild, newBuild)
            .readAfterEdit(
                new Team(List.of(CUSTOMER, other)),
                new OldTeam(List.of(flatten(other), new Flat("Al", null, "a"))));

    assertThat(read.members())
        .containsExactly(other, new Nested("Al", null, CUSTOMER.contact(), "gold"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "car", "name", "card.token"})
  void refusesPathWithoutObject(String path) {
    assertThatThrownBy(() -> createUpgrade(NEST.withRemovableObject(path)))
        .hasMessageEndingWith("got path=" + path);
  }

  @Test
  void refusesDeclarationBesideMergeFunction() {
    assertThatThrownBy(
            () ->
                createUpgrade(
                    NEST.withRemovableObject("card").withMerge((converted, previous) -> previous)))
        .hasMessageContaining("without withMerge");
  }
}
