package io.phasegate.internal.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionPollerTest {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("worker");
  private final List<Integer> answeredShards = new ArrayList<>();
  private int unavailableShard = 0;

  @Test
  void skipsUnavailablePartitionUntilItAnswers() {
    startPoller();
    simulation.runFor(STORE_TIMEOUT.plusSeconds(1));
    answeredShards.clear();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(answeredShards).hasSizeGreaterThan(20).containsOnly(1);

    unavailableShard = -1;
    simulation.runFor(STORE_TIMEOUT);
    answeredShards.clear();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(answeredShards).contains(0, 1);
  }

  private void startPoller() {
    OperationRunner runner = OperationRunner.createWithoutSession(process);
    Permits permits = new Permits(1, 1);
    MessageReceiver<String> receiver =
        new MessageReceiver<>(
            new QueueClient(runner, null, null, null, null, null),
            Format.define("job", 1, JsonCodec.of(String.class)),
            ConsumerOptions.DEFAULT.withErrorListener(failure -> {}),
            permits,
            message -> CompletableFuture.allOf());
    List<QueuePartition> partitions =
        Stream.of(0, 1).map(shard -> QueuePartition.newBuilder().setShard(shard).build()).toList();
    new PartitionPoller(runner, this::awaitMessages, partitions, permits, receiver)
        .visitNextPartition();
  }

  private CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    CompletableFuture<AwaitMessagesResponse> response = new CompletableFuture<>();
    int shard = request.getPartition().getShard();
    if (shard == unavailableShard) {
      process.schedule(
          STORE_TIMEOUT,
          () ->
              response.completeExceptionally(
                  new PhasegateException(ErrorCode.UNAVAILABLE, "no leader")));
    } else {
      answeredShards.add(shard);
      response.complete(AwaitMessagesResponse.getDefaultInstance());
    }
    return response;
  }
}
