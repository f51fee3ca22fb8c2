package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.QueueFixtures.PARTITION;
import static io.phasegate.store.conformance.QueueFixtures.VISIBILITY_TIMEOUT;
import static io.phasegate.store.conformance.QueueFixtures.createAwait;
import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static io.phasegate.store.conformance.QueueFixtures.createReceive;
import static io.phasegate.store.conformance.QueueFixtures.createSettlement;
import static io.phasegate.store.conformance.QueueFixtures.getPayloads;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.DeadLetterEntry;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.Settlement.Action;
import io.phasegate.protocol.WaitingMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The contract of {@link QueueStore}. */
public abstract class QueueConformance extends FencedStoreConformance {
  private static final Duration SHORT_WAIT = Duration.ofMillis(50);

  @Override
  protected abstract QueueStore getStore();

  /** Lets {@code duration} pass on the store's clock. */
  protected abstract void advanceTime(Duration duration);

  @Override
  protected CompletableFuture<?> writeRecord(long epoch, String key, Envelope envelope) {
    return getStore()
        .enqueueMessages(
            createEnqueue(openProducer(), 0)
                .setHeader(createHeader(epoch))
                .addEnvelopes(envelope)
                .build());
  }

  @Test
  void deliversInOrderAndRemovesAcknowledgedMessages() {
    enqueuePayloads("1", "2", "3");
    enqueuePayloads("4");

    List<ReceivedMessage> first = receiveMessages(createReceive(1).setMaxCount(2));
    List<ReceivedMessage> second = receiveMessages(createReceive(1));

    assertThat(getPayloads(first)).containsExactly("1", "2");
    assertThat(getPayloads(second)).containsExactly("3", "4");
    assertThat(second.get(0).getMessage().getProducerSequence()).isEqualTo(2);
    assertThat(receiveMessages(createReceive(1))).isEmpty();
    settleMessages(Action.ACKNOWLEDGE, first);
    assertThat(getStatus().getPendingCount()).isEqualTo(2);
    settleMessages(Action.ACKNOWLEDGE, second);
    settleMessages(Action.ACKNOWLEDGE, second);
    assertThat(getStatus().getPendingCount()).isZero();
    assertThat(countRecords()).isEmpty();
  }

  @Test
  void redeliversExactlyTheUnsettledMessagesOfLargeBatch() {
    enqueuePayloads(
        IntStream.range(0, 500).mapToObj(index -> index + "-".repeat(100)).toArray(String[]::new));
    List<ReceivedMessage> received =
        new ArrayList<>(receiveMessages(createReceive(1).setVisibilityTimeoutMillis(2_000)));
    assertThat(received).hasSize(500);
    Collections.shuffle(received, new Random(1));

    settleMessages(Action.ACKNOWLEDGE, received.subList(0, 1));
    settleMessages(Action.ACKNOWLEDGE, received.subList(0, 300));
    settleMessages(Action.ACKNOWLEDGE, received.subList(300, 305));
    settleMessages(Action.ACKNOWLEDGE, received.subList(100, 400));
    advanceTime(Duration.ofMillis(2_500));

    List<ReceivedMessage> redelivered = receiveMessages(createReceive(1));
    assertThat(getPayloads(redelivered))
        .containsExactlyInAnyOrderElementsOf(getPayloads(received.subList(400, 500)));
    assertThat(redelivered).allMatch(message -> message.getMessage().getAttemptCount() == 2);
    assertThat(getStatus().getPendingCount()).isEqualTo(100);
    assertThat(countRecords()).isEqualTo(Map.of(1, 100L));
  }

  @Test
  void retriesSingleMessagesOfLargeBatchWithTheirIdentity() {
    enqueuePayloads(IntStream.range(0, 300).mapToObj(Integer::toString).toArray(String[]::new));
    List<ReceivedMessage> received = receiveMessages(createReceive(1));

    for (int index : List.of(126, 127, 0, 299, 200, 201)) {
      settleMessages(Action.RETRY, List.of(received.get(index)));
      List<ReceivedMessage> retried = receiveMessages(createReceive(1));

      assertThat(getPayloads(retried)).containsExactly(Integer.toString(index));
      assertThat(retried.get(0).getMessage().getProducerSequence()).isEqualTo(index);
    }
  }

  @Test
  void separatesQueuesOfOneFormat() {
    enqueuePayloads("1");

    assertThat(
            receiveMessages(createReceive(1).setPartition(PARTITION.toBuilder().setQueue("other"))))
        .isEmpty();
    assertThat(receiveMessages(createReceive(1))).hasSize(1);
  }

  @Test
  void ignoresRepeatedMessageIdsEvenAfterAcknowledgement() {
    raiseFence(1, 1, 1);
    for (ProducerId producer :
        List.of(openProducer(), ProducerId.newBuilder().setOutboxId(0).build())) {
      sendEnqueue(createEnqueue(producer, 2, "2", "3"));
      settleMessages(Action.ACKNOWLEDGE, receiveMessages(createReceive(1)));

      sendEnqueue(createEnqueue(producer, 1, "1", "2", "3", "4"));
      sendEnqueue(createEnqueue(producer, 4, "4"));

      assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("1", "4");
    }
  }

  @Test
  void refusesProducerWithoutHistory() {
    raiseFence(1, 1, 1);
    ProducerId unknown =
        ProducerId.newBuilder().setAssignedId(openProducer().getAssignedId() + 1).build();

    assertFailure(
        getStore().enqueueMessages(createEnqueue(unknown, 0, "1").build()),
        ErrorCode.HISTORY_EXPIRED);
  }

  @Test
  void keepsIdsOfRefusedBatchUsable() {
    raiseFence(1, 1, 1, 2);
    EnqueueRequest.Builder valid = createEnqueue(openProducer(), 0, "1");

    assertFailure(
        getStore().enqueueMessages(valid.clone().addEnvelopes(createEnvelope(2, "2")).build()),
        ErrorCode.WRONG_VERSION);
    assertFailure(
        getStore().enqueueMessages(valid.clone().setDelayMillis(-1).build()),
        ErrorCode.INVALID_ARGUMENT);
    assertThat(countRecords()).isEmpty();
    sendEnqueue(valid);

    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("1");
  }

  @Test
  void deliversDelayedMessageOnlyAfterItsDelay() {
    raiseFence(1, 1, 1);
    sendEnqueue(
        createEnqueue(openProducer(), 0, "1").setDelayMillis(VISIBILITY_TIMEOUT.toMillis()));
    assertThat(awaitResult(getStore().awaitMessages(createAwait(0))).getReady()).isFalse();
    sendEnqueue(createEnqueue(openProducer(), 0, "2").setDelayMillis(1));

    advanceTime(SHORT_WAIT);

    assertThat(awaitResult(getStore().awaitMessages(createAwait(0))).getReady()).isTrue();
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("2");
  }

  @Test
  void ignoresSettlementsOfEarlierDelivery() {
    enqueuePayloads("1");
    List<ReceivedMessage> expired = receiveMessages(createReceive(1).setVisibilityTimeoutMillis(1));
    advanceTime(SHORT_WAIT);
    List<ReceivedMessage> current = receiveMessages(createReceive(1));
    assertThat(current.get(0).getMessage().getAttemptCount()).isEqualTo(2);

    settleMessages(Action.RETRY, expired);
    settleMessages(Action.DEAD_LETTER, expired);
    assertThat(receiveMessages(createReceive(1))).isEmpty();
    assertThat(listDeadLetters(0)).isEmpty();

    settleMessages(Action.ACKNOWLEDGE, expired);
    assertThat(sendSettlement(Action.EXTEND, expired, settlement -> {}).getLostSequencesList())
        .containsExactly(expired.get(0).getMessage().getSequence());
    assertThat(getStatus().getPendingCount()).isEqualTo(1);
    settleMessages(Action.ACKNOWLEDGE, current);
    assertThat(countRecords()).isEmpty();
  }

  @Test
  void countsRetryButNotReleaseAsAttempt() {
    enqueuePayloads("1");
    settleMessages(Action.RELEASE, receiveMessages(createReceive(1).setMaxAttempts(1)));
    List<ReceivedMessage> second = receiveMessages(createReceive(1).setMaxAttempts(1));
    settleMessages(Action.RETRY, second);

    assertThat(receiveMessages(createReceive(1).setMaxAttempts(1))).isEmpty();
    assertThat(listDeadLetters(0))
        .extracting(DeadLetterEntry::getMessage)
        .containsExactly(
            second.get(0).getMessage().toBuilder().clearUnsettledDeliveryCount().build());

    settleMessages(Action.ACKNOWLEDGE, second);
    assertThat(listDeadLetters(0)).isEmpty();
    assertThat(getStatus().getDeadLetterCount()).isZero();
  }

  @Test
  void countsDeferredAttemptOnlyFromItsStart() {
    enqueuePayloads("1");
    ReceiveRequest.Builder request = createReceive(1).setMaxAttempts(1).setDefersAttempts(true);
    receiveMessages(request.clone().setVisibilityTimeoutMillis(1));
    advanceTime(SHORT_WAIT);
    sendSettlement(
        Action.RELEASE, receiveMessages(request), settlement -> settlement.setAttemptCount(1));
    List<ReceivedMessage> started = receiveMessages(request);
    assertThat(started)
        .extracting(received -> received.getMessage().getAttemptCount())
        .containsExactly(1);

    sendSettlement(
        Action.EXTEND, started, settlement -> settlement.setAttemptCount(1).setDelayMillis(1));
    advanceTime(SHORT_WAIT);

    assertThat(receiveMessages(request)).isEmpty();
    assertThat(listDeadLetters(0)).hasSize(1);
  }

  @Test
  void replaysDeadLetterOnceWithItsIdentity() {
    enqueuePayloads("1", "2");
    List<ReceivedMessage> received = receiveMessages(createReceive(1));
    QueuedMessage original =
        received.get(1).getMessage().toBuilder().clearUnsettledDeliveryCount().build();
    settleMessages(Action.DEAD_LETTER, received);
    assertThat(listDeadLetters(received.get(0).getMessage().getSequence()))
        .containsExactly(
            DeadLetterEntry.newBuilder().setMessage(original).setReason("handler failed").build());

    replayDeadLetter(original);
    replayDeadLetter(original);

    assertThat(receiveMessages(createReceive(1)))
        .extracting(ReceivedMessage::getMessage)
        .containsExactly(
            original.toBuilder().setDeliveryCount(2).setUnsettledDeliveryCount(1).build());
    assertThat(getStatus().getDeadLetterCount()).isEqualTo(1);
  }

  @Test
  void keepsUnreadableMessageWithoutUsingAttemptOrBlockingOthers() {
    raiseFence(1, 1, 1, 2);
    awaitResult(writeRecord(2, "", createEnvelope(2, "1")));
    enqueuePayloads("2");
    ReceiveRequest.Builder oldConsumer =
        createReceive(1)
            .clearReadableVersions()
            .addReadableVersions(1)
            .setMaxCount(1)
            .setMaxAttempts(1);

    List<ReceivedMessage> readable = receiveMessages(oldConsumer);
    assertThat(getPayloads(readable)).containsExactly("2");
    settleMessages(Action.ACKNOWLEDGE, readable);
    assertThat(receiveMessages(oldConsumer)).isEmpty();

    assertThat(countRecords()).containsOnlyKeys(2);
    assertThat(receiveMessages(createReceive(1)))
        .extracting(received -> received.getMessage().getAttemptCount())
        .containsExactly(1);
  }

  @Test
  void refusesReceiveAndSettlementBelowFence() {
    enqueuePayloads("1", "2");
    List<ReceivedMessage> received = receiveMessages(createReceive(1).setMaxCount(1));
    raiseFence(2, 1, 1, 2);

    assertFailure(getStore().receiveMessages(createReceive(1).build()), ErrorCode.STALE_EPOCH);
    assertFailure(
        getStore().settleMessages(createSettlement(1, Action.ACKNOWLEDGE, received)),
        ErrorCode.STALE_EPOCH);
    assertThat(getStatus().getPendingCount()).isEqualTo(2);
  }

  @Test
  void convertsMessagesInEveryStateAndKeepsOrderAndAttempts() {
    enqueuePayloads("1", "2", "3", "4");
    sendEnqueue(
        createEnqueue(openProducer(), 0, "5").setDelayMillis(VISIBILITY_TIMEOUT.toMillis()));
    List<ReceivedMessage> inFlight = receiveMessages(createReceive(1).setMaxCount(1));
    List<ReceivedMessage> deadLetters = receiveMessages(createReceive(1).setMaxCount(1));
    settleMessages(Action.DEAD_LETTER, deadLetters);

    raiseFence(3, 2, 1, 2);
    assertThat(sendConversions(prepareConversions(3, 2))).isEqualTo(5);
    raiseFence(4, 2, 2);
    awaitResult(getStore().settleMessages(createSettlement(4, Action.RETRY, inFlight)));
    replayDeadLetter(deadLetters.get(0).getMessage());

    List<ReceivedMessage> received =
        receiveMessages(createReceive(4).clearReadableVersions().addReadableVersions(2));
    assertThat(getPayloads(received)).containsExactly("3", "4", "1", "2");
    assertThat(received)
        .extracting(message -> message.getMessage().getAttemptCount())
        .containsExactly(1, 1, 2, 1);
    assertThat(countRecords()).containsOnlyKeys(2);
  }

  @Test
  void listsSettledMessagesBehindDeadLetterAndNoOthers() {
    enqueuePayloads("1", "2", "3", "4", "5");
    List<ReceivedMessage> received = receiveMessages(createReceive(1).setMaxCount(4));
    settleMessages(Action.DEAD_LETTER, received.subList(0, 1));
    settleMessages(Action.ACKNOWLEDGE, List.of(received.get(1), received.get(3)));

    assertThat(listSettledSequences())
        .containsExactly(
            received.get(1).getMessage().getSequence(), received.get(3).getMessage().getSequence());
  }

  @Test
  void listsSettledMessagesBehindSeveralPagesOfUnsettledOnes() {
    enqueuePayloads(Collections.nCopies(QueueRules.MAX_ENQUEUE_COUNT, "0").toArray(String[]::new));
    List<Long> expected = new ArrayList<>();
    for (List<ReceivedMessage> page = receiveMessages(createReceive(1));
        !page.isEmpty();
        page = receiveMessages(createReceive(1))) {
      List<ReceivedMessage> acknowledged =
          page.stream().filter(received -> received.getMessage().getSequence() % 2 == 0).toList();
      settleMessages(Action.ACKNOWLEDGE, acknowledged);
      acknowledged.forEach(received -> expected.add(received.getMessage().getSequence()));
    }

    assertThat(listSettledSequences())
        .hasSizeGreaterThan(QueueRules.SETTLED_RANGE_PAGE_COUNT)
        .isEqualTo(expected);
  }

  @Test
  void keepsExtendedLeaseAndAcceptsItsSettlement() {
    enqueuePayloads("1", "2", "3");
    List<ReceivedMessage> received =
        receiveMessages(createReceive(1).setVisibilityTimeoutMillis(1));
    for (int count = 0; count < 2; count++) {
      assertThat(
              sendSettlement(
                      Action.EXTEND,
                      received.subList(0, 2),
                      settlement -> settlement.setDelayMillis(VISIBILITY_TIMEOUT.toMillis()))
                  .getLostSequencesList())
          .isEmpty();
      advanceTime(SHORT_WAIT);
    }
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("3");

    settleMessages(Action.ACKNOWLEDGE, received.subList(0, 1));
    settleMessages(Action.RETRY, received.subList(1, 2));
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("2");
    assertThat(getStatus().getPendingCount()).isEqualTo(2);
  }

  @Test
  void recordsStepShardsOnlyWhileEveryDeliveryReportsThem() {
    enqueuePayloads("1");
    sendSettlement(
        Action.RETRY,
        receiveMessages(createReceive(1)),
        settlement -> settlement.addStepShards(7).setStepShardsComplete(true));
    sendSettlement(
        Action.EXTEND,
        receiveMessages(createReceive(1).setRecordsStepShards(true)),
        settlement -> settlement.addStepShards(4));
    settleMessages(Action.RETRY, receiveMessages(createReceive(1)));

    QueuedMessage fourth =
        receiveMessages(createReceive(1).setRecordsStepShards(true)).get(0).getMessage();
    assertThat(fourth.getStepShardsList()).containsExactly(4, 7);
    assertThat(fourth.getRecordedDeliveryCount()).isEqualTo(2);
  }

  @Test
  void deliversWaitingMessageOnlyToConsumerThatMeetsItsRequirement() {
    enqueuePayloads("1", "2", "3");
    List<ReceivedMessage> received = receiveMessages(createReceive(1));
    ConsumerRequirement welcome = ConsumerRequirement.newBuilder().addSteps("welcome").build();
    ConsumerRequirement audit = ConsumerRequirement.newBuilder().addSteps("audit").build();
    sendSettlement(
        Action.RELEASE, received.subList(0, 2), settlement -> settlement.setRequirement(welcome));
    sendSettlement(
        Action.RELEASE, received.subList(2, 3), settlement -> settlement.setRequirement(audit));
    enqueuePayloads("4");

    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("4");
    assertThat(awaitResult(getStore().awaitMessages(createAwait(0))).getReady()).isFalse();
    assertThat(getStatus().getWaitingList())
        .containsExactlyInAnyOrder(
            WaitingMessages.newBuilder().setRequirement(welcome).setMessageCount(2).build(),
            WaitingMessages.newBuilder().setRequirement(audit).setMessageCount(1).build());
    List<ReceivedMessage> redelivered = new ArrayList<>();
    for (String step : List.of("audit", "welcome")) {
      ConsumerProfile consumer = ConsumerProfile.newBuilder().addSteps(step).build();
      assertThat(
              awaitResult(
                      getStore()
                          .awaitMessages(createAwait(0).toBuilder().setConsumer(consumer).build()))
                  .getReady())
          .isTrue();
      redelivered.addAll(receiveMessages(createReceive(1).setConsumer(consumer)));
    }
    assertThat(getPayloads(redelivered)).containsExactly("3", "1", "2");
    assertThat(redelivered).allMatch(message -> message.getMessage().getAttemptCount() == 1);
    assertThat(getStatus().getWaitingList()).isEmpty();
  }

  @Test
  void deliversOneSuspectMessageAtATime() {
    enqueuePayloads("1", "2", "3");
    for (int count = 0; count < 2; count++) {
      assertThat(receiveMessages(createReceive(1).setVisibilityTimeoutMillis(1))).hasSize(3);
      advanceTime(SHORT_WAIT);
    }
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("1");
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("2");
  }

  private SettleResponse sendSettlement(
      Action action, List<ReceivedMessage> messages, Consumer<Settlement.Builder> customizer) {
    SettleRequest.Builder request = createSettlement(1, action, messages).toBuilder();
    request.getSettlementsBuilderList().forEach(customizer);
    return awaitResult(getStore().settleMessages(request.build()));
  }

  protected final ProducerId openProducer() {
    return awaitResult(getStore().openProducer(OpenProducerRequest.getDefaultInstance()));
  }

  protected final void sendEnqueue(EnqueueRequest.Builder request) {
    awaitResult(getStore().enqueueMessages(request.build()));
  }

  /** Enqueues version 1 messages, after raising the fence to epoch 1 if it is lower. */
  protected final void enqueuePayloads(String... payloads) {
    raiseFence(1, 1, 1);
    sendEnqueue(createEnqueue(openProducer(), 0, payloads));
  }

  protected final List<ReceivedMessage> receiveMessages(ReceiveRequest.Builder request) {
    return awaitResult(getStore().receiveMessages(request.build())).getMessagesList();
  }

  @Test
  void exemptMessageWaitsForItsVersionAndIsCountedAfterSwitch() {
    Envelope refund = createEnvelope(2, "refund").toBuilder().setMinVersion(2).build();
    raiseFence(2, 1, 1);
    assertFailure(writeRecord(1, "", refund), ErrorCode.STALE_EPOCH);
    assertFailure(
        writeRecord(2, "", refund.toBuilder().setVersion(3).setMinVersion(3).build()),
        ErrorCode.WRONG_VERSION);
    awaitResult(writeRecord(2, "", refund));
    awaitResult(writeRecord(2, "", createEnvelope(1, "email")));

    assertThat(
            getPayloads(
                receiveMessages(createReceive(2).clearReadableVersions().addReadableVersions(1))))
        .containsExactly("email");
    assertThat(getStatus().getWaitingList())
        .containsExactly(
            WaitingMessages.newBuilder()
                .setRequirement(QueueRules.createVersionRequirement(2))
                .setMessageCount(1)
                .build());
    assertThat(isReadyForVersion(1)).isFalse();
    assertThat(isReadyForVersion(2)).isTrue();
    assertThat(countRecords()).isEqualTo(Map.of(1, 1L));
    assertThat(countResiduals()).isEmpty();
    assertThat(countVersions(0).getExemptCountsMap()).isEqualTo(Map.of(2, 1L));
    assertThat(prepareConversions(2, 1)).isEmpty();

    raiseFence(3, 2, 1, 2);
    assertThat(countRecords()).isEqualTo(Map.of(1, 1L, 2, 1L));
    assertThat(receiveMessages(createReceive(3)))
        .singleElement()
        .satisfies(
            received -> {
              assertThat(received.getEnvelope()).isEqualTo(refund);
              assertThat(received.getMessage().getAttemptCount()).isEqualTo(1);
            });
  }

  @Test
  void rollbackConvertsMessageToExemptVersion() {
    raiseFence(2, 3, 1, 2, 3);
    awaitResult(
        writeRecord(2, "", createEnvelope(3, "refund").toBuilder().setMinVersion(2).build()));
    raiseFence(3, 1, 1, 2, 3);

    scanShards(
        StoreFixtures.createScan(3, 0, 1),
        (scan, page) ->
            sendConversions(
                List.of(
                    StoreFixtures.createConversion(
                        scan, page, envelope -> envelope.toBuilder().setVersion(2).build()))));

    assertThat(countRecords()).isEmpty();
    assertThat(countVersions(0).getExemptCountsMap()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void removedQueueKeepsItsSequence() {
    enqueuePayloads("1");
    assertFailure(getStore().removeQueue(PARTITION), ErrorCode.FAILED_PRECONDITION);
    settleMessages(Action.ACKNOWLEDGE, receiveMessages(createReceive(1)));
    assertThat(getStatus().getRemoved()).isFalse();

    awaitResult(getStore().removeQueue(PARTITION));
    assertThat(getStatus().getRemoved()).isTrue();

    enqueuePayloads("2");
    assertThat(getStatus().getRemoved()).isFalse();
    assertThat(receiveMessages(createReceive(1)).get(0).getMessage().getSequence()).isEqualTo(2);
  }

  private boolean isReadyForVersion(int version) {
    return awaitResult(
            getStore()
                .awaitMessages(
                    createAwait(0).toBuilder()
                        .setConsumer(ConsumerProfile.newBuilder().addVersions(version))
                        .build()))
        .getReady();
  }

  protected final void settleMessages(Action action, List<ReceivedMessage> messages) {
    awaitResult(getStore().settleMessages(createSettlement(1, action, messages)));
  }

  protected final List<Long> listSettledSequences() {
    List<Long> sequences = new ArrayList<>();
    ListSettledRangesResponse page =
        ListSettledRangesResponse.newBuilder().setNextSequence(1).build();
    while (page.hasNextSequence()) {
      page =
          awaitResult(
              getStore()
                  .listSettledRanges(
                      ListSettledRangesRequest.newBuilder()
                          .setPartition(PARTITION)
                          .setStartSequence(page.getNextSequence())
                          .build()));
      page.getRangesList()
          .forEach(
              range -> LongStream.range(range.getStart(), range.getEnd()).forEach(sequences::add));
    }
    return sequences;
  }

  protected final PartitionStatus getStatus() {
    return awaitResult(getStore().describeQueues(DescribeQueuesRequest.getDefaultInstance()))
        .getPartitions(0);
  }

  private List<DeadLetterEntry> listDeadLetters(long afterSequence) {
    return awaitResult(
            getStore()
                .listDeadLetters(
                    ListDeadLettersRequest.newBuilder()
                        .setPartition(PARTITION)
                        .setAfterSequence(afterSequence)
                        .setMaxCount(10)
                        .build()))
        .getEntriesList();
  }

  private void replayDeadLetter(QueuedMessage message) {
    awaitResult(
        getStore()
            .replayDeadLetters(
                ReplayDeadLettersRequest.newBuilder()
                    .setPartition(PARTITION)
                    .addSequences(message.getSequence())
                    .build()));
  }
}
