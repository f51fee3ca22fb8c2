package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Orders.Contact;
import io.phasegate.core.format.Orders.Item;
import io.phasegate.core.format.Orders.ItemV1;
import io.phasegate.protocol.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LossyChangeTest {
  private static final Upgrade<Orders.V1, Orders.V2> ORDERS =
      Upgrade.of(
          JsonCodec.of(Orders.V1.class),
          JsonCodec.of(Orders.V2.class).withListKey("items", "sku"),
          Orders.V1::toV2,
          Orders.V2::toV1);
  private static final Orders.V2 ORDER =
      new Orders.V2(
          "Mary Ann",
          "Smith",
          1999,
          Orders.Status.REFUNDED,
          new Contact("mary@example.com", "555"),
          List.of(new Item("apple", 1, "ripe"), new Item("bread", 2, "sliced")));
  private static final Upgrade<BillingOnly, Addresses> ADDRESSES =
      Upgrade.of(
          BillingOnly.class,
          Addresses.class,
          old -> new Addresses(old.billing(), old.billing()),
          value -> new BillingOnly(value.billing()));

  record Address(String street, String city) {}

  record BillingOnly(Address billing) {}

  record Addresses(Address billing, Address shipping) {}

  record Named(String name) {}

  record Identified(String name, UUID id) {}

  record Dollars(String name, long dollars) {}

  record Cents(String first, String last, long cents) {}

  record Quantity(String name, long price, int quantity) {}

  @Test
  void showsEachBuildItsOwnEnumConstant() {
    Envelope stored = ORDERS.newBuild().encode(ORDER, States.ONLY_V1, null);
    assertThat(ORDERS.oldBuild().decode(stored).status()).isEqualTo(Orders.StatusV1.CANCELLED);
    assertThat(ORDERS.newBuild().decode(stored).status()).isEqualTo(Orders.Status.REFUNDED);
  }

  @Test
  void keepsShippingWhenOldCodeEditsBilling() {
    Address shipping = new Address("Dock 2", "Oslo");
    Address edited = new Address("Ring 3", "Bergen");
    assertThat(
            ADDRESSES.readAfterEdit(
                new Addresses(new Address("Main 1", "Oslo"), shipping), new BillingOnly(edited)))
        .isEqualTo(new Addresses(edited, shipping));
  }

  @Test
  void keepsAssignedUuidWhenOldCodeEdits() {
    Upgrade<Named, Identified> upgrade =
        Upgrade.of(
            Named.class,
            Identified.class,
            old -> new Identified(old.name(), new UUID(0, 0)),
            value -> new Named(value.name()));
    Identified written = new Identified("a", UUID.randomUUID());
    assertThat(upgrade.readAfterEdit(written, new Named("b")))
        .isEqualTo(new Identified("b", written.id()));
  }

  @Test
  void restoresFieldsWhenDownDerivesAValue() {
    Upgrade<Identified, Dollars> upgrade =
        Upgrade.of(
            Identified.class,
            Dollars.class,
            old -> new Dollars(old.name(), 0),
            value -> new Identified(value.name(), new UUID(0, Objects.hashCode(value.name()))));
    assertThat(upgrade.readAfterEdit(new Dollars("a", 7), new Identified("b", UUID.randomUUID())))
        .isEqualTo(new Dollars("b", 7));
  }

  @Test
  void joinsNamePartsToTheNameThatOldCodeWrote() {
    Orders.V2 read = ORDERS.readAfterEdit(ORDER, createOldOrder("Mary Ann Jones", List.of()));
    assertThat(read.first() + " " + read.last()).isEqualTo("Mary Ann Jones");
    assertThat(read.cents()).isEqualTo(1999);
  }

  @Test
  void keepsElementFieldsWhenOldCodeAppendsAndReorders() {
    List<ItemV1> edited =
        List.of(new ItemV1("bread", 3), new ItemV1("apple", 1), new ItemV1("cheese", 1));
    assertThat(ORDERS.readAfterEdit(ORDER, createOldOrder("Mary Ann Smith", edited)).items())
        .containsExactly(
            new Item("bread", 3, "sliced"),
            new Item("apple", 1, "ripe"),
            new Item("cheese", 1, ""));
  }

  @Test
  void showsVersion2TheFieldThatVersion3WroteInVersion1() {
    record Email(String email) {}
    record Profile(String email, String phone, String locale) {}
    Format<Contact> v2 =
        Upgrade.of(
                Email.class,
                Contact.class,
                old -> new Contact(old.email(), ""),
                value -> new Email(value.email()))
            .newBuild();
    Format<Profile> v3 =
        v2.addVersion(
            3,
            JsonCodec.of(Profile.class),
            old -> new Profile(old.email(), old.phone(), ""),
            value -> new Contact(value.email(), value.phone()));
    Envelope stored = v3.encode(new Profile("a", "555", "nb"), States.ONLY_V1, null);
    assertThat(v2.decode(stored)).isEqualTo(new Contact("a", "555"));
    assertThat(v3.decode(v2.encode(new Contact("a", "556"), States.ONLY_V1, stored)))
        .isEqualTo(new Profile("a", "556", "nb"));
  }

  @Test
  void keepsDroppedFieldThroughPutAndRollback() {
    Envelope stored =
        ORDERS.oldBuild().encode(createOldOrder("A B", List.of()), States.ONLY_V1, null);
    assertThat(ORDERS.newBuild().isReadRequired(States.SWITCHED)).isTrue();
    Envelope replaced = ORDERS.newBuild().encode(ORDER, States.SWITCHED, stored);
    Envelope rolledBack = ORDERS.newBuild().convert(replaced, States.EXPANDED);
    assertThat(ORDERS.oldBuild().decode(rolledBack).fax()).isEqualTo("fax");
    assertThat(ORDERS.newBuild().decode(rolledBack)).isEqualTo(ORDER);
    assertThat(ORDERS.newBuild().convert(replaced, States.CONTRACTED))
        .isEqualTo(replaced.toBuilder().clearResiduals().build());
  }

  @Test
  void keepsCentsWhenDownIsCorrectedBetweenAttempts() {
    Function<Dollars, Cents> up =
        old ->
            new Cents(
                old.name().split(" ", 2)[0], old.name().split(" ", 2)[1], old.dollars() * 100);
    Upgrade<Dollars, Cents> truncating =
        Upgrade.of(
            Dollars.class,
            Cents.class,
            up,
            value -> new Dollars(value.first() + " " + value.last(), value.cents() / 100));
    Format<Cents> rounding =
        Upgrade.of(
                Dollars.class,
                Cents.class,
                up,
                value ->
                    new Dollars(value.first() + " " + value.last(), (value.cents() + 50) / 100))
            .newBuild();
    Cents written = new Cents("Mary Ann", "Smith", 1999);
    assertThat(
            rounding.decode(truncating.writeThenEdit(written, new Dollars("Mary Ann Smith", 19))))
        .isEqualTo(written);
    assertThat(
            rounding.decode(truncating.writeThenEdit(written, new Dollars("Mary Ann Jones", 19))))
        .isEqualTo(new Cents("Mary", "Ann Jones", 1999));
    assertThat(
            rounding.decode(truncating.writeThenEdit(written, new Dollars("Mary Ann Smith", 25))))
        .isEqualTo(new Cents("Mary Ann", "Smith", 2500));
  }

  @Test
  void discardsHiddenFieldThatWouldAlterAnEdit() {
    Upgrade<Dollars, Quantity> upgrade =
        Upgrade.of(
            Dollars.class,
            Quantity.class,
            old -> new Quantity(old.name(), old.dollars(), 1),
            value -> new Dollars(value.name(), value.price() * value.quantity()));
    assertThat(upgrade.readAfterEdit(new Quantity("a", 0, 3), new Dollars("a", 10)))
        .isEqualTo(new Quantity("a", 10, 1));
  }

  @Test
  void keepsNoCopyOfAFieldThatOldCodeErases() {
    Envelope order = ORDERS.writeThenEdit(ORDER, createOldOrder("Mary Ann Smith", List.of()));
    assertThat(new String(order.toByteArray(), StandardCharsets.ISO_8859_1))
        .contains("555")
        .doesNotContain("mary@example.com", "apple");
    Envelope addresses =
        ADDRESSES.writeThenEdit(
            new Addresses(new Address("Main 1", "Oslo"), new Address("Dock 2", "Bergen")),
            new BillingOnly(null));
    assertThat(new String(addresses.toByteArray(), StandardCharsets.ISO_8859_1))
        .contains("Dock 2")
        .doesNotContain("Main 1");
  }

  private static Orders.V1 createOldOrder(String name, List<ItemV1> items) {
    return new Orders.V1(name, 19, "fax", Orders.StatusV1.CANCELLED, null, items);
  }
}
