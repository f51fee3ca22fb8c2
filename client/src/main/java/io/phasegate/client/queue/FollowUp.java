package io.phasegate.client.queue;

import io.phasegate.client.operation.Attempt;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.OutboxMessage;
import java.time.Duration;

/** A message that a transaction enqueues through the outbox. */
record FollowUp<T>(Queue<T> queue, T value, Duration delay) {
  FollowUp {
    QueueRules.checkDelay(delay.toMillis());
  }

  OutboxMessage encodeMessage(Attempt attempt) {
    return OutboxMessage.newBuilder()
        .setFormat(queue.getFormat().getName())
        .setQueue(queue.getName())
        .setEnvelope(queue.encodeValue(attempt, value))
        .setDelayMillis(delay.toMillis())
        .build();
  }
}
