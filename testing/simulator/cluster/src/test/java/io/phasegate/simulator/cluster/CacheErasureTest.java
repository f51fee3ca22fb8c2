package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.EntryCommand.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Old code removes a card, and sets another while that call is in progress. */
class CacheErasureTest extends AccountFixture {
  record CardV1(String digits) {}

  record CartV1(CardV1 card) {}

  record Card(String digits, String holder) {}

  record Cart(Card card) {}

  private static final Format<CartV1> OLD_CARTS =
      Format.define("cart", 1, JsonCodec.of(CartV1.class));
  private static final Format<Cart> NEW_CARTS =
      OLD_CARTS.addVersion(
          2,
          JsonCodec.of(Cart.class),
          old -> new Cart(old.card() == null ? null : new Card(old.card().digits(), "")),
          cart -> new CartV1(cart.card() == null ? null : new CardV1(cart.card().digits())));
  private static final CartV1 REMOVAL = new CartV1(null);
  private static final CartV1 ADDITION = new CartV1(new CardV1("2222"));

  private final Cache<CartV1> oldCache = startCache("old", OLD_CARTS);
  private final Cache<Cart> newCache = startCache("new", NEW_CARTS);

  @Test
  void appliesErasureOfCombinedSet() {
    writeCard("key");
    // Further commands wait until one of these batches is answered.
    IntStream.range(0, 100).forEach(unused -> oldCache.getAsync("other"));

    awaitWrites(List.of(oldCache.setAsync("key", REMOVAL), oldCache.setAsync("key", ADDITION)));

    assertThat(readCart("key")).contains(new Cart(new Card("2222", "")));
  }

  @Test
  void appliesErasureBesideSetOfAnotherProcess() {
    Cache<CartV1> otherCache = startCache("other", OLD_CARTS);
    for (int delayMicros = 0; delayMicros < 4000; delayMicros += 20) {
      String key = "key-" + delayMicros;
      writeCard(key);

      CompletableFuture<WriteResult> removal = oldCache.setAsync(key, REMOVAL);
      simulation.runFor(Duration.ofNanos(delayMicros * 1000L));
      awaitWrites(List.of(removal, otherCache.setAsync(key, ADDITION)));

      assertHolderIsErased(key);
    }
  }

  @Test
  void completesErasureAmongManySets() {
    List<Cache<CartV1>> caches =
        IntStream.range(0, 6).mapToObj(index -> startCache("old-" + index, OLD_CARTS)).toList();
    for (int round = 0; round < 30; round++) {
      String key = "key-" + round;
      writeCard(key);

      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      for (int index = 0; index < 60; index++) {
        writes.add(
            caches.get(index % caches.size()).setAsync(key, index == round ? REMOVAL : ADDITION));
        simulation.runFor(Duration.ofNanos(50_000));
      }
      awaitWrites(writes);

      assertHolderIsErased(key);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a sequencer drops a pending set when the next one of its build arrives",
      withExceptions = AssertionError.class)
  void appliesErasureOfKeyThatTwoBuildsContendFor() {
    Cache<CartV1> otherCache = startCache("other", OLD_CARTS);
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);
    for (int round = 0; round < 50; round++) {
      for (int index = 0; index < 100 && !kinds.contains(Kind.ANNOUNCE); index++) {
        awaitWrites(
            List.of(
                oldCache.setAsync("key", ADDITION),
                newCache.setAsync("key", new Cart(new Card("1111", "Alice"))),
                otherCache.setAsync("key", ADDITION)));
      }
      writeCard("key");

      CompletableFuture<WriteResult> removal = oldCache.setAsync("key", REMOVAL);
      simulation.runFor(Duration.ofNanos(round * 10_000L));
      awaitWrites(List.of(removal, otherCache.setAsync("key", ADDITION)));

      assertHolderIsErased("key");
    }
  }

  private void writeCard(String key) {
    awaitWrites(List.of(newCache.setAsync(key, new Cart(new Card("1111", "Alice")))));
    simulation.runFor(Duration.ofMillis(10));
  }

  private void awaitWrites(List<CompletableFuture<WriteResult>> writes) {
    writes.forEach(write -> simulation.awaitResult(write).getOrThrow());
  }

  private void assertHolderIsErased(String key) {
    assertThat(readCart(key).orElseThrow())
        .as(key)
        .isIn(new Cart(null), new Cart(new Card("2222", "")));
  }

  private Optional<Cart> readCart(String key) {
    return simulation.awaitResult(newCache.getAsync(key)).getOrThrow();
  }
}
