package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A map key that looks like a special segment of a residual's path is a key like any other. */
class MapKeyTest {
  record OldOffer(long dollars) {}

  record Offer(long cents, String currency, String note) {}

  record OldOffers(Map<String, OldOffer> offers) {}

  record Offers(Map<String, Offer> offers) {}

  @ParameterizedTest
  @ValueSource(strings = {"lamp", "#key=", "#key=id", "#order", "#unknown"})
  void keepsWrittenDefaultUnderACorrectedConverter(String key) {
    Offers written = new Offers(Map.of(key, new Offer(500, "USD", null)));

    Envelope stored = createBuild("USD").encode(written, States.ONLY_V1, null);

    assertThat(createBuild("EUR").decode(stored)).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lamp", "#key=", "#key=id", "#order", "#unknown"})
  void keepsEntryThatAFaultyConverterRoundedBesideAnEdit(String key) {
    record Dollars(Map<String, Long> prices) {}
    record Cents(Map<String, Long> prices) {}
    Function<Integer, Upgrade<Dollars, Cents>> createUpgrade =
        roundingOffset ->
            Upgrade.of(
                Dollars.class,
                Cents.class,
                old -> new Cents(mapValues(old.prices(), dollars -> dollars * 100)),
                value ->
                    new Dollars(
                        mapValues(value.prices(), cents -> (cents + roundingOffset) / 100)));
    Envelope stored =
        createUpgrade
            .apply(0)
            .writeThenEdit(
                new Cents(Map.of(key, 1999L, "desk", 510L)),
                new Dollars(Map.of(key, 19L, "desk", 7L)));

    assertThat(createUpgrade.apply(50).newBuild().decode(stored))
        .isEqualTo(new Cents(Map.of(key, 1999L, "desk", 700L)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lamp", "#key=", "#key=id", "#order", "#unknown"})
  void keepsHiddenEntryBesideAnEdit(String key) {
    record OldPost(long dollars) {}
    record Post(long cents, Map<String, String> tags) {}
    Upgrade<OldPost, Post> upgrade =
        Upgrade.of(
            OldPost.class,
            Post.class,
            old -> new Post(old.dollars() * 100, Map.of()),
            post -> new OldPost(post.cents() / 100));

    assertThat(upgrade.readAfterEdit(new Post(1999, Map.of(key, "a,b")), new OldPost(5)))
        .isEqualTo(new Post(500, Map.of(key, "a,b")));
  }

  private static Format<Offers> createBuild(String currency) {
    return Upgrade.of(
            OldOffers.class,
            Offers.class,
            old ->
                new Offers(
                    mapValues(
                        old.offers(), offer -> new Offer(offer.dollars() * 100, currency, null))),
            value ->
                new OldOffers(
                    mapValues(value.offers(), offer -> new OldOffer(offer.cents() / 100))))
        .newBuild();
  }

  private static <A, B> Map<String, B> mapValues(Map<String, A> map, Function<A, B> function) {
    Map<String, B> result = new TreeMap<>();
    map.forEach((key, value) -> result.put(key, function.apply(value)));
    return result;
  }
}
