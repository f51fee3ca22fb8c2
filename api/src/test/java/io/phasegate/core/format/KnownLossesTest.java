package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the merge and the conversion. journal/open-format-bugs.md has the attempts. */
class KnownLossesTest {
  record OldCard(String digits) {}

  record Card(String digits, String token) {}

  @Test
  @ExpectedToFail(
      value = "a rounded value cannot be told from an intended one",
      withExceptions = AssertionError.class)
  void holdsContractForValueThatTheNewVersionRounds() {
    record OldPrice(long cents) {}
    record Price(long dollars) {}
    Upgrade<OldPrice, Price> upgrade =
        Upgrade.of(
            OldPrice.class,
            Price.class,
            old -> new Price(old.cents() / 100),
            price -> new OldPrice(price.dollars() * 100));
    Envelope stored = upgrade.oldBuild().encode(new OldPrice(1999), States.ONLY_V1, null);

    assertThatThrownBy(() -> upgrade.newBuild().convertForStaging(stored, States.CONTRACTED))
        .hasMessageContaining("cents");
  }

  @Test
  @ExpectedToFail(
      value = "the round trip loses nothing, so there is no residual",
      withExceptions = AssertionError.class)
  void keepsWrittenValueThatEqualsTheDerivedOne() {
    record OldOrder(String billingCity) {}
    record Order(String billingCity, String shippingCity) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            OldOrder.class,
            Order.class,
            old -> new Order(old.billingCity(), old.billingCity()),
            order -> new OldOrder(order.billingCity()));

    assertThat(upgrade.readAfterEdit(new Order("Oslo", "Oslo"), new OldOrder("Bergen")))
        .isEqualTo(new Order("Bergen", "Oslo"));
  }

  @Test
  @ExpectedToFail(
      value = "a record at the size limit omits its erasure rules",
      withExceptions = AssertionError.class)
  void erasesObjectOfRecordAtTheSizeLimit() {
    record OldUser(OldCard card, String note) {}
    record User(Card card, String note) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old ->
                new User(
                    old.card() == null ? null : new Card(old.card().digits(), null), old.note()),
            user ->
                new OldUser(
                    user.card() == null ? null : new OldCard(user.card().digits()), user.note()));
    IntFunction<User> createUser =
        length -> new User(new Card("1111", "tok_1"), "n".repeat(length));
    int length = Limits.MAX_ENVELOPE_BYTES - 1000;
    int size =
        upgrade
            .newBuild()
            .encode(createUser.apply(length), States.ONLY_V1, null)
            .getSerializedSize();
    Envelope removed =
        upgrade.writeThenEdit(
            createUser.apply(length + Limits.MAX_ENVELOPE_BYTES - size + 1), new OldUser(null, ""));

    Envelope added =
        upgrade.oldBuild().encode(new OldUser(new OldCard("2222"), ""), States.ONLY_V1, removed);

    assertThat(upgrade.newBuild().decode(added).card()).isEqualTo(new Card("2222", null));
  }

  @Test
  @ExpectedToFail(
      value = "an erasure rule has only one source",
      withExceptions = AssertionError.class)
  void erasesRemovableObjectWithSeveralVisibleFields() {
    record OldUser(String digits, String brand) {}
    record BrandedCard(String digits, String brand, String token) {}
    record User(BrandedCard card) {}
    Format<OldUser> oldBuild = Format.define("record", 1, JsonCodec.of(OldUser.class));
    Format<User> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(User.class),
            Converter.<OldUser, User>of(
                    old ->
                        new User(
                            old.digits() == null && old.brand() == null
                                ? null
                                : new BrandedCard(old.digits(), old.brand(), null)))
                .withRemovableObject("card"),
            Converter.of(
                user ->
                    user.card() == null
                        ? new OldUser(null, null)
                        : new OldUser(user.card().digits(), user.card().brand())));
    Envelope removed =
        new Upgrade<>(oldBuild, newBuild)
            .writeThenEdit(
                new User(new BrandedCard("1111", "visa", "tok_1")), new OldUser(null, null));

    Envelope added = oldBuild.encode(new OldUser("2222", "amex"), States.ONLY_V1, removed);

    assertThat(newBuild.decode(added).card()).isEqualTo(new BrandedCard("2222", "amex", null));
  }

  @Test
  @ExpectedToFail(
      value = "only the size of a result shows growth",
      withExceptions = AssertionError.class)
  void givesNoLargeNumberToConverterWhoseTimeGrowsWithIt() {
    record OldHash(int roundCount) {}
    record Hash(int roundCount, long digest) {}
    AtomicLong totalRoundCount = new AtomicLong();

    Upgrade.of(
        OldHash.class,
        Hash.class,
        old -> {
          totalRoundCount.addAndGet(Math.abs(old.roundCount()));
          return new Hash(old.roundCount(), 0);
        },
        hash -> new OldHash(hash.roundCount()));

    assertThat(totalRoundCount.get()).isLessThan(1_000_000);
  }
}
