package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientLimitsTest extends AccountFixture {
  private static final AccountV2 ACCOUNT = new AccountV2(5, "a@example.com");
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_WAITING_WRITE_COUNT = 10_000;

  private final Application<AccountV2> application = startApplication("web", NEW_BUILD);

  @Test
  void endsWaitingPutsAtTheirDeadlineAndNeverSendsTheRefusedOnes() {
    application.put("hot", ACCOUNT).getOrThrow();
    dropResponses(StoreKind.TABLE);
    List<CompletableFuture<WriteResult>> results = putBalances(2000);

    simulation.runFor(OPERATION_TIMEOUT.plusMillis(100));

    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(results.get(0).join()).isInstanceOf(WriteResult.Unknown.class);
    assertRefused(results.get(results.size() - 1).join(), ErrorCode.TIMEOUT);

    simulation.getNetwork().healPartitions();
    simulation.runFor(OPERATION_TIMEOUT);
    int storedIndex = (int) application.get("hot").orElseThrow().balance();
    assertThat(results.get(storedIndex).join()).isInstanceOf(WriteResult.Unknown.class);
    assertThat(application.put("hot", ACCOUNT)).isInstanceOf(WriteResult.Acknowledged.class);
  }

  @Test
  void refusesPutBeyondTheWaitingLimitOfItsKeyOnly() {
    List<CompletableFuture<WriteResult>> admitted = putBalances(1 + MAX_WAITING_WRITE_COUNT);

    assertRefused(application.table.putAsync("hot", ACCOUNT).getNow(null), ErrorCode.OVERLOADED);
    assertThat(application.put("other", ACCOUNT)).isInstanceOf(WriteResult.Acknowledged.class);
    assertThat(simulation.awaitResult(Futures.collectResults(admitted)))
        .hasOnlyElementsOfType(WriteResult.Acknowledged.class);
  }

  @Test
  void refusesKeyWithUnpairedSurrogateInsteadOfAddressingAnotherKey() {
    Cache<AccountV2> cache = application.client.getCache(NEW_BUILD);
    String pair = Character.toString(0x1F600);
    application.put("key?", ACCOUNT).getOrThrow();

    for (String key : List.of("key" + pair.charAt(0), "key" + pair.charAt(1))) {
      assertRefused(application.put(key, new AccountV2(6, "")), ErrorCode.INVALID_ARGUMENT);
      assertRefused(
          simulation.awaitResult(application.table.deleteAsync(key)), ErrorCode.INVALID_ARGUMENT);
      assertRefused(
          simulation.awaitResult(cache.setAsync(key, ACCOUNT)), ErrorCode.INVALID_ARGUMENT);
      assertThatThrownBy(() -> application.get(key))
          .hasMessageContainingAll("unpaired surrogate", "index=3");
      assertThatThrownBy(() -> simulation.awaitResult(cache.getAsync(key)).getOrThrow())
          .hasMessageContaining("unpaired surrogate");
    }

    assertThat(application.get("key?")).contains(ACCOUNT);
    application.put("key" + pair, ACCOUNT).getOrThrow();
    assertThat(application.get("key" + pair)).contains(ACCOUNT);
  }

  private List<CompletableFuture<WriteResult>> putBalances(int putCount) {
    return IntStream.range(0, putCount)
        .mapToObj(balance -> application.table.putAsync("hot", new AccountV2(balance, "")))
        .toList();
  }

  @Test
  void refusesNullValueAtOnceAndHoldsNoSlotForIt() {
    Cache<AccountV2> cache = application.client.getCache(NEW_BUILD);
    List<Supplier<CompletableFuture<WriteResult>>> writes =
        List.of(
            () -> application.table.putAsync("hot", null),
            () -> application.table.putIfRevisionAsync("hot", null, 0),
            () -> application.table.putAsync(null, ACCOUNT),
            () -> application.table.updateAsync("hot", null),
            () -> cache.setAsync("hot", null));

    for (Supplier<CompletableFuture<WriteResult>> write : writes) {
      for (int index = 0; index < 2 * MAX_WAITING_WRITE_COUNT; index++) {
        try {
          assertThat(write.get().getNow(null))
              .as("writeIndex=%d", writes.indexOf(write))
              .isInstanceOf(WriteResult.Refused.class);
        } catch (NullPointerException e) {
          // Either form is a refusal before anything is sent.
        }
      }
    }

    application.put("hot", ACCOUNT).getOrThrow();
    setEntry(cache, ACCOUNT);
  }

  private void dropResponses(StoreKind kind) {
    for (NodeConfig node : cluster.getConfig().getStore(kind).nodes()) {
      simulation.getNetwork().dropTraffic(node.address().host(), application.process.getHost());
    }
  }
}
