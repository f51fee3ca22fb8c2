package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.queue.Transaction;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster with all three stores, and workers that apply payments to balances. */
abstract class QueueFixture {
  record PaymentV1(String account, long amount) {}

  record Payment(String account, long amount, String note) {}

  record Amount(long cents) {}

  static final String FORMAT = "payment";
  static final Format<PaymentV1> OLD_BUILD =
      Format.define(FORMAT, 1, JsonCodec.of(PaymentV1.class));
  static final Format<Payment> DUAL_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(Payment.class),
          payment -> new Payment(payment.account(), payment.amount(), ""),
          payment -> new PaymentV1(payment.account(), payment.amount()));
  static final Format<Payment> NEW_BUILD = Format.define(FORMAT, 2, JsonCodec.of(Payment.class));
  static final Format<Amount> AMOUNT = Format.define("amount", 1, JsonCodec.of(Amount.class));
  static final Payment PAYMENT = new Payment("alice", 100, "gift");
  static final ConsumerOptions OPTIONS =
      ConsumerOptions.DEFAULT
          .withVisibilityTimeout(Duration.ofSeconds(3))
          .withErrorListener(failure -> {});

  final Simulation simulation;
  final SimulatedCluster cluster;
  private int workerCount;

  QueueFixture() {
    this(/* seed= */ 1);
  }

  QueueFixture(long seed) {
    this(seed, ClusterOptions.DEFAULT);
  }

  QueueFixture(long seed, ClusterOptions options) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation, options, StoreKind.TABLE, StoreKind.QUEUE, StoreKind.CACHE);
  }

  final class Worker<T> {
    final SimulatedProcess process;
    final Phasegate client;
    final Queue<T> payments;
    final Queue<T> receipts;
    final Table<Amount> balances;

    Worker(Format<T> format) {
      SimulatedApplication application =
          cluster.startApplication(
              "worker-" + ++workerCount,
              builder ->
                  builder
                      .buildName(format.toString())
                      .format(format)
                      .cacheBinding(AMOUNT, AMOUNT, "")
                      .backfill(true));
      process = application.process();
      client = application.client();
      payments = client.getQueue(format, "payments");
      receipts = client.getQueue(format, "receipts");
      balances = client.getTable(AMOUNT);
    }

    void enqueuePayments(List<T> values) {
      simulation.awaitResult(payments.createBatch(values, Duration.ZERO).sendAsync()).getOrThrow();
    }

    long getBalance(String account) {
      return simulation
          .awaitResult(balances.getAsync(account))
          .getOrThrow()
          .map(Amount::cents)
          .orElse(0L);
    }

    CompletableFuture<Void> addToBalance(Transaction transaction, String account, long cents) {
      return transaction
          .getAsync(balances, account)
          .thenAccept(
              balance ->
                  transaction.put(
                      balances,
                      account,
                      new Amount(balance.map(Amount::cents).orElse(0L) + cents)));
    }

    /** Consumes {@code queue} until {@code handler} has ended once, and returns that message. */
    Message<T> handleNextMessage(
        Queue<T> queue, ConsumerOptions options, AsyncMessageHandler<T> handler) {
      CompletableFuture<Message<T>> handled = new CompletableFuture<>();
      QueueConsumer consumer =
          queue.consumeAsync(
              options.withConcurrency(1),
              message ->
                  handler
                      .handleMessage(message)
                      .whenComplete((result, error) -> handled.complete(message)));
      Message<T> message = simulation.awaitResult(handled);
      simulation.awaitResult(consumer.closeAsync());
      return message;
    }

    void dropTrafficTo(StoreKind kind) {
      cluster
          .getConfig()
          .getStore(kind)
          .nodes()
          .forEach(
              node ->
                  simulation.getNetwork().dropTraffic(process.getHost(), node.address().host()));
    }

    void stop() {
      simulation.awaitResult(client.closeAsync());
      process.kill();
    }
  }

  static <R> CompletableFuture<R> failHandler(Object unusedResult) {
    return CompletableFuture.failedFuture(new IllegalStateException("handler failed"));
  }

  static CompletableFuture<?> acknowledgeMessage(Message<?> unusedMessage) {
    return CompletableFuture.allOf();
  }

  long countPendingMessages(String queue) {
    QueueStore store = cluster.getStores().getQueue();
    return IntStream.range(0, store.getShardCount())
        .mapToObj(
            shard ->
                store.describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build()))
        .flatMap(response -> simulation.awaitResult(response).getPartitionsList().stream())
        .filter(status -> status.getPartition().getQueue().equals(queue))
        .mapToLong(PartitionStatus::getPendingCount)
        .sum();
  }

  Map<Integer, Long> countRecords(StoreKind kind, String format) {
    FencedStore store = cluster.getStores().getStore(kind);
    return IntStream.range(0, store.getShardCount())
        .mapToObj(
            shard ->
                store.countVersions(
                    CountVersionsRequest.newBuilder().setShard(shard).setFormat(format).build()))
        .flatMap(counts -> simulation.awaitResult(counts).getRecordCountsMap().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  /** Runs until {@code condition}, which may itself run the simulation, holds. */
  void waitUntil(BooleanSupplier condition) {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount).as("pollCount").isLessThan(3_000);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  void shiftWallClocks(Duration offset) {
    cluster.getNodes().forEach(node -> node.getProcess().shiftWallClock(offset));
  }
}
