package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each step stores a result, so the table's count of those records is its count of markers. */
class MarkerCleanupTest extends QueueFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private int handledCount;

  @Test
  void removesMarkersBehindManyDelayedMessagesAndStillAppliesThose() {
    int roundCount = 600;
    int delayedCount = 50;
    for (int round = 0; round < roundCount; round++) {
      simulation
          .awaitResult(
              worker
                  .payments
                  .createBatch(Collections.nCopies(delayedCount, PAYMENT), Duration.ofDays(1))
                  .sendAsync())
          .getOrThrow();
      simulation
          .awaitResult(worker.payments.enqueueAsync(PAYMENT, Duration.ofMinutes(round % 2 * 2L)))
          .getOrThrow();
    }
    startConsumer();
    waitUntil(() -> handledCount == roundCount / 2);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(countMarkers()).isEmpty();

    waitUntil(() -> handledCount == roundCount);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(countMarkers()).isEmpty();
    assertThat(worker.getBalance("alice")).isEqualTo(roundCount);
    assertThat(countPendingMessages("payments")).isEqualTo((long) roundCount * delayedCount);
  }

  @Test
  void reportsFailureInStatusUntilMarkersAreRemoved() {
    worker.enqueuePayments(List.of(PAYMENT));
    startConsumer();
    waitUntil(() -> handledCount == 1);

    visitQueueNodes(node -> node.getProcess().pause());
    waitUntil(() -> !listStoreErrors().isEmpty());
    assertThat(listStoreErrors())
        .allMatch(error -> error.getMessage().contains("settled messages"));
    assertThat(countMarkers()).isNotEmpty();

    visitQueueNodes(node -> node.getProcess().resume());
    waitUntil(() -> countMarkers().isEmpty() && listStoreErrors().isEmpty());
  }

  @Test
  void reportsFollowUpThatCannotBeRelayed() {
    worker.enqueuePayments(List.of(PAYMENT));
    worker.payments.consumeAsync(
        OPTIONS,
        message ->
            message.runStepAsync(
                "main",
                "alice",
                transaction -> {
                  if (handledCount++ == 0) {
                    visitQueueNodes(node -> node.getProcess().pause());
                  }
                  transaction.enqueue(worker.receipts, PAYMENT);
                  return worker.addToBalance(transaction, "alice", 1);
                }));

    waitUntil(
        () ->
            listStoreErrors().stream()
                .anyMatch(error -> error.getMessage().contains("Outbox relay for format=payment")));

    visitQueueNodes(node -> node.getProcess().resume());
    waitUntil(() -> listStoreErrors().isEmpty());
    assertThat(countPendingMessages("receipts")).isEqualTo(1);
  }

  private void startConsumer() {
    worker.payments.consumeAsync(
        OPTIONS,
        message ->
            message
                .runStepAsync(
                    "main",
                    "alice",
                    DUAL_BUILD,
                    transaction ->
                        worker.addToBalance(transaction, "alice", 1).thenApply(unused -> PAYMENT))
                .thenRun(() -> handledCount++));
  }

  private void visitQueueNodes(Consumer<SimulatedNode> action) {
    cluster
        .getConfig()
        .getStore(StoreKind.QUEUE)
        .nodes()
        .forEach(node -> action.accept(cluster.getNode(node.id())));
  }

  private List<StoreError> listStoreErrors() {
    return simulation.awaitResult(cluster.getAdmin().getStatus(FORMAT)).getStoreErrorsList();
  }

  private Map<Integer, Long> countMarkers() {
    return countRecords(StoreKind.TABLE, FORMAT);
  }
}
