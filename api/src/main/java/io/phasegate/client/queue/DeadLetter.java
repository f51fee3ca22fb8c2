package io.phasegate.client.queue;

/**
 * A message that used all its attempts.
 *
 * @param sequence the message's position in the partition of {@code shard}
 * @param reason the failure of the last attempt
 */
public record DeadLetter(
    String messageId, int shard, long sequence, int attemptCount, String reason) {}
