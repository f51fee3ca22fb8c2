package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.QueuePartition;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Visits some partitions of a queue in turn: waits on one until it has a ready message, receives,
 * and moves on, so that no partition starves.
 *
 * <p>The wait grows with the number of other consumers on the partition. A partition therefore gets
 * a few requests a second from idle consumers, however many there are.
 */
final class PartitionPoller {
  private static final int WAIT_MILLIS_PER_CONSUMER = 250;
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(500);
  private static final Duration EMPTY_RECEIVE_BACKOFF = Duration.ofMillis(20);

  private final OperationRunner runner;
  private final Environment environment;
  private final MessageWaits waits;
  private final List<QueuePartition> partitions;
  private final Permits permits;
  private final MessageReceiver<?> receiver;
  private final BitSet backlogIndexes = new BitSet();

  /** Partitions outside the cycle, in which each call would wait for its timeout. */
  private final Set<Integer> failedIndexes = ConcurrentHashMap.newKeySet();

  private int index;
  private int waitMillis = WAIT_MILLIS_PER_CONSUMER;

  PartitionPoller(
      OperationRunner runner,
      MessageWaits waits,
      List<QueuePartition> partitions,
      Permits permits,
      MessageReceiver<?> receiver) {
    this.runner = runner;
    this.environment = runner.getEnvironment();
    this.waits = waits;
    this.partitions = partitions;
    this.permits = permits;
    this.receiver = receiver;
    this.index = Math.floorMod(environment.nextRandomLong(), partitions.size());
  }

  /** Starts the loop, which ends when the permits are closed. */
  void visitNextPartition() {
    if (permits.isClosed()) {
      return;
    }
    index = (index + 1) % partitions.size();
    for (int count = 1; count < partitions.size() && failedIndexes.contains(index); count++) {
      index = (index + 1) % partitions.size();
    }
    if (!runner.isAdmitted() || failedIndexes.contains(index)) {
      environment.schedule(FAILURE_BACKOFF, this::visitNextPartition);
    } else if (backlogIndexes.get(index)) {
      receiveMessages();
    } else {
      // Waiting on an empty partition would delay the partitions that have a backlog.
      awaitMessages(backlogIndexes.isEmpty() ? waitMillis : 0);
    }
  }

  private void awaitMessages(int timeoutMillis) {
    long deadlineNanos =
        environment.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    sendAwait(index, timeoutMillis)
        .whenComplete(
            (response, error) -> {
              if (permits.isClosed()) {
                // Closing does not wait for this call, which fails once the store is closed too.
                return;
              }
              if (error != null) {
                handleFailure(error);
                return;
              }
              waitMillis =
                  Math.min(
                      QueueRules.MAX_AWAIT_MILLIS,
                      WAIT_MILLIS_PER_CONSUMER * (1 + response.getWaiterCount()));
              if (response.getReady()) {
                receiveMessages();
              } else {
                // A partition with enough waiters answers early, and the rest of the wait is local.
                long remainingNanos = Math.max(0, deadlineNanos - environment.getMonotonicNanos());
                environment.schedule(Duration.ofNanos(remainingNanos), this::visitNextPartition);
              }
            });
  }

  private CompletableFuture<AwaitMessagesResponse> sendAwait(
      int partitionIndex, int timeoutMillis) {
    return waits.awaitMessages(
        AwaitMessagesRequest.newBuilder()
            .setPartition(partitions.get(partitionIndex))
            .setTimeoutMillis(timeoutMillis)
            .setConsumer(receiver.getProfile())
            .build());
  }

  private void handleFailure(Throwable error) {
    receiver.reportFailure(error);
    if (partitions.size() == 1) {
      environment.schedule(FAILURE_BACKOFF, this::visitNextPartition);
      return;
    }
    failedIndexes.add(index);
    scheduleProbe(index);
    environment.schedule(Duration.ZERO, this::visitNextPartition);
  }

  /** Returns the partition to the cycle once it answers. */
  private void scheduleProbe(int failedIndex) {
    environment.schedule(
        FAILURE_BACKOFF,
        () -> {
          if (permits.isClosed()) {
            return;
          }
          sendAwait(failedIndex, /* timeoutMillis= */ 0)
              .whenComplete(
                  (response, error) -> {
                    if (error == null) {
                      failedIndexes.remove(failedIndex);
                    } else if (!permits.isClosed()) {
                      receiver.reportFailure(error);
                      scheduleProbe(failedIndex);
                    }
                  });
        });
  }

  private void receiveMessages() {
    permits
        .acquire(partitions.get(index))
        .thenCompose(permitCount -> receiver.receiveMessages(partitions.get(index), permitCount))
        .whenComplete(
            (response, error) -> {
              backlogIndexes.set(index, error == null && response.getHasMore());
              if (error != null) {
                handleFailure(error);
              } else if (response.getMessagesCount() == 0) {
                environment.schedule(EMPTY_RECEIVE_BACKOFF, this::visitNextPartition);
              } else {
                visitNextPartition();
              }
            });
  }
}
