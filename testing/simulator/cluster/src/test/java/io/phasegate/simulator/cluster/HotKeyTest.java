package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RequestHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many processes write one key during a lossy change. Latencies are in simulated time. */
class HotKeyTest extends AccountFixture {
  private static final int PROCESS_COUNT = 20;
  private static final String KEY = "hot";

  private final Application<AccountV1> oldApplication = startApplication("old", OLD_BUILD);
  private final List<Table<AccountV2>> tables =
      IntStream.range(0, PROCESS_COUNT)
          .mapToObj(index -> startApplication("new-" + index, DUAL_BUILD).table)
          .toList();

  private long uncontendedNanos;

  @BeforeEach
  void openConnections() {
    oldApplication.put(KEY, new AccountV1(0, "fax-1")).getOrThrow();
    for (Table<AccountV2> table : tables) {
      putEmail(table, "first");
      long startNanos = simulation.getNowNanos();
      putEmail(table, "second");
      uncontendedNanos = Math.max(uncontendedNanos, simulation.getNowNanos() - startNanos);
    }
  }

  @Test
  void commitsSimultaneousMergingPutsWithoutConflict() {
    long elapsedNanos = runWrites(table -> table.putAsync(KEY, new AccountV2(7, "email")));

    assertThat(elapsedNanos).isLessThan(3 * uncontendedNanos);
    assertThat(oldApplication.get(KEY)).contains(new AccountV1(7, "fax-1"));
  }

  @Test
  void keepsFieldThatOldBuildChangesDuringMergingPuts() {
    for (int round = 0; round < 50; round++) {
      String expectedFax = "fax-" + round;
      CompletableFuture<WriteResult> oldWrite =
          oldApplication.table.putAsync(KEY, new AccountV1(1, expectedFax));
      runWrites(
          table -> {
            simulation.runFor(Duration.ofNanos(uncontendedNanos / 8));
            return table.putAsync(KEY, new AccountV2(1, "email"));
          });
      simulation.awaitResult(oldWrite).getOrThrow();

      assertThat(oldApplication.get(KEY)).contains(new AccountV1(1, expectedFax));
    }
  }

  @Test
  void commitsMergingPutAndUpdateAmidContinuousBlindPuts() {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      oldApplication.client.writeBatchAsync(
          List.of(RowMutation.put(OLD_BUILD, KEY, new AccountV1(1, "fax-" + index))));
      if (index == 50) {
        writes.add(tables.get(0).putAsync(KEY, new AccountV2(1, "email")));
        writes.add(tables.get(1).updateAsync(KEY, AccountFixture::incrementBalance));
      }
      simulation.runFor(Duration.ofNanos(uncontendedNanos / 20));
    }

    assertThat(writes).allMatch(write -> write.getNow(null) instanceof WriteResult.Acknowledged);
  }

  @Test
  void keepsNewerResidualInPutOfOldBuild() {
    oldApplication.put(KEY, new AccountV1(9, "fax-2")).getOrThrow();

    assertThat(simulation.awaitResult(tables.get(0).getAsync(KEY)).getOrThrow())
        .contains(new AccountV2(9, "second"));
  }

  @Test
  void servesSimultaneousUpdatesInOneExchangeEach() {
    AtomicInteger callCount = new AtomicInteger();

    runWrites(
        table ->
            table.updateAsync(
                KEY,
                account -> {
                  callCount.incrementAndGet();
                  return incrementBalance(account);
                }));

    assertThat(callCount).hasValue(PROCESS_COUNT);
    assertThat(oldApplication.get(KEY)).contains(new AccountV1(PROCESS_COUNT, "fax-1"));
  }

  @Test
  void keepsFieldThatOldBuildChangesDuringUnreservedMergingPuts() {
    String key = "{hot}:1";
    Phasegate client = startApplication("batch", DUAL_BUILD).client;
    for (int round = 0; round < 50; round++) {
      AccountV1 expected = new AccountV1(1, "fax-" + round);
      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        // A commit of several rows makes no reservation, so only the digest protects the field.
        writes.add(
            index == 8
                ? oldApplication.table.putAsync(key, expected)
                : client.writeBatchAsync(
                    List.of(
                        RowMutation.put(DUAL_BUILD, key, new AccountV2(1, "email")),
                        RowMutation.delete(DUAL_BUILD, "{hot}:2"))));
        simulation.runFor(Duration.ofNanos(uncontendedNanos / 8));
      }
      simulation.awaitResult(Futures.collectResults(writes)).forEach(WriteResult::getOrThrow);

      assertThat(oldApplication.get(key)).contains(expected);
    }
  }

  @Test
  void releasesReservationOfRefusedUpdate() {
    long startNanos = simulation.getNowNanos();
    for (Table<AccountV2> table : tables) {
      assertRefused(
          simulation.awaitResult(
              table.updateAsync(
                  KEY,
                  account -> {
                    throw new IllegalStateException("overdrawn");
                  })),
          ErrorCode.INVALID_ARGUMENT);
    }

    assertThat(simulation.getNowNanos() - startNanos).isLessThan(PROCESS_COUNT * uncontendedNanos);
  }

  @Test
  void expiresReservationThatNoCommitFollows() {
    GetRowRequest request =
        GetRowRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(Integer.MAX_VALUE).setSessionId(1))
            .setFormat(FORMAT)
            .setKey(KEY)
            .addReadableVersions(1)
            .build();
    simulation.awaitResult(cluster.getStores().getTable().reserveRow(request));
    long startNanos = simulation.getNowNanos();

    simulation
        .awaitResult(tables.get(0).updateAsync(KEY, AccountFixture::incrementBalance))
        .getOrThrow();

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isBetween(Duration.ofMillis(20), Duration.ofMillis(70));
  }

  private void putEmail(Table<AccountV2> table, String email) {
    simulation.awaitResult(table.putAsync(KEY, new AccountV2(0, email))).getOrThrow();
  }

  /** Starts one write in each process, and returns the nanoseconds until all are acknowledged. */
  private long runWrites(Function<Table<AccountV2>, CompletableFuture<WriteResult>> write) {
    long startNanos = simulation.getNowNanos();
    simulation
        .awaitResult(Futures.collectResults(tables.stream().map(write).toList()))
        .forEach(WriteResult::getOrThrow);
    return simulation.getNowNanos() - startNanos;
  }
}
