package io.phasegate.internal.store.queue;

import static io.phasegate.store.conformance.QueueFixtures.createAwait;
import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static io.phasegate.store.conformance.QueueFixtures.createReceive;
import static io.phasegate.store.conformance.QueueFixtures.getPayloads;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.ReceivedMessage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The conformance suite on in-memory storage, and the behaviour specific to the built-in queue. */
class MemoryQueueTest extends RocksQueueTest {
  @Override
  SimulatedQueue startQueue(Path directory) {
    return SimulatedQueue.startInMemory(1);
  }

  @Test
  void refusesRetryOlderThanHistory() {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder request = createEnqueue(openProducer(), 0, "1");
    sendEnqueue(request);
    IntStream.range(1, SimulatedQueue.PRODUCER_CAPACITY).forEach(index -> openProducer());
    sendEnqueue(request);

    openProducer();

    assertFailure(getStore().enqueueMessages(request.build()), ErrorCode.HISTORY_EXPIRED);
    assertThat(getStatus().getPendingCount()).isEqualTo(1);
  }

  @Test
  void refusesToOpenProducerForStaleHeaderButNotWithoutHeader() {
    raiseFence(2, 1, 1);
    OpenProducerRequest.Builder request = OpenProducerRequest.newBuilder();

    ProducerId first = awaitResult(getStore().openProducer(request.build()));
    assertFailure(
        getStore().openProducer(request.setHeader(createHeader(1)).build()), ErrorCode.STALE_EPOCH);
    ProducerId second =
        awaitResult(getStore().openProducer(request.setHeader(createHeader(2)).build()));

    assertThat(second.getAssignedId()).isEqualTo(first.getAssignedId() + 1);
  }

  @Test
  void keepsDeduplicationAndTimersAcrossClockJumps() {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder request =
        createEnqueue(openProducer(), 0, "1").setDelayMillis(Duration.ofDays(7).toMillis());
    sendEnqueue(request);

    queue.shiftWallClocks(Duration.ofDays(30));
    sendEnqueue(request);
    assertThat(receiveMessages(createReceive(1).setVisibilityTimeoutMillis(5_000))).hasSize(1);

    queue.shiftWallClocks(Duration.ofDays(-30));
    assertThat(pollMessages()).isEmpty();
    advanceTime(Duration.ofSeconds(6));
    assertThat(pollMessages()).hasSize(1);
  }

  @Test
  void leaderChangesDoNotAccumulateClockOffset() {
    raiseFence(1, 1, 1);
    Duration offset = Duration.ofSeconds(30);
    Duration delay = Duration.ofMinutes(4);
    EnqueueRequest.Builder request =
        createEnqueue(openProducer(), 0, "1").setDelayMillis(delay.toMillis());
    NodeConfig preferredLeader =
        queue.cluster.getStoreConfig().getReplicas(request.getPartition().getShard()).get(0);
    long startNanos = queue.simulation.getNowNanos();
    sendEnqueue(request);

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      queue.cluster.getProcess(preferredLeader).shiftWallClock(offset);
      assertThat(receiveMessages(createReceive(1))).isEmpty();
      queue.cluster.killNode(preferredLeader);
      advanceTime(Duration.ofSeconds(2));
      assertThat(receiveMessages(createReceive(1))).isEmpty();
      queue.cluster.startNode(preferredLeader);
      advanceTime(Duration.ofSeconds(15));
    }

    advanceTime(
        delay
            .minus(offset)
            .minusSeconds(2)
            .minusNanos(queue.simulation.getNowNanos() - startNanos));
    assertThat(receiveMessages(createReceive(1))).isEmpty();
    advanceTime(offset.plusSeconds(3));
    assertThat(receiveMessages(createReceive(1))).hasSize(1);
  }

  @Test
  void leaderChangeLosesNoIdleTimeAfterClocksWereSetBack() {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder request = createEnqueue(openProducer(), 0, "1").setDelayMillis(40_000);
    sendEnqueue(request);
    queue.shiftWallClocks(Duration.ofHours(-1));
    long startNanos = queue.simulation.getNowNanos();
    while (queue.simulation.getNowNanos() - startNanos < Duration.ofSeconds(30).toNanos()) {
      if (awaitResult(getStore().awaitMessages(createAwait(1_000))).getReady()) {
        assertThat(receiveMessages(createReceive(1))).isEmpty();
      }
    }

    queue.cluster.killNode(
        queue.cluster.getStoreConfig().getReplicas(request.getPartition().getShard()).get(0));
    assertThat(receiveMessages(createReceive(1))).isEmpty();
    advanceTime(Duration.ofSeconds(13));

    assertThat(receiveMessages(createReceive(1))).hasSize(1);
  }

  @Test
  void leaderChangeLosesNoIdleTimeOfShardWithoutConsumer() {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder request = createEnqueue(openProducer(), 0, "1").setDelayMillis(40_000);
    sendEnqueue(request);
    queue.shiftWallClocks(Duration.ofHours(-1));
    advanceTime(Duration.ofSeconds(30));

    queue.cluster.killNode(
        queue.cluster.getStoreConfig().getReplicas(request.getPartition().getShard()).get(0));
    assertThat(receiveMessages(createReceive(1))).isEmpty();
    advanceTime(Duration.ofSeconds(13));

    assertThat(receiveMessages(createReceive(1))).hasSize(1);
  }

  @Test
  void wakesOneWaiterPerEnqueue() {
    raiseFence(1, 1, 1);
    List<CompletableFuture<AwaitMessagesResponse>> waiters =
        IntStream.range(0, 5)
            .mapToObj(index -> getStore().awaitMessages(createAwait(5_000)))
            .toList();
    advanceTime(Duration.ofMillis(1_020));
    assertThat(waiters).noneMatch(CompletableFuture::isDone);

    sendEnqueue(createEnqueue(openProducer(), 0, "1"));
    assertThat(receiveMessages(createReceive(1))).hasSize(1);

    assertThat(waiters.stream().map(this::awaitResult).filter(AwaitMessagesResponse::getReady))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void storesEachMessageOnceUnderMessageFaultsAndCrashes(long seed) {
    queue = SimulatedQueue.startInMemory(seed);
    raiseFence(1, 1, 1);
    ProducerId producer = openProducer();
    queue.simulation.getNetwork().setFaultRates(0.03, 0.1, 0.1);
    List<String> expected = new ArrayList<>();
    for (NodeConfig node : queue.cluster.getStoreConfig().nodes()) {
      List<CompletableFuture<Empty>> enqueues = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        String payload = Integer.toString(expected.size());
        enqueues.add(
            getStore().enqueueMessages(createEnqueue(producer, expected.size(), payload).build()));
        expected.add(payload);
        advanceTime(Duration.ofMillis(1));
      }
      queue.cluster.killNode(node);
      enqueues.forEach(this::awaitResult);
      queue.cluster.startNode(node);
      queue.cluster.waitUntilReady();
    }
    queue.simulation.getNetwork().setFaultRates(0, 0, 0);

    assertThat(getPayloads(pollMessages())).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Receives only if the partition reports a ready message, as a consumer does. */
  private List<ReceivedMessage> pollMessages() {
    return awaitResult(getStore().awaitMessages(createAwait(0))).getReady()
        ? receiveMessages(createReceive(1))
        : List.of();
  }
}
