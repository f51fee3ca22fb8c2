package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.Destination;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.queue.MessageIdAllocator.IdRange;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps its message IDs once a request may have stored them, so that the store deduplicates every
 * later send.
 */
final class DefaultMessageBatch<T> extends MessageBatch<T> {
  private final DefaultQueue<T> queue;
  private final OperationRunner runner;
  private final QueueStore store;
  private final QueueClient client;
  private final MessageIdAllocator allocator;
  private final List<ValueSnapshot<T>> values;
  private final long delayMillis;
  private @Nullable CompletableFuture<IdRange> allocation;
  private volatile @Nullable IdRange ids;

  /** The sends that are in progress or were not refused. */
  private final AtomicInteger unrefusedSendCount = new AtomicInteger();

  /** The same for the requests of all sends. */
  private int unrefusedRequestCount;

  DefaultMessageBatch(
      DefaultQueue<T> queue,
      QueueClient client,
      MessageIdAllocator allocator,
      List<T> values,
      Duration delay) {
    this.queue = queue;
    this.runner = client.getRunner();
    this.store = client.getStore();
    this.client = client;
    this.allocator = allocator;
    this.values = values.stream().map(queue::captureValue).toList();
    this.delayMillis = DefaultQueue.toDelayMillis(delay);
  }

  @Override
  public WriteResult send() {
    return BlockingCalls.awaitResult(this::startSend, WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> sendAsync() {
    return runner.completeOnApplicationThread(startSend());
  }

  private CompletableFuture<WriteResult> startSend() {
    if (client.findTransaction().isPresent()) {
      return CompletableFuture.completedFuture(
          new WriteResult.Refused(
              ErrorCode.FAILED_PRECONDITION,
              "a MessageBatch cannot join a SQL transaction; call Queue.enqueue for each message"));
    }
    return client.lendHeldConnection(this::sendMessages);
  }

  private CompletableFuture<WriteResult> sendMessages() {
    unrefusedSendCount.incrementAndGet();
    // The shard is chosen later, with the message IDs.
    Destination destination =
        new Destination(OperationType.QUEUE_ENQUEUE, queue.getFormat().getName(), /* shard= */ 0);
    // The latency of a bulk load says nothing about the foreground latency that throttles backfill.
    CompletableFuture<WriteResult> sent =
        values.size() == 1
            ? runner.run(destination, this::sendAttempt)
            : runner.runWithDeadline(destination, this::sendAttempt);
    return sent.exceptionally(this::toResult);
  }

  @Override
  public List<String> getMessageIds() {
    IdRange range = ids;
    if (range == null) {
      return List.of();
    }
    return LongStream.range(range.firstSequence(), range.firstSequence() + values.size())
        .mapToObj(sequence -> QueueRules.formatMessageId(range.shard(), range.producer(), sequence))
        .toList();
  }

  private WriteResult toResult(Throwable error) {
    PhasegateException failure = PhasegateException.from(error);
    IdRange range = ids;
    if (range != null
        && (failure.isRetryable() || failure.getCode() == ErrorCode.HISTORY_EXPIRED)) {
      allocator.abandonShard(range.shard());
    }
    boolean refused = !failure.isOutcomeUnknown() && unrefusedSendCount.decrementAndGet() == 0;
    return WriteResult.fromError(refused ? failure : failure.withUnknownOutcome());
  }

  private CompletableFuture<WriteResult> sendAttempt(Attempt attempt) {
    QueueRules.checkRange("messageCount", values.size(), 1, QueueRules.MAX_ENQUEUE_COUNT);
    List<Envelope> envelopes =
        values.stream().map(value -> queue.encodeValue(attempt, value)).toList();
    return sendRequest(attempt, envelopes)
        .exceptionallyCompose(
            error ->
                discardUnknownProducer(PhasegateException.from(error))
                    ? sendRequest(attempt, envelopes)
                    : CompletableFuture.failedFuture(error))
        .thenApply(
            unused ->
                new WriteResult.Acknowledged(
                    0, attempt.state().getEpoch(), envelopes.get(0).getVersion()));
  }

  private CompletableFuture<Void> sendRequest(Attempt attempt, List<Envelope> envelopes) {
    return beginRequest(attempt)
        .thenCompose(
            range -> {
              ids = range;
              return store.enqueueMessages(
                  EnqueueRequest.newBuilder()
                      .setHeader(attempt.header())
                      .setPartition(queue.getPartition(range.shard()))
                      .setProducer(range.producer())
                      .setFirstProducerSequence(range.firstSequence())
                      .addAllEnvelopes(envelopes)
                      .setDelayMillis(delayMillis)
                      .build());
            })
        .whenComplete(
            (response, error) -> {
              if (error != null && !PhasegateException.from(error).isOutcomeUnknown()) {
                recordRefusedRequest();
              }
            })
        .thenAccept(response -> {});
  }

  private synchronized void recordRefusedRequest() {
    unrefusedRequestCount--;
  }

  /**
   * Discards the message IDs, and returns true, if a restored shard does not know their producer
   * and no request can have stored them.
   */
  private synchronized boolean discardUnknownProducer(PhasegateException failure) {
    IdRange range = ids;
    if (failure.getCode() != ErrorCode.HISTORY_EXPIRED
        || unrefusedRequestCount > 0
        || range == null) {
      return false;
    }
    allocator.abandonShard(range.shard());
    allocation = null;
    return true;
  }

  /** Counts a request, and returns its message IDs. */
  private synchronized CompletableFuture<IdRange> beginRequest(Attempt attempt) {
    unrefusedRequestCount++;
    if (allocation == null || allocation.isCompletedExceptionally()) {
      allocation = allocator.allocateIds(attempt.header(), values.size());
    }
    return allocation;
  }
}
