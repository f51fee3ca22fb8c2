package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.phasegate.core.format.OrderMessages.Wallet;
import io.phasegate.core.format.Orders.Contact;
import io.phasegate.core.format.Orders.Item;
import io.phasegate.core.format.Orders.ItemV1;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.merge.Residuals;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.WrittenDefault;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Merges in maps, beans, subtypes, absent objects, filtered lists and Protobuf oneofs. */
class ShapeMergeTest {
  record Email(String email) {}

  record Nested(Contact contact) {}

  record OldCart(List<ItemV1> items) {}

  record Cart(List<Item> items) {}

  static final class Bean {
    public String email;

    @JsonProperty("phone_number")
    public String phone;

    static Bean create(String email, String phone) {
      Bean bean = new Bean();
      bean.email = email;
      bean.phone = phone;
      return bean;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Card.class, name = "card"),
    @JsonSubTypes.Type(value = Voucher.class, name = "voucher")
  })
  interface Payment {}

  record Card(String email, @JsonProperty("issuer_name") String issuer) implements Payment {}

  record Voucher(String code) implements Payment {}

  @Test
  void mergesBeanWithoutEquals() throws IOException {
    Upgrade<Email, Bean> upgrade =
        Upgrade.of(
            Email.class,
            Bean.class,
            old -> Bean.create(old.email(), null),
            value -> new Email(value.email));
    assertThat(upgrade.readAfterEdit(Bean.create("a", "555"), new Email("b")))
        .usingRecursiveComparison()
        .isEqualTo(Bean.create("b", "555"));
    Envelope withDefault = upgrade.writeThenEdit(Bean.create("a", null), new Email("b"));
    assertThat(withDefault.getResidualsList()).hasSize(1);
    assertThat(ResidualData.parseFrom(withDefault.getResiduals(0).getData()))
        .isEqualTo(
            ResidualData.newBuilder()
                .setEncodingVersion(Residuals.ENCODING_VERSION)
                .addWrittenDefaults(
                    WrittenDefault.newBuilder()
                        .setPattern("phone_number")
                        .addPathHashes(List.of("phone_number").hashCode())
                        .setPayloadDigest(
                            Long.hashCode(
                                ValueDigests.computeDigest(
                                    JsonCodec.of(Email.class).getShape(), new Email("a")))))
                .build());
  }

  @Test
  void keepsFieldsThatEqualsIgnores() {
    record Entity(String id, String phone) {
      @Override
      public boolean equals(Object other) {
        return other instanceof Entity entity && id.equals(entity.id());
      }

      @Override
      public int hashCode() {
        return id.hashCode();
      }
    }
    record Account(Entity owner) {}
    Upgrade<Email, Account> upgrade =
        Upgrade.of(
            Email.class,
            Account.class,
            old -> new Account(new Entity(old.email(), "")),
            value -> new Email(value.owner().id()));
    assertThat(
            upgrade
                .readAfterEdit(new Account(new Entity("a", "555")), new Email("b"))
                .owner()
                .phone())
        .isEqualTo("555");
  }

  @Test
  void mergesSubtypes() {
    Upgrade<Email, Payment> upgrade =
        Upgrade.of(
            Email.class,
            Payment.class,
            old -> new Card(old.email(), null),
            value -> new Email(value instanceof Card card ? card.email() : ""));
    assertThat(upgrade.readAfterEdit(new Card("a", "bank"), new Email("b")))
        .isEqualTo(new Card("b", "bank"));
    assertThat(upgrade.readAfterEdit(new Voucher("x"), new Email(""))).isEqualTo(new Voucher("x"));
    assertThat(upgrade.readAfterEdit(new Voucher("x"), new Email("b")))
        .isEqualTo(new Card("b", null));
  }

  @Test
  void keepsNestedFieldWhileItsParentAppearsOrDisappears() {
    Upgrade<Email, Nested> upgrade =
        Upgrade.of(
            Email.class,
            Nested.class,
            old -> new Nested(old.email() == null ? null : new Contact(old.email(), null)),
            value -> new Email(value.contact() == null ? null : value.contact().email()));
    assertThat(
            upgrade.readAfterEdit(new Nested(new Contact("a", "555")), new Email(null)).contact())
        .isEqualTo(new Contact(null, "555"));
    assertThat(
            upgrade.readAfterEdit(new Nested(new Contact(null, "555")), new Email("b")).contact())
        .isEqualTo(new Contact("b", "555"));
  }

  @Test
  void doesNotRestoreAnObjectThatOldCodeRemoved() {
    record OldNested(Email contact) {}
    Upgrade<OldNested, Nested> upgrade =
        Upgrade.of(
            OldNested.class,
            Nested.class,
            old ->
                new Nested(old.contact() == null ? null : new Contact(old.contact().email(), null)),
            value ->
                new OldNested(value.contact() == null ? null : new Email(value.contact().email())));
    assertThat(
            upgrade
                .readAfterEdit(new Nested(new Contact("a", "555")), new OldNested(null))
                .contact())
        .isNull();
  }

  @Test
  void mergesMapValuesByKey() {
    record Emails(Map<Long, String> entries) {}
    record Contacts(Map<Long, Contact> entries) {}
    Upgrade<Emails, Contacts> upgrade =
        Upgrade.of(
            Emails.class,
            Contacts.class,
            old -> new Contacts(mapValues(old.entries(), email -> new Contact(email, ""))),
            value -> new Emails(mapValues(value.entries(), Contact::email)));
    Contacts written =
        new Contacts(
            new TreeMap<>(Map.of(1L, new Contact("a", "555"), 2L, new Contact("b", "556"))));
    assertThat(upgrade.readAfterEdit(written, new Emails(Map.of(1L, "c", 3L, "d"))).entries())
        .isEqualTo(Map.of(1L, new Contact("c", "555"), 3L, new Contact("d", "")));
  }

  @Test
  void keepsElementsThatDownOmitsAndDuplicateKeys() {
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class),
            JsonCodec.of(Cart.class).withListKey("items", "sku"),
            old ->
                new Cart(
                    old.items().stream()
                        .map(item -> new Item(item.sku(), item.quantity(), ""))
                        .toList()),
            value ->
                new OldCart(
                    value.items().stream()
                        .filter(item -> item.quantity() > 0)
                        .map(item -> new ItemV1(item.sku(), item.quantity()))
                        .toList()));
    Cart written =
        new Cart(List.of(new Item("a", 1, "x"), new Item("saved", 0, "y"), new Item("a", 2, "z")));
    OldCart edited =
        new OldCart(List.of(new ItemV1("a", 1), new ItemV1("a", 5), new ItemV1("b", 1)));
    assertThat(upgrade.readAfterEdit(written, edited).items())
        .containsExactly(
            new Item("a", 1, "x"),
            new Item("saved", 0, "y"),
            new Item("a", 5, "z"),
            new Item("b", 1, ""));
  }

  @Test
  void mergesManyConflictingElementsInLessThanQuadraticTime() {
    int itemCount = 1000;
    AtomicLong convertedCount = new AtomicLong();
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class),
            JsonCodec.of(Cart.class).withListKey("items", "sku"),
            old ->
                new Cart(
                    old.items().stream()
                        .map(item -> new Item(item.sku(), item.quantity() * 10, ""))
                        .toList()),
            value -> {
              convertedCount.addAndGet(value.items().size());
              return new OldCart(
                  value.items().stream()
                      .map(item -> new ItemV1(item.sku(), item.quantity() / 10))
                      .toList());
            });
    Cart written =
        new Cart(
            IntStream.range(0, itemCount)
                .mapToObj(index -> new Item("sku" + index, 5, "note"))
                .toList());
    OldCart edited =
        new OldCart(
            IntStream.range(0, itemCount)
                .mapToObj(index -> new ItemV1("sku" + index, index % 2))
                .toList());
    assertThat(upgrade.readAfterEdit(written, edited).items())
        .isEqualTo(
            IntStream.range(0, itemCount)
                .mapToObj(index -> new Item("sku" + index, index % 2 == 0 ? 5 : 10, "note"))
                .toList());
    // The purity check calls the function twice for each of at most 50 conversions.
    assertThat(convertedCount)
        .hasValueGreaterThanOrEqualTo(itemCount)
        .hasValueLessThan(2 * 50L * itemCount);
  }

  @Test
  void mergesProtobufOneofMapAndOptionalField() {
    ProtobufCodec<Wallet> codec = ProtobufCodec.of(Wallet.getDefaultInstance());
    Upgrade<Wallet, Wallet> upgrade =
        Upgrade.of(
            codec,
            codec,
            old -> old,
            value ->
                value.toBuilder()
                    .setCard(value.getCard())
                    .clearLimit()
                    .putAllContacts(
                        mapValues(
                            value.getContactsMap(),
                            contact -> contact.toBuilder().clearPhone().build()))
                    .build());
    OrderMessages.Contact.Builder contact = OrderMessages.Contact.newBuilder();
    Wallet edited =
        Wallet.newBuilder()
            .setCard("")
            .setOwner("b")
            .putContacts("home", contact.setEmail("new").build())
            .build();
    Wallet written =
        Wallet.newBuilder()
            .setVoucher("v")
            .setLimit(0)
            .putContacts("home", contact.setEmail("old").setPhone("555").build())
            .build();
    assertThat(upgrade.readAfterEdit(written, edited))
        .isEqualTo(
            written.toBuilder()
                .setOwner("b")
                .putContacts("home", contact.setEmail("new").build())
                .build());
    assertThat(upgrade.readAfterEdit(written, edited.toBuilder().setCard("42").build()).getCard())
        .isEqualTo("42");
  }

  private static <K, A, B> Map<K, B> mapValues(Map<K, A> map, Function<A, B> function) {
    return map.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> function.apply(entry.getValue())));
  }
}
