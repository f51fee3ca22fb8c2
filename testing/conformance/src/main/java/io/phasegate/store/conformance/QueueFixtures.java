package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;

import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.Settlement.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Builds the requests of queue tests. */
public final class QueueFixtures {
  public static final QueuePartition PARTITION =
      QueuePartition.newBuilder().setFormat(FORMAT).setQueue("jobs").build();

  /** Longer than any test, so a lease expires only where a test sets another timeout. */
  public static final Duration VISIBILITY_TIMEOUT = Duration.ofHours(1);

  private QueueFixtures() {}

  /** Returns an enqueue of version 1 messages at epoch 1. */
  public static EnqueueRequest.Builder createEnqueue(
      ProducerId producer, long firstSequence, String... payloads) {
    return EnqueueRequest.newBuilder()
        .setHeader(createHeader(1))
        .setPartition(PARTITION)
        .setProducer(producer)
        .setFirstProducerSequence(firstSequence)
        .addAllEnvelopes(Stream.of(payloads).map(payload -> createEnvelope(1, payload)).toList());
  }

  /** Returns a receive by a consumer that decodes versions 1 and 2. */
  public static ReceiveRequest.Builder createReceive(long epoch) {
    return ReceiveRequest.newBuilder()
        .setHeader(createHeader(epoch))
        .setPartition(PARTITION)
        .addAllReadableVersions(List.of(1, 2))
        .setMaxCount(QueueRules.MAX_PAGE_COUNT)
        .setVisibilityTimeoutMillis(VISIBILITY_TIMEOUT.toMillis())
        .setConsumer(ConsumerProfile.newBuilder().addSteps("main"))
        .setMaxAttempts(5);
  }

  public static SettleRequest createSettlement(
      long epoch, Action action, List<ReceivedMessage> messages) {
    SettleRequest.Builder request =
        SettleRequest.newBuilder().setHeader(createHeader(epoch)).setPartition(PARTITION);
    for (ReceivedMessage received : messages) {
      request.addSettlements(
          Settlement.newBuilder()
              .setSequence(received.getMessage().getSequence())
              .setLease(received.getLease())
              .setDeliveryCount(received.getMessage().getDeliveryCount())
              .setAction(action)
              .setReason("handler failed"));
    }
    return request.build();
  }

  public static AwaitMessagesRequest createAwait(int timeoutMillis) {
    return AwaitMessagesRequest.newBuilder()
        .setPartition(PARTITION)
        .setTimeoutMillis(timeoutMillis)
        .build();
  }

  public static List<String> getPayloads(List<ReceivedMessage> messages) {
    return messages.stream()
        .map(received -> received.getEnvelope().getPayload().toStringUtf8())
        .toList();
  }
}
