package io.phasegate.store.queue;

import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.store.driver.Messages;
import io.phasegate.store.queue.layout.ScheduleBounds;
import io.phasegate.store.queue.layout.ScheduledRun;
import io.phasegate.store.replicated.ShardTransaction;
import io.phasegate.store.replicated.storage.Cursor;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The ready, delayed and in-flight messages of one partition, ordered by the time at which they are
 * ready. One entry describes a run of messages, so a batch of any size adds one key.
 *
 * <p>Deleted entries remain as tombstones until compaction. Scans start at a stored head and end at
 * the current time, so a receive passes each tombstone once.
 */
final class Schedule {
  /** Bounds the tombstones that a readiness check, which cannot move the head, passes. */
  private static final long MAX_PEEK_MILLIS = 1_000;

  private final ShardTransaction transaction;
  private final byte[] prefix;
  private final ScheduleBounds.Builder bounds;
  private final long nowMillis;

  Schedule(ShardTransaction transaction, QueuePartition partition, ScheduleBounds.Builder bounds) {
    this.transaction = transaction;
    this.prefix = QueueKeys.createPrefix(QueueKeys.SCHEDULE, partition);
    this.bounds = bounds;
    this.nowMillis = QueueClock.advanceTime(transaction);
  }

  /** Schedules a run of messages, and returns the time at which they are ready. */
  long addRun(QueuedMessage firstMessage, int messageCount, long delayMillis) {
    long readyMillis = nowMillis + delayMillis;
    putRun(readyMillis, firstMessage, messageCount);
    if (readyMillis < bounds.getHeadMillis()
        || (readyMillis == bounds.getHeadMillis()
            && firstMessage.getSequence() < bounds.getHeadSequence())) {
      bounds.setHeadMillis(readyMillis).setHeadSequence(firstMessage.getSequence());
    }
    return readyMillis;
  }

  /** Removes and returns the delivered message whose lease ends at {@code leaseMillis}. */
  Optional<QueuedMessage> removeLease(long leaseMillis, long sequence) {
    Optional<QueuedMessage> leased =
        transaction
            .findMessage(createKey(leaseMillis, sequence), ScheduledRun.parser())
            .map(ScheduledRun::getFirstMessage)
            .filter(message -> message.getDeliveryCount() > 0);
    if (leased.isPresent()) {
      transaction.delete(createKey(leaseMillis, sequence));
      bounds.setMaxDeletedMillis(Math.max(bounds.getMaxDeletedMillis(), leaseMillis));
    }
    return leased;
  }

  /**
   * Removes ready messages in order and passes each to {@code collector}, until it returns false.
   * The collector must not change the schedule.
   */
  void removeReadyMessages(Predicate<QueuedMessage> collector) {
    try (Cursor cursor = openReadyCursor()) {
      while (cursor.advance()) {
        byte[] key = cursor.getKey();
        long readyMillis = ByteBuffer.wrap(key).getLong(prefix.length);
        ScheduledRun run = Messages.parseMessage(ScheduledRun.parser(), cursor.getValue());
        transaction.delete(key);
        for (int index = 0; index < run.getMessageCount(); index++) {
          if (!collector.test(getMessage(run, index))) {
            QueuedMessage next = getMessage(run, index + 1);
            if (index + 1 < run.getMessageCount()) {
              putRun(readyMillis, next, run.getMessageCount() - index - 1);
            }
            bounds.setHeadMillis(readyMillis).setHeadSequence(next.getSequence());
            return;
          }
        }
      }
    }
    bounds.setHeadMillis(nowMillis + 1).setHeadSequence(0);
  }

  /** Returns whether a message is ready, or a receive is needed to move the head. */
  boolean isReceiveDue() {
    if (Math.min(nowMillis, bounds.getMaxDeletedMillis()) - bounds.getHeadMillis()
        > MAX_PEEK_MILLIS) {
      return true;
    }
    if (bounds.getHeadMillis() > nowMillis) {
      return false;
    }
    try (Cursor cursor = openReadyCursor()) {
      return cursor.advance();
    }
  }

  private Cursor openReadyCursor() {
    return transaction.openCursor(
        createKey(bounds.getHeadMillis(), bounds.getHeadSequence()), createKey(nowMillis + 1, 0));
  }

  private void putRun(long readyMillis, QueuedMessage firstMessage, int messageCount) {
    ScheduledRun run =
        ScheduledRun.newBuilder()
            .setFirstMessage(firstMessage)
            .setMessageCount(messageCount)
            .build();
    transaction.put(createKey(readyMillis, firstMessage.getSequence()), run.toByteArray());
  }

  private byte[] createKey(long readyMillis, long sequence) {
    return QueueKeys.appendLong(QueueKeys.appendLong(prefix, readyMillis), sequence);
  }

  private static QueuedMessage getMessage(ScheduledRun run, int index) {
    QueuedMessage first = run.getFirstMessage();
    return first.toBuilder()
        .setSequence(first.getSequence() + index)
        .setProducerSequence(first.getProducerSequence() + index)
        .build();
  }
}
