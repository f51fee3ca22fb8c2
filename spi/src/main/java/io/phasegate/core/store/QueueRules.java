package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The limits, argument checks and message ID syntax that every {@link QueueStore} shares. */
public final class QueueRules {
  public static final int MAX_ENQUEUE_COUNT = 10_000;

  /** The limit of messages in one receive, settlement, listing or replay. */
  public static final int MAX_PAGE_COUNT = 1_000;

  /** The number of settled ranges at which a store ends a page. */
  public static final int SETTLED_RANGE_PAGE_COUNT = 4_096;

  public static final int MAX_REASON_LENGTH = 1_024;
  public static final int MAX_STEP_COUNT = 64;
  public static final int MAX_AWAIT_MILLIS = 10_000;
  public static final long MAX_DELAY_MILLIS = Duration.ofDays(3_650).toMillis();

  /** Bounds the deduplication history of an assigned producer, which starts at any multiple. */
  public static final int MAX_MESSAGES_PER_PRODUCER = 1 << 16;

  /** The reason of a dead letter whose last delivery ended without a settlement. */
  public static final String ATTEMPTS_EXHAUSTED_REASON = "attemptCount reached maxAttempts";

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");

  private QueueRules() {}

  /** Returns the text form of a message ID, which is unique in the store. */
  public static String formatMessageId(int shard, ProducerId producer, long producerSequence) {
    String source =
        producer.hasOutboxId() ? "o" + producer.getOutboxId() : "p" + producer.getAssignedId();
    return shard + "-" + source + "-" + producerSequence;
  }

  /** Returns the state of {@code message} after its delivery to {@code request}. */
  public static QueuedMessage recordDelivery(QueuedMessage message, ReceiveRequest request) {
    QueuedMessage.Builder delivered =
        message.toBuilder()
            .setAttemptCount(message.getAttemptCount() + 1)
            .setDeliveryCount(message.getDeliveryCount() + 1);
    if (request.hasConsumer()) {
      delivered.setUnsettledDeliveryCount(message.getUnsettledDeliveryCount() + 1);
    }
    if (request.getRecordsStepShards()
        && message.getRecordedDeliveryCount() == message.getDeliveryCount()) {
      delivered.setRecordedDeliveryCount(delivered.getDeliveryCount());
    }
    return delivered.build();
  }

  /** Returns the state of the delivered {@code message} after a settlement that keeps it. */
  public static QueuedMessage recordSettlement(QueuedMessage message, Settlement settlement) {
    Set<Integer> stepShards = new TreeSet<>(message.getStepShardsList());
    stepShards.addAll(settlement.getStepShardsList());
    QueuedMessage.Builder settled =
        message.toBuilder().clearStepShards().addAllStepShards(stepShards);
    if (settlement.getStepShardsComplete()) {
      settled.setRecordedDeliveryCount(settlement.getDeliveryCount());
    }
    if (settlement.getAttemptCount() != 0) {
      settled.setAttemptCount(settlement.getAttemptCount());
    }
    if (settlement.getAction() == Settlement.Action.RELEASE) {
      settled
          .setAttemptCount(Math.max(0, settled.getAttemptCount() - 1))
          .setUnsettledDeliveryCount(Math.max(0, message.getUnsettledDeliveryCount() - 1));
    } else if (settlement.getAction() != Settlement.Action.EXTEND) {
      settled.clearUnsettledDeliveryCount();
    }
    return settled.build();
  }

  /**
   * Returns whether the {@code delivered} message may be what terminates its consumers: two earlier
   * deliveries had no settlement, or one had none and this is the last attempt.
   */
  public static boolean isSuspect(QueuedMessage delivered, int maxAttempts) {
    return delivered.getUnsettledDeliveryCount()
        > (delivered.getAttemptCount() < maxAttempts ? 2 : 1);
  }

  /**
   * Returns whether the attempt of the {@code delivered} message counts only from the start of its
   * handler, so that a lost response or another message's crash cannot make it a dead letter.
   */
  public static boolean isAttemptDeferred(QueuedMessage delivered, int maxAttempts) {
    return isSuspect(delivered, maxAttempts) || delivered.getAttemptCount() >= maxAttempts;
  }

  /** Returns the state that a store keeps for the {@code delivered} message. */
  public static QueuedMessage deferAttempt(QueuedMessage delivered, ReceiveRequest request) {
    return request.getDefersAttempts() && isAttemptDeferred(delivered, request.getMaxAttempts())
        ? delivered.toBuilder().setAttemptCount(delivered.getAttemptCount() - 1).build()
        : delivered;
  }

  public static boolean meetsRequirement(
      ConsumerProfile consumer, ConsumerRequirement requirement) {
    return consumer.getStepsList().containsAll(requirement.getStepsList())
        && !consumer.getNeededResultsList().contains(requirement.getMissingResult())
        && decodesVersion(consumer, requirement.getVersion());
  }

  /** A consumer with only higher versions runs after the backfill has converted the message. */
  private static boolean decodesVersion(ConsumerProfile consumer, int version) {
    return version == 0
        || consumer.getVersionsList().contains(version)
        || (consumer.getVersionsCount() > 0 && consumer.getVersions(0) > version);
  }

  /** Returns the profile of the consumer that sent {@code request}. */
  public static ConsumerProfile getConsumer(ReceiveRequest request) {
    return request.getConsumer().toBuilder()
        .clearVersions()
        .addAllVersions(request.getReadableVersionsList())
        .build();
  }

  /** Returns the requirement of an exempt message of {@code version}. */
  public static ConsumerRequirement createVersionRequirement(int version) {
    return ConsumerRequirement.newBuilder().setVersion(version).build();
  }

  /** Returns a noun phrase for the consumers that meet {@code requirement}. */
  public static String describeRequirement(ConsumerRequirement requirement) {
    List<String> conditions = new ArrayList<>();
    if (requirement.getVersion() > 0) {
      conditions.add("decodes version=" + requirement.getVersion());
    }
    if (requirement.getStepsCount() > 0) {
      conditions.add("declares steps=" + requirement.getStepsList());
    }
    if (!requirement.getMissingResult().isEmpty()) {
      conditions.add("needs no stored result=" + requirement.getMissingResult());
    }
    return "a consumer that " + String.join(" and ", conditions);
  }

  /** Returns the name under which a table keeps the markers and watermark of {@code partition}. */
  public static String formatInboxSource(QueuePartition partition) {
    return partition.getFormat() + "/" + partition.getQueue() + "/" + partition.getShard();
  }

  public static void checkName(String parameter, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, parameter + "=\"" + name + "\" must match " + NAME_PATTERN);
    }
  }

  public static void checkDelay(long delayMillis) {
    checkRange("delayMillis", delayMillis, 0, MAX_DELAY_MILLIS);
  }

  public static void checkRequest(EnqueueRequest request) {
    checkName("queue", request.getPartition().getQueue());
    checkDelay(request.getDelayMillis());
    checkRange("messageCount", request.getEnvelopesCount(), 1, MAX_ENQUEUE_COUNT);
    long firstSequence = request.getFirstProducerSequence();
    checkRange(
        "firstProducerSequence", firstSequence, 0, Long.MAX_VALUE - request.getEnvelopesCount());
    if (!request.getProducer().hasOutboxId()) {
      long start = firstSequence - firstSequence % MAX_MESSAGES_PER_PRODUCER;
      checkRange(
          "firstProducerSequence",
          firstSequence,
          start,
          start + MAX_MESSAGES_PER_PRODUCER - request.getEnvelopesCount());
    }
    long batchBytes = 0;
    for (Envelope envelope : request.getEnvelopesList()) {
      Limits.checkEnvelope(envelope);
      batchBytes += envelope.getSerializedSize();
    }
    Limits.checkSize("batchBytes", batchBytes, Limits.MAX_BATCH_BYTES);
  }

  public static void checkRequest(AwaitMessagesRequest request) {
    checkRange("timeoutMillis", request.getTimeoutMillis(), 0, MAX_AWAIT_MILLIS);
  }

  public static void checkRequest(ReceiveRequest request) {
    checkRange("maxCount", request.getMaxCount(), 1, MAX_PAGE_COUNT);
    checkRange("stepCount", request.getConsumer().getStepsCount(), 0, MAX_STEP_COUNT);
    checkRange("maxAttempts", request.getMaxAttempts(), 1, Integer.MAX_VALUE);
    checkRange(
        "visibilityTimeoutMillis", request.getVisibilityTimeoutMillis(), 1, MAX_DELAY_MILLIS);
  }

  public static void checkRequest(SettleRequest request) {
    checkRange("settlementCount", request.getSettlementsCount(), 1, MAX_PAGE_COUNT);
    for (Settlement settlement : request.getSettlementsList()) {
      if (settlement.getAction() != Settlement.Action.EXTEND) {
        checkRange(
            "action",
            settlement.getActionValue(),
            Settlement.Action.ACKNOWLEDGE_VALUE,
            Settlement.Action.DEAD_LETTER_VALUE);
      }
      checkDelay(settlement.getDelayMillis());
      Limits.checkSize("reasonLength", settlement.getReason().length(), MAX_REASON_LENGTH);
    }
  }

  public static void checkRequest(ListSettledRangesRequest request) {
    checkRange("startSequence", request.getStartSequence(), 0, Long.MAX_VALUE);
  }

  public static void checkRequest(ListDeadLettersRequest request) {
    checkRange("maxCount", request.getMaxCount(), 1, MAX_PAGE_COUNT);
  }

  public static void checkRequest(ReplayDeadLettersRequest request) {
    checkRange("sequenceCount", request.getSequencesCount(), 1, MAX_PAGE_COUNT);
  }

  /** Throws INVALID_ARGUMENT, naming {@code parameter}, unless {@code min <= value <= max}. */
  public static void checkRange(String parameter, long value, long min, long max) {
    if (value < min || value > max) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          parameter + "=" + value + " must be between " + min + " and " + max);
    }
  }

  public static void checkRemovable(QueuePartition partition, long messageCount) {
    if (messageCount > 0) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "queue=%s of format=%s has messageCount=%d in shard=%d, including dead letters"
              .formatted(
                  partition.getQueue(), partition.getFormat(), messageCount, partition.getShard()));
    }
  }
}
