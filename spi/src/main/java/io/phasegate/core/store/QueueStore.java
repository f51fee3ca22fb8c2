package io.phasegate.core.store;

import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.DescribeQueuesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListDeadLettersResponse;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import java.util.concurrent.CompletableFuture;

/**
 * Durable named queues with at-least-once delivery. Each queue has one partition in every shard,
 * which its first message creates.
 *
 * <p>Counts, scans and conversions cover ready, delayed, in-flight and dead-lettered messages.
 * Every implementation validates requests with {@link QueueRules}. Clocks only decide when a
 * message is ready.
 */
public interface QueueStore extends FencedStore {
  /**
   * Returns a producer ID that the shard has never returned before. The store may refuse a stale
   * header, so that a stale process causes no durable write.
   */
  CompletableFuture<ProducerId> openProducer(OpenProducerRequest request);

  /**
   * Atomically and durably adds the messages whose IDs the shard has not accepted before, even if
   * those were acknowledged since. Fenced; a STALE_EPOCH with an unknown outcome is resolved by
   * sending the same IDs again. Fails with HISTORY_EXPIRED if the shard no longer has the
   * producer's deduplication history.
   */
  CompletableFuture<Empty> enqueueMessages(EnqueueRequest request);

  /**
   * Completes when the partition may have a ready message, and at the latest after the request's
   * timeout. The response is a hint, and the call changes nothing.
   */
  CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request);

  /**
   * Returns whether {@link #awaitMessages} polls the server. Consumers then send their waits to the
   * coordinator's leader, so that only its instance of this store polls.
   */
  default boolean pollsForMessages() {
    return false;
  }

  /**
   * Leases ready messages, in the order in which they became ready, until the visibility timeout.
   * Fenced. A message whose version is not readable, or whose requirement the consumer does not
   * meet, uses no attempt and blocks no other message. An {@linkplain ExemptMessages exempt} one
   * then waits for a consumer with its version. A response ends at its first {@linkplain
   * QueueRules#isSuspect suspect} message. The messages of a lost response are delivered again
   * after the visibility timeout. It stores each message as {@link QueueRules#deferAttempt} says.
   */
  CompletableFuture<ReceiveResponse> receiveMessages(ReceiveRequest request);

  /** Ends or extends deliveries. Fenced. Ignores a message that no longer exists. */
  CompletableFuture<SettleResponse> settleMessages(SettleRequest request);

  /** Lists dead letters without their payloads, so the caller needs no codec. */
  CompletableFuture<ListDeadLettersResponse> listDeadLetters(ListDeadLettersRequest request);

  /**
   * Makes dead letters ready, with their ID and sequence and an attempt count of zero. Ignores a
   * sequence that is not a dead letter.
   */
  CompletableFuture<Empty> replayDeadLetters(ReplayDeadLettersRequest request);

  /** Returns a page of the sequences of a partition that can never be delivered again. */
  CompletableFuture<ListSettledRangesResponse> listSettledRanges(ListSettledRangesRequest request);

  /** Returns the counts of each partition in a shard. */
  CompletableFuture<DescribeQueuesResponse> describeQueues(DescribeQueuesRequest request);

  /**
   * Marks an empty partition as removed until its next message, and else fails with
   * FAILED_PRECONDITION. It keeps its sequence, because a table's watermark would cover the
   * messages of a new one. Ignores a partition that does not exist.
   */
  CompletableFuture<Empty> removeQueue(QueuePartition partition);
}
