package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.EntryCommand.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * An older build's set follows a newer build's, which is announced and not yet stored. A refused
 * set opens the range only if another build wrote last, so each test begins with the newer build's
 * set.
 */
class CacheSequencedMergeTest extends AccountFixture {
  record OldPrice(long netDollars, long taxDollars) {}

  record Price(long grossCents) {}

  record OldLine(String sku) {}

  record Line(String sku, String note) {}

  record FirstCart(String name, List<OldLine> lines) {}

  record SecondCart(String owner, List<OldLine> lines) {}

  record Cart(String owner, List<Line> lines) {}

  record ExtendedAccount(long balance, String fax, String email) {}

  private <N, O> void overlapSets(Cache<N> newCache, N newValue, Cache<O> oldCache, O oldValue) {
    CompletableFuture<WriteResult> newWrite = newCache.setAsync("key", newValue);
    simulation.runFor(Duration.ofNanos(40_000));
    simulation.awaitResult(oldCache.setAsync("key", oldValue)).getOrThrow();
    simulation.awaitResult(newWrite).getOrThrow();
  }

  private <T> T readEntry(Cache<T> cache) {
    return simulation.awaitResult(cache.getAsync("key")).getOrThrow().orElseThrow();
  }

  @Test
  void keepsFieldWhoseResidualDependsOnMergedPayload() {
    Format<OldPrice> oldFormat = Format.define("price", 1, JsonCodec.of(OldPrice.class));
    Cache<OldPrice> oldCache = startCache("old", oldFormat);
    Cache<Price> newCache =
        startCache(
            "new",
            oldFormat.addVersion(
                2,
                JsonCodec.of(Price.class),
                old -> new Price((old.netDollars() + old.taxDollars()) * 100),
                price -> new OldPrice(price.grossCents() / 100, 0)));
    setEntry(oldCache, new OldPrice(100, 19));
    setEntry(newCache, new Price(11_950));
    OldPrice oldValue = readEntry(oldCache);
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    for (int round = 0; round < 20; round++) {
      overlapSets(newCache, new Price(11_950), oldCache, oldValue);

      assertThat(readEntry(newCache)).isEqualTo(new Price(11_950));
      assertThat(readEntry(oldCache)).isEqualTo(oldValue);
    }
    assertThat(kinds).contains(Kind.ANNOUNCE);
  }

  @Test
  void keepsFieldOfElementThatStoredPayloadLacks() {
    Format<FirstCart> first = Format.define("cart", 1, JsonCodec.of(FirstCart.class));
    Format<SecondCart> second =
        first.addVersion(
            2,
            JsonCodec.of(SecondCart.class),
            old -> new SecondCart(old.name(), old.lines()),
            cart -> new FirstCart(cart.owner(), cart.lines()));
    startCache("first", first);
    Cache<SecondCart> secondCache = startCache("second", second);
    Cache<Cart> thirdCache =
        startCache(
            "third",
            second.addVersion(
                3,
                JsonCodec.of(Cart.class).withListKey("lines", "sku"),
                old ->
                    new Cart(
                        old.owner(),
                        old.lines().stream().map(line -> new Line(line.sku(), "")).toList()),
                cart ->
                    new SecondCart(
                        cart.owner(),
                        cart.lines().stream().map(line -> new OldLine(line.sku())).toList())));
    setEntry(thirdCache, new Cart("al", List.of()));
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    for (int round = 0; round < 20; round++) {
      Cart cart = new Cart("al", List.of(new Line("sku-" + round, "note")));
      overlapSets(
          thirdCache,
          cart,
          secondCache,
          new SecondCart("al", List.of(new OldLine("sku-" + round))));

      assertThat(readEntry(thirdCache)).isEqualTo(cart);
    }
    assertThat(kinds).contains(Kind.ANNOUNCE);
  }

  @Test
  void takesTwoRoundsIfNewerBuildOnlyAddsField() {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Cache<ExtendedAccount> newCache =
        startCache(
            "new",
            OLD_BUILD.addVersion(
                2,
                JsonCodec.of(ExtendedAccount.class),
                old -> new ExtendedAccount(old.balance(), old.fax(), ""),
                account -> new AccountV1(account.balance(), account.fax())));
    setEntry(newCache, new ExtendedAccount(1, "", "first"));
    for (int round = 0; round < 5; round++) {
      overlapSets(newCache, new ExtendedAccount(1, "", "first"), oldCache, new AccountV1(2, ""));
    }
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    overlapSets(newCache, new ExtendedAccount(3, "", "second"), oldCache, new AccountV1(4, "fax"));

    assertThat(kinds).containsExactly(Kind.ANNOUNCE, Kind.ANNOUNCE, Kind.SET, Kind.SET);
    assertThat(readEntry(newCache)).isEqualTo(new ExtendedAccount(4, "fax", "second"));
  }
}
