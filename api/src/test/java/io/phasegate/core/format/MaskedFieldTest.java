package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.merge.FieldDiff;
import io.phasegate.internal.protocol.EnumSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hidden field that an edit makes visible does not undo that edit. */
class MaskedFieldTest {
  enum Role {
    USER,
    EDITOR,
    ADMIN
  }

  record OldAccount(String name, Role role) {}

  record Account(String name, boolean admin, boolean editor) {}

  record OldPrice(long dollars, Long saleDollars) {
    Price toCents() {
      return new Price(dollars * 100, saleDollars == null ? 0 : (dollars - saleDollars) * 100);
    }
  }

  record Price(long cents, long discount) {
    OldPrice toDollars() {
      return new OldPrice(cents / 100, discount == 0 ? null : (cents - discount) / 100);
    }
  }

  record Phone(String number, boolean isPrimary) {}

  @Test
  void keepsEveryEditOfARoleOverEveryCombinationOfFlags() {
    Upgrade<OldAccount, Account> upgrade = createUpgrade(Role.EDITOR);
    for (int flags = 0; flags < 4; flags++) {
      Account written = new Account("Ann", flags / 2 == 1, flags % 2 == 1);
      for (Role role : Role.values()) {
        Envelope stored = upgrade.writeThenEdit(written, new OldAccount("Anne", role));
        Account expected =
            new Account(
                "Anne",
                role == Role.ADMIN,
                role == Role.EDITOR || (role == Role.ADMIN && flags == 3));

        assertThat(upgrade.newBuild().decode(stored)).isEqualTo(expected);
        assertThat(upgrade.newBuild().decode(Upgrade.toReleasedForm(stored))).isEqualTo(expected);
      }
    }
  }

  @Test
  void keepsDemotionBesideAnEditToTheRoleOfAHiddenFlag() {
    record OldTeam(List<OldAccount> members) {}
    record Team(List<Account> members) {}
    Upgrade<OldTeam, Team> upgrade =
        Upgrade.of(
            JsonCodec.of(OldTeam.class).withListKey("members", "name"),
            JsonCodec.of(Team.class).withListKey("members", "name"),
            old -> new Team(mapElements(old.members(), MaskedFieldTest::convertUp)),
            team ->
                new OldTeam(
                    mapElements(team.members(), account -> convertDown(account, Role.EDITOR))));
    Team written =
        new Team(List.of(new Account("Ann", true, true), new Account("Bob", true, true)));
    OldTeam edited =
        new OldTeam(List.of(new OldAccount("Ann", Role.USER), new OldAccount("Bob", Role.EDITOR)));

    assertThat(upgrade.readAfterEdit(written, edited).members())
        .containsExactly(new Account("Ann", false, false), new Account("Bob", false, true));
  }

  @Test
  void restoresFlagThatAFaultyConverterOmitted() {
    Envelope stored =
        createUpgrade(Role.USER)
            .writeThenEdit(new Account("Ann", false, true), new OldAccount("Anne", Role.USER));

    assertThat(createUpgrade(Role.EDITOR).newBuild().decode(stored))
        .isEqualTo(new Account("Anne", false, true));
  }

  @Test
  void restoresReleasedFlagIfTheCorrectionHasARevision() {
    Envelope stored =
        createUpgrade(Role.USER)
            .newBuild()
            .encode(new Account("Ann", false, true), States.ONLY_V1, null);

    // The coordinator refuses this correction without a revision.
    Format<Account> corrected =
        createUpgrade(Role.USER)
            .oldBuild()
            .addVersion(
                2,
                JsonCodec.of(Account.class),
                Converter.of(MaskedFieldTest::convertUp),
                Converter.<Account, OldAccount>of(account -> convertDown(account, Role.EDITOR))
                    .withRevision(1));

    assertThat(corrected.decode(Upgrade.toReleasedForm(stored)).editor()).isTrue();
  }

  @Test
  void releasedRecordDoesNotShowWhetherOldCodeDemoted() {
    Upgrade<OldAccount, Account> faulty = createUpgrade(Role.USER);
    OldAccount user = new OldAccount("Ann", Role.USER);

    Envelope editor = faulty.writeThenEdit(new Account("Ann", false, true), user);
    Envelope demoted = faulty.writeThenEdit(new Account("Ann", true, true), user);

    assertThat(Upgrade.toReleasedForm(demoted)).isEqualTo(Upgrade.toReleasedForm(editor));
  }

  @Test
  void restoresReleasedFlagUnderAConverterWithARevision() {
    Upgrade<OldAccount, Account> faulty = createUpgrade(Role.USER);
    Envelope stored =
        faulty.newBuild().encode(new Account("Ann", false, true), States.ONLY_V1, null);
    Format<Account> corrected =
        faulty
            .oldBuild()
            .addVersion(
                2,
                JsonCodec.of(Account.class),
                Converter.of(MaskedFieldTest::convertUp),
                Converter.<Account, OldAccount>of(account -> convertDown(account, Role.EDITOR))
                    .withRevision(1));

    assertThat(corrected.decode(Upgrade.toReleasedForm(stored)).editor()).isTrue();
  }

  @Test
  void keepsDemotionUnderACorrectionOfTheOtherConverter() {
    Upgrade<OldAccount, Account> upgrade = createUpgrade(Role.EDITOR);
    Envelope stored =
        upgrade.writeThenEdit(new Account("Ann", true, true), new OldAccount("Ann", Role.USER));
    Format<Account> hotfix =
        upgrade
            .oldBuild()
            .addVersion(
                2,
                JsonCodec.of(Account.class),
                Converter.of(MaskedFieldTest::convertUp).withRevision(1),
                Converter.<Account, OldAccount>of(account -> convertDown(account, Role.EDITOR)));

    assertThat(hotfix.decode(stored).editor()).isFalse();
  }

  @Test
  void keepsRebateThatTheConverterDeductsFromThePrice() {
    record OldOrder(long price, long rebate) {}
    record Order(long net, long tax) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            OldOrder.class,
            Order.class,
            old -> new Order(old.price() - old.rebate(), 0),
            order -> new OldOrder(order.net() + order.tax(), 0));

    Order read = upgrade.readAfterEdit(new Order(100, 19), new OldOrder(119, 5));

    assertThat(read.net() + read.tax()).isEqualTo(114);
  }

  @Test
  void writeOverridesOldFieldThatWouldChangeIt() {
    record OldLine(String sku) {}
    record OldCart(String currency, String fax, List<OldLine> lines) {}
    record Line(String sku, String currency) {}
    record Cart(List<Line> lines) {}
    Upgrade<OldCart, Cart> upgrade =
        Upgrade.of(
            JsonCodec.of(OldCart.class).withListKey("lines", "sku"),
            JsonCodec.of(Cart.class).withListKey("lines", "sku"),
            old -> new Cart(mapElements(old.lines(), line -> new Line(line.sku(), old.currency()))),
            cart ->
                new OldCart(
                    cart.lines().isEmpty() ? "USD" : cart.lines().get(0).currency(),
                    "",
                    mapElements(cart.lines(), line -> new OldLine(line.sku()))));
    Envelope previous =
        upgrade.oldBuild().encode(new OldCart("EUR", "555", List.of()), States.ONLY_V1, null);
    Cart written = new Cart(List.of(new Line("lamp", "USD"), new Line("desk", "EUR")));

    for (FormatState state : List.of(States.ONLY_V1, States.SWITCHED)) {
      Envelope oneLine =
          upgrade.newBuild().encode(new Cart(written.lines().subList(0, 1)), state, previous);
      assertThat(
              upgrade
                  .oldBuild()
                  .decode(upgrade.newBuild().convert(oneLine, States.EXPANDED))
                  .currency())
          .isEqualTo("USD");

      Envelope stored =
          upgrade
              .newBuild()
              .convert(upgrade.newBuild().encode(written, state, previous), States.EXPANDED);

      assertThat(upgrade.newBuild().decode(stored)).isEqualTo(written);
      assertThat(upgrade.oldBuild().decode(stored))
          .isEqualTo(new OldCart("USD", "555", List.of(new OldLine("lamp"), new OldLine("desk"))));
    }
    OldCart edited = new OldCart("USD", "", List.of(new OldLine("desk")));
    Envelope migrated =
        upgrade.newBuild().convert(upgrade.writeThenEdit(written, edited), States.SWITCHED);
    assertThat(upgrade.oldBuild().decode(upgrade.newBuild().convert(migrated, States.EXPANDED)))
        .isEqualTo(edited);
  }

  @Test
  void keepsRemovalOfTheReferenceToThePrimaryElement() {
    assertThat(removePrimary(List.of("555", "777"))).noneMatch(Phone::isPrimary);
  }

  @Test
  void keepsRemovalOfThePrimaryElementAndItsReference() {
    assertThat(removePrimary(List.of("777"))).noneMatch(Phone::isPrimary);
  }

  @Test
  void readsWrittenDiscountThatTheOldVersionRoundsAway() {
    Upgrade<OldPrice, Price> upgrade =
        Upgrade.of(OldPrice.class, Price.class, OldPrice::toCents, Price::toDollars);
    Envelope previous = upgrade.writeThenEdit(new Price(19, 19), new OldPrice(599, null));
    Price written = new Price(1999, 19);

    assertThat(
            upgrade.newBuild().decode(upgrade.newBuild().encode(written, States.ONLY_V1, previous)))
        .isEqualTo(written);
  }

  @Test
  void rollbackKeepsOldFieldThatContradictedThePayloadWithoutAnEdit() {
    Upgrade<Price, OldPrice> upgrade =
        Upgrade.of(Price.class, OldPrice.class, Price::toDollars, OldPrice::toCents);
    Price written = new Price(19, 5);
    Envelope stored = upgrade.oldBuild().encode(written, States.ONLY_V1, null);
    stored = upgrade.newBuild().encode(new OldPrice(19, null), States.ONLY_V1, stored);
    stored = upgrade.oldBuild().encode(written, States.ONLY_V1, stored);

    Envelope migrated = upgrade.newBuild().convert(stored, States.SWITCHED);

    assertThat(upgrade.oldBuild().decode(upgrade.newBuild().convert(migrated, States.EXPANDED)))
        .isEqualTo(written);
  }

  @Test
  void keepsEditOfAFieldThatTheConverterIgnoresInThisRecord() {
    record OldOffer(boolean onSale, long dollars) {}
    record Offer(boolean onSale, long cents) {}
    Upgrade<OldOffer, Offer> upgrade =
        Upgrade.of(
            OldOffer.class,
            Offer.class,
            old -> new Offer(old.onSale(), old.onSale() ? old.dollars() * 100 : 0),
            offer -> new OldOffer(offer.onSale(), offer.cents() / 100));
    OldOffer edited = new OldOffer(false, 25);
    Envelope stored = upgrade.writeThenEdit(new Offer(false, 1999), edited);

    Envelope rewritten =
        upgrade.newBuild().encode(upgrade.newBuild().decode(stored), States.ONLY_V1, stored);

    assertThat(upgrade.oldBuild().decode(rewritten)).isEqualTo(edited);
    assertThat(
            upgrade
                .newBuild()
                .decode(
                    upgrade.oldBuild().encode(new OldOffer(true, 25), States.ONLY_V1, rewritten)))
        .isEqualTo(new Offer(true, 2500));
  }

  @Test
  void keepsEditOfTwoFieldsThatMaskedAFlagTogether() {
    record OldUser(Role role, int level) {}
    record User(boolean admin, boolean editor, int level) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old -> new User(old.role() == Role.ADMIN, old.role() == Role.EDITOR, old.level()),
            user ->
                new OldUser(
                    user.admin() && user.level() > 0
                        ? Role.ADMIN
                        : user.editor() ? Role.EDITOR : Role.USER,
                    user.level()));

    assertThat(upgrade.readAfterEdit(new User(true, true, 3), new OldUser(Role.USER, 0)).editor())
        .isFalse();
  }

  @Test
  void keepsEditOfATextAndANumberThatMaskedAFlagTogether() throws IOException {
    record OldUser(String role, int level) {}
    record User(boolean admin, boolean editor, int level) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old -> new User("admin".equals(old.role()), "editor".equals(old.role()), old.level()),
            user ->
                new OldUser(
                    user.admin() && user.level() > 0 ? "admin" : user.editor() ? "editor" : "user",
                    user.level()));

    assertThat(upgrade.readAfterEdit(new User(true, true, 3), new OldUser("user", 0)).editor())
        .isFalse();
    Envelope erased = upgrade.writeThenEdit(new User(true, true, 3), new OldUser("deleted", 3));
    assertThat(ResidualData.parseFrom(erased.getResiduals(0).getData()).getFlagSourcesList())
        .isNotEmpty()
        .extracting(EnumSource::getChecksum)
        .doesNotContain(FieldDiff.computeChecksum(ByteString.copyFromUtf8("\"admin\"")));
  }

  @Test
  void keepsFlagsThatTheEditedRoleStillMasksAndNoChecksumOfAnUnrelatedEnum() {
    enum Rank {
      GUEST,
      READER,
      EDITOR,
      ADMIN
    }
    record OldUser(Rank rank, Role unrelated) {}
    record User(boolean admin, boolean editor, boolean reader, Role unrelated) {}
    Upgrade<OldUser, User> upgrade =
        Upgrade.of(
            OldUser.class,
            User.class,
            old ->
                new User(
                    old.rank() == Rank.ADMIN,
                    old.rank() == Rank.EDITOR,
                    old.rank() == Rank.READER,
                    old.unrelated()),
            user ->
                new OldUser(
                    user.admin()
                        ? Rank.ADMIN
                        : user.editor() ? Rank.EDITOR : user.reader() ? Rank.READER : Rank.GUEST,
                    user.unrelated()));

    Envelope stored =
        upgrade.writeThenEdit(
            new User(true, true, true, Role.USER), new OldUser(Rank.EDITOR, Role.ADMIN));

    assertThat(upgrade.newBuild().decode(stored))
        .isEqualTo(new User(false, true, true, Role.ADMIN));
    assertThat(stored.getResiduals(0).getData().toStringUtf8())
        .contains("rank")
        .doesNotContain("unrelated");
  }

  /**
   * Old code clears the reference to the first of two primary numbers, and keeps {@code numbers}.
   */
  private static List<Phone> removePrimary(List<String> numbers) {
    record OldPhones(String primary, List<String> numbers) {}
    record Phones(List<Phone> phones) {}
    Upgrade<OldPhones, Phones> upgrade =
        Upgrade.of(
            JsonCodec.of(OldPhones.class),
            JsonCodec.of(Phones.class).withListKey("phones", "number"),
            old ->
                new Phones(
                    mapElements(
                        old.numbers(), number -> new Phone(number, number.equals(old.primary())))),
            value ->
                new OldPhones(
                    value.phones().stream()
                        .filter(Phone::isPrimary)
                        .map(Phone::number)
                        .findFirst()
                        .orElse(null),
                    mapElements(value.phones(), Phone::number)));
    Phones written = new Phones(List.of(new Phone("555", true), new Phone("777", true)));

    return upgrade.readAfterEdit(written, new OldPhones(null, numbers)).phones();
  }

  private static Upgrade<OldAccount, Account> createUpgrade(Role editorRole) {
    return Upgrade.of(
        OldAccount.class,
        Account.class,
        MaskedFieldTest::convertUp,
        account -> convertDown(account, editorRole));
  }

  private static Account convertUp(OldAccount old) {
    return new Account(old.name(), old.role() == Role.ADMIN, old.role() == Role.EDITOR);
  }

  private static OldAccount convertDown(Account account, Role editorRole) {
    return new OldAccount(
        account.name(), account.admin() ? Role.ADMIN : account.editor() ? editorRole : Role.USER);
  }
}
