package io.phasegate.internal.client.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.protocol.OutboxMessage;

/** A message that a transaction enqueues through the outbox. */
record FollowUp<T>(DefaultQueue<T> queue, ValueSnapshot<T> value, long delayMillis) {
  FollowUp {
    QueueRules.checkDelay(delayMillis);
  }

  OutboxMessage encodeMessage(Attempt attempt) {
    return OutboxMessage.newBuilder()
        .setFormat(queue.getFormat().getName())
        .setQueue(queue.getName())
        .setEnvelope(queue.encodeValue(attempt, value))
        .setDelayMillis(delayMillis)
        .build();
  }
}
