package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageSettledException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deliveries of one message to builds whose handlers differ. */
class HandlerChangeTest extends QueueFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private final String firstKey = findKeyInShard(0);
  private final String secondKey = findKeyInShard(1);
  private final List<Throwable> errors = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "64, true", "64, false"})
  void skipsCommittedStepWhoseKeyMovedToAnotherShard(int maxSearchedShardCount, boolean crashes) {
    ConsumerOptions options = OPTIONS.withMaxSearchedShardCount(maxSearchedShardCount);
    worker.enqueuePayments(List.of(PAYMENT));
    if (crashes) {
      Worker<Payment> old = new Worker<>(DUAL_BUILD);
      old.payments.consumeAsync(
          options,
          message -> creditAccount(old, message, "main", firstKey).thenRun(old.process::kill));
      simulation.runFor(Duration.ofSeconds(1));
    } else {
      commitStepAndFail(options, "main");
    }
    worker.handleNextMessage(worker.payments, options, QueueFixture::failHandler);
    worker.handleNextMessage(
        worker.payments, options, message -> creditAccount(worker, message, "main", secondKey));

    assertThat(getBalances()).containsExactly(100L, 0L);
    assertThat(countPendingMessages("payments")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 64})
  void refusesStepAndAcknowledgementOfPausedConsumerAfterRedelivery(int maxSearchedShardCount) {
    ConsumerOptions options = OPTIONS.withMaxSearchedShardCount(maxSearchedShardCount);
    worker.enqueuePayments(List.of(PAYMENT));
    Worker<Payment> paused = new Worker<>(DUAL_BUILD);
    CompletableFuture<Message<Payment>> received = new CompletableFuture<>();
    CompletableFuture<Void> pausedHandler = new CompletableFuture<>();
    paused.payments.consumeAsync(
        options.withConcurrency(1),
        message -> {
          received.complete(message);
          return pausedHandler;
        });
    Message<Payment> stale = simulation.awaitResult(received);
    paused.process.pause();
    worker.payments.consumeAsync(
        options.withSteps("renamed"),
        message ->
            creditAccount(worker, message, "renamed", secondKey)
                .thenCompose(unused -> new CompletableFuture<>()));
    waitUntil(() -> worker.getBalance(secondKey) == 100);
    paused.process.resume();

    assertThatThrownBy(() -> simulation.awaitResult(creditAccount(paused, stale, "main", firstKey)))
        .hasRootCauseInstanceOf(MessageSettledException.class);
    pausedHandler.complete(null);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getBalances()).containsExactly(0L, 100L);
    assertThat(countPendingMessages("payments")).isEqualTo(1);
  }

  @Test
  void finishesMessageOfCanaryWhoseAddedStepDidNotCommit() {
    worker.enqueuePayments(List.of(PAYMENT));
    commitStepAndFail(OPTIONS.withSteps("first", "second", "added"), "first");
    worker.handleNextMessage(
        worker.payments,
        OPTIONS.withSteps("first", "second"),
        message ->
            creditAccount(worker, message, "first", firstKey)
                .thenCompose(unused -> creditAccount(worker, message, "second", secondKey)));

    assertThat(getBalances()).containsExactly(100L, 100L);
  }

  @Test
  void keepsMessageWithUndeclaredCommittedStepForConsumerThatDeclaresIt() {
    worker.enqueuePayments(List.of(PAYMENT));
    commitStepAndFail(OPTIONS, "main");
    worker.payments.consumeAsync(
        OPTIONS.withSteps("renamed").withErrorListener(errors::add),
        message -> creditAccount(worker, message, "renamed", secondKey));

    assertWaitsAndFinishes("a consumer that declares steps=[main]");
  }

  @Test
  void keepsMessageWithoutStoredResultForConsumerThatNeedsNone() {
    worker.enqueuePayments(List.of(PAYMENT));
    commitStepAndFail(OPTIONS, "main");
    worker.payments.consumeAsync(
        OPTIONS.withErrorListener(errors::add),
        message ->
            message.runStepAsync(
                "main",
                firstKey,
                AMOUNT,
                transaction -> CompletableFuture.completedFuture(new Amount(1))));

    assertWaitsAndFinishes(
        "a consumer that declares steps=[main] and needs no stored result=main:amount");
  }

  @Test
  void finishesMessageWhoseCommittedStepStoredAResultThatIsNoLongerUsed() {
    Worker<Payment> consumer = new Worker<>(DUAL_BUILD);
    consumer.enqueuePayments(List.of(PAYMENT));
    consumer.handleNextMessage(
        consumer.payments,
        OPTIONS,
        message ->
            message
                .runStepAsync(
                    "main",
                    "alice",
                    AMOUNT,
                    transaction ->
                        consumer
                            .addToBalance(transaction, "alice", 100)
                            .thenApply(unused -> new Amount(100)))
                .thenCompose(QueueFixture::failHandler));

    consumer.handleNextMessage(
        consumer.payments,
        OPTIONS,
        message ->
            message.runOnceAsync(
                "alice", transaction -> consumer.addToBalance(transaction, "alice", 100)));

    assertThat(countPendingMessages("payments")).isZero();
    assertThat(consumer.getBalance("alice")).isEqualTo(100);
  }

  private void assertWaitsAndFinishes(String expectedConsumer) {
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(
            simulation
                .awaitResult(cluster.getAdmin().getStatus(FORMAT))
                .getQueues(0)
                .getWaitingCountsMap())
        .isEqualTo(Map.of(expectedConsumer, 1L));
    Message<Payment> last =
        worker.handleNextMessage(
            worker.payments, OPTIONS, message -> creditAccount(worker, message, "main", firstKey));

    assertThat(last.getAttemptCount()).isEqualTo(2);
    assertThat(getBalances()).containsExactly(100L, 0L);
    assertThat(countPendingMessages("payments")).isZero();
    assertThat(errors).isEmpty();
  }

  private void commitStepAndFail(ConsumerOptions options, String step) {
    worker.handleNextMessage(
        worker.payments,
        options,
        message ->
            creditAccount(worker, message, step, firstKey).thenCompose(QueueFixture::failHandler));
  }

  private static CompletableFuture<Void> creditAccount(
      Worker<?> worker, Message<?> message, String step, String key) {
    return message.runStepAsync(
        step, key, transaction -> worker.addToBalance(transaction, key, 100));
  }

  private List<Long> getBalances() {
    return List.of(worker.getBalance(firstKey), worker.getBalance(secondKey));
  }

  private String findKeyInShard(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "key-" + index)
        .filter(key -> cluster.getStores().getTable().getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }
}
