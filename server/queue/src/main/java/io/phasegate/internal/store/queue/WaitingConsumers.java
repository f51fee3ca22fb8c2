package io.phasegate.internal.store.queue;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.QueuePartition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The {@code awaitMessages} calls that wait on one node. They are not replicated and cause no log
 * entry. Each sign of a ready message wakes one call, the oldest. Thread-safe.
 */
final class WaitingConsumers {
  private static final int MAX_WAITERS_PER_PARTITION = 32;

  /** The delay with which an expired lease or delay, or a lost wake-up, is noticed. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private record Waiter(
      ConsumerProfile consumer, long deadlineNanos, CompletableFuture<Boolean> ready) {}

  private final Environment environment;
  private final Function<QueuePartition, CompletableFuture<Predicate<ConsumerProfile>>>
      readinessCheck;

  /** Has an entry for each partition whose periodic check is running. */
  private final Map<QueuePartition, Deque<Waiter>> waitersByPartition = new HashMap<>();

  /**
   * Creates an empty registry.
   *
   * @param readinessCheck fails if this node does not lead the partition's shard
   */
  WaitingConsumers(
      Environment environment,
      Function<QueuePartition, CompletableFuture<Predicate<ConsumerProfile>>> readinessCheck) {
    this.environment = environment;
    this.readinessCheck = readinessCheck;
  }

  CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    QueueRules.checkRequest(request);
    return readinessCheck
        .apply(request.getPartition())
        .thenCompose(readiness -> addWaiter(request, readiness.test(request.getConsumer())));
  }

  void wakeWaiter(QueuePartition partition) {
    wakeWaiter(partition, consumer -> true);
  }

  private void wakeWaiter(QueuePartition partition, Predicate<ConsumerProfile> readiness) {
    removeWaiter(partition, readiness).ifPresent(waiter -> waiter.ready().complete(true));
  }

  private synchronized Optional<Waiter> removeWaiter(
      QueuePartition partition, Predicate<ConsumerProfile> readiness) {
    Deque<Waiter> waiters = waitersByPartition.get(partition);
    if (waiters == null) {
      return Optional.empty();
    }
    Optional<Waiter> oldest =
        waiters.stream().filter(waiter -> readiness.test(waiter.consumer())).findFirst();
    oldest.ifPresent(waiters::remove);
    return oldest;
  }

  private synchronized CompletableFuture<AwaitMessagesResponse> addWaiter(
      AwaitMessagesRequest request, boolean readyNow) {
    QueuePartition partition = request.getPartition();
    Deque<Waiter> waiters = waitersByPartition.getOrDefault(partition, new ArrayDeque<>());
    int waiterCount = waiters.size();
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    if (readyNow || request.getTimeoutMillis() == 0 || waiterCount >= MAX_WAITERS_PER_PARTITION) {
      ready.complete(readyNow);
    } else {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMillis());
      waiters.add(
          new Waiter(request.getConsumer(), environment.getMonotonicNanos() + timeoutNanos, ready));
      if (waitersByPartition.put(partition, waiters) == null) {
        scheduleCheck(partition);
      }
    }
    return ready.thenApply(
        value ->
            AwaitMessagesResponse.newBuilder().setReady(value).setWaiterCount(waiterCount).build());
  }

  private void scheduleCheck(QueuePartition partition) {
    environment.schedule(CHECK_INTERVAL, () -> checkPartition(partition));
  }

  private void checkPartition(QueuePartition partition) {
    // The check throws once the shard has left this node.
    CompletableFuture.completedFuture(partition)
        .thenCompose(readinessCheck)
        .whenComplete(
            (readiness, error) -> {
              if (error != null) {
                finishCheck(partition, waiter -> true)
                    .forEach(waiter -> waiter.ready().completeExceptionally(error));
                return;
              }
              wakeWaiter(partition, readiness);
              long nextCheckNanos = environment.getMonotonicNanos() + CHECK_INTERVAL.toNanos();
              finishCheck(partition, waiter -> waiter.deadlineNanos() - nextCheckNanos < 0)
                  .forEach(waiter -> waiter.ready().complete(false));
            });
  }

  /** Removes and returns the {@code ended} waiters, and schedules a check if others remain. */
  private synchronized List<Waiter> finishCheck(QueuePartition partition, Predicate<Waiter> ended) {
    Deque<Waiter> waiters = Objects.requireNonNull(waitersByPartition.get(partition));
    List<Waiter> removed = waiters.stream().filter(ended).toList();
    waiters.removeIf(ended);
    if (waiters.isEmpty()) {
      waitersByPartition.remove(partition);
    } else {
      scheduleCheck(partition);
    }
    return removed;
  }
}
