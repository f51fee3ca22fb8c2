package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"table, queue", "table, consumer, queue", "queue, table"})
  void runsEachStepOfBackupOnceInAnyOrderOfRestores(String order) {
    ConsumerOptions options = OPTIONS.withSteps("first", "second");
    worker.enqueuePayments(List.of(PAYMENT));
    worker.handleNextMessage(
        worker.payments,
        options,
        message -> runStep(message, "first").thenCompose(QueueFixture::failHandler));
    enqueueToEachShard();
    simulation.awaitResult(worker.payments.enqueueAsync(PAYMENT, Duration.ofMinutes(10)));
    worker.enqueuePayments(List.of(PAYMENT));
    long messageCount = countPendingMessages("payments");
    Map<String, SimulatedDisk> images =
        Map.of("table", createImage("table"), "queue", createImage("queue"));
    handleMessages(options, /* remainingCount= */ 1);

    for (String action : order.split(", ", -1)) {
      if (action.equals("consumer")) {
        handleMessages(options, /* remainingCount= */ 0);
      } else {
        recoverFromImage(action, images.get(action));
      }
    }
    handleMessages(options, /* remainingCount= */ 0);

    assertThat(worker.getBalance("first")).isEqualTo(messageCount);
    assertThat(worker.getBalance("second")).isEqualTo(messageCount);
  }

  @Test
  void runsStepOfBackupWhoseQueueIsRestoredFirstWhileConsumerRuns() {
    worker.enqueuePayments(List.of(PAYMENT));
    SimulatedDisk tableImage = createImage("table");
    SimulatedDisk queueImage = createImage("queue");
    worker.payments.consumeAsync(OPTIONS, this::applyPayment);
    simulation.runFor(Duration.ofSeconds(20));

    restoreInTurn(Map.of("queue", queueImage, "table", tableImage), List.of("queue", "table"));

    assertThat(worker.getBalance("alice")).isEqualTo(100);
  }

  @Test
  void deliversFollowUpOfBackupWhoseQueueIsRestoredFirst() {
    assertThat(countFollowUpsAfterRestores(List.of("queue", "table"))).isOne();
  }

  @Test
  void deliversFollowUpOfBackupWhoseTableIsRestoredFirst() {
    assertThat(countFollowUpsAfterRestores(List.of("table", "queue"))).isOne();
  }

  @Test
  void deliversFollowUpOfBackupWhoseTableIsRestoredFirstWhileApplicationRuns() {
    Map<String, SimulatedDisk> images = createBackupWithFollowUp();
    new Worker<>(DUAL_BUILD);

    restoreInTurn(images, List.of("table", "queue"));

    assertThat(countPendingMessages("receipts")).isOne();
  }

  @Test
  void sendsFollowUpOnceIfItsHandlerRunsWhileQueueIsRestoredFirst() {
    worker.enqueuePayments(List.of(PAYMENT));
    Map<String, SimulatedDisk> images =
        Map.of("table", createImage("table"), "queue", createImage("queue"));
    restoreInTurn(images, List.of("queue"));
    CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
    worker.payments.consumeAsync(
        OPTIONS,
        message ->
            message
                .runOnceAsync(
                    "alice",
                    transaction -> {
                      transaction.enqueue(worker.receipts, PAYMENT);
                      return CompletableFuture.allOf();
                    })
                .thenCompose(unused -> handlerEnd));
    simulation.runFor(Duration.ofSeconds(30));

    restoreInTurn(images, List.of("table"));
    handlerEnd.complete(null);
    waitUntil(() -> countPendingMessages("payments") == 0);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(countPendingMessages("receipts")).isOne();
  }

  private void restoreInTurn(Map<String, SimulatedDisk> images, List<String> groups) {
    for (String group : groups) {
      restoreCopy(group, images.get(group));
      simulation.runFor(Duration.ofSeconds(30));
    }
  }

  @Test
  void retainsFollowUpOfBackupThroughRestartOfCoordinator() {
    Map<String, SimulatedDisk> images = createBackupWithFollowUp();
    recoverFromImage("table", images.get("table"));

    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(countFollowUpsAfterRestores(images, List.of("queue"))).isOne();
  }

  /** The application can stop before the coordinator's next poll. */
  @Test
  void runsStepOfFollowUpOnceIfApplicationHandlesItBetweenTheRestores() {
    Map<String, SimulatedDisk> images = createBackupWithFollowUp();
    recoverFromImage("table", images.get("table"));
    Worker<Payment> first = new Worker<>(DUAL_BUILD);
    first.handleNextMessage(
        first.receipts,
        OPTIONS,
        message ->
            message.runOnceAsync("bob", transaction -> first.addToBalance(transaction, "bob", 1)));
    first.stop();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(countFollowUpsAfterRestores(images, List.of("queue"))).isZero();
    assertThat(countRecords(StoreKind.TABLE, FORMAT).values()).allMatch(count -> count == 0);
    assertThat(new Worker<>(DUAL_BUILD).getBalance("bob")).isOne();
  }

  private long countFollowUpsAfterRestores(List<String> groups) {
    return countFollowUpsAfterRestores(createBackupWithFollowUp(), groups);
  }

  private long countFollowUpsAfterRestores(Map<String, SimulatedDisk> images, List<String> groups) {
    for (String group : groups) {
      recoverFromImage(group, images.get(group));
      simulation.runFor(Duration.ofSeconds(30));
    }
    return countPendingMessages("receipts");
  }

  /** Returns the images of a backup whose table has one follow-up to relay. No application runs. */
  private Map<String, SimulatedDisk> createBackupWithFollowUp() {
    worker.enqueuePayments(List.of(PAYMENT));
    CompletableFuture<Message<Payment>> delivered = new CompletableFuture<>();
    worker.payments.consumeAsync(
        OPTIONS,
        message -> {
          delivered.complete(message);
          return new CompletableFuture<>();
        });
    Message<Payment> message = simulation.awaitResult(delivered);
    SimulatedDisk queueImage = createImage("queue");
    List<SimulatedNode> queueNodes =
        cluster.getNodes().stream().filter(node -> node.getId().startsWith("queue")).toList();
    queueNodes.forEach(node -> node.getProcess().pause());
    message.runOnceAsync(
        "alice",
        transaction -> {
          transaction.enqueue(worker.receipts, PAYMENT);
          return CompletableFuture.allOf();
        });
    Map<String, SimulatedDisk> images = Map.of("table", createImage("table"), "queue", queueImage);
    worker.process.kill();
    queueNodes.forEach(node -> node.getProcess().resume());
    waitUntil(() -> countPendingMessages("receipts") == 1);
    return images;
  }

  @Test
  void removesMarkersOfBacklogThatIsHandledAfterTableRestore() {
    ConsumerOptions options = OPTIONS.withSteps("first", "second");
    simulation.awaitResult(worker.payments.enqueueAsync(PAYMENT, Duration.ofMinutes(10)));
    worker.enqueuePayments(List.of(PAYMENT));
    // Its markers make both shards learn of the settled messages right after the recovery.
    worker.handleNextMessage(
        worker.payments,
        options.withRetryDelay(Duration.ofMinutes(5)),
        message ->
            runStep(message, "first")
                .thenCompose(unused -> runStep(message, "second"))
                .thenCompose(QueueFixture::failHandler));

    recoverFromImage("table", createImage("table"));
    handleMessages(options, /* remainingCount= */ 0);

    assertThat(listMarkerSources()).isEmpty();
  }

  private void handleMessages(ConsumerOptions options, int remainingCount) {
    QueueConsumer consumer =
        worker.payments.consumeAsync(
            options,
            message -> runStep(message, "first").thenCompose(unused -> runStep(message, "second")));
    simulation.runFor(remainingCount == 0 ? Duration.ofMinutes(10) : Duration.ZERO);
    waitUntil(() -> countPendingMessages("payments") == remainingCount);
    simulation.awaitResult(consumer.closeAsync());
    simulation.runFor(Duration.ofSeconds(20));
  }

  private CompletableFuture<Void> runStep(Message<Payment> message, String step) {
    return message.runStepAsync(
        step, step, transaction -> worker.addToBalance(transaction, step, 1));
  }

  private List<String> listMarkerSources() {
    TableStore table = cluster.getStores().getTable();
    return IntStream.range(0, table.getShardCount())
        .mapToObj(shard -> ListPendingWorkRequest.newBuilder().setShard(shard).build())
        .map(request -> simulation.awaitResult(table.listPendingWork(request)))
        .flatMap(work -> work.getInboxSourcesList().stream())
        .toList();
  }

  @Test
  void acknowledgesWriteThatStartsSoonAfterRestoreOfTable() {
    simulation.awaitResult(worker.balances.putAsync("alice", new Amount(0))).getOrThrow();
    SimulatedDisk image = createImage("table");
    for (int cents = 1; cents <= 5; cents++) {
      simulation.awaitResult(worker.balances.putAsync("alice", new Amount(cents))).getOrThrow();
    }

    trustImage("table", image);
    simulation.awaitResult(worker.balances.putAsync("alice", new Amount(100))).getOrThrow();

    assertThat(worker.getBalance("alice")).isEqualTo(100);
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
