package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handler whose first run never returns, in a process that keeps running. */
class HungHandlerTest extends QueueFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private final AtomicInteger deliveryCount = new AtomicInteger();

  @Test
  @ExpectedToFail(
      value = "a hung handler looks like a slow one",
      withExceptions = AssertionError.class)
  void deliversMessageOfHungHandlerAgain() {
    runFirstDelivery(new CompletableFuture<>());

    simulation.runFor(OPTIONS.visibilityTimeout().multipliedBy(20));

    assertThat(deliveryCount).hasValue(2);
  }

  @Test
  void deliversMessageAgainOnceItsHandlerTimesOut() {
    CompletableFuture<Void> firstRun = new CompletableFuture<>();
    runFirstDelivery(firstRun);

    firstRun.completeExceptionally(new TimeoutException());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(deliveryCount).hasValue(2);
  }

  private void runFirstDelivery(CompletableFuture<Void> firstRun) {
    worker.enqueuePayments(List.of(PAYMENT));
    worker.payments.consumeAsync(
        OPTIONS,
        message -> deliveryCount.incrementAndGet() == 1 ? firstRun : acknowledgeMessage(message));
    waitUntil(() -> deliveryCount.get() == 1);
  }
}
