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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping sets of builds whose versions have the same fields under other names. */
class CacheEquivalentBuildsTest extends AccountFixture {
  record RenamedAccount(long cents, String faxNumber) {}

  private static final Format<RenamedAccount> RENAMING_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(RenamedAccount.class),
          old -> new RenamedAccount(old.balance(), old.fax()),
          account -> new AccountV1(account.cents(), account.faxNumber()));

  private <F, S> void overlapSets(Cache<F> first, F firstValue, Cache<S> second, S secondValue) {
    CompletableFuture<WriteResult> firstWrite = first.setAsync("key", firstValue);
    simulation.runFor(Duration.ofNanos(40_000));
    simulation.awaitResult(second.setAsync("key", secondValue)).getOrThrow();
    simulation.awaitResult(firstWrite).getOrThrow();
    simulation.runFor(Duration.ofMillis(10));
  }

  @Test
  void takesTwoRoundsInBothRolloutsOfAChange() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    Cache<RenamedAccount> dualCache = startCache("dual", RENAMING_BUILD);
    RenamedAccount account = new RenamedAccount(1, "fax");
    setEntry(dualCache, account);
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    overlapSets(dualCache, account, old.client.getCache(OLD_BUILD), new AccountV1(2, "fax"));
    assertThat(kinds).containsExactly(Kind.RESERVE, Kind.RESERVE, Kind.SET, Kind.SET);

    old.stop();
    runUpgrade();
    Cache<RenamedAccount> newCache =
        startCache("new", Format.define(FORMAT, 2, JsonCodec.of(RenamedAccount.class)));
    kinds.clear();
    overlapSets(dualCache, account, newCache, account);
    assertThat(kinds).containsExactly(Kind.RESERVE, Kind.RESERVE, Kind.SET, Kind.SET);
  }

  /** The old build keeps that residual, so its set cannot stand for the corrected build's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesResidualOfAnEarlierConverter(boolean losesLinks) {
    Cache<AccountV1> oldCache = startCache("old", OLD_BUILD);
    Cache<RenamedAccount> lossyCache =
        startCache(
            "lossy",
            OLD_BUILD.addVersion(
                2,
                JsonCodec.of(RenamedAccount.class),
                old -> new RenamedAccount(old.balance(), ""),
                account -> new AccountV1(account.cents(), "")));
    Cache<RenamedAccount> correctedCache = startCache("corrected", RENAMING_BUILD);
    if (losesLinks) {
      simulation.getNetwork().dropTraffic("old", "cache-1");
      simulation.getNetwork().dropTraffic("corrected", "cache-2");
    }
    List<String> faxNumbers = new ArrayList<>();

    for (int round = 0; round < 20; round++) {
      setEntry(lossyCache, new RenamedAccount(1, "replaced"));
      overlapSets(correctedCache, new RenamedAccount(1, ""), oldCache, new AccountV1(1, ""));
      faxNumbers.add(
          simulation
              .awaitResult(lossyCache.getAsync("key"))
              .getOrThrow()
              .orElseThrow()
              .faxNumber());
    }

    assertThat(faxNumbers).containsOnly("");
  }

  /** After the contract, the paused set has the writer version that the old build had. */
  @Test
  void doesNotEndWithAnOldBuildsSetAfterTheContract() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    Application<AccountV2> paused = startApplication("paused", DUAL_BUILD);
    Cache<AccountV2> otherCache = startCache("other", DUAL_BUILD);
    Cache<AccountV2> pausedCache = paused.client.getCache(DUAL_BUILD);
    Cache<AccountV1> oldCache = old.client.getCache(OLD_BUILD);
    setEntry(pausedCache, new AccountV2(1, "first"));
    setEntry(oldCache, new AccountV1(1, "fax"));
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    CompletableFuture<WriteResult> oldWrite = oldCache.setAsync("key", new AccountV1(2, "fax"));
    simulation.runFor(Duration.ofNanos(40_000));
    CompletableFuture<WriteResult> write = pausedCache.setAsync("key", new AccountV2(2, "second"));
    // The refusal of its reservation is on its way.
    simulation.runUntil(() -> kinds.size() == 2, Duration.ofSeconds(1));
    paused.process.pause();
    simulation.awaitResult(oldWrite).getOrThrow();
    setEntry(oldCache, new AccountV1(2, "later"));
    old.stop();
    runUpgrade();
    paused.process.resume();

    simulation.awaitResult(write).getOrThrow();
    assertThat(simulation.awaitResult(otherCache.getAsync("key")).getOrThrow())
        .contains(new AccountV2(2, "second"));
  }

  @Test
  void returnsToReservationsOnceALossyBuildHasStopped() {
    Format<AccountV1> oldest = Format.define(FORMAT, 2, JsonCodec.of(AccountV1.class));
    List<Cache<AccountV1>> caches =
        List.of(startCache("first", oldest), startCache("second", oldest));
    Cache<AccountV2> lossyCache =
        startCache(
            "lossy",
            oldest.addVersion(
                3,
                JsonCodec.of(AccountV2.class),
                account -> new AccountV2(account.balance(), ""),
                account -> new AccountV1(account.balance(), "")));
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);
    for (int round = 0; round < 5; round++) {
      setEntry(lossyCache, new AccountV2(0, "email"));
      overlapSets(lossyCache, new AccountV2(1, "email"), caches.get(0), new AccountV1(2, "fax"));
    }
    assertThat(kinds).contains(Kind.ANNOUNCE);

    // Many sets are in flight when the sequencer's idle timeout of 10 s expires.
    simulation.runFor(Duration.ofMillis(9900));
    simulation.getNetwork().setFaultRates(0, 0, /* reorderRate= */ 0.1);
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      writes.add(caches.get(index % 2).setAsync("key", new AccountV1(index, "fax")));
      simulation.runFor(Duration.ofNanos(100_000));
    }

    writes.forEach(write -> simulation.awaitResult(write).getOrThrow());
    simulation.getNetwork().setFaultRates(0, 0, 0);
    simulation.runFor(Duration.ofMillis(500));
    kinds.clear();
    setEntry(caches.get(0), new AccountV1(3, "fax"));
    assertThat(kinds).containsOnly(Kind.RESERVE, Kind.SET);
  }
}
