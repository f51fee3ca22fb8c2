package io.phasegate.internal.postgres.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.QueuePartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The consumers that wait for messages, and the choice of those to wake. Not thread-safe. */
final class Waiters {
  /**
   * The default concurrency of a consumer. One that receives fewer messages continues by itself.
   */
  static final int MESSAGES_PER_CONSUMER = 8;

  record Waiter(
      ConsumerProfile consumer,
      long deadlineNanos,
      CompletableFuture<AwaitMessagesResponse> result) {}

  /**
   * The ready messages of a partition.
   *
   * @param messageCount of those that every consumer can receive
   * @param isReceiving whether a receive is running, for whose commit a further one would wait
   * @param requirements of the others
   */
  record Readiness(int messageCount, boolean isReceiving, List<ConsumerRequirement> requirements) {
    boolean hasMessageFor(ConsumerProfile consumer) {
      return messageCount > 0
          || requirements.stream()
              .anyMatch(requirement -> QueueRules.meetsRequirement(consumer, requirement));
    }
  }

  record Answer(Waiter waiter, AwaitMessagesResponse response) {}

  /** The newest is first: it is the most likely to be alive, and to have an open connection. */
  private final Map<QueuePartition, Deque<Waiter>> waitersByPartition = new HashMap<>();

  void addWaiter(QueuePartition partition, Waiter waiter) {
    waitersByPartition.computeIfAbsent(partition, unused -> new ArrayDeque<>()).addFirst(waiter);
  }

  List<QueuePartition> listPartitions() {
    return List.copyOf(waitersByPartition.keySet());
  }

  /**
   * Removes as many waiters as the ready messages need, and those whose deadline precedes {@code
   * nextCheckNanos}.
   */
  List<Answer> removeAnswered(QueuePartition partition, Readiness readiness, long nextCheckNanos) {
    Deque<Waiter> waiters = waitersByPartition.getOrDefault(partition, new ArrayDeque<>());
    int otherWaiterCount = waiters.size() - 1;
    List<Answer> answers = new ArrayList<>();
    Deque<Waiter> remaining = new ArrayDeque<>();
    Readiness unassigned = readiness;
    for (Waiter waiter : waiters) {
      boolean isExpiring = waiter.deadlineNanos() - nextCheckNanos < 0;
      // A further receive would only hold a connection while it waits for the running one. But that
      // one may be stalled, and is terminated only by a receive whose wait for it times out.
      boolean isReady =
          (isExpiring || !readiness.isReceiving()) && unassigned.hasMessageFor(waiter.consumer());
      if (isReady) {
        unassigned = subtractShare(unassigned, waiter.consumer());
      }
      if (isReady || isExpiring) {
        answers.add(
            new Answer(
                waiter,
                AwaitMessagesResponse.newBuilder()
                    .setReady(isReady)
                    .setWaiterCount(otherWaiterCount)
                    .build()));
      } else {
        remaining.add(waiter);
      }
    }
    if (remaining.isEmpty()) {
      waitersByPartition.remove(partition);
    } else {
      waitersByPartition.put(partition, remaining);
    }
    return answers;
  }

  private static Readiness subtractShare(Readiness readiness, ConsumerProfile consumer) {
    return new Readiness(
        Math.max(0, readiness.messageCount() - MESSAGES_PER_CONSUMER),
        readiness.isReceiving(),
        readiness.requirements().stream()
            .filter(requirement -> !QueueRules.meetsRequirement(consumer, requirement))
            .toList());
  }

  List<Waiter> removeAll() {
    List<Waiter> removed = waitersByPartition.values().stream().flatMap(Deque::stream).toList();
    waitersByPartition.clear();
    return removed;
  }
}
