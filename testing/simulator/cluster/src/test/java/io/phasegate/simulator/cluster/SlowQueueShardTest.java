package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowQueueShardTest extends QueueFixture {
  @Test
  void commitsSettlementBehindEnqueuesThatWaitTooLong() {
    new Worker<>(DUAL_BUILD).stop();
    simulation.runFor(Duration.ofSeconds(10));
    QueueStore store = cluster.getStores().getQueue();
    RequestHeader header =
        RequestHeader.newBuilder()
            .setEpoch(cluster.getStatus().getCommittedState().getEpoch())
            .build();
    QueuePartition partition =
        QueuePartition.newBuilder().setFormat(FORMAT).setQueue("payments").build();
    SettleRequest settlement =
        SettleRequest.newBuilder()
            .setHeader(header)
            .setPartition(partition)
            .addSettlements(Settlement.newBuilder().setAction(Settlement.Action.ACKNOWLEDGE))
            .build();
    simulation.awaitResult(store.settleMessages(settlement));
    byte[] incompressibleBytes = new byte[530_000];
    new Random(1).nextBytes(incompressibleBytes);
    EnqueueRequest.Builder enqueue =
        EnqueueRequest.newBuilder()
            .setHeader(header)
            .setPartition(partition)
            .setProducer(ProducerId.newBuilder().setOutboxId(1))
            .addEnvelopes(
                Envelope.newBuilder()
                    .setVersion(1)
                    .setPayload(ByteString.copyFrom(incompressibleBytes)));
    cluster.getNodes().stream()
        .filter(node -> node.getId().startsWith("queue"))
        .forEach(node -> node.getProcess().setSlowdownFactor(8_000));

    List<? extends CompletableFuture<?>> enqueues =
        IntStream.range(0, 28)
            .mapToObj(
                index -> store.enqueueMessages(enqueue.setFirstProducerSequence(index).build()))
            .toList();
    CompletableFuture<SettleResponse> settled = store.settleMessages(settlement);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(enqueues).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(settled).isCompleted();
  }
}
