package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two builds contend for one cache-only key. Once read or acknowledged, a set never follows a later
 * one.
 */
class CacheWriteOnceTest extends AccountFixture {
  private static final int CLIENT_COUNT = 3;
  private static final int OPERATION_COUNT = 3000;

  /** The writes of each field, by their value. */
  private final Map<String, Map<String, Write>> fields =
      Map.of("balance", new HashMap<>(), "fax", new HashMap<>(), "email", new HashMap<>());

  private final List<Read> reads = new ArrayList<>();

  private static final class Write {
    long startNanos;
    long acknowledgedNanos = Long.MAX_VALUE;
    long appliedByNanos = Long.MAX_VALUE;
  }

  private record Read(long startNanos, String field, String value) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("cacheSeedCount", 8));
  }

  /** Odd seeds cut each client from one replica. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsNoValueAfterAWriteThatFollowedIt(int seed) {
    Random random = new Random(seed);
    List<Cache<AccountV1>> oldCaches =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> startCache("old-" + index, OLD_BUILD))
            .toList();
    List<Cache<AccountV2>> newCaches =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> startCache("dual-" + index, DUAL_BUILD))
            .toList();
    simulation.awaitResult(
        recordWrite(oldCaches.get(0).setAsync("key", new AccountV1(-2, "-2")), -2, "fax"));
    simulation.awaitResult(
        recordWrite(newCaches.get(0).setAsync("key", new AccountV2(-1, "-1")), -1, "email"));
    simulation.getNetwork().setFaultRates(0, 0.1, 0.3);

    List<CompletableFuture<?>> operations = new ArrayList<>();
    for (int id = 0; id < OPERATION_COUNT; id++) {
      if (seed % 2 == 1 && id % 200 == 0) {
        changeLostLinks(random);
      }
      Cache<AccountV1> oldCache = oldCaches.get(random.nextInt(CLIENT_COUNT));
      Cache<AccountV2> newCache = newCaches.get(random.nextInt(CLIENT_COUNT));
      long startNanos = simulation.getNowNanos();
      operations.add(
          switch (random.nextInt(10)) {
            case 0 ->
                recordWrite(
                    oldCache.setAsync("key", new AccountV1(id, String.valueOf(id))), id, "fax");
            case 1 ->
                recordWrite(
                    newCache.setAsync("key", new AccountV2(id, String.valueOf(id))), id, "email");
            case 2, 3, 4, 5 ->
                oldCache
                    .getAsync("key")
                    .thenApply(result -> result.getOrThrow().orElseThrow())
                    .thenAccept(
                        account -> recordRead(startNanos, account.balance(), "fax", account.fax()));
            default ->
                newCache
                    .getAsync("key")
                    .thenApply(result -> result.getOrThrow().orElseThrow())
                    .thenAccept(
                        account ->
                            recordRead(startNanos, account.balance(), "email", account.email()));
          });
      simulation.runFor(Duration.ofNanos(random.nextInt(200_000 << (seed / 2 % 4 * 2))));
    }
    operations.forEach(simulation::awaitResult);

    assertThat(reads).filteredOn(this::isReplaced).isEmpty();
  }

  private boolean isReplaced(Read read) {
    Map<String, Write> writes = fields.get(read.field());
    long appliedByNanos = writes.get(read.value()).appliedByNanos;
    return writes.values().stream()
        .anyMatch(
            write ->
                write.startNanos > appliedByNanos && write.acknowledgedNanos < read.startNanos());
  }

  private void changeLostLinks(Random random) {
    simulation.getNetwork().healPartitions();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      simulation.getNetwork().dropTraffic("old-" + index, "cache-" + (1 + random.nextInt(3)));
      simulation.getNetwork().dropTraffic("dual-" + index, "cache-" + (1 + random.nextInt(3)));
    }
  }

  private CompletableFuture<?> recordWrite(
      CompletableFuture<WriteResult> result, int id, String exclusiveField) {
    Write shared = startWrite("balance", id);
    Write exclusive = startWrite(exclusiveField, id);
    return result.thenAccept(
        outcome -> {
          outcome.getOrThrow();
          for (Write write : List.of(shared, exclusive)) {
            write.acknowledgedNanos = simulation.getNowNanos();
            write.appliedByNanos = Math.min(write.appliedByNanos, write.acknowledgedNanos);
          }
        });
  }

  private Write startWrite(String field, int id) {
    Write write = new Write();
    write.startNanos = simulation.getNowNanos();
    fields.get(field).put(String.valueOf(id), write);
    return write;
  }

  private void recordRead(long startNanos, long balance, String exclusiveField, String value) {
    for (Read read :
        List.of(
            new Read(startNanos, "balance", String.valueOf(balance)),
            new Read(startNanos, exclusiveField, value))) {
      Write source = fields.get(read.field()).get(read.value());
      source.appliedByNanos = Math.min(source.appliedByNanos, simulation.getNowNanos());
      reads.add(read);
    }
  }
}
