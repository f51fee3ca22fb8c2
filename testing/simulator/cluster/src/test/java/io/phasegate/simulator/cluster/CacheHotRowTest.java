package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.GetRowRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The table reads that a row causes when it is read 20,000 times a second and written continuously.
 */
class CacheHotRowTest extends AccountFixture {
  record Balance(long amount) {}

  private static final Format<Balance> BALANCE =
      Format.define("balance", 1, JsonCodec.of(Balance.class));
  private static final int WRITE_COUNT = 100;
  private static final int READS_PER_WRITE = 200;

  private Phasegate client;
  private long acknowledgedBalance;
  private int tableReadCount;

  @BeforeEach
  void startClient() {
    client =
        new Application<>(
                cluster.startApplication(
                    "web",
                    builder ->
                        builder
                            .format(OLD_BUILD)
                            .format(BALANCE)
                            .cacheBinding(OLD_BUILD, OLD_BUILD, "")
                            .cacheBinding(OLD_BUILD, BALANCE, "")),
                OLD_BUILD)
            .client;
    simulation.awaitResult(writeBalance(0));
    simulation.runFor(Duration.ofSeconds(1));
    simulation
        .getNetwork()
        .addCallObserver(call -> tableReadCount += call.request() instanceof GetRowRequest ? 1 : 0);
  }

  @Test
  void updatesCopyOfRowWithoutTableRead() {
    assertThat(
            measureTableReadsPerWrite(
                client.getReadThroughCache(OLD_BUILD, ""), AccountV1::balance))
        .isZero();
  }

  @Test
  void refillsDerivedEntryWithFewTableReads() {
    ReadThroughCache<Balance> cache =
        client.getReadThroughCache(
            OLD_BUILD, BALANCE, "", account -> new Balance(account.balance()));

    assertThat(measureTableReadsPerWrite(cache, Balance::amount)).isBetween(0.9, 2.5);
  }

  private <T> double measureTableReadsPerWrite(
      ReadThroughCache<T> cache, Function<T, Long> getBalance) {
    simulation.awaitResult(cache.getAsync("key"));
    simulation.runFor(Duration.ofMillis(100));
    tableReadCount = 0;
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (int balance = 1; balance <= WRITE_COUNT; balance++) {
      CompletableFuture<?> write = writeBalance(balance);
      for (int index = 0; index < READS_PER_WRITE; index++) {
        long expectedMinimum = acknowledgedBalance;
        checks.add(
            cache
                .getAsync("key")
                .thenAccept(
                    result ->
                        assertThat(getBalance.apply(result.getOrThrow().orElseThrow()))
                            .isGreaterThanOrEqualTo(expectedMinimum)));
        simulation.runFor(Duration.ofNanos(50_000));
      }
      simulation.awaitResult(write);
    }
    checks.forEach(simulation::awaitResult);
    return (double) tableReadCount / WRITE_COUNT;
  }

  private CompletableFuture<?> writeBalance(long balance) {
    return client
        .getTable(OLD_BUILD)
        .putAsync("key", new AccountV1(balance, ""))
        .thenAccept(
            result -> {
              result.getOrThrow();
              acknowledgedBalance = balance;
            });
  }
}
