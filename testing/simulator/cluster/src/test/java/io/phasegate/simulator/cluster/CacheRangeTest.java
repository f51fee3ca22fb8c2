package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryCommand.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequencer orders the sets of a key that builds with different fields write at once. */
class CacheRangeTest extends AccountFixture {
  record AccountV3(long balance, String phone) {}

  private static final Format<AccountV3> THIRD_BUILD =
      DUAL_BUILD.addVersion(
          3,
          JsonCodec.of(AccountV3.class),
          account -> new AccountV3(account.balance(), ""),
          account -> new AccountV2(account.balance(), ""));

  private Cache<AccountV1> oldCache;
  private Cache<AccountV2> dualCache;
  private Cache<AccountV2> otherDualCache;
  private int sequencerShard = -1;
  private int maxHistoryBytes;

  @BeforeEach
  void startCaches() {
    dualCache = startCache("dual", DUAL_BUILD);
    otherDualCache = startCache("other", DUAL_BUILD);
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof EntryBatch batch) {
                batch.getCommandsList().stream()
                    .filter(EntryCommand::hasRange)
                    .forEach(this::recordRangeCommand);
              }
            });
  }

  private void recordRangeCommand(EntryCommand command) {
    sequencerShard = command.getRange().getSequencerShard();
    maxHistoryBytes = Math.max(maxHistoryBytes, command.getMergedWrites().size());
  }

  /** Starts a set every 40 us, and returns the durations once all are acknowledged. */
  private List<Duration> runSets(int setCount, IntFunction<CompletableFuture<WriteResult>> setter) {
    List<CompletableFuture<Duration>> durations = new ArrayList<>();
    for (int id = 0; id < setCount; id++) {
      long startNanos = simulation.getNowNanos();
      durations.add(
          setter
              .apply(id)
              .thenAccept(WriteResult::getOrThrow)
              .thenApply(unused -> Duration.ofNanos(simulation.getNowNanos() - startNanos)));
      simulation.runFor(Duration.ofNanos(40_000));
    }
    return durations.stream().map(simulation::awaitResult).toList();
  }

  private CompletableFuture<WriteResult> setInTurn(int id) {
    return id % 2 == 0
        ? oldCache.setAsync("key", new AccountV1(id, "fax-" + id))
        : (id % 4 == 1 ? dualCache : otherDualCache)
            .setAsync("key", new AccountV2(id, "email-" + id));
  }

  private void openRange() {
    oldCache = startCache("old", OLD_BUILD);
    runSets(200, this::setInTurn);
    assertThat(sequencerShard).isNotNegative();
  }

  private String getSequencerId() {
    return "cache-" + (sequencerShard + 1);
  }

  private <T> Optional<T> readEntry(Cache<T> cache) {
    return simulation.awaitResult(cache.getAsync("key")).getOrThrow();
  }

  /** Only the older build's half of the sets reads. */
  private static void assertAtMostThreeRoundsEach(List<Kind> kinds, int setCount) {
    assertThat(kinds).containsOnly(Kind.ANNOUNCE, Kind.READ, Kind.SET);
    assertThat(kinds).filteredOn(kind -> kind != Kind.READ).hasSize(2 * setCount);
    assertThat(kinds).filteredOn(Kind.READ::equals).hasSizeLessThanOrEqualTo(setCount / 2);
  }

  @Test
  void refusesNoSetBeforeSwitch() {
    openRange();
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    runSets(10_000, this::setInTurn);

    assertAtMostThreeRoundsEach(kinds, 10_000);
    assertThat(readEntry(oldCache)).contains(new AccountV1(9999, "fax-9998"));
    assertThat(readEntry(dualCache)).contains(new AccountV2(9999, "email-9999"));
  }

  @Test
  void refusesNoSetAfterSwitchAndKeepsFieldsOfEveryVersion() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    setEntry(old.client.getCache(OLD_BUILD), new AccountV1(1, "fax"));
    old.stop();
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    Cache<AccountV3> thirdCache = startCache("third", THIRD_BUILD);
    simulation.runFor(Duration.ofSeconds(1));
    IntFunction<CompletableFuture<WriteResult>> setter =
        id ->
            id % 2 == 0
                ? thirdCache.setAsync("key", new AccountV3(id, "phone-" + id))
                : dualCache.setAsync("key", new AccountV2(id, "email-" + id));
    runSets(200, setter);
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    runSets(1000, setter);

    assertAtMostThreeRoundsEach(kinds, 1000);
    assertThat(readEntry(thirdCache)).contains(new AccountV3(999, "phone-998"));
    assertThat(readEntry(dualCache)).contains(new AccountV2(999, "email-999"));
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    assertThat(readEntry(startCache("old-again", OLD_BUILD))).contains(new AccountV1(999, "fax"));
  }

  /** Each set overlaps one of every other build. */
  @ParameterizedTest
  @ValueSource(strings = {"123", "132", "213", "231", "312", "321"})
  void keepsFieldsOfThreeBuilds(String versions) {
    Cache<AccountV3> thirdCache = startCache("third", THIRD_BUILD);
    openRange();

    for (int round = 0; round < 20; round++) {
      String text = "text-" + round;
      runSets(
          3,
          index ->
              switch (versions.charAt(index)) {
                case '1' -> oldCache.setAsync("key", new AccountV1(1, text));
                case '2' -> dualCache.setAsync("key", new AccountV2(1, text));
                default -> thirdCache.setAsync("key", new AccountV3(1, text));
              });

      assertThat(readEntry(oldCache)).contains(new AccountV1(1, text));
      assertThat(readEntry(dualCache)).contains(new AccountV2(1, text));
      assertThat(readEntry(thirdCache)).contains(new AccountV3(1, text));
    }
  }

  /** Only the sequencer receives the announcement, and the writer receives no reply. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesSetOnceThatAnotherWriterHasMerged(boolean deletes) {
    Cache<AccountV1> otherOldCache = startCache("other-old", OLD_BUILD);
    openRange();
    IntStream.rangeClosed(1, 3)
        .filter(number -> number != sequencerShard + 1)
        .forEach(number -> simulation.getNetwork().dropTraffic("old", "cache-" + number));
    simulation.getNetwork().dropTraffic(getSequencerId(), "old");
    CompletableFuture<WriteResult> unanswered = oldCache.setAsync("key", new AccountV1(1, "first"));
    simulation.runFor(Duration.ofMillis(5));
    setEntry(dualCache, new AccountV2(2, "email"));
    assertThat(readEntry(otherOldCache)).contains(new AccountV1(2, "first"));
    Optional<AccountV1> expected =
        deletes ? Optional.empty() : Optional.of(new AccountV1(3, "second"));
    simulation
        .awaitResult(
            deletes
                ? otherOldCache.deleteAsync("key")
                : otherOldCache.setAsync("key", expected.get()))
        .getOrThrow();
    assertThat(unanswered).isNotDone();

    simulation.getNetwork().healPartitions();
    simulation.awaitResult(unanswered).getOrThrow();

    assertThat(readEntry(otherOldCache)).isEqualTo(expected);
  }

  /** The sequencer does not know that a majority has closed its range. */
  @Test
  void appliesSetThatFormerSequencerHasOrdered() {
    openRange();
    simulation.getNetwork().dropTraffic("other", getSequencerId());
    setEntry(otherDualCache, new AccountV2(1, "first"));

    setEntry(dualCache, new AccountV2(2, "second"));

    assertThat(readEntry(otherDualCache)).contains(new AccountV2(2, "second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithAnotherSequencer(boolean isKilled) {
    openRange();
    String sequencerId = getSequencerId();

    List<Duration> durations =
        runSets(
            2000,
            id -> {
              if (id == 100 && isKilled) {
                cluster.getNode(sequencerId).getProcess().kill();
              } else if (id == 100) {
                simulation
                    .getNetwork()
                    .partitionHosts(List.of(sequencerId), List.of("old", "dual", "other"));
              }
              return setInTurn(id);
            });

    assertThat(Collections.max(durations)).isLessThan(Duration.ofMillis(50));
    assertThat(getSequencerId()).isNotEqualTo(sequencerId);
    assertThat(readEntry(oldCache)).contains(new AccountV1(1999, "fax-1998"));
  }

  /** The old build's hint outlives the entry, which the other build has given a short TTL. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void setsExpiredKeyWhoseSequencerIsSilent(boolean isSetAgainFirst) {
    openRange();
    simulation
        .awaitResult(dualCache.setAsync("key", new AccountV2(1, "email"), Duration.ofMillis(100)))
        .getOrThrow();
    simulation.runFor(Duration.ofMillis(200));
    simulation
        .getNetwork()
        .partitionHosts(List.of(getSequencerId()), List.of("old", "dual", "other"));
    assertThat(readEntry(dualCache)).isEmpty();
    if (isSetAgainFirst) {
      setEntry(otherDualCache, new AccountV2(2, ""));
    }

    setEntry(oldCache, new AccountV1(3, "fax"));

    assertThat(readEntry(dualCache)).contains(new AccountV2(3, ""));
  }

  /** The other build has merged the announcement, and its entry expires before any reply. */
  @Test
  void doesNotRepeatMergedSetAfterExpiry() {
    openRange();
    IntStream.rangeClosed(1, 3)
        .filter(number -> number != sequencerShard + 1)
        .forEach(number -> simulation.getNetwork().dropTraffic("old", "cache-" + number));
    simulation.getNetwork().dropTraffic(getSequencerId(), "old");
    CompletableFuture<WriteResult> unanswered = oldCache.setAsync("key", new AccountV1(1, "first"));
    simulation.runFor(Duration.ofMillis(5));
    simulation
        .awaitResult(dualCache.setAsync("key", new AccountV2(2, "email"), Duration.ofMillis(100)))
        .getOrThrow();
    simulation.runFor(Duration.ofMillis(200));

    simulation.getNetwork().healPartitions();

    simulation.awaitResult(unanswered).getOrThrow();
    assertThat(readEntry(dualCache)).isEmpty();
  }

  /** Each delete closes a range with hundreds of unconfirmed announcements. */
  @Test
  void keepsHistoryShortWhileOneProcessIsSlow() {
    openRange();
    simulation.getNetwork().delayTraffic("dual", Duration.ofMillis(20));

    runSets(8000, id -> id % 2000 == 1000 ? oldCache.deleteAsync("key") : setInTurn(id));

    assertThat(maxHistoryBytes).isBetween(1, 500);
  }

  @Test
  void returnsToReservationsOnceOneBuildWrites() {
    openRange();
    for (int second = 0; second < 12; second++) {
      runSets(100, id -> setInTurn(2 * id + 1));
      simulation.runFor(Duration.ofSeconds(1));
    }
    List<Kind> kinds = recordCommandKinds(/* shard= */ 0);

    runSets(100, id -> setInTurn(2 * id + 1));

    assertThat(kinds).containsOnly(Kind.RESERVE, Kind.SET);
    assertThat(readEntry(oldCache)).contains(new AccountV1(199, "fax-198"));
  }
}
