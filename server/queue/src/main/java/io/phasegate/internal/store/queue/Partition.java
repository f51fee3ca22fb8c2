package io.phasegate.internal.store.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.SettledRangeBuilder;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.queue.layout.PartitionState;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.RecordCursor;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.VersionedRecords;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.DeadLetterEntry;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ListDeadLettersResponse;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.WaitingMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One transaction's view of a partition. Each message has a payload, which is a versioned record,
 * and an entry in the schedule, a waiting group or the dead letters. A change of state never
 * touches the payload, so conversion treats all states alike.
 */
final class Partition {
  /** The number of neighbouring payloads from which a scan is cheaper than point reads. */
  static final int MIN_SCAN_COUNT = 32;

  private static final int MAX_QUEUE_COUNT = 1_024;
  private static final int MAX_LOST_RANGE_COUNT = 16;
  private static final int FIRST_LAYOUT_WITH_LOST_RANGES = 5;

  private final ShardTransaction transaction;
  private final String format;
  private final byte[] stateKey;
  private final byte[] locatorPrefix;
  private final byte[] deadLetterPrefix;
  private final PartitionState.Builder state;
  private final Schedule schedule;
  private final UnsettledSequences unsettled;
  private final LeaseExtensions extensions;
  private final WaitingGroups waiting;

  Partition(ShardTransaction transaction, QueuePartition id) {
    this.transaction = transaction;
    this.format = id.getFormat();
    this.stateKey = QueueKeys.createPrefix(QueueKeys.PARTITION, id);
    this.locatorPrefix = Keys.encodeName(id.getQueue());
    this.deadLetterPrefix = QueueKeys.createPrefix(QueueKeys.DEAD_LETTER, id);
    this.state =
        transaction
            .findMessage(stateKey, PartitionState.parser())
            .map(PartitionState::toBuilder)
            .orElseGet(() -> PartitionState.newBuilder().setPartition(id));
    this.schedule = new Schedule(transaction, id, state.getScheduleBuilder());
    this.unsettled = new UnsettledSequences(transaction, id);
    this.extensions = new LeaseExtensions(transaction, state);
    this.waiting = new WaitingGroups(transaction, state);
  }

  /** Writes the changes to the transaction. A partition that never had a message is not stored. */
  void saveChanges() {
    if (state.getLastSequence() > 0) {
      unsettled.saveChanges();
      transaction.put(stateKey, state.build().toByteArray());
    }
  }

  Schedule getSchedule() {
    return schedule;
  }

  LeaseExtensions getExtensions() {
    return extensions;
  }

  WaitingGroups getWaitingGroups() {
    return waiting;
  }

  /** Returns which consumers should receive now. The result does not use the transaction. */
  Predicate<ConsumerProfile> computeReadiness() {
    boolean receiveDue = state.getPendingCount() > 0 && schedule.isReceiveDue();
    List<WaitingMessages> groups = waiting.listGroups();
    return consumer ->
        receiveDue
            || groups.stream()
                .anyMatch(group -> QueueRules.meetsRequirement(consumer, group.getRequirement()));
  }

  /** Adds the messages of {@code request} that have the producer sequences in {@code range}. */
  void appendMessages(EnqueueRequest request, SequenceRange range) {
    if (!isCounted()) {
      addToQueueCount(1);
      state.clearRemoved();
    }
    int messageCount = (int) (range.end() - range.start());
    long firstSequence = transaction.getNextSparseValue(state.getLastSequence());
    recordLostRange();
    // Every read precedes the payloads, because a read makes the transaction index its mutations.
    for (int index = 0; index < messageCount; index++) {
      unsettled.addSequence(firstSequence + index);
    }
    int firstEnvelopeIndex = (int) (range.start() - request.getFirstProducerSequence());
    VersionedRecords records = transaction.getRecords();
    for (int index = 0; index < messageCount; index++) {
      Envelope envelope = request.getEnvelopes(firstEnvelopeIndex + index);
      records.checkWrite(request.getHeader(), format, envelope);
      records.append(
          format, createLocator(firstSequence + index), transaction.getCommandSequence(), envelope);
    }
    QueuedMessage firstMessage =
        QueuedMessage.newBuilder()
            .setSequence(firstSequence)
            .setProducer(request.getProducer())
            .setProducerSequence(range.start())
            .build();
    schedule.addRun(firstMessage, messageCount, request.getDelayMillis());
    state.setLastSequence(firstSequence + messageCount - 1);
    addToCounts(messageCount, 0);
  }

  private void recordLostRange() {
    long floor = transaction.getSequenceFloor();
    if (state.getLastSequence() < floor
        && transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_LOST_RANGES) {
      state.addLostRangesBuilder().setStart(state.getLastSequence() + 1).setEnd(floor + 1);
      if (state.getLostRangesCount() > MAX_LOST_RANGE_COUNT) {
        state.getLostRangesBuilder(1).setStart(state.getLostRanges(0).getStart());
        state.removeLostRanges(0);
      }
    }
  }

  /**
   * Returns {@code message} with a delivery count above those of the deliveries that the shard may
   * have lost. Its next delivery then fences them, and learns their steps, on every table shard.
   */
  QueuedMessage countLostDeliveries(QueuedMessage message) {
    long floor = transaction.getSequenceFloor();
    int minDeliveryCount = Generations.getDeliveryCountFloor(floor);
    return message.getSequence() < floor && message.getDeliveryCount() < minDeliveryCount
        ? message.toBuilder().setDeliveryCount(minDeliveryCount).build()
        : message;
  }

  void markRemoved() {
    QueueRules.checkRemovable(
        state.getPartition(), state.getPendingCount() + state.getDeadLetterCount());
    if (isCounted()) {
      addToQueueCount(-1);
      state.setRemoved(true);
    }
  }

  private boolean isCounted() {
    return state.getLastSequence() > 0 && !state.getRemoved();
  }

  private void addToQueueCount(int delta) {
    byte[] countKey = Keys.createKey(QueueKeys.PARTITION_COUNT);
    long queueCount = transaction.getLong(countKey) + delta;
    Limits.checkSize("queueCount", queueCount, MAX_QUEUE_COUNT);
    transaction.putLong(countKey, queueCount);
  }

  /** Returns the payload of a message, or empty if the message is settled. */
  Optional<ScannedRecord> findPayload(long sequence) {
    return transaction.getRecords().find(format, createLocator(sequence));
  }

  /**
   * Returns payloads of {@code range} by sequence, from its start until they fill {@code maxBytes}.
   */
  Map<Long, ScannedRecord> scanPayloads(SequenceRange range, int maxBytes) {
    LocatorRange locators =
        LocatorRange.newBuilder()
            .setStart(createLocator(range.start()))
            .setEnd(createLocator(range.end()))
            .build();
    try (RecordCursor cursor = transaction.getRecords().openCursor(format, locators)) {
      return cursor.readBatch(maxBytes).stream()
          .collect(
              Collectors.toMap(
                  payload -> extractSequence(payload.getLocator()), payload -> payload));
    }
  }

  SettleResponse settleMessages(List<Settlement> settlements) {
    // In sequence order, the payloads of one page are adjacent.
    List<Settlement> sorted =
        settlements.stream()
            .sorted(Comparator.comparing(Settlement::getSequence, Long::compareUnsigned))
            .toList();
    List<Schedule.Lease> leases = sorted.stream().map(extensions::resolveLease).toList();
    Map<Schedule.Lease, QueuedMessage> leased = schedule.removeLeases(leases);
    SettleResponse.Builder response = SettleResponse.newBuilder();
    List<Long> acknowledged = new ArrayList<>();
    for (int index = 0; index < sorted.size(); index++) {
      Settlement settlement = sorted.get(index);
      long sequence = settlement.getSequence();
      QueuedMessage message = leased.remove(leases.get(index));
      if (message != null && !matchesDelivery(settlement, message)) {
        // Two deliveries within one millisecond of queue time have the same lease.
        schedule.restoreLease(leases.get(index), message);
        message = null;
      }
      if (message != null) {
        extensions.removeExtension(sequence);
      }
      if (settlement.getAction() == Settlement.Action.ACKNOWLEDGE) {
        if (message != null || isAcknowledgeableWithoutLease(settlement)) {
          acknowledged.add(sequence);
        }
      } else if (message != null && findPayload(sequence).isPresent()) {
        keepMessage(settlement, QueueRules.recordSettlement(message, settlement));
      } else if (settlement.getAction() == Settlement.Action.EXTEND) {
        response.addLostSequences(sequence);
      }
    }
    acknowledgeMessages(acknowledged);
    return response.build();
  }

  private static boolean matchesDelivery(Settlement settlement, QueuedMessage message) {
    return settlement.getDeliveryCount() == 0
        || settlement.getDeliveryCount() == message.getDeliveryCount();
  }

  /** A later delivery may have committed steps that only it can finish, so it keeps the message. */
  private boolean isAcknowledgeableWithoutLease(Settlement settlement) {
    return settlement.getDeliveryCount() == 0
        || transaction
            .findMessage(
                QueueKeys.appendLong(deadLetterPrefix, settlement.getSequence()),
                DeadLetterEntry.parser())
            .filter(entry -> matchesDelivery(settlement, entry.getMessage()))
            .isPresent();
  }

  private void keepMessage(Settlement settlement, QueuedMessage message) {
    if (settlement.getAction() == Settlement.Action.DEAD_LETTER) {
      addDeadLetter(message, settlement.getReason());
    } else if (settlement.getAction() == Settlement.Action.EXTEND) {
      extensions.addExtension(settlement, schedule.addRun(message, 1, settlement.getDelayMillis()));
    } else if (settlement.hasRequirement()) {
      waiting.addMessage(message, settlement.getRequirement());
    } else {
      schedule.addRun(message, 1, settlement.getDelayMillis());
    }
  }

  /** Removes the messages at the ascending {@code sequences}. */
  private void acknowledgeMessages(List<Long> sequences) {
    VersionedRecords records = transaction.getRecords();
    int count = sequences.size();
    if (count >= MIN_SCAN_COUNT
        && Long.compareUnsigned(sequences.get(count - 1) - sequences.get(0), 2L * count) < 0) {
      records
          .deleteAll(
              format, sequences.stream().map(this::createLocator).collect(Collectors.toSet()))
          .forEach(locator -> recordRemoval(extractSequence(locator)));
      return;
    }
    for (long sequence : sequences) {
      findPayload(sequence)
          .ifPresent(
              payload -> {
                records.delete(format, payload);
                recordRemoval(sequence);
              });
    }
  }

  /**
   * Settles a message whose payload was just deleted. If it still has a schedule entry, the receive
   * that reaches the entry drops it.
   */
  void recordRemoval(long sequence) {
    unsettled.removeSequence(sequence);
    if (removeDeadLetter(sequence).isPresent()) {
      addToCounts(0, -1);
    } else {
      addToCounts(-1, 0);
    }
  }

  /** Makes a dead letter of {@code message}, which the caller has removed from the schedule. */
  void addDeadLetter(QueuedMessage message, String reason) {
    transaction.put(
        QueueKeys.appendLong(deadLetterPrefix, message.getSequence()),
        DeadLetterEntry.newBuilder().setMessage(message).setReason(reason).build().toByteArray());
    addToCounts(-1, 1);
  }

  void replayDeadLetter(long sequence) {
    removeDeadLetter(sequence)
        .ifPresent(
            entry -> {
              schedule.addRun(entry.getMessage().toBuilder().clearAttemptCount().build(), 1, 0);
              addToCounts(1, -1);
            });
  }

  ListDeadLettersResponse listDeadLetters(long afterSequence, int maxCount) {
    ListDeadLettersResponse.Builder response = ListDeadLettersResponse.newBuilder();
    byte[] start = Keys.getSuccessor(QueueKeys.appendLong(deadLetterPrefix, afterSequence));
    long entryLimit = Math.min(maxCount, state.getDeadLetterCount());
    try (Cursor cursor = transaction.openCursor(start, Keys.getPrefixEnd(deadLetterPrefix))) {
      while (response.getEntriesCount() < entryLimit && cursor.advance()) {
        response.addEntries(Messages.parseMessage(DeadLetterEntry.parser(), cursor.getValue()));
      }
    }
    return response.build();
  }

  ListSettledRangesResponse listSettledRanges(long startSequence) {
    return SettledRangeBuilder.subtractRanges(
        unsettled.listSettledRanges(startSequence, state.getLastSequence() + 1),
        state.getLostRangesList());
  }

  PartitionStatus computeStatus() {
    return PartitionStatus.newBuilder()
        .setPartition(state.getPartition())
        .setPendingCount(state.getPendingCount())
        .setDeadLetterCount(state.getDeadLetterCount())
        .addAllWaiting(waiting.listGroups())
        .setRemoved(state.getRemoved())
        .build();
  }

  private Optional<DeadLetterEntry> removeDeadLetter(long sequence) {
    if (state.getDeadLetterCount() == 0) {
      return Optional.empty();
    }
    byte[] key = QueueKeys.appendLong(deadLetterPrefix, sequence);
    Optional<DeadLetterEntry> entry = transaction.findMessage(key, DeadLetterEntry.parser());
    if (entry.isPresent()) {
      transaction.delete(key);
    }
    return entry;
  }

  private void addToCounts(int pendingDelta, int deadLetterDelta) {
    state.setPendingCount(state.getPendingCount() + pendingDelta);
    state.setDeadLetterCount(state.getDeadLetterCount() + deadLetterDelta);
  }

  /** Returns the queue name followed by {@code sequence}. */
  private ByteString createLocator(long sequence) {
    return UnsafeByteOperations.unsafeWrap(QueueKeys.appendLong(locatorPrefix, sequence));
  }

  private static long extractSequence(ByteString locator) {
    return QueueKeys.readLastLong(locator.toByteArray());
  }
}
