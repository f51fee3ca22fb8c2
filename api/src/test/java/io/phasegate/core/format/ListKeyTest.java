package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.format.merge.Residuals;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.Residual;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A list key identifies an element whatever its form, or the change is refused. */
class ListKeyTest {
  record OldLine(String sku, String offerId, int quantity) {}

  record OldCart(List<OldLine> lines) {}

  record Line(String id, String sku, String offerId, int quantity, String note) {}

  record Cart(List<Line> lines) {}

  private static final Cart CART =
      new Cart(
          List.of(
              new Line("L1", "lamp", "offer-1", 1, "for Ann"),
              new Line("L2", "mug", "offer-2", 1, "for Bo")));

  @Test
  @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"}) // Jackson calls the getters.
  void rewriteKeepsFieldsOfComputedKey() {
    record OldItem(String sku, String size) {
      public String getKey() {
        return sku + "/" + size;
      }
    }
    record Item(String sku, String size, String note) {
      public String getKey() {
        return sku + "/" + size;
      }
    }
    record OldItems(List<OldItem> items) {}
    record Items(List<Item> items) {}
    Upgrade<OldItems, Items> upgrade =
        Upgrade.of(
            JsonCodec.of(OldItems.class),
            JsonCodec.of(Items.class).withListKey("items", "key"),
            old ->
                new Items(mapElements(old.items(), item -> new Item(item.sku(), item.size(), ""))),
            value ->
                new OldItems(
                    mapElements(value.items(), item -> new OldItem(item.sku(), item.size()))));
    Item shirt = new Item("shirt", "M", "for Ann");
    Items written = new Items(List.of(shirt, new Item("hat", "L", "for Bo")));

    Envelope stored =
        upgrade.writeThenEdit(written, new OldItems(List.of(new OldItem("shirt", "M"))));

    assertThat(upgrade.newBuild().decode(stored).items()).containsExactly(shirt);
    assertThat(stored.toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain("for Bo");
  }

  static final class Prefixer extends StdConverter<Long, String> {
    @Override
    public String convert(Long number) {
      return "n" + number;
    }
  }

  static final class Parser extends StdConverter<String, Long> {
    @Override
    public Long convert(String text) {
      return Long.valueOf(text.substring(1));
    }
  }

  @Test
  void rewriteKeepsFieldsOfAnnotatedListWithSerializedKey() {
    record OldItem(
        @JsonSerialize(converter = Prefixer.class) @JsonDeserialize(converter = Parser.class)
            Long id) {}
    record Item(Long id, String note) {}
    record OldItems(@JsonDeserialize(as = ArrayList.class) List<OldItem> items) {}
    record Items(List<Item> items) {}
    Upgrade<OldItems, Items> upgrade =
        Upgrade.of(
            JsonCodec.of(OldItems.class),
            JsonCodec.of(Items.class).withListKey("items", "id"),
            old -> new Items(mapElements(old.items(), item -> new Item(item.id(), ""))),
            value -> new OldItems(mapElements(value.items(), item -> new OldItem(item.id()))));
    Items written = new Items(List.of(new Item(1001L, "for Ann")));

    assertThat(upgrade.readAfterEdit(written, new OldItems(List.of(new OldItem(1001L)))))
        .isEqualTo(written);
  }

  @Test
  void mergesResidualOfBuildWithAnotherKey() {
    Envelope stored =
        createUpgrade("sku", line -> null)
            .writeThenEdit(
                CART,
                new OldCart(
                    List.of(new OldLine("mug", "offer-2", 1), new OldLine("lamp", "offer-1", 1))));

    assertThat(createUpgrade("offerId", line -> null).newBuild().decode(stored).lines())
        .containsExactly(CART.lines().get(1), CART.lines().get(0));
  }

  @Test
  @ExpectedToFail("the first build after release 0.2.0 has no registered key to be compared with")
  void mergesReleasedResidualOfOneElementOfBuildWithAnotherKey() {
    Cart written = new Cart(CART.lines().subList(0, 1));
    Envelope stored =
        createUpgrade("sku", line -> null).newBuild().encode(written, States.ONLY_V1, null);

    assertThat(
            createUpgrade("offerId", line -> null)
                .newBuild()
                .decode(Upgrade.toReleasedForm(stored)))
        .isEqualTo(written);
  }

  @Test
  void declaresItsKeysToTheCoordinator() {
    assertThat(
            createUpgrade("sku", line -> null)
                .newBuild()
                .getCapability()
                .getVersions(1)
                .getListKeysMap())
        .isEqualTo(Map.of("lines", "sku"));
  }

  @Test
  void refusesToConvertReleasedResidualOfBuildWithAnotherKey() {
    Format<Cart> earlier = createUpgrade("sku", line -> null).newBuild();
    Format<Cart> hotfix = createUpgrade("offerId", line -> null).newBuild();
    Envelope stored = Upgrade.toReleasedForm(earlier.encode(CART, States.ONLY_V1, null));

    for (Runnable operation :
        List.<Runnable>of(
            () -> hotfix.convert(stored, States.SWITCHED),
            () -> hotfix.convertForStaging(stored, States.CONTRACTED))) {
      assertThatThrownBy(operation::run)
          .hasMessageContainingAll("CONVERSION_FAILED", "list=lines", "keyField=sku");
    }
    assertThat(earlier.decode(stored)).isEqualTo(CART);
    for (FormatState state : List.of(States.ONLY_V1, States.SWITCHED)) {
      assertThat(hotfix.decode(hotfix.encode(CART, state, stored))).isEqualTo(CART);
      assertThat(
              hotfix.decode(
                  hotfix.addHiddenFields(hotfix.encode(CART, state, null), state, stored)))
          .isEqualTo(CART);
    }
  }

  @Test
  void readsReleasedListWhoseElementsAllNameTheOnesThatTheyReplaced() {
    Upgrade<OldCart, Cart> upgrade = createUpgrade("sku", line -> null);
    OldCart edited =
        new OldCart(
            mapElements(CART.lines(), line -> new OldLine("new-" + line.sku(), line.sku(), 1)));
    Envelope stored = Upgrade.toReleasedForm(upgrade.writeThenEdit(CART, edited));

    Cart read = upgrade.newBuild().decode(stored);

    assertThat(read.lines())
        .containsExactly(
            new Line(null, "new-lamp", "lamp", 1, ""), new Line(null, "new-mug", "mug", 1, ""));
    Envelope updated = upgrade.newBuild().encode(read, States.ONLY_V1, stored);
    assertThat(upgrade.newBuild().decode(upgrade.newBuild().convert(updated, States.CONTRACTED)))
        .isEqualTo(read);
  }

  @Test
  void readsReleasedListWhoseElementsMentionDeletedAndPresentOnes() {
    Upgrade<OldCart, Cart> upgrade = createUpgrade("sku", line -> null);
    for (String mention : Arrays.asList(null, "bulb")) {
      Envelope stored =
          upgrade.writeThenEdit(
              CART,
              new OldCart(
                  List.of(
                      new OldLine("bulb", "lamp", 1),
                      new OldLine("lid", "mug", 1),
                      new OldLine("rug", mention, 1))));

      assertThat(upgrade.newBuild().decode(Upgrade.toReleasedForm(stored)).lines())
          .extracting(Line::note)
          .containsExactly("", "", "");
    }
  }

  @Test
  void givesNoReleasedFieldToAnElementThatOnlyMentionsItsKey() {
    Upgrade<OldCart, Cart> upgrade = createUpgrade("sku", line -> null);
    Envelope stored =
        upgrade.writeThenEdit(
            new Cart(CART.lines().subList(0, 1)),
            new OldCart(List.of(new OldLine("bulb", "lamp", 1))));

    assertThat(upgrade.newBuild().decode(Upgrade.toReleasedForm(stored)).lines())
        .containsExactly(new Line(null, "bulb", "lamp", 1, ""));
  }

  @Test
  void mergesReleasedListWithoutKeyByItsNewKey() throws IOException {
    Upgrade<OldCart, Cart> upgrade = createUpgrade("sku", line -> null);
    OldCart edited =
        new OldCart(List.of(new OldLine("mug", "offer-2", 5), new OldLine("rug", "offer-3", 1)));
    ResidualData data =
        ResidualData.newBuilder()
            .setEncodingVersion(Residuals.ENCODING_VERSION)
            .addFields(
                ResidualField.newBuilder()
                    .addPath("lines")
                    .setValue(
                        ByteString.copyFrom(new ObjectMapper().writeValueAsBytes(CART.lines()))))
            .build();
    Envelope stored =
        upgrade.oldBuild().encode(edited, States.ONLY_V1, null).toBuilder()
            .addResiduals(
                Residual.newBuilder()
                    .setVersion(2)
                    .setConvertedVersion(1)
                    .setData(data.toByteString()))
            .build();

    assertThat(upgrade.newBuild().decode(stored).lines())
        .containsExactly(
            new Line("L2", "mug", "offer-2", 5, "for Bo"), new Line(null, "rug", "offer-3", 1, ""));
  }

  @Test
  void acceptsKeyThatTheConvertersLookUp() {
    record OldRate(String country) {}
    record Rate(String code, String note) {}
    record OldTaxes(List<OldRate> rates) {}
    record Taxes(List<Rate> rates) {}
    Upgrade<OldTaxes, Taxes> upgrade =
        Upgrade.of(
            JsonCodec.of(OldTaxes.class).withListKey("rates", "country"),
            JsonCodec.of(Taxes.class).withListKey("rates", "code"),
            old ->
                new Taxes(
                    mapElements(
                        old.rates(),
                        rate ->
                            new Rate(
                                Map.of("Norway", "NO").getOrDefault(rate.country(), "XX"), ""))),
            value ->
                new OldTaxes(
                    mapElements(
                        value.rates(),
                        rate ->
                            new OldRate(
                                Map.of("NO", "Norway").getOrDefault(rate.code(), "other")))));
    Taxes written = new Taxes(List.of(new Rate("NO", "standard")));

    assertThat(upgrade.readAfterEdit(written, new OldTaxes(List.of(new OldRate("Norway")))))
        .isEqualTo(written);
  }

  @Test
  void refusesKeyThatTheOldVersionLacks() {
    assertThatThrownBy(() -> createUpgrade("id", line -> null))
        .isInstanceOf(PhasegateException.class)
        .hasMessageContainingAll("INVALID_ARGUMENT", "keyField=id of list=lines");
  }

  @Test
  void refusesRecordWhoseKeysTheRoundTripMakesEqual() {
    // The converter rejects each sample, so only a record can show the loss.
    Format<Cart> format =
        createUpgrade("id", line -> line.offerId().startsWith("offer") ? null : "".substring(1))
            .newBuild();

    assertThatThrownBy(() -> format.encode(CART, States.ONLY_V1, null))
        .hasMessageContainingAll("CONVERSION_FAILED", "keyField=id of list=lines");
  }

  @Test
  void keepsAssignedKeyWhereTheConverterDerivesAnother() {
    OldCart edited =
        new OldCart(List.of(new OldLine("rug", "offer-3", 1), new OldLine("mug", "offer-2", 5)));

    assertThat(createUpgrade("id", line -> "id-" + line.sku()).readAfterEdit(CART, edited).lines())
        .containsExactly(
            new Line("id-rug", "rug", "offer-3", 1, ""),
            new Line("L2", "mug", "offer-2", 5, "for Bo"));
  }

  @Test
  void refusesRenamedListWithHiddenFieldAndNoKey() {
    record Urls(List<String> photoUrls) {}
    record Photo(String url, String caption) {}
    record Photos(List<Photo> photos) {}

    assertThatThrownBy(
            () ->
                Upgrade.of(
                    Urls.class,
                    Photos.class,
                    old -> new Photos(mapElements(old.photoUrls(), url -> new Photo(url, ""))),
                    value -> new Urls(mapElements(value.photos(), Photo::url))))
        .hasMessageContainingAll("INVALID_ARGUMENT", "list=photos", "withListKey");
  }

  @Test
  void refusesRenamedListWithMoreHiddenFieldsThanItDrops() {
    record Image(String url, String etag) {}
    record Images(List<Image> images) {}
    record Photo(String source, String caption, String format) {}
    record Photos(List<Photo> photos) {}

    assertThatThrownBy(
            () ->
                Upgrade.of(
                    JsonCodec.of(Images.class).withListKey("images", "url"),
                    JsonCodec.of(Photos.class),
                    old ->
                        new Photos(
                            mapElements(old.images(), image -> new Photo(image.url(), "", ""))),
                    value ->
                        new Images(
                            mapElements(value.photos(), photo -> new Image(photo.source(), "")))))
        .hasMessageContainingAll("INVALID_ARGUMENT", "list=photos");
  }

  @Test
  void refusesRenamedListThatDropsAsManyFieldsAsItAdds() {
    record Image(String url, int width, String etag) {}
    record Images(List<Image> images) {}
    record Photo(String source, int pixels, String caption) {}
    record Photos(List<Photo> photos) {}

    assertThatThrownBy(
            () ->
                Upgrade.of(
                    JsonCodec.of(Images.class).withListKey("images", "url"),
                    JsonCodec.of(Photos.class),
                    old ->
                        new Photos(
                            mapElements(
                                old.images(), image -> new Photo(image.url(), image.width(), ""))),
                    value ->
                        new Images(
                            mapElements(
                                value.photos(),
                                photo -> new Image(photo.source(), photo.pixels(), "")))))
        .hasMessageContainingAll("INVALID_ARGUMENT", "list=photos");
  }

  @Test
  void acceptsRenamedListWithoutKeyWhoseFieldTheConvertersLookUp() {
    record OldRate(String country) {}
    record Rate(String code) {}
    record OldTaxes(List<OldRate> rates) {}
    record Taxes(List<Rate> regions) {}
    Upgrade<OldTaxes, Taxes> upgrade =
        Upgrade.of(
            OldTaxes.class,
            Taxes.class,
            old ->
                new Taxes(
                    mapElements(
                        old.rates(),
                        rate ->
                            new Rate(Map.of("Norway", "NO").getOrDefault(rate.country(), "XX")))),
            value ->
                new OldTaxes(
                    mapElements(
                        value.regions(),
                        rate ->
                            new OldRate(
                                Map.of("NO", "Norway").getOrDefault(rate.code(), "other")))));
    Taxes written = new Taxes(List.of(new Rate("NO"), new Rate("SE")));

    assertThat(
            upgrade.readAfterEdit(written, new OldTaxes(List.of(new OldRate("other")))).regions())
        .containsExactly(new Rate("SE"));
  }

  @Test
  void acceptsRenamedListWithoutKeyWhoseLookupStartsFromAPrimitive() {
    record OldRate(int dialingCode) {}
    record Rate(String code) {}
    record OldTariff(List<OldRate> rates) {}
    record Tariff(List<Rate> regions) {}
    Upgrade<OldTariff, Tariff> upgrade =
        Upgrade.of(
            OldTariff.class,
            Tariff.class,
            old ->
                new Tariff(
                    mapElements(
                        old.rates(),
                        rate -> new Rate(Map.of(47, "NO").getOrDefault(rate.dialingCode(), "XX")))),
            value ->
                new OldTariff(
                    mapElements(
                        value.regions(),
                        rate -> new OldRate(Map.of("NO", 47).getOrDefault(rate.code(), 0)))));

    assertThat(
            upgrade
                .readAfterEdit(new Tariff(List.of()), new OldTariff(List.of(new OldRate(47))))
                .regions())
        .containsExactly(new Rate("NO"));
  }

  /** So no reader can tell a changed key from a deleted element that another one mentions. */
  @Test
  void releasedRecordDoesNotDetermineItsKey() {
    Cart withBulb = new Cart(List.of(new Line("L1", "bulb", "lamp", 1, "for Ann")));
    OldCart edited = new OldCart(List.of(new OldLine("bulb", "lamp", 1)));
    Envelope replaced =
        createUpgrade("sku", line -> null)
            .writeThenEdit(new Cart(CART.lines().subList(0, 1)), edited);
    Envelope unedited = createUpgrade("offerId", line -> null).writeThenEdit(withBulb, edited);

    assertThat(Upgrade.toReleasedForm(replaced)).isEqualTo(Upgrade.toReleasedForm(unedited));
  }

  private static Upgrade<OldCart, Cart> createUpgrade(
      String keyField, Function<OldLine, String> deriveId) {
    return Upgrade.of(
        JsonCodec.of(OldCart.class),
        JsonCodec.of(Cart.class).withListKey("lines", keyField),
        old ->
            new Cart(
                mapElements(
                    old.lines(),
                    line ->
                        new Line(
                            deriveId.apply(line),
                            line.sku(),
                            line.offerId(),
                            line.quantity(),
                            ""))),
        cart ->
            new OldCart(
                mapElements(
                    cart.lines(),
                    line -> new OldLine(line.sku(), line.offerId(), line.quantity()))));
  }
}
