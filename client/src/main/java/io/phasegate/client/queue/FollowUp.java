package io.phasegate.client.queue;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.table.ValueSnapshot;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.OutboxMessage;

/** A message that a transaction enqueues through the outbox. */
record FollowUp<T>(Queue<T> queue, ValueSnapshot<T> value, long delayMillis) {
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
