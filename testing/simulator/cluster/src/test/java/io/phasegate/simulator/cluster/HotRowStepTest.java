package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.queue.Transaction;
import io.phasegate.core.PhasegateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Many handlers in several processes write one row. */
class HotRowStepTest extends QueueFixture {
  private static final int MESSAGE_COUNT = 2_000;
  private static final String HOT_KEY = "{shop}:total";

  private final Worker<Payment> producer = new Worker<>(DUAL_BUILD);
  private final List<PhasegateException> failures = new ArrayList<>();
  private int bodyRunCount;

  @Test
  void ordersStepsThatReadAndWriteTheRow() {
    runHandlers((worker, transaction) -> worker.addToBalance(transaction, HOT_KEY, 1));

    assertThat(bodyRunCount).isLessThan(MESSAGE_COUNT * 3 / 2);
  }

  @Test
  void ordersStepsThatReadAnotherRowFirst() {
    runHandlers(
        (worker, transaction) ->
            worker
                .addToBalance(transaction, "{shop}:" + bodyRunCount, 1)
                .thenCompose(unused -> worker.addToBalance(transaction, HOT_KEY, 1)));

    assertThat(bodyRunCount).isLessThan(MESSAGE_COUNT * 3 / 2);
  }

  @Test
  void ordersStepsThatUpdateSeveralRows() {
    runHandlers(
        (worker, transaction) -> {
          for (String key : List.of("{shop}:" + bodyRunCount, HOT_KEY)) {
            transaction.update(
                worker.balances, key, row -> new Amount(row.map(Amount::cents).orElse(0L) + 1));
          }
          return CompletableFuture.allOf();
        });
  }

  @Test
  void continuesWhileTheHolderOfTheRowIsStalled() {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    startHandlers(
        (worker, transaction) -> {
          CompletableFuture<Void> write = worker.addToBalance(transaction, HOT_KEY, 1);
          return bodyRunCount == MESSAGE_COUNT / 2
              ? write.thenCompose(unused -> resumption)
              : write;
        });
    waitUntil(() -> producer.getBalance(HOT_KEY) == MESSAGE_COUNT - 1);

    resumption.complete(null);

    checkFinalBalance();
  }

  private void runHandlers(BiFunction<Worker<Payment>, Transaction, CompletableFuture<?>> body) {
    startHandlers(body);
    checkFinalBalance();
  }

  private void startHandlers(BiFunction<Worker<Payment>, Transaction, CompletableFuture<?>> body) {
    producer.enqueuePayments(Collections.nCopies(MESSAGE_COUNT, PAYMENT));
    for (int index = 0; index < 4; index++) {
      Worker<Payment> worker = new Worker<>(DUAL_BUILD);
      worker.payments.consumeAsync(
          OPTIONS
              .withConcurrency(64)
              .withVisibilityTimeout(Duration.ofSeconds(30))
              .withErrorListener(failures::add),
          message ->
              message.runOnceAsync(
                  HOT_KEY,
                  transaction -> {
                    bodyRunCount++;
                    return body.apply(worker, transaction);
                  }));
    }
  }

  private void checkFinalBalance() {
    waitUntil(() -> countPendingMessages("payments") == 0);
    assertThat(failures).isEmpty();
    assertThat(producer.getBalance(HOT_KEY)).isEqualTo(MESSAGE_COUNT);
  }
}
