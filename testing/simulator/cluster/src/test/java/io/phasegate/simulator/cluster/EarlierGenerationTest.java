package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a process remembers of a lost state has no effect after the recovery. */
class EarlierGenerationTest extends RecoveryFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  EarlierGenerationTest() {
    super(/* seed= */ 1);
  }

  @Test
  void deliversMessageAgainWhoseRunningHandlerHasLostItsStep() {
    worker.enqueuePayments(List.of(PAYMENT));
    SimulatedDisk image = createImage("table");
    CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
    worker.payments.consumeAsync(
        OPTIONS.withMaxAttempts(1),
        message -> applyPayment(message).thenCompose(unused -> handlerEnd));
    waitUntil(() -> worker.getBalance("alice") > 0);

    recoverFromImage("table", image);
    handlerEnd.complete(null);
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(worker.getBalance("alice")).isEqualTo(100);
  }

  @Test
  void refusesStepOfDeliveryThatQueueHasLost() {
    SimulatedDisk image = createImage("queue");
    worker.enqueuePayments(List.of(PAYMENT));
    CompletableFuture<Message<Payment>> delivered = new CompletableFuture<>();
    worker.payments.consumeAsync(
        OPTIONS,
        message -> {
          delivered.complete(message);
          return new CompletableFuture<>();
        });
    Message<Payment> message = simulation.awaitResult(delivered);

    recoverFromImage("queue", image);

    assertThatThrownBy(() -> simulation.awaitResult(applyPayment(message)))
        .hasMessageContaining("no longer belongs to this delivery");
    assertThat(worker.getBalance("alice")).isZero();
  }

  @Test
  void handlesRestoredMessageThatWasSettledInTheLostState() {
    worker.enqueuePayments(List.of(PAYMENT, PAYMENT));
    // The marker of this step makes the restored shard ask for settled ranges.
    worker.handleNextMessage(worker.payments, OPTIONS, this::applyPayment);
    SimulatedDisk tableImage = createImage("table");
    SimulatedDisk queueImage = createImage("queue");
    worker.handleNextMessage(worker.payments, OPTIONS, this::applyPayment);
    simulation.runFor(Duration.ofSeconds(20));
    cluster.getNodes().stream()
        .filter(node -> node.getId().matches("(table|queue)-.*"))
        .forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(62));

    trustImage("queue", queueImage);
    recoverFromImage("table", tableImage);
    worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(worker.getBalance("alice")).isEqualTo(200);
  }

  @Test
  void handlesBacklogOfBackupThatIsRestoredAfterAnOlderOne() {
    SimulatedDisk olderImage = createImage("queue");
    enqueueToEachShard();
    SimulatedDisk imageWithBacklog = createImage("queue");
    recoverFromImage("queue", olderImage);
    enqueueToEachShard();
    QueueConsumer consumer = worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    waitUntil(() -> countPendingMessages("payments") == 0);
    simulation.runFor(Duration.ofSeconds(20));
    simulation.awaitResult(consumer.closeAsync());
    long balance = worker.getBalance("alice");

    recoverFromImage("queue", imageWithBacklog);
    worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(balance).isPositive();
    assertThat(worker.getBalance("alice")).isEqualTo(2 * balance);
  }

  @Test
  @ExpectedToFail("A restored table cannot tell the settled messages whose steps it has lost")
  void handlesBacklogOfBackupWhoseTableIsRestoredBeforeItsQueue() {
    worker.enqueuePayments(List.of(PAYMENT));
    // Its marker makes the restored table ask for the settled messages.
    worker.handleNextMessage(
        worker.payments,
        OPTIONS.withMaxAttempts(1),
        message -> applyPayment(message).thenCompose(QueueFixture::failHandler));
    enqueueToEachShard();
    SimulatedDisk tableImage = createImage("table");
    SimulatedDisk queueImage = createImage("queue");
    QueueConsumer consumer = worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    waitUntil(() -> countPendingMessages("payments") == 0);
    simulation.awaitResult(consumer.closeAsync());
    long balance = worker.getBalance("alice");

    recoverFromImage("table", tableImage);
    recoverFromImage("queue", queueImage);
    worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    waitUntil(() -> countPendingMessages("payments") == 0);

    assertThat(worker.getBalance("alice")).isEqualTo(balance);
  }

  @Test
  void resumesQueueTwiceWhileCacheIsDown() {
    SimulatedDisk image = createImage("queue");
    cluster.getNodes().stream()
        .filter(node -> node.getId().startsWith("cache"))
        .forEach(node -> node.getProcess().kill());

    for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
      trustImage("queue", image);
      simulation.runFor(Duration.ofSeconds(15));
      worker.enqueuePayments(List.of(PAYMENT));

      assertThat(countPendingMessages("payments")).isOne();
    }
  }

  private void enqueueToEachShard() {
    for (int shard = 0; shard < cluster.getStores().getQueue().getShardCount(); shard++) {
      // A producer sends this many messages to one shard.
      worker.enqueuePayments(Collections.nCopies(512, PAYMENT));
    }
  }

  private CompletableFuture<Void> applyPayment(Message<Payment> message) {
    return message.runOnceAsync(
        "alice", transaction -> worker.addToBalance(transaction, "alice", 100));
  }
}
