package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.QueueStatus;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactlyOnceTest extends QueueFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  @Test
  void keepsIdAndAppliesOnceAcrossBuildsAndRollback() {
    Worker<PaymentV1> oldWorker = new Worker<>(OLD_BUILD);
    MessageBatch<Payment> batch = worker.payments.createBatch(List.of(PAYMENT), Duration.ZERO);
    simulation.awaitResult(batch.sendAsync()).getOrThrow();
    List<Message<?>> deliveries = new ArrayList<>(List.of(creditAndFail(oldWorker, OPTIONS)));
    oldWorker.stop();
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    simulation.awaitResult(batch.sendAsync()).getOrThrow();
    deliveries.add(creditAndFail(worker, OPTIONS));
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    deliveries.add(creditAndFail(new Worker<>(OLD_BUILD), OPTIONS));

    Message<Payment> last =
        worker.handleNextMessage(worker.payments, OPTIONS, message -> creditAlice(worker, message));

    assertThat(batch.getMessageIds()).containsExactly(last.getId());
    assertThat(deliveries).extracting(Message::getId).containsOnly(last.getId());
    assertThat(last.getAttemptCount()).isEqualTo(4);
    assertThat(last.getValue()).isEqualTo(PAYMENT);
    assertThat(worker.getBalance("alice")).isEqualTo(100);
    assertThat(countPendingMessages("payments")).isZero();
  }

  @Test
  void keepsMessageWhileOnlyAnEvictedOldConsumerRuns() {
    Worker<PaymentV1> oldWorker = new Worker<>(OLD_BUILD);
    oldWorker.payments.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);
    oldWorker.process.pause();
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    worker.enqueuePayments(List.of(PAYMENT));
    worker.stop();

    oldWorker.process.resume();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(countRecords(StoreKind.QUEUE, FORMAT)).isEqualTo(Map.of(2, 1L));
    Supplier<List<QueueStatus>> queues =
        () -> simulation.awaitResult(cluster.getAdmin().getStatus(FORMAT)).getQueuesList();
    QueueStatus.Builder expected =
        QueueStatus.newBuilder().setFormat(FORMAT).setQueue("payments").setPendingCount(1);
    assertThat(queues.get()).containsExactly(expected.setDecodable(false).build());

    Worker<Payment> newWorker = new Worker<>(DUAL_BUILD);
    assertThat(queues.get()).containsExactly(expected.setDecodable(true).build());
    assertThat(
            newWorker
                .handleNextMessage(newWorker.payments, OPTIONS, QueueFixture::acknowledgeMessage)
                .getAttemptCount())
        .isEqualTo(1);
  }

  @Test
  void invalidatesEntryOfWriterKilledAfterCommit() {
    Supplier<Optional<Amount>> cachedBalance = killWriterBeforeInvalidation(() -> {});

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cachedBalance.get()).contains(new Amount(2));
  }

  @Test
  void replaysInvalidationWhileCoordinatorIsDown() {
    Supplier<Optional<Amount>> cachedBalance = killWriterBeforeInvalidation(this::killCoordinators);

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cachedBalance.get()).contains(new Amount(2));
  }

  @Test
  void invalidatesOnRepeatedWriteWhileCoordinatorIsDown() {
    Supplier<Optional<Amount>> cachedBalance = killWriterBeforeInvalidation(this::killCoordinators);

    simulation.awaitResult(worker.balances.putAsync("alice", new Amount(2))).getOrThrow();

    assertThat(cachedBalance.get()).contains(new Amount(2));
  }

  private void killCoordinators() {
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
  }

  /** Leaves a row with balance 2 and its cache entry with balance 1. Returns a cache reader. */
  private Supplier<Optional<Amount>> killWriterBeforeInvalidation(Runnable beforeWrite) {
    simulation.awaitResult(worker.balances.putAsync("alice", new Amount(1))).getOrThrow();
    ReadThroughCache<Amount> cache = worker.client.getReadThroughCache(AMOUNT, "");
    Supplier<Optional<Amount>> cachedBalance =
        () -> simulation.awaitResult(cache.getAsync("alice")).getOrThrow();
    Worker<Payment> writer = new Worker<>(DUAL_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cachedBalance.get()).contains(new Amount(1));
    // A hit fills the remaining replica, so that no later read repairs the entry from the table.
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cachedBalance.get()).contains(new Amount(1));
    simulation.runFor(Duration.ofSeconds(1));
    beforeWrite.run();
    writer.dropTrafficTo(StoreKind.CACHE);
    writer.balances.putAsync("alice", new Amount(2));
    waitUntil(() -> worker.getBalance("alice") == 2);
    writer.process.kill();
    assertThat(cachedBalance.get()).contains(new Amount(1));
    return cachedBalance;
  }

  @Test
  void creditsTheDebitedAmountAfterCrashAndPriceChange() {
    ConsumerOptions options = OPTIONS.withSteps("debit", "credit");
    worker.enqueuePayments(List.of(PAYMENT));
    Worker<Payment> crashing = new Worker<>(DUAL_BUILD);
    crashing.payments.consumeAsync(
        options,
        message ->
            debitAlice(crashing, message, 100).thenCompose(debit -> new CompletableFuture<>()));
    waitUntil(() -> worker.getBalance("alice") == -100);
    crashing.process.kill();

    worker.handleNextMessage(
        worker.payments,
        options,
        message ->
            debitAlice(worker, message, 150)
                .thenCompose(
                    debit ->
                        message.runStepAsync(
                            "credit",
                            "bob",
                            transaction ->
                                worker.addToBalance(transaction, "bob", debit.cents()))));

    assertThat(worker.getBalance("alice")).isEqualTo(-100);
    assertThat(worker.getBalance("bob")).isEqualTo(100);
  }

  @Test
  void enqueuesOneFollowUpForMessageRedeliveredDaysLater() {
    worker.enqueuePayments(List.of(PAYMENT));
    worker.handleNextMessage(
        worker.payments,
        OPTIONS.withRetryDelay(Duration.ofDays(5)),
        message -> sendReceipt(worker, message).thenCompose(QueueFixture::failHandler));

    shiftWallClocks(Duration.ofDays(5));
    worker.handleNextMessage(worker.payments, OPTIONS, message -> sendReceipt(worker, message));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countPendingMessages("payments")).isZero();
    assertThat(countPendingMessages("receipts")).isEqualTo(1);
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEmpty();
  }

  @Test
  void keepsOnlyTheMarkerOfDeadLetterAndAppliesItsReplayOnce() {
    ConsumerOptions options = OPTIONS.withSteps("debit").withMaxAttempts(1).withConcurrency(200);
    worker.enqueuePayments(Collections.nCopies(10_000, PAYMENT));
    worker.handleNextMessage(
        worker.payments,
        options,
        message -> debitAlice(worker, message, 100).thenCompose(QueueFixture::failHandler));
    QueueConsumer consumer =
        worker.payments.consumeAsync(
            options,
            message ->
                message.runStepAsync(
                    "debit",
                    message.getId(),
                    AMOUNT,
                    transaction -> CompletableFuture.completedFuture(new Amount(0))));
    waitUntil(() -> countPendingMessages("payments") == 0);
    simulation.awaitResult(consumer.closeAsync());

    // Each marker has a stored result, so the records are one row and the remaining markers.
    waitUntil(() -> countRecords(StoreKind.TABLE, "amount").equals(Map.of(1, 2L)));
    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().replayAllAsync()))
        .isEqualTo(1);
    worker.handleNextMessage(worker.payments, options, message -> debitAlice(worker, message, 100));

    assertThat(worker.getBalance("alice")).isEqualTo(-100);
    waitUntil(() -> countRecords(StoreKind.TABLE, "amount").equals(Map.of(1, 1L)));
  }

  @Test
  void convertsAbandonedFollowUpBeforeContractAndThenDeliversIt() {
    Worker<PaymentV1> oldWorker = new Worker<>(OLD_BUILD);
    Envelope oldEnvelope =
        DUAL_BUILD.encode(PAYMENT, oldWorker.client.getState().getFormatsOrThrow(FORMAT), null);
    oldWorker.stop();
    worker.enqueuePayments(List.of(PAYMENT));
    cluster.startChange(FORMAT, 2, Hold.BEFORE_BACKFILL);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    // An epoch above the fence stores what a handler killed just before the switch leaves.
    simulation.awaitResult(
        cluster
            .getStores()
            .getTable()
            .commit(
                CommitRequest.newBuilder()
                    .setHeader(RequestHeader.newBuilder().setEpoch(Long.MAX_VALUE))
                    .addOutboxMessages(
                        OutboxMessage.newBuilder()
                            .setFormat(FORMAT)
                            .setQueue("receipts")
                            .setEnvelope(oldEnvelope))
                    .build()));
    cluster.contractChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(1, 1L));
    assertThat(countPendingMessages("receipts")).isZero();

    promoteChange();
    cluster.runUntilPhase(FORMAT, Phase.STABLE);

    Worker<Payment> newWorker = new Worker<>(NEW_BUILD);
    assertThat(
            newWorker
                .handleNextMessage(newWorker.receipts, OPTIONS, QueueFixture::acknowledgeMessage)
                .getValue())
        .isEqualTo(PAYMENT);
    waitUntil(() -> countRecords(StoreKind.TABLE, FORMAT).isEmpty());
    assertThat(countPendingMessages("receipts")).isZero();
  }

  @Test
  void refusesStepOfDeliveryResumedAfterItsMarkerWasRemoved() {
    worker.enqueuePayments(List.of(PAYMENT));
    Message<Payment> delayed =
        worker.handleNextMessage(worker.payments, OPTIONS, QueueFixture::failHandler);
    worker.handleNextMessage(worker.payments, OPTIONS, message -> creditAlice(worker, message));
    simulation.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> simulation.awaitResult(creditAlice(worker, delayed)))
        .hasRootCauseInstanceOf(MessageSettledException.class);
    assertThat(worker.getBalance("alice")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void appliesEachMessageAndFollowUpOnceUnderRandomFaults(long seed) {
    Random random = new Random(seed);
    simulation.getNetwork().setFaultRates(0.01, 0.05, 0.05);
    for (int round = 0; round < 8; round++) {
      Worker<Payment> crashing = startPaymentWorker();
      crashing.enqueuePayments(Collections.nCopies(25, PAYMENT));
      simulation.runFor(Duration.ofMillis(random.nextInt(50)));
      SimulatedNode node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      node.restart();
      shiftWallClocks(Duration.ofDays(random.nextInt(-30, 30)));
      simulation.runFor(Duration.ofMillis(random.nextInt(300)));
      crashing.process.kill();
      waitUntil(node::isReady);
    }
    simulation.getNetwork().setFaultRates(0, 0, 0);
    startPaymentWorker();

    waitUntil(
        () ->
            countPendingMessages("payments") == 0
                && countRecords(StoreKind.TABLE, FORMAT).isEmpty());

    assertThat(worker.getBalance("alice")).isEqualTo(200);
    assertThat(countPendingMessages("receipts")).isEqualTo(200);
  }

  private Worker<Payment> startPaymentWorker() {
    Worker<Payment> started = new Worker<>(DUAL_BUILD);
    started.payments.consumeAsync(
        OPTIONS.withMaxAttempts(100),
        message ->
            message.runOnceAsync(
                "alice",
                transaction -> {
                  transaction.enqueue(started.receipts, message.getValue());
                  return started.addToBalance(transaction, "alice", 1);
                }));
    return started;
  }

  private void promoteChange() {
    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
  }

  private static <T> Message<T> creditAndFail(Worker<T> worker, ConsumerOptions options) {
    return worker.handleNextMessage(
        worker.payments,
        options,
        message -> creditAlice(worker, message).thenCompose(QueueFixture::failHandler));
  }

  private static CompletableFuture<Void> creditAlice(Worker<?> worker, Message<?> message) {
    return message.runOnceAsync(
        "alice", transaction -> worker.addToBalance(transaction, "alice", 100));
  }

  private static CompletableFuture<Amount> debitAlice(
      Worker<?> worker, Message<?> message, long price) {
    return message.runStepAsync(
        "debit",
        "alice",
        AMOUNT,
        transaction ->
            worker
                .addToBalance(transaction, "alice", -price)
                .thenApply(unused -> new Amount(price)));
  }

  private static CompletableFuture<Void> sendReceipt(
      Worker<Payment> worker, Message<Payment> message) {
    return message.runOnceAsync(
        "alice",
        transaction -> {
          transaction.enqueue(worker.receipts, message.getValue());
          return CompletableFuture.allOf();
        });
  }
}
