package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.client.sql.SqlCalls;
import io.phasegate.internal.client.sql.SqlTransaction;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the queues of one session share. Not for applications. Thread-safe. */
public final class QueueClient {
  /** Keeps the redeliveries of a large consumer's crash from overloading the table. */
  private static final int MAX_CONCURRENT_FENCE_COUNT = 512;

  private final OperationRunner runner;
  private final ConcurrencyLimiter fenceLimiter;
  private final RelayLimiter relayLimiter;
  private final RowLocks rowLocks;
  private final SuspectIsolation suspectIsolation;
  private final Stores stores;
  private final MessageWaits waits;
  private final JoinedTransactions transactions;
  private final Supplier<RowCommitter> committer;
  private final Consumer<Format<?>> formatCheck;
  private final Set<QueueConsumer> consumers = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile boolean stopped;

  /**
   * Creates a client.
   *
   * @param committer throws if the cluster has no table, which only exactly-once steps need
   * @param formatCheck throws for a format that the session did not register
   */
  public QueueClient(
      OperationRunner runner,
      Stores stores,
      MessageWaits waits,
      Supplier<RowCommitter> committer,
      Consumer<Format<?>> formatCheck,
      JoinedTransactions transactions) {
    this.transactions = transactions;
    this.runner = runner;
    this.fenceLimiter =
        new ConcurrencyLimiter(
            MAX_CONCURRENT_FENCE_COUNT,
            task -> runner.getEnvironment().schedule(Duration.ZERO, task));
    this.relayLimiter = new RelayLimiter(runner.getApplicationExecutor());
    this.suspectIsolation = new SuspectIsolation(runner.getEnvironment());
    this.rowLocks = new RowLocks(runner.getEnvironment());
    this.stores = stores;
    this.waits = waits;
    this.committer = committer;
    this.formatCheck = formatCheck;
  }

  public <T> Queue<T> getQueue(Format<T> format, String name) {
    return new DefaultQueue<>(this, checkDeclared(format), name);
  }

  /** Stops the consumers that the application has not closed, without waiting for handlers. */
  public void stopConsumers() {
    stopped = true;
    List.copyOf(consumers).forEach(QueueConsumer::closeAsync);
  }

  boolean isStopped() {
    return stopped;
  }

  void addConsumer(DefaultQueueConsumer consumer) {
    consumers.add(consumer);
    consumer.addCloseListener(() -> consumers.remove(consumer));
  }

  <T> Format<T> checkDeclared(Format<T> format) {
    formatCheck.accept(format);
    return format;
  }

  OperationRunner getRunner() {
    return runner;
  }

  Optional<SqlTransaction> findTransaction() {
    return transactions.findTransaction();
  }

  Optional<SqlCalls> findCalls() {
    return transactions.findCalls();
  }

  <R> R lendHeldConnection(Supplier<R> action) {
    return transactions.lendHeldConnection(action);
  }

  Stores getStores() {
    return stores;
  }

  QueueStore getStore() {
    return stores.getQueue();
  }

  MessageWaits getWaits() {
    return waits;
  }

  RowCommitter getCommitter() {
    return committer.get();
  }

  RowLocks getRowLocks() {
    return rowLocks;
  }

  ConcurrencyLimiter getFenceLimiter() {
    return fenceLimiter;
  }

  RelayLimiter getRelayLimiter() {
    return relayLimiter;
  }

  SuspectIsolation getSuspectIsolation() {
    return suspectIsolation;
  }

  /** Returns 0 if the cluster has no table. */
  int getTableShardCount() {
    return stores.getAll().containsKey(StoreKind.TABLE) ? stores.getTable().getShardCount() : 0;
  }

  boolean recordsStepShards(ConsumerOptions options) {
    return getTableShardCount() > options.maxSearchedShardCount();
  }

  CompletableFuture<SettleResponse> sendSettlements(
      QueuePartition partition, List<Settlement> settlements) {
    return runner.run(
        attempt -> {
          SettleRequest.Builder request =
              SettleRequest.newBuilder().setHeader(attempt.header()).setPartition(partition);
          settlements.forEach(
              settlement -> request.addSettlements(Delivery.adaptSettlement(settlement, attempt)));
          return getStore().settleMessages(request.build());
        });
  }
}
