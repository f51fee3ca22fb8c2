package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A corrected converter changes the values that were derived, and none that were written. */
class CorrectedConverterTest {
  record OldShop(String country) {}

  record Shop(String country, String currency) {}

  private static final Format<OldShop> OLD = Format.define("shop", 1, JsonCodec.of(OldShop.class));
  private static final Format<Shop> FAULTY = createBuild(0, country -> "USD");
  private static final Format<Shop> CORRECTED =
      createBuild(1, country -> "NO".equals(country) ? "NOK" : "USD");
  private static final Shop DOLLAR_SHOP = new Shop("NO", "USD");
  private static final Envelope OLD_RECORD = OLD.encode(new OldShop("NO"), States.ONLY_V1, null);

  @Test
  void keepsWrittenValueThatEqualsTheDefault() {
    Envelope written = FAULTY.encode(DOLLAR_SHOP, States.ONLY_V1, null);
    Envelope put = FAULTY.addHiddenFields(written, States.ONLY_V1, OLD_RECORD);
    Envelope updated = FAULTY.encode(FAULTY.decode(put), States.ONLY_V1, put);
    Envelope rewritten = OLD.encode(OLD.decode(updated), States.ONLY_V1, updated);

    for (Format<Shop> build : List.of(CORRECTED, createBuild(0, country -> "EUR"))) {
      assertThat(build.decode(build.convert(rewritten, States.CONTRACTED))).isEqualTo(DOLLAR_SHOP);
    }
  }

  @Test
  void restoresNoDefaultOverAValueThatFollowsFromAnEdit() {
    Envelope edited =
        new Upgrade<>(OLD, CORRECTED).writeThenEdit(new Shop("US", "USD"), new OldShop("NO"));

    assertThat(createBuild(2, country -> "NO".equals(country) ? "NOK" : "USD").decode(edited))
        .isEqualTo(new Shop("NO", "NOK"));
  }

  @Test
  void correctsDefaultOfElementThatOldCodeAppended() {
    record OldChain(List<OldShop> shops) {}
    record Chain(List<Shop> shops) {}
    Function<String, Upgrade<OldChain, Chain>> createUpgrade =
        currency ->
            Upgrade.of(
                JsonCodec.of(OldChain.class),
                JsonCodec.of(Chain.class).withListKey("shops", "country"),
                old ->
                    new Chain(
                        Upgrade.mapElements(
                            old.shops(), shop -> new Shop(shop.country(), currency))),
                chain ->
                    new OldChain(
                        Upgrade.mapElements(chain.shops(), shop -> new OldShop(shop.country()))));
    Envelope stored =
        createUpgrade
            .apply("USD")
            .writeThenEdit(
                new Chain(List.of(DOLLAR_SHOP)),
                new OldChain(List.of(new OldShop("NO"), new OldShop("DE"))));

    assertThat(createUpgrade.apply("EUR").newBuild().decode(stored).shops())
        .containsExactly(DOLLAR_SHOP, new Shop("DE", "EUR"));
  }

  @Test
  void correctsDefaultThatAnUpdateLeftUnchanged() {
    Envelope updated = FAULTY.encode(FAULTY.decode(OLD_RECORD), States.ONLY_V1, OLD_RECORD);

    assertThat(CORRECTED.decode(updated).currency()).isEqualTo("NOK");
  }

  @Test
  void rollbackKeepsNoValueThatOtherConvertersDerived() {
    Envelope migrated = FAULTY.convert(OLD_RECORD, States.SWITCHED);

    assertThat(CORRECTED.convert(migrated, States.EXPANDED)).isEqualTo(OLD_RECORD);
  }

  @Test
  void rollbackKeepsNoDerivedValueOfARecordThatAnEarlierChangeConverted() {
    record LocalShop(String country, String currency, String language) {}
    Function<String, Format<LocalShop>> createBuild =
        language ->
            FAULTY.addVersion(
                3,
                JsonCodec.of(LocalShop.class),
                shop -> new LocalShop(shop.country(), shop.currency(), language),
                shop -> new Shop(shop.country(), shop.currency()));
    Format<LocalShop> corrected = createBuild.apply("no");
    Envelope migrated =
        createBuild
            .apply("en")
            .convert(FAULTY.convert(OLD_RECORD, States.SWITCHED), States.createState(3, 2, 3));

    assertThat(
            corrected.decode(corrected.convert(migrated, States.createState(2, 2, 3))).language())
        .isEqualTo("no");
  }

  @Test
  void rollbackKeepsPayloadThatWasReplacedUnderItsDerivation() {
    Shop edited = new Shop("NO", "EUR");
    Envelope replaced =
        FAULTY.convert(OLD_RECORD, States.SWITCHED).toBuilder()
            .setPayload(FAULTY.encode(edited, States.SWITCHED, null).getPayload())
            .build();

    assertThat(FAULTY.decode(FAULTY.convert(replaced, States.EXPANDED))).isEqualTo(edited);
  }

  @Test
  void keepsDefaultThatWasWrittenAfterTheSwitch() {
    Envelope written = FAULTY.encode(DOLLAR_SHOP, States.SWITCHED, null);

    assertThat(CORRECTED.decode(FAULTY.convert(written, States.EXPANDED))).isEqualTo(DOLLAR_SHOP);
  }

  @Test
  void keepsWrittenDefaultThroughAMigrationAndAnUpdate() {
    Envelope migrated =
        FAULTY.convert(FAULTY.encode(DOLLAR_SHOP, States.ONLY_V1, null), States.SWITCHED);
    Envelope euroShop = FAULTY.encode(new Shop("NO", "EUR"), States.SWITCHED, null);

    for (Envelope stored :
        List.of(
            migrated,
            FAULTY.encode(DOLLAR_SHOP, States.SWITCHED, migrated),
            FAULTY.encode(DOLLAR_SHOP, States.EXPANDED, migrated),
            FAULTY.encode(DOLLAR_SHOP, States.SWITCHED, euroShop))) {
      assertThat(CORRECTED.decode(FAULTY.convert(stored, States.EXPANDED))).isEqualTo(DOLLAR_SHOP);
    }
    assertThat(FAULTY.convert(migrated, States.CONTRACTED).hasDerivation()).isFalse();
  }

  @Test
  void correctsDefaultThatAnUpdateAfterTheSwitchLeftUnchanged() {
    for (Envelope previous : List.of(OLD_RECORD, FAULTY.convert(OLD_RECORD, States.SWITCHED))) {
      Envelope updated = FAULTY.encode(FAULTY.decode(previous), States.SWITCHED, previous);

      assertThat(CORRECTED.decode(FAULTY.convert(updated, States.EXPANDED)).currency())
          .isEqualTo("NOK");
    }
  }

  @Test
  void keepsDerivationOfPayloadInAnotherNotation() {
    Envelope reformatted =
        FAULTY.convert(OLD_RECORD, States.SWITCHED).toBuilder()
            .setPayload(ByteString.copyFromUtf8("{\"currency\": \"USD\", \"country\": \"NO\"}"))
            .build();

    assertThat(CORRECTED.convert(reformatted, States.EXPANDED)).isEqualTo(OLD_RECORD);
  }

  @Test
  void keepsWrittenDefaultInAListThatHasOnlyAMergeFunction() {
    checkWrittenDefaultOfMergedList("lamp");
  }

  @Test
  void keepsWrittenDefaultOfAnEditedElementInAListThatHasOnlyAMergeFunction() {
    checkWrittenDefaultOfMergedList("Lamp");
  }

  /** The merge function takes {@code editedSku} for the written one if only its case differs. */
  private static void checkWrittenDefaultOfMergedList(String editedSku) {
    record OldBasket(String owner, List<String> skus) {}
    record Entry(String sku, String currency) {}
    record Basket(String owner, List<Entry> entries) {}
    Format<OldBasket> oldBuild = Format.define("basket", 1, JsonCodec.of(OldBasket.class));
    Function<String, Format<Basket>> createBuild =
        currency ->
            oldBuild.addVersion(
                2,
                JsonCodec.of(Basket.class),
                Converter.<OldBasket, Basket>of(
                        old ->
                            new Basket(
                                old.owner(),
                                Upgrade.mapElements(old.skus(), sku -> new Entry(sku, currency))))
                    .withMerge(
                        (converted, previous) ->
                            new Basket(
                                converted.owner(),
                                Upgrade.mapElements(
                                    converted.entries(),
                                    entry ->
                                        previous.entries().stream()
                                            .filter(
                                                earlier ->
                                                    earlier.sku().equalsIgnoreCase(entry.sku()))
                                            .findFirst()
                                            .map(
                                                earlier ->
                                                    new Entry(entry.sku(), earlier.currency()))
                                            .orElse(entry)))),
                Converter.of(
                    basket ->
                        new OldBasket(
                            basket.owner(), Upgrade.mapElements(basket.entries(), Entry::sku))));
    Basket written = new Basket("Ann", List.of(new Entry("lamp", "USD")));
    Envelope stored = createBuild.apply("USD").encode(written, States.ONLY_V1, null);
    Envelope edited =
        oldBuild.encode(new OldBasket("Bo", List.of("desk", editedSku)), States.ONLY_V1, stored);

    assertThat(createBuild.apply("EUR").decode(stored)).isEqualTo(written);
    assertThat(createBuild.apply("EUR").decode(edited).entries())
        .containsExactly(new Entry("desk", "EUR"), new Entry(editedSku, "USD"));

    Format<Basket> faulty = createBuild.apply("USD");
    Envelope updated = faulty.encode(faulty.decode(edited), States.ONLY_V1, edited);
    assertThat(createBuild.apply("EUR").decode(updated).entries().get(0))
        .isEqualTo(new Entry("desk", "EUR"));
    assertThat(oldBuild.encode(new OldBasket("Bo", List.of()), States.ONLY_V1, stored).toString())
        .doesNotContain("lamp");
  }

  @Test
  void writtenValueThatEqualsTheDerivedOneFollowsItsSource() {
    assertThat(
            new Upgrade<>(OLD, CORRECTED).readAfterEdit(new Shop("NO", "NOK"), new OldShop("SE")))
        .isEqualTo(CORRECTED.decode(OLD.encode(new OldShop("SE"), States.ONLY_V1, null)))
        .isNotEqualTo(new Shop("SE", "NOK"));
  }

  record Settings(String theme, String currency) {}

  record Profile(String country, Settings settings, Map<String, Boolean> consents) {}

  @Test
  void keepsWrittenObjectAndMapThatDifferFromTheDefaultOnlyInPart() {
    Format<Profile> faulty = createProfileBuild(new Settings("light", "USD"), Map.of("post", true));
    Profile written =
        new Profile("NO", new Settings("dark", "USD"), Map.of("post", true, "sms", true));
    Envelope stored = faulty.encode(written, States.ONLY_V1, null);

    for (Envelope record :
        List.of(
            stored,
            faulty.encode(written, States.ONLY_V1, stored),
            faulty.convert(faulty.convert(stored, States.SWITCHED), States.EXPANDED),
            faulty.convert(faulty.encode(written, States.SWITCHED, null), States.EXPANDED))) {
      for (Settings settings : Arrays.asList(new Settings("light", "EUR"), null)) {
        Format<Profile> corrected = createProfileBuild(settings, Map.of("email", true));

        assertThat(corrected.decode(record)).isEqualTo(written);
        assertThat(corrected.decode(OLD.encode(new OldShop("SE"), States.ONLY_V1, record)))
            .isEqualTo(new Profile("SE", written.settings(), written.consents()));
      }
    }
  }

  @Test
  void correctsThePartOfAnObjectThatUpdatesLeftUnchanged() {
    Format<Profile> faulty = createProfileBuild(new Settings("light", "USD"), Map.of());
    Envelope stored = OLD_RECORD;
    for (String theme : List.of("dark", "blue")) {
      stored =
          faulty.encode(
              new Profile("NO", new Settings(theme, "USD"), Map.of()), States.ONLY_V1, stored);
    }

    assertThat(createProfileBuild(new Settings("light", "EUR"), Map.of()).decode(stored).settings())
        .isEqualTo(new Settings("blue", "EUR"));
  }

  private static Format<Profile> createProfileBuild(
      Settings settings, Map<String, Boolean> consents) {
    return OLD.addVersion(
        2,
        JsonCodec.of(Profile.class),
        old -> new Profile(old.country(), settings, consents),
        profile -> new OldShop(profile.country()));
  }

  private static Format<Shop> createBuild(int revision, UnaryOperator<String> getCurrency) {
    return OLD.addVersion(
        2,
        JsonCodec.of(Shop.class),
        Converter.<OldShop, Shop>of(
                old -> new Shop(old.country(), getCurrency.apply(old.country())))
            .withRevision(revision),
        Converter.of(shop -> new OldShop(shop.country())));
  }
}
