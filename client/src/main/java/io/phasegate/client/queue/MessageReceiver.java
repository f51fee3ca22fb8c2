package io.phasegate.client.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Receives messages, runs the handler on each, and settles each with its outcome. Thread-safe. */
final class MessageReceiver<T> {
  private final QueueClient client;
  private final Format<T> format;
  private final ConsumerOptions options;
  private final List<Integer> stepFingerprints;
  private final Permits permits;
  private final AsyncMessageHandler<T> handler;
  private final SettlementBatcher settlements;

  MessageReceiver(
      QueueClient client,
      Format<T> format,
      ConsumerOptions options,
      Permits permits,
      AsyncMessageHandler<T> handler) {
    this.client = client;
    this.format = format;
    this.options = options;
    this.stepFingerprints = options.computeStepFingerprints();
    this.permits = permits;
    this.handler = handler;
    this.settlements = new SettlementBatcher(this::sendSettlements);
  }

  /**
   * Receives up to {@code permitCount} messages and starts their handlers. Each message holds one
   * of the caller's permits until its settlement is sent; the other permits are released.
   */
  CompletableFuture<ReceiveResponse> receiveMessages(QueuePartition partition, int permitCount) {
    ReceiveRequest.Builder request =
        ReceiveRequest.newBuilder()
            .setPartition(partition)
            .addAllReadableVersions(format.getVersions())
            .setMaxCount(permitCount)
            .setVisibilityTimeoutMillis(options.visibilityTimeout().toMillis())
            .setMaxAttempts(options.maxAttempts())
            .addAllStepFingerprints(stepFingerprints);
    return client
        .getRunner()
        .run(
            attempt ->
                client.getStore().receiveMessages(request.setHeader(attempt.header()).build()))
        .whenComplete(
            (response, error) -> {
              List<ReceivedMessage> messages =
                  error == null ? response.getMessagesList() : List.of();
              permits.release(permitCount - messages.size());
              SettlementGroup group =
                  SettlementGroup.start(
                      client.getRunner().getEnvironment(),
                      messages.size(),
                      options.visibilityTimeout(),
                      batch -> settlements.addSettlements(partition, batch));
              for (ReceivedMessage received : messages) {
                handleMessage(partition, received).thenAccept(group::addSettlement);
              }
            });
  }

  void reportFailure(Throwable error) {
    // The future absorbs an exception from the listener, which must not end the consumer.
    CompletableFuture.completedFuture(PhasegateException.from(error))
        .thenAccept(options.errorListener());
  }

  private CompletableFuture<Settlement> handleMessage(
      QueuePartition partition, ReceivedMessage received) {
    Settlement.Builder settlement =
        Settlement.newBuilder()
            .setSequence(received.getMessage().getSequence())
            .setLease(received.getLease());
    if (permits.isClosed()) {
      return CompletableFuture.completedFuture(
          settlement.setAction(Settlement.Action.RELEASE).build());
    }
    return CompletableFuture.completedFuture(received)
        .thenCompose(unused -> handler.handleMessage(decodeMessage(partition, received)))
        .handle(
            (result, error) ->
                error == null
                    ? settlement.setAction(Settlement.Action.ACKNOWLEDGE).build()
                    : settleFailure(settlement, received.getMessage().getAttemptCount(), error));
  }

  private Message<T> decodeMessage(QueuePartition partition, ReceivedMessage received) {
    Delivery delivery = new Delivery(partition, received.getMessage(), options.steps());
    if (!stepFingerprints.containsAll(received.getMessage().getStepFingerprintsList())) {
      throw new PhasegateException(
          ErrorCode.FINGERPRINT_MISMATCH,
          "messageId=%s was delivered to a handler with a step that is not in steps=%s"
              .formatted(delivery.getMessageId(), options.steps()));
    }
    T value = client.getRunner().getMetrics().decodeRecord(format, received.getEnvelope());
    return new Message<>(client, delivery, value, received.getEnvelope().getVersion());
  }

  private Settlement settleFailure(
      Settlement.Builder settlement, int attemptCount, Throwable error) {
    PhasegateException failure = PhasegateException.from(error);
    if (!(failure.getCause() instanceof MessageSettledException)) {
      reportFailure(failure);
    }
    if (attemptCount < options.maxAttempts()) {
      return settlement
          .setAction(Settlement.Action.RETRY)
          .setDelayMillis(options.computeRetryDelayMillis(attemptCount))
          .build();
    }
    String reason = failure.getFailure().getMessage();
    return settlement
        .setAction(Settlement.Action.DEAD_LETTER)
        .setReason(reason.substring(0, Math.min(reason.length(), QueueRules.MAX_REASON_LENGTH)))
        .build();
  }

  private CompletableFuture<Empty> sendSettlements(
      QueuePartition partition, List<Settlement> batch) {
    SettleRequest.Builder request =
        SettleRequest.newBuilder().setPartition(partition).addAllSettlements(batch);
    CompletableFuture<Empty> settlement =
        client
            .getRunner()
            .run(
                attempt ->
                    client.getStore().settleMessages(request.setHeader(attempt.header()).build()))
            .whenComplete(
                (response, error) -> {
                  if (error != null) {
                    reportFailure(error);
                  }
                });
    permits.releaseWithSettlement(batch.size(), partition, settlement);
    return settlement;
  }
}
