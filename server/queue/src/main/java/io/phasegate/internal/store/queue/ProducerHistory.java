package io.phasegate.internal.store.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.store.queue.layout.ProducerSequences;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ProducerId;
import java.util.List;
import java.util.Optional;

/**
 * Deduplicates enqueues. It keeps one record of sequence ranges per producer, and discards the
 * oldest assigned producer by count, so no clock can expire a retry or admit a duplicate.
 */
final class ProducerHistory {
  static final int DEFAULT_CAPACITY = 1_000_000;

  private static final int FIRST_LAYOUT_WITH_GENERATION_CLEANUP = 5;
  private static final byte[] LAST_ID_KEY = Keys.createKey(QueueKeys.LAST_PRODUCER_ID);

  private final int capacity;

  /** Creates a history of the latest {@code capacity} assigned producers of each shard. */
  ProducerHistory(int capacity) {
    this.capacity = capacity;
  }

  ProducerId openProducer(ShardTransaction transaction) {
    long id = transaction.getNextValue(transaction.getLong(LAST_ID_KEY));
    transaction.putLong(LAST_ID_KEY, id);
    ProducerId producer = createAssignedId(id);
    transaction.put(createKey(producer), new byte[0]);
    if (id > capacity) {
      transaction.delete(createKey(createAssignedId(id - capacity)));
    }
    long floor = transaction.getSequenceFloor();
    if (floor > 0
        && id == floor + capacity
        && transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_GENERATION_CLEANUP) {
      // A recovery has skipped the IDs that would have displaced the earlier producers.
      transaction.deleteRange(createKey(createAssignedId(0)), createKey(createAssignedId(floor)));
    }
    return producer;
  }

  /** Records {@code range} as accepted, and returns the parts of it that were not before. */
  List<SequenceRange> acceptSequences(
      ShardTransaction transaction, ProducerId producer, SequenceRange range) {
    byte[] key = createKey(producer);
    Optional<ProducerSequences> stored = transaction.findMessage(key, ProducerSequences.parser());
    if (stored.isEmpty() && !producer.hasOutboxId()) {
      throw new PhasegateException(
          ErrorCode.HISTORY_EXPIRED,
          "producerId=%d is not among the shard's latest producerCount=%d"
              .formatted(producer.getAssignedId(), capacity));
    }
    List<Long> bounds = stored.orElse(ProducerSequences.getDefaultInstance()).getBoundsList();
    transaction.put(
        key,
        ProducerSequences.newBuilder().addAllBounds(range.addTo(bounds)).build().toByteArray());
    return range.subtract(bounds);
  }

  private static ProducerId createAssignedId(long id) {
    return ProducerId.newBuilder().setAssignedId(id).build();
  }

  private static byte[] createKey(ProducerId producer) {
    long id = producer.hasOutboxId() ? producer.getOutboxId() : producer.getAssignedId();
    byte[] source = {(byte) producer.getSourceCase().getNumber()};
    return Keys.createKey(QueueKeys.PRODUCER, source, Keys.encodeLong(id));
  }
}
