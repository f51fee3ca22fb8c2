package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaLinkTest {
  private final Queue<CompletableFuture<EntryBatchResponse>> backlog = new ArrayDeque<>();
  private final List<EntryCommand> receivedCommands = new ArrayList<>();
  private final CacheStore store =
      (CacheStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {CacheStore.class},
              (proxy, method, arguments) ->
                  receiveBatch(EntryBatch.parseFrom((byte[]) arguments[1])));
  private final Simulation simulation = new Simulation(1);
  private final ReplicaLink link = new ReplicaLink(simulation.startProcess("client"), store, 0);

  @Test
  void boundsBacklogOfReplicaAtHalfSpeedAndSendsEveryWrite() {
    for (int index = 0; index < 20_000; index++) {
      sendBatch(EntryCommand.Kind.READ, EntryCommand.Kind.INVALIDATE);
      if (index % 2 == 0 && !backlog.isEmpty()) {
        answerOldestBatch();
      }
      assertThat(backlog.size()).isLessThan(1200);
    }
    while (!backlog.isEmpty()) {
      answerOldestBatch();
    }
    assertThat(receivedCommands)
        .filteredOn(command -> command.getKind() == EntryCommand.Kind.INVALIDATE)
        .hasSize(20_000);

    sendBatch(EntryCommand.Kind.READ);
    assertThat(backlog).hasSize(1);
  }

  @Test
  void detectsLossOfReplicaThatStopsAnsweringWhileItLags() {
    for (int index = 0; index < 2000; index++) {
      sendBatch(EntryCommand.Kind.READ);
    }
    answerOldestBatch();
    assertThat(link.isLost()).isFalse();

    for (int index = 0; index < 40; index++) {
      simulation.runFor(Duration.ofMillis(100));
      sendBatch(EntryCommand.Kind.READ);
    }

    assertThat(link.isLost()).isTrue();
  }

  private void sendBatch(EntryCommand.Kind... kinds) {
    List<EncodedCommand> batch =
        Stream.of(kinds)
            .map(kind -> EncodedCommand.of(EntryCommand.newBuilder().setKind(kind).build()))
            .toList();
    link.sendBatch(batch, response -> {}, failure -> {});
  }

  private CompletableFuture<EntryBatchResponse> receiveBatch(EntryBatch batch) {
    receivedCommands.addAll(batch.getCommandsList());
    CompletableFuture<EntryBatchResponse> response = new CompletableFuture<>();
    backlog.add(response);
    return response.thenApply(
        empty ->
            empty.toBuilder()
                .addAllReplies(
                    Collections.nCopies(batch.getCommandsCount(), EntryReply.getDefaultInstance()))
                .build());
  }

  private void answerOldestBatch() {
    backlog.remove().complete(EntryBatchResponse.getDefaultInstance());
  }
}
