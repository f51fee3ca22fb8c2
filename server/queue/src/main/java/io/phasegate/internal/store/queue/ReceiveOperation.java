package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Selects and leases the messages of one receive. */
final class ReceiveOperation {
  /** Bounds the work on messages that are settled, unreadable or out of attempts. */
  private static final int MAX_EXAMINED_COUNT = 2 * QueueRules.MAX_PAGE_COUNT;

  private static final int MAX_EXAMINED_BYTES = Limits.MAX_BATCH_BYTES / 2;

  /**
   * The payloads to read ahead for each consecutive message so far, which bounds the unused ones.
   */
  private static final int PREFETCH_FACTOR = 16;

  private record Candidate(QueuedMessage message, Envelope envelope) {}

  private final Partition partition;
  private final ReceiveRequest request;
  private final List<Candidate> deliverable = new ArrayList<>();
  private final List<Candidate> unreadable = new ArrayList<>();
  private Map<Long, ScannedRecord> prefetchedPayloads = Map.of();
  private long lastSequence;
  private int consecutiveCount;
  private int examinedCount;
  private int examinedBytes;
  private boolean hasSuspect;

  ReceiveOperation(Partition partition, ReceiveRequest request) {
    this.partition = partition;
    this.request = request;
  }

  ReceiveResponse leaseMessages() {
    Schedule schedule = partition.getSchedule();
    partition
        .getWaitingGroups()
        .removeMessages(QueueRules.getConsumer(request), this::examineMessage);
    if (!isFull()) {
      schedule.removeReadyMessages(this::examineMessage);
    }
    returnUnreadableMessages();
    long lease =
        schedule.addMessages(
            deliverable.stream()
                .map(candidate -> QueueRules.deferAttempt(candidate.message(), request))
                .toList(),
            request.getVisibilityTimeoutMillis());
    ReceiveResponse.Builder response = ReceiveResponse.newBuilder().setHasMore(isFull());
    for (Candidate candidate : deliverable) {
      response.addMessages(
          ReceivedMessage.newBuilder()
              .setMessage(candidate.message())
              .setLease(lease)
              .setEnvelope(candidate.envelope()));
    }
    return response.build();
  }

  /**
   * A message that needs its version waits for it, at no cost to this consumer. Any other stays
   * ready, behind the messages that are ready now.
   */
  private void returnUnreadableMessages() {
    List<QueuedMessage> ready = new ArrayList<>();
    for (Candidate candidate : unreadable) {
      int version = candidate.envelope().getVersion();
      if (candidate.envelope().getMinVersion() == version) {
        partition
            .getWaitingGroups()
            .addMessage(candidate.message(), QueueRules.createVersionRequirement(version));
      } else {
        ready.add(candidate.message());
      }
    }
    partition.getSchedule().addMessages(ready, 0);
  }

  /** Classifies a ready message, and returns whether the receive takes another. */
  private boolean examineMessage(QueuedMessage message) {
    examinedCount++;
    if (message.getDeliveryCount() > 0) {
      partition.getExtensions().removeExtension(message.getSequence());
    }
    Optional<ScannedRecord> payload = findPayload(message.getSequence());
    if (payload.isPresent()) {
      Envelope envelope = payload.get().getEnvelope();
      examinedBytes += envelope.getSerializedSize();
      if (!request.getReadableVersionsList().contains(envelope.getVersion())) {
        unreadable.add(new Candidate(message, envelope));
      } else if (message.getAttemptCount() >= request.getMaxAttempts()) {
        partition.addDeadLetter(message, QueueRules.ATTEMPTS_EXHAUSTED_REASON);
      } else {
        QueuedMessage delivered =
            QueueRules.recordDelivery(partition.countLostDeliveries(message), request);
        deliverable.add(new Candidate(delivered, envelope));
        hasSuspect = QueueRules.isSuspect(delivered, request.getMaxAttempts());
      }
    }
    return !isFull();
  }

  private Optional<ScannedRecord> findPayload(long sequence) {
    consecutiveCount = sequence == lastSequence + 1 ? consecutiveCount + 1 : 1;
    lastSequence = sequence;
    int prefetchCount =
        Math.min(PREFETCH_FACTOR * consecutiveCount, request.getMaxCount() - deliverable.size());
    ScannedRecord prefetched = prefetchedPayloads.get(sequence);
    if (prefetched != null) {
      return Optional.of(prefetched);
    }
    Optional<ScannedRecord> payload = partition.findPayload(sequence);
    if (payload.isPresent() && prefetchCount >= Partition.MIN_SCAN_COUNT) {
      prefetchedPayloads =
          partition.scanPayloads(
              new SequenceRange(sequence + 1, sequence + prefetchCount),
              MAX_EXAMINED_BYTES - examinedBytes);
    }
    return payload;
  }

  private boolean isFull() {
    return hasSuspect
        || deliverable.size() == request.getMaxCount()
        || examinedCount == MAX_EXAMINED_COUNT
        || examinedBytes >= MAX_EXAMINED_BYTES;
  }
}
