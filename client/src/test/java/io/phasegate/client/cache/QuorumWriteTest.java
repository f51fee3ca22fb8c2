package io.phasegate.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.FillToken;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write whose second round starts before replica 2 has answered its first. */
class QuorumWriteTest {
  private static final int REPLICA_COUNT = 3;

  private record Request(EntryBatch batch, CompletableFuture<EntryBatchResponse> response) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("web");
  private final List<Request> requests = new ArrayList<>();
  private final ReplicaGroup group = new ReplicaGroup(createStore(), new MinorityTimer(process), 0);

  @Test
  void sendsEarlierTokenOfLateReplicaAndDoesNotCountThatReplica() {
    CompletableFuture<WriteResult> result = applySecondRoundOnFirstAndLateReplica();

    assertThat(listTokenCounters(/* batchIndex= */ 2)).containsExactly(1L, 1L, 0L);
    assertThat(result).isNotDone();
    assertThat(requests).hasSize(3 * REPLICA_COUNT);

    sendResponses(/* batchIndex= */ 2, /* applied= */ true, 1);
    assertThat(result).isCompleted();
  }

  @Test
  void countsLateReplicaInThirdRoundIfAnotherFallsSilent() {
    CompletableFuture<WriteResult> result = applySecondRoundOnFirstAndLateReplica();

    simulation.runFor(Duration.ofMillis(20));

    assertThat(listTokenCounters(/* batchIndex= */ 3)).containsExactly(1L, 1L, 2L);
    sendResponses(/* batchIndex= */ 3, /* applied= */ true, 0, 2);
    assertThat(result).isCompleted();
  }

  private CompletableFuture<WriteResult> applySecondRoundOnFirstAndLateReplica() {
    startWrite();
    sendResponses(/* batchIndex= */ 0, /* applied= */ true, 0, 1, 2);
    CompletableFuture<WriteResult> result = startWrite();
    sendResponses(/* batchIndex= */ 1, /* applied= */ false, 0, 1);
    sendResponses(/* batchIndex= */ 2, /* applied= */ true, 0, 2);
    return result;
  }

  private CompletableFuture<WriteResult> startWrite() {
    EntryCommand.Builder command = EntryCommand.newBuilder().setKind(EntryCommand.Kind.SET);
    return new QuorumWrite(group, new HybridClock(process), command, previous -> {}).runRounds();
  }

  /** Each response has a token whose counter is {@code batchIndex}. */
  private void sendResponses(int batchIndex, boolean applied, int... replicaIndexes) {
    for (int replicaIndex : replicaIndexes) {
      requests
          .get(batchIndex * REPLICA_COUNT + replicaIndex)
          .response()
          .complete(
              EntryBatchResponse.newBuilder()
                  .setToken(FillToken.newBuilder().setIncarnation(1).setCounter(batchIndex))
                  .addReplies(EntryReply.newBuilder().setApplied(applied))
                  .build());
    }
  }

  private List<Long> listTokenCounters(int batchIndex) {
    List<FillToken> tokens =
        requests.get(batchIndex * REPLICA_COUNT).batch().getCommands(0).getTokensList();
    assertThat(tokens).extracting(FillToken::getIncarnation).containsOnly(1L);
    return tokens.stream().map(FillToken::getCounter).toList();
  }

  private CacheStore createStore() {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getReplicaCount" -> REPLICA_COUNT;
              case "runBatch" -> {
                Request request = new Request((EntryBatch) arguments[0], new CompletableFuture<>());
                requests.add(request);
                yield request.response();
              }
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            };
    return (CacheStore)
        Proxy.newProxyInstance(
            CacheStore.class.getClassLoader(), new Class<?>[] {CacheStore.class}, handler);
  }
}
