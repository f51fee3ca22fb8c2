package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.DeadLetters;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueueConsumerTest extends QueueFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  @Test
  void limitsConcurrencyAndSettlesRunningHandlersBeforeClosing() {
    worker.enqueuePayments(Collections.nCopies(20, PAYMENT));
    CompletableFuture<Void> handlersReleased = new CompletableFuture<>();
    QueueConsumer consumer =
        worker.payments.consumeAsync(OPTIONS.withConcurrency(5), message -> handlersReleased);
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<Void> closed = consumer.closeAsync();
    assertThat(closed).isNotDone();
    handlersReleased.complete(null);
    simulation.awaitResult(closed);

    assertThat(countPendingMessages("payments")).isEqualTo(15);
  }

  @Test
  void settlesLargeReceiveWhileMostOfItsHandlersRun() {
    worker.enqueuePayments(Collections.nCopies(100, PAYMENT));
    AtomicInteger deliveryCount = new AtomicInteger();

    worker.payments.consumeAsync(
        OPTIONS.withConcurrency(200),
        message ->
            deliveryCount.incrementAndGet() <= 30
                ? acknowledgeMessage(message)
                : new CompletableFuture<>());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(deliveryCount).hasValue(100);
    assertThat(countPendingMessages("payments")).isEqualTo(70);
  }

  @Test
  void enqueueDoesNotInheritTimeoutOfEarlierEnqueue() {
    simulation
        .getNetwork()
        .partitionHosts(
            List.of(worker.process.getHost()), List.of("queue-1", "queue-2", "queue-3"));
    CompletableFuture<WriteResult> earlier = worker.payments.enqueueAsync(PAYMENT);
    simulation.runFor(Duration.ofSeconds(10));
    CompletableFuture<WriteResult> later = worker.payments.enqueueAsync(PAYMENT);
    assertThat(simulation.awaitResult(earlier)).isNotInstanceOf(WriteResult.Acknowledged.class);

    simulation.getNetwork().healPartitions();

    assertThat(simulation.awaitResult(later)).isInstanceOf(WriteResult.Acknowledged.class);
  }

  @Test
  void reportsStepLatencyToCoordinator() {
    List<LatencyReport> reports = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof Heartbeat heartbeat) {
                reports.addAll(heartbeat.getLatenciesList());
              }
            });
    worker.enqueuePayments(List.of(PAYMENT));

    worker.handleNextMessage(
        worker.payments,
        OPTIONS,
        message ->
            message.runOnceAsync(
                "alice", transaction -> worker.addToBalance(transaction, "alice", 1)));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(reports).extracting(LatencyReport::getOperation).contains("handler-step");
  }

  @Test
  void reportsNoErrorAfterClosing() {
    List<Throwable> errors = new ArrayList<>();
    QueueConsumer consumer =
        worker.payments.consume(OPTIONS.withErrorListener(errors::add), message -> {});
    simulation.runFor(Duration.ofMillis(100));
    simulation.awaitResult(consumer.closeAsync());

    cluster.getNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(errors).isEmpty();
  }

  @Test
  void servesEveryPartitionWhileAnotherHasBacklog() {
    worker.enqueuePayments(Collections.nCopies(1_000, PAYMENT));
    worker.enqueuePayments(List.of(new Payment("bob", 1, "")));
    List<String> accounts = new ArrayList<>();

    worker.payments.consume(
        OPTIONS.withConcurrency(1), message -> accounts.add(message.getValue().account()));
    simulation.runUntil(() -> accounts.size() == 10, Duration.ofSeconds(10));

    assertThat(accounts).contains("bob");
  }

  @Test
  void resolvesUnknownOutcomeWithoutDuplicate() {
    worker.enqueuePayments(List.of(PAYMENT));
    MessageBatch<Payment> batch = worker.payments.createBatch(List.of(PAYMENT), Duration.ZERO);
    for (NodeConfig node : cluster.getConfig().getStore(StoreKind.QUEUE).nodes()) {
      simulation.getNetwork().dropTraffic(node.address().host(), worker.process.getHost());
    }
    assertThat(simulation.awaitResult(batch.sendAsync())).isInstanceOf(WriteResult.Unknown.class);
    simulation.getNetwork().healPartitions();

    assertThat(simulation.awaitResult(batch.sendAsync()))
        .isInstanceOf(WriteResult.Acknowledged.class);
    assertThat(countPendingMessages("payments")).isEqualTo(2);
  }

  @Test
  void listsAndReplaysDeadLettersAcrossPagesAndShards() {
    worker.enqueuePayments(Collections.nCopies(1_100, PAYMENT));
    worker.enqueuePayments(Collections.nCopies(100, PAYMENT));
    QueueConsumer consumer =
        worker.payments.consumeAsync(
            OPTIONS.withMaxAttempts(1).withConcurrency(500), QueueFixture::failHandler);
    waitUntil(() -> countPendingMessages("payments") == 0);
    simulation.awaitResult(consumer.closeAsync());
    DeadLetters deadLetters = worker.payments.getDeadLetters();

    assertThat(simulation.awaitResult(deadLetters.listAsync(1_150)))
        .hasSize(1_150)
        .doesNotHaveDuplicates();
    assertThat(simulation.awaitResult(deadLetters.replayAllAsync())).isEqualTo(1_200);
    assertThat(countPendingMessages("payments")).isEqualTo(1_200);
  }

  @Test
  void refusesDeadLetterCallAfterClose() {
    DeadLetters deadLetters = worker.payments.getDeadLetters();
    simulation.awaitResult(worker.client.closeAsync());

    assertThatThrownBy(() -> simulation.awaitResult(deadLetters.listAsync(1)))
        .hasMessageContaining("the session is closed");
  }

  @Test
  void refusesInvalidArgumentsByName() {
    assertThat(
            simulation.awaitResult(worker.payments.enqueueAsync(PAYMENT, Duration.ofDays(4_000))))
        .isInstanceOfSatisfying(
            WriteResult.Refused.class,
            refused -> assertThat(refused.message()).contains("delayMillis=345600000000"));
    assertThatThrownBy(() -> worker.client.getQueue(DUAL_BUILD, "a/b"))
        .hasMessageContaining("queue=\"a/b\"");
    assertThatThrownBy(() -> OPTIONS.withConcurrency(0)).hasMessageContaining("concurrency=0");
  }

  @Test
  void deliversOverdueMessageAtOnce() {
    simulation
        .awaitResult(worker.payments.enqueueAsync(PAYMENT, Duration.ofMillis(-5)))
        .getOrThrow();
    assertThat(
            worker
                .handleNextMessage(worker.payments, OPTIONS, QueueFixture::acknowledgeMessage)
                .getValue())
        .isEqualTo(PAYMENT);
  }

  @Test
  void deliversSlowJobOnceAndKeepsHandlingOthers() {
    worker.enqueuePayments(List.of(PAYMENT));
    CompletableFuture<Void> slowJob = new CompletableFuture<>();
    List<String> accounts = new ArrayList<>();
    worker.payments.consumeAsync(
        OPTIONS.withConcurrency(2).withMaxAttempts(2),
        message -> {
          accounts.add(message.getValue().account());
          return message.getValue().equals(PAYMENT) ? slowJob : acknowledgeMessage(message);
        });
    simulation.runFor(OPTIONS.visibilityTimeout().multipliedBy(10));
    worker.enqueuePayments(List.of(new Payment("bob", 1, "")));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(accounts).containsExactly("alice", "bob");
    assertThat(countPendingMessages("payments")).isEqualTo(1);
    slowJob.complete(null);
    waitUntil(() -> countRecords(StoreKind.QUEUE, FORMAT).isEmpty());
    assertThat(accounts).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10})
  void deadLettersOnlyTheMessageThatTerminatesItsConsumers(int maxAttempts) {
    Payment poison = new Payment("poison", 0, "");
    worker.enqueuePayments(List.of(PAYMENT, PAYMENT, poison, PAYMENT, PAYMENT, PAYMENT));
    AtomicInteger handledCount = new AtomicInteger();
    for (int startCount = 0; startCount <= maxAttempts; startCount++) {
      Worker<Payment> started = new Worker<>(DUAL_BUILD);
      started.payments.consumeAsync(
          OPTIONS.withMaxAttempts(maxAttempts),
          message -> {
            if (message.getValue().equals(poison)) {
              started.process.schedule(Duration.ofMillis(200), started.process::kill);
            }
            return Futures.createDelay(started.process, Duration.ofMillis(600))
                .thenRun(handledCount::incrementAndGet);
          });
      simulation.runFor(Duration.ofSeconds(12));
    }

    assertThat(handledCount).hasValue(5);
    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().listAsync(10))).hasSize(1);
  }

  /** The remaining node refuses each call with NOT_LEADER. */
  @Test
  void lostQuorumOfTableUsesOneAttempt() {
    worker.enqueuePayments(List.of(PAYMENT));
    List<SimulatedNode> lostNodes = List.of(cluster.getNode("table-2"), cluster.getNode("table-3"));
    lostNodes.forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(10));
    worker.payments.consumeAsync(
        OPTIONS.withMaxAttempts(2),
        message ->
            message.runOnceAsync(
                "alice", transaction -> worker.addToBalance(transaction, "alice", 1)));
    simulation.runFor(Duration.ofMinutes(3));

    lostNodes.forEach(SimulatedNode::restart);
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(worker.getBalance("alice")).isOne();
  }

  @Test
  void longOutageOfTableUsesOneAttempt() {
    worker.enqueuePayments(List.of(PAYMENT));
    List<SimulatedNode> tableNodes =
        cluster.getNodes().stream().filter(node -> node.getId().startsWith("table")).toList();
    tableNodes.forEach(node -> node.getProcess().pause());
    worker.payments.consumeAsync(
        OPTIONS.withMaxAttempts(2),
        message ->
            message.runOnceAsync(
                "alice", transaction -> worker.addToBalance(transaction, "alice", 1)));
    simulation.runFor(Duration.ofMinutes(3));

    tableNodes.forEach(node -> node.getProcess().resume());
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(worker.getBalance("alice")).isOne();
  }

  @Test
  void longOutageOfCacheUsesOneAttempt() {
    worker.enqueuePayments(List.of(PAYMENT));
    worker.dropTrafficTo(StoreKind.CACHE);
    worker.payments.consumeAsync(
        OPTIONS.withMaxAttempts(2),
        message ->
            message.runOnceAsync(
                "alice", transaction -> worker.addToBalance(transaction, "alice", 1)));
    simulation.runFor(Duration.ofMinutes(3));

    simulation.getNetwork().healPartitions();
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().listAsync(10))).isEmpty();
    assertThat(worker.getBalance("alice")).isOne();
  }

  /** The table lacks the fence of a new format, and so accepts all but the calls of that format. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingTableUsesNoAttempt(boolean readsFirst) {
    worker.enqueuePayments(List.of(PAYMENT));
    simulation
        .getNetwork()
        .partitionHosts(
            List.of("coordinator-1", "coordinator-2", "coordinator-3"),
            List.of("table-1", "table-2", "table-3"));
    Format<Amount> fee = Format.define("fee", 1, JsonCodec.of(Amount.class));
    Phasegate client =
        cluster
            .startApplication("fees", builder -> builder.format(DUAL_BUILD).format(fee))
            .client();
    Table<Amount> fees = client.getTable(fee);
    List<ErrorCode> errorCodes = new ArrayList<>();
    client
        .getQueue(DUAL_BUILD, "payments")
        .consumeAsync(
            OPTIONS.withMaxAttempts(2).withErrorListener(error -> errorCodes.add(error.getCode())),
            message ->
                message.runOnceAsync(
                    "alice",
                    transaction ->
                        (readsFirst
                                ? transaction.getAsync(fees, "alice")
                                : CompletableFuture.allOf())
                            .thenRun(() -> transaction.put(fees, "alice", new Amount(1)))));
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(errorCodes).contains(ErrorCode.LAGGING);

    simulation.getNetwork().healPartitions();
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(simulation.awaitResult(fees.getAsync("alice")).getOrThrow()).contains(new Amount(1));
  }

  @Test
  @ExpectedToFail("A suspect waits for the running handlers, and one of them ends the process")
  void suspectIsHandledWhileEachStartOfItsProcessGetsAnotherPoisonMessage() {
    worker.enqueuePayments(List.of(PAYMENT));
    for (int startCount = 0; startCount < 6; startCount++) {
      simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
      Worker<Payment> started = new Worker<>(DUAL_BUILD);
      CompletableFuture<Void> poisonStarted = new CompletableFuture<>();
      started.receipts.consumeAsync(
          OPTIONS.withMaxAttempts(1),
          message -> {
            poisonStarted.complete(null);
            return new CompletableFuture<>();
          });
      simulation.awaitResult(poisonStarted);
      // The first crash makes it a suspect. Every later run would succeed at once.
      CompletableFuture<Void> handlerEnd =
          startCount == 0 ? new CompletableFuture<>() : CompletableFuture.allOf();
      started.payments.consumeAsync(OPTIONS.withMaxAttempts(2), message -> handlerEnd);
      simulation.runFor(Duration.ofSeconds(1));
      started.process.kill();
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(countPendingMessages("payments")).isZero();
  }

  private void killWorkersDuringPayments(int killCount) {
    for (int crashCount = 0; crashCount < killCount; crashCount++) {
      Worker<Payment> crashing = new Worker<>(DUAL_BUILD);
      crashing.payments.consumeAsync(OPTIONS, message -> new CompletableFuture<>());
      simulation.runFor(Duration.ofSeconds(1));
      crashing.process.kill();
      simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void runsJobsOfKilledWorkersTogetherAndBesideOtherQueue(int killCount) {
    worker.enqueuePayments(List.of(PAYMENT, PAYMENT, PAYMENT, PAYMENT));
    killWorkersDuringPayments(killCount);
    AtomicInteger startedCount = new AtomicInteger();
    worker.payments.consumeAsync(
        OPTIONS,
        message -> {
          startedCount.incrementAndGet();
          return new CompletableFuture<>();
        });
    worker.receipts.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);

    simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(startedCount).hasValue(4);
    assertThat(countPendingMessages("receipts")).isZero();
  }

  @Test
  void poisonMessageEndsNoLastAttemptOfLongJob() {
    Payment poison = new Payment("poison", 0, "");
    worker.enqueuePayments(List.of(PAYMENT));
    AtomicInteger jobStartCount = new AtomicInteger();
    AtomicInteger jobEndCount = new AtomicInteger();
    for (int startCount = 0; startCount < 12; startCount++) {
      Worker<Payment> started = new Worker<>(DUAL_BUILD);
      started.payments.consumeAsync(
          OPTIONS.withMaxAttempts(10).withRetryDelay(Duration.ofMillis(10)),
          message -> {
            if (message.getValue().equals(poison)) {
              started.process.schedule(Duration.ofMillis(200), started.process::kill);
              return new CompletableFuture<>();
            }
            if (jobStartCount.incrementAndGet() <= 7) {
              return CompletableFuture.failedFuture(new IllegalStateException("outage"));
            }
            return Futures.createDelay(started.process, OPTIONS.visibilityTimeout().multipliedBy(4))
                .thenRun(jobEndCount::incrementAndGet);
          });
      if (startCount == 0) {
        waitUntil(() -> jobStartCount.get() > 7);
        worker.enqueuePayments(List.of(poison));
      }
      simulation.runFor(OPTIONS.visibilityTimeout().multipliedBy(10));
    }

    assertThat(jobEndCount).hasValue(1);
    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().listAsync(10))).hasSize(1);
  }

  @Test
  void startsNoSuspectBesideLongLastAttempt() {
    worker.enqueuePayments(List.of(PAYMENT));
    killWorkersDuringPayments(2);
    simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
    Worker<Payment> crashing = new Worker<>(DUAL_BUILD);
    crashing.receipts.consumeAsync(OPTIONS, message -> new CompletableFuture<>());
    simulation.runFor(Duration.ofSeconds(1));
    crashing.process.kill();
    simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<Void> lastAttempt = new CompletableFuture<>();
    worker.receipts.consumeAsync(OPTIONS.withMaxAttempts(2), message -> lastAttempt);
    simulation.runFor(OPTIONS.visibilityTimeout().multipliedBy(3));

    worker.payments.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countPendingMessages("payments")).isOne();
    lastAttempt.complete(null);
    waitUntil(() -> countPendingMessages("payments") == 0);
  }

  @Test
  void suspectPausesNoOtherQueueDuringOutageOfTable() {
    worker.enqueuePayments(List.of(PAYMENT));
    killWorkersDuringPayments(5);
    worker.dropTrafficTo(StoreKind.TABLE);
    worker.receipts.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);
    simulation.runFor(Duration.ofSeconds(1));
    worker.payments.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);

    for (int messageCount = 0; messageCount < 20; messageCount++) {
      simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(countPendingMessages("receipts")).isZero();
    }

    assertThat(countPendingMessages("payments")).isOne();
    simulation.getNetwork().healPartitions();
    waitUntil(() -> countPendingMessages("payments") == 0);
  }

  @Test
  void suspectRunsBeforePoisonMessageOfConsumerThatStartsJustBeforeItsOwn() {
    worker.enqueuePayments(List.of(PAYMENT));
    for (int startCount = 0; startCount < 2; startCount++) {
      simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
      Worker<Payment> started = new Worker<>(DUAL_BUILD);
      started.receipts.consumeAsync(
          OPTIONS.withMaxAttempts(1), message -> new CompletableFuture<>());
      simulation.runFor(Duration.ofMillis(200));
      // The first crash makes it a suspect.
      CompletableFuture<Void> handlerEnd =
          startCount == 0 ? new CompletableFuture<>() : CompletableFuture.allOf();
      started.payments.consumeAsync(OPTIONS.withMaxAttempts(2), message -> handlerEnd);
      simulation.runFor(Duration.ofSeconds(1));
      started.process.kill();
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(countPendingMessages("payments")).isZero();
    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().listAsync(10))).isEmpty();
  }

  @Test
  void suspectUsesNoAttemptWhileMessageOfAnotherQueueTerminatesItsProcess() {
    worker.enqueuePayments(List.of(PAYMENT));
    ConsumerOptions options = OPTIONS.withMaxAttempts(2);
    for (int startCount = 0; startCount < 4; startCount++) {
      simulation.awaitResult(worker.receipts.enqueueAsync(PAYMENT)).getOrThrow();
      Worker<Payment> started = new Worker<>(DUAL_BUILD);
      CompletableFuture<Void> poisonStarted = new CompletableFuture<>();
      started.receipts.consumeAsync(
          OPTIONS.withMaxAttempts(1),
          message -> {
            poisonStarted.complete(null);
            return new CompletableFuture<>();
          });
      simulation.awaitResult(poisonStarted);
      started.payments.consumeAsync(options, message -> new CompletableFuture<>());
      simulation.runFor(Duration.ofSeconds(1));
      started.process.kill();
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(simulation.awaitResult(worker.payments.getDeadLetters().listAsync(10))).isEmpty();
    assertThat(
            worker
                .handleNextMessage(worker.payments, options, QueueFixture::acknowledgeMessage)
                .getAttemptCount())
        .isEqualTo(2);
  }
}
