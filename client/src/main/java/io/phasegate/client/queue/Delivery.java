package io.phasegate.client.queue;

import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The identity of one delivery, and the steps that it has started. Thread-safe. */
final class Delivery {
  private final QueuePartition partition;
  private final QueuedMessage message;
  private final List<String> declaredSteps;
  private final Map<String, String> keysByStep = new HashMap<>();

  Delivery(QueuePartition partition, QueuedMessage message, List<String> declaredSteps) {
    this.partition = partition;
    this.message = message;
    this.declaredSteps = declaredSteps;
  }

  String getMessageId() {
    return QueueRules.formatMessageId(
        partition.getShard(), message.getProducer(), message.getProducerSequence());
  }

  int getAttemptCount() {
    return message.getAttemptCount();
  }

  boolean isRedelivery() {
    return message.getDeliveryCount() > 1;
  }

  /**
   * Returns the marker ID of {@code step}. Refuses a second use of the name with another key, which
   * would be skipped as a duplicate or not depending on the shards of the two keys.
   */
  synchronized InboxMarkerId startStep(String step, String key) {
    Limits.checkKey(key);
    if (!declaredSteps.contains(step)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "step=%s is not in steps=%s; declare it with ConsumerOptions.withSteps"
              .formatted(step, declaredSteps));
    }
    String previousKey = keysByStep.putIfAbsent(step, key);
    if (previousKey != null && !previousKey.equals(key)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "step=%s ran with key=%s and cannot run with key=%s".formatted(step, previousKey, key));
    }
    return InboxMarkerId.newBuilder()
        .setSource(QueueRules.formatInboxSource(partition))
        .setSequence(message.getSequence())
        .setStep(step)
        .build();
  }
}
