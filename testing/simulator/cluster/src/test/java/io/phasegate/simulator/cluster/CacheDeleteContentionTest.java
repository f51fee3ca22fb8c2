package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like {@link CacheWriteOnceTest}, with deletes and with restarts of one replica at a time. */
class CacheDeleteContentionTest extends AccountFixture {
  private static final int CLIENT_COUNT = 3;
  private static final int OPERATION_COUNT = 2000;
  private static final String ABSENT = "";
  private static final Duration MAX_WRITE_DURATION = Duration.ofSeconds(5);

  private final Map<String, List<Write>> writesByField =
      Map.of("balance", new ArrayList<>(), "fax", new ArrayList<>(), "email", new ArrayList<>());
  private final List<Read> reads = new ArrayList<>();

  private final class Write {
    final String value;
    final long startNanos = simulation.getNowNanos();
    long acknowledgedNanos = Long.MAX_VALUE;
    long appliedByNanos = Long.MAX_VALUE;

    final Map<String, Long> lastReadStartNanosByField = new HashMap<>();

    Write(String value) {
      this.value = value;
    }

    /** Returns whether this write took effect before {@code other} began or was last read. */
    boolean precedesObservationOf(Write other, String field) {
      return appliedByNanos
          < Math.max(other.startNanos, other.lastReadStartNanosByField.getOrDefault(field, 0L));
    }
  }

  private record Read(long startNanos, long endNanos, String field, String value) {}

  static IntStream listSeeds() {
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("cacheSeedCount", 240)), IntStream.of(297, 569))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsNoValueAfterAWriteThatFollowedIt(int seed) {
    runContendingBuilds(seed, List.of(OLD_BUILD), DUAL_BUILD);
  }

  static IntStream listCommonVersionSeeds() {
    return IntStream.range(0, Integer.getInteger("cacheSeedCount", 24));
  }

  /** The two older builds share a writer version, which is neither's newest version. */
  @ParameterizedTest
  @MethodSource("listCommonVersionSeeds")
  void returnsNoValueAfterAWriteOfAnEquivalentBuild(int seed) {
    Format<AccountV1> oldest = Format.define(FORMAT, 2, JsonCodec.of(AccountV1.class));
    Format<AccountV1> equivalent =
        oldest.addVersion(3, JsonCodec.of(AccountV1.class), old -> old, account -> account);
    runContendingBuilds(
        seed,
        List.of(oldest, equivalent),
        equivalent.addVersion(
            4,
            JsonCodec.of(AccountV2.class),
            account -> new AccountV2(account.balance(), ""),
            account -> new AccountV1(account.balance(), "")));
  }

  private void runContendingBuilds(
      int seed, List<Format<AccountV1>> oldBuilds, Format<AccountV2> newBuild) {
    Random random = new Random(seed);
    boolean deletes = seed % 2 == 1;
    boolean restarts = seed % 4 >= 2;
    boolean losesLinks = !restarts && seed / 4 % 2 == 1;
    List<Cache<AccountV1>> oldCaches =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> startCache("old-" + index, oldBuilds.get(index % oldBuilds.size())))
            .toList();
    List<Cache<AccountV2>> newCaches =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> startCache("dual-" + index, newBuild))
            .toList();
    simulation.awaitResult(setOldEntry(oldCaches.get(0), -2));
    simulation.awaitResult(setNewEntry(newCaches.get(0), -1));
    simulation.runFor(Duration.ofMillis(1));
    simulation.getNetwork().setFaultRates(0, 0.1, 0.3);

    List<CompletableFuture<?>> operations = new ArrayList<>();
    for (int id = 0; id < OPERATION_COUNT; id++) {
      if (losesLinks && id % 200 == 0) {
        changeLostLinks(random);
      }
      if (restarts && id % 100 == 50 && areReplicasReady()) {
        cluster.getNode(drawReplica(random)).restart();
      }
      Cache<AccountV1> oldCache = oldCaches.get(random.nextInt(CLIENT_COUNT));
      Cache<AccountV2> newCache = newCaches.get(random.nextInt(CLIENT_COUNT));
      int choice = random.nextInt(50);
      if (choice < 10) {
        operations.add(choice < 5 ? setOldEntry(oldCache, id) : setNewEntry(newCache, id));
      } else if (choice == 10 && deletes) {
        operations.add(recordWrite(oldCache.deleteAsync("key"), ABSENT, "balance", "fax", "email"));
      } else if (choice < 30) {
        operations.add(readEntry(oldCache, AccountV1::balance, "fax", AccountV1::fax));
      } else {
        operations.add(readEntry(newCache, AccountV2::balance, "email", AccountV2::email));
      }
      simulation.runFor(Duration.ofNanos(random.nextInt(800_000 << (seed / 8 % 3 * 2))));
    }
    operations.forEach(simulation::awaitResult);

    assertThat(reads).filteredOn(this::isReplaced).isEmpty();
    writesByField.keySet().forEach(this::assertValuesAreUninterrupted);
  }

  /** No other write takes effect, and no read misses, between two observations of one value. */
  private void assertValuesAreUninterrupted(String field) {
    List<Write> writes = writesByField.get(field);
    List<Read> misses =
        reads.stream()
            .filter(read -> read.field().equals(field) && read.value().equals(ABSENT))
            .toList();
    for (Write write : writes) {
      assertThat(writes)
          .filteredOn(
              other ->
                  !other.equals(write)
                      && write.precedesObservationOf(other, field)
                      && other.precedesObservationOf(write, field))
          .extracting(other -> other.value)
          .as("writes while field=%s had value=%s", field, write.value)
          .isEmpty();
      assertThat(misses)
          .as("misses while field=%s had value=%s", field, write.value)
          .noneMatch(
              miss ->
                  write.appliedByNanos < miss.startNanos()
                      && miss.endNanos() < write.lastReadStartNanosByField.getOrDefault(field, 0L));
    }
  }

  private boolean isReplaced(Read read) {
    List<Write> writes = writesByField.get(read.field());
    long latestStartNanos =
        writes.stream()
            .filter(write -> write.acknowledgedNanos < read.startNanos())
            .mapToLong(write -> write.startNanos)
            .max()
            .orElseThrow();
    return writes.stream()
        .filter(write -> write.value.equals(read.value()) && write.startNanos < read.endNanos())
        .allMatch(write -> write.appliedByNanos < latestStartNanos);
  }

  private boolean areReplicasReady() {
    return IntStream.rangeClosed(1, 3)
        .allMatch(number -> cluster.getNode("cache-" + number).isReady());
  }

  private static String drawReplica(Random random) {
    return "cache-" + (1 + random.nextInt(3));
  }

  private void changeLostLinks(Random random) {
    simulation.getNetwork().healPartitions();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      simulation.getNetwork().dropTraffic("old-" + index, drawReplica(random));
      simulation.getNetwork().dropTraffic("dual-" + index, drawReplica(random));
    }
  }

  private CompletableFuture<?> setOldEntry(Cache<AccountV1> cache, int id) {
    String value = String.valueOf(id);
    return recordWrite(cache.setAsync("key", new AccountV1(id, value)), value, "balance", "fax");
  }

  private CompletableFuture<?> setNewEntry(Cache<AccountV2> cache, int id) {
    String value = String.valueOf(id);
    return recordWrite(cache.setAsync("key", new AccountV2(id, value)), value, "balance", "email");
  }

  private CompletableFuture<?> recordWrite(
      CompletableFuture<WriteResult> result, String value, String... fields) {
    Write write = new Write(value);
    for (String field : fields) {
      writesByField.get(field).add(write);
    }
    return result.thenAccept(
        outcome -> {
          outcome.getOrThrow();
          write.acknowledgedNanos = simulation.getNowNanos();
          assertThat(Duration.ofNanos(write.acknowledgedNanos - write.startNanos))
              .isLessThan(MAX_WRITE_DURATION);
          write.appliedByNanos = Math.min(write.appliedByNanos, write.acknowledgedNanos);
        });
  }

  private <T> CompletableFuture<?> readEntry(
      Cache<T> cache, Function<T, Long> balance, String field, Function<T, String> getter) {
    long startNanos = simulation.getNowNanos();
    return cache
        .getAsync("key")
        .thenAccept(
            result -> {
              Optional<T> entry = result.getOrThrow();
              recordRead(startNanos, "balance", entry.map(balance).map(String::valueOf));
              recordRead(startNanos, field, entry.map(getter));
            });
  }

  private void recordRead(long startNanos, String field, Optional<String> result) {
    String value = result.orElse(ABSENT);
    reads.add(new Read(startNanos, simulation.getNowNanos(), field, value));
    for (Write write : writesByField.get(field)) {
      if (!value.equals(ABSENT) && write.value.equals(value)) {
        write.lastReadStartNanosByField.merge(field, startNanos, Math::max);
        write.appliedByNanos = Math.min(write.appliedByNanos, simulation.getNowNanos());
      }
    }
  }
}
