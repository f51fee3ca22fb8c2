package io.phasegate.client.queue;

import io.phasegate.client.operation.OperationRunner;
import io.phasegate.client.table.RowCommitter;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the queues of one session share. Not for applications. Thread-safe. */
public final class QueueClient {
  private final OperationRunner runner;
  private final Stores stores;
  private final Supplier<RowCommitter> committer;
  private final Consumer<Format<?>> formatCheck;
  private final Set<QueueConsumer> consumers = Collections.synchronizedSet(new LinkedHashSet<>());

  /**
   * Creates a client.
   *
   * @param committer throws if the cluster has no table, which only exactly-once steps need
   * @param formatCheck throws for a format that the session did not register
   */
  public QueueClient(
      OperationRunner runner,
      Stores stores,
      Supplier<RowCommitter> committer,
      Consumer<Format<?>> formatCheck) {
    this.runner = runner;
    this.stores = stores;
    this.committer = committer;
    this.formatCheck = formatCheck;
  }

  public <T> Queue<T> getQueue(Format<T> format, String name) {
    return new Queue<>(this, checkDeclared(format), name);
  }

  /** Stops the consumers that the application has not closed, without waiting for handlers. */
  public void stopConsumers() {
    List.copyOf(consumers).forEach(QueueConsumer::closeAsync);
  }

  void addConsumer(QueueConsumer consumer) {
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

  Stores getStores() {
    return stores;
  }

  QueueStore getStore() {
    return stores.getQueue();
  }

  RowCommitter getCommitter() {
    return committer.get();
  }
}
