package io.phasegate.internal.store.queue;

import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.queue.layout.ScheduleBounds;
import io.phasegate.internal.store.queue.layout.ScheduledRun;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** No run of leased messages crosses a multiple of this, which bounds the search for a lease. */
  private static final int LEASE_BLOCK_SIZE = 128;

  /** The delivery of the message at {@code sequence} that times out at {@code readyMillis}. */
  record Lease(long readyMillis, long sequence) {}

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

  /** Reverts {@link #removeLeases} for one message. */
  void restoreLease(Lease lease, QueuedMessage message) {
    putRun(lease.readyMillis(), message, 1);
  }

  /** Schedules {@code messages} in few runs, and returns the time at which they are ready. */
  long addMessages(List<QueuedMessage> messages, long delayMillis) {
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= messages.size(); endIndex++) {
      if (endIndex == messages.size()
          || !continuesRun(messages.get(endIndex - 1), messages.get(endIndex))) {
        addRun(messages.get(startIndex), endIndex - startIndex, delayMillis);
        startIndex = endIndex;
      }
    }
    return nowMillis + delayMillis;
  }

  /** Removes and returns the delivered messages that are at the positions of {@code leases}. */
  Map<Lease, QueuedMessage> removeLeases(Collection<Lease> leases) {
    Map<Long, NavigableSet<Long>> sequencesByTime = new TreeMap<>();
    for (Lease lease : leases) {
      sequencesByTime
          .computeIfAbsent(lease.readyMillis(), unused -> new TreeSet<>(Long::compareUnsigned))
          .add(lease.sequence());
    }
    Map<Lease, QueuedMessage> removed = new HashMap<>();
    sequencesByTime.forEach(
        (readyMillis, sequences) ->
            findRuns(readyMillis, sequences.first(), sequences.last())
                .forEach(run -> removeFromRun(readyMillis, run, sequences, removed)));
    return removed;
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
            putPartOfRun(readyMillis, run, index + 1, run.getMessageCount());
            bounds
                .setHeadMillis(readyMillis)
                .setHeadSequence(run.getFirstMessage().getSequence() + index + 1);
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

  /** Returns the runs that can hold a lease from {@code firstSequence} to {@code lastSequence}. */
  private List<ScheduledRun> findRuns(long readyMillis, long firstSequence, long lastSequence) {
    // A point read is several times cheaper than a seek.
    Optional<ScheduledRun> first =
        transaction.findMessage(createKey(readyMillis, firstSequence), ScheduledRun.parser());
    if (first.isPresent() && lastSequence - firstSequence < first.get().getMessageCount()) {
      return List.of(first.get());
    }
    List<ScheduledRun> runs = new ArrayList<>();
    try (Cursor cursor =
        transaction.openCursor(
            createKey(readyMillis, firstSequence & -LEASE_BLOCK_SIZE),
            Keys.getSuccessor(createKey(readyMillis, lastSequence)))) {
      while (cursor.advance()) {
        runs.add(Messages.parseMessage(ScheduledRun.parser(), cursor.getValue()));
      }
    }
    return runs;
  }

  /**
   * Moves the delivered messages of {@code run} that are in {@code sequences} to {@code removed}.
   */
  private void removeFromRun(
      long readyMillis,
      ScheduledRun run,
      NavigableSet<Long> sequences,
      Map<Lease, QueuedMessage> removed) {
    long firstSequence = run.getFirstMessage().getSequence();
    Set<Long> selected = sequences.subSet(firstSequence, firstSequence + run.getMessageCount());
    if (selected.isEmpty() || run.getFirstMessage().getDeliveryCount() == 0) {
      return;
    }
    transaction.delete(createKey(readyMillis, firstSequence));
    bounds.setMaxDeletedMillis(Math.max(bounds.getMaxDeletedMillis(), readyMillis));
    int startIndex = 0;
    for (long sequence : selected) {
      int index = (int) (sequence - firstSequence);
      removed.put(new Lease(readyMillis, sequence), getMessage(run, index));
      putPartOfRun(readyMillis, run, startIndex, index);
      startIndex = index + 1;
    }
    putPartOfRun(readyMillis, run, startIndex, run.getMessageCount());
  }

  private void putPartOfRun(long readyMillis, ScheduledRun run, int startIndex, int endIndex) {
    if (startIndex < endIndex) {
      putRun(readyMillis, getMessage(run, startIndex), endIndex - startIndex);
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

  private static boolean continuesRun(QueuedMessage previous, QueuedMessage message) {
    return message.getSequence() % LEASE_BLOCK_SIZE != 0 && message.equals(getMessage(previous, 1));
  }

  private static QueuedMessage getMessage(ScheduledRun run, int index) {
    return getMessage(run.getFirstMessage(), index);
  }

  private static QueuedMessage getMessage(QueuedMessage first, int index) {
    return first.toBuilder()
        .setSequence(first.getSequence() + index)
        .setProducerSequence(first.getProducerSequence() + index)
        .build();
  }
}
