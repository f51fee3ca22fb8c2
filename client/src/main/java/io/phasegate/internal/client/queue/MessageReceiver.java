package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.client.cache.TableReadScope;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Receives messages, runs the handler on each, and settles each with its outcome. Thread-safe. */
final class MessageReceiver<T> {
  private static final long POSTPONEMENT_MILLIS = 500;

  private final QueueClient client;
  private final Format<T> format;
  private final ConsumerOptions options;
  private final SuspectIsolation isolation;
  private final Permits permits;
  private final AsyncMessageHandler<T> handler;
  private final SettlementBatcher settlements;
  private volatile ConsumerProfile profile;

  MessageReceiver(
      QueueClient client,
      Format<T> format,
      ConsumerOptions options,
      Permits permits,
      AsyncMessageHandler<T> handler) {
    this.client = client;
    this.format = format;
    this.options = options;
    this.profile =
        ConsumerProfile.newBuilder()
            .addAllSteps(options.steps())
            .addAllVersions(format.getVersions())
            .build();
    this.isolation = client.getSuspectIsolation();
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
            .setDefersAttempts(true)
            .setConsumer(profile)
            .setRecordsStepShards(client.recordsStepShards(options));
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
              startDeliveries(
                  partition, messages, Generations.getGenerationId(request.getHeader()));
            });
  }

  ConsumerProfile getProfile() {
    return profile;
  }

  void reportFailure(Throwable error) {
    PhasegateException failure = PhasegateException.from(error);
    if (!(failure.getCause() instanceof MessageSettledException)) {
      // The future absorbs an exception from the listener, which must not end the consumer.
      CompletableFuture.completedFuture(failure)
          .thenAcceptAsync(options.errorListener(), client.getRunner().getApplicationExecutor());
    }
  }

  private void startDeliveries(
      QueuePartition partition, List<ReceivedMessage> messages, long fleetGeneration) {
    List<Delivery> deliveries =
        messages.stream()
            .map(received -> new Delivery(client, partition, received, options, fleetGeneration))
            .toList();
    LeaseRenewal renewal =
        LeaseRenewal.start(client, partition, deliveries, options.visibilityTimeout());
    SettlementGroup group =
        SettlementGroup.start(
            client.getRunner().getEnvironment(),
            messages.size(),
            options.visibilityTimeout(),
            batch -> settlements.addSettlements(partition, batch));
    int generation = permits.recordHandlerStarts(deliveries.size());
    deliveries.stream()
        .filter(Delivery::isLastAttempt)
        .forEach(delivery -> isolation.recordLastAttemptStart());
    for (Delivery delivery : deliveries) {
      startDelivery(delivery)
          .thenAccept(
              settlement -> {
                if (delivery.isLastAttempt()) {
                  isolation.recordLastAttemptEnd();
                }
                permits.recordHandlerEnd(generation);
                renewal.removeDelivery(delivery);
                group.addSettlement(settlement);
              });
    }
  }

  private CompletableFuture<Settlement> startDelivery(Delivery delivery) {
    if (delivery.needsIsolation(isolation.hasLastAttempt())) {
      return startSuspect(delivery);
    }
    if (!isolation.getStartDelay().hasEnded()) {
      return isolation.getStartDelay().waitForEnd().thenCompose(unused -> startDelivery(delivery));
    }
    if (permits.isPaused()) {
      // Its receive began before the pause.
      return CompletableFuture.completedFuture(postponeMessage(delivery));
    }
    return handleDelivery(delivery);
  }

  /**
   * Fences first, so that an outage of the table pauses no consumer. During the start delay the
   * pause comes first, because another message could end the process before the fence.
   */
  private CompletableFuture<Settlement> startSuspect(Delivery delivery) {
    if (!isolation.getStartDelay().hasEnded() || permits.isClosed()) {
      return isolateSuspect(delivery);
    }
    return delivery
        .fenceEarlierDeliveries()
        .thenCompose(unused -> isolateSuspect(delivery))
        .exceptionally(fenceError -> postponeAfterFailure(delivery, fenceError));
  }

  private CompletableFuture<Settlement> isolateSuspect(Delivery delivery) {
    return isolation
        .tryRunAlone(
            permits,
            options.visibilityTimeout(),
            delivery.isLastAttempt(),
            () -> handleDelivery(delivery))
        .orElseGet(() -> CompletableFuture.completedFuture(postponeMessage(delivery)));
  }

  private CompletableFuture<Settlement> handleDelivery(Delivery delivery) {
    if (permits.isClosed()) {
      return CompletableFuture.completedFuture(
          delivery.endDelivery(Settlement.Action.RELEASE).build());
    }
    return delivery
        .fenceEarlierDeliveries()
        .thenCompose(unused -> delivery.startAttempt())
        .thenComposeAsync(
            unused -> runHandler(delivery), client.getRunner().getApplicationExecutor())
        .exceptionally(fenceError -> postponeAfterFailure(delivery, fenceError));
  }

  private Settlement postponeAfterFailure(Delivery delivery, Throwable error) {
    reportFailure(error);
    return postponeMessage(delivery);
  }

  private CompletableFuture<Settlement> runHandler(Delivery delivery) {
    if (!options.steps().containsAll(delivery.getCommittedSteps())) {
      return CompletableFuture.completedFuture(
          leaveToOtherConsumer(delivery, ConsumerRequirement.newBuilder()));
    }
    return CompletableFuture.completedFuture(delivery)
        .thenApply(this::decodeMessage)
        .thenCompose(
            message ->
                TableReadScope.runAction(
                    delivery.isFromTransaction(), () -> handler.handleMessage(message)))
        .thenCompose(unused -> delivery.confirmDuplicateClaims())
        .handle(
            (result, error) ->
                error == null
                    ? delivery.endDelivery(Settlement.Action.ACKNOWLEDGE).build()
                    : settleFailure(delivery, error));
  }

  private Message<T> decodeMessage(Delivery delivery) {
    T value = client.getRunner().getMetrics().decodeRecord(format, delivery.getEnvelope());
    return new DefaultMessage<>(client, delivery, value, delivery.getEnvelope().getVersion());
  }

  /** Returns a message to its queue, with no attempt used. */
  private Settlement postponeMessage(Delivery delivery) {
    return delivery
        .endDelivery(Settlement.Action.RELEASE)
        .setDelayMillis(POSTPONEMENT_MILLIS)
        .build();
  }

  private Settlement leaveToOtherConsumer(
      Delivery delivery, ConsumerRequirement.Builder requirement) {
    return delivery
        .endDelivery(Settlement.Action.RELEASE)
        .setRequirement(requirement.addAllSteps(delivery.getCommittedSteps()))
        .build();
  }

  private synchronized void addNeededResult(String resultName) {
    if (!profile.getNeededResultsList().contains(resultName)) {
      profile = profile.toBuilder().addNeededResults(resultName).build();
    }
  }

  private Settlement settleFailure(Delivery delivery, Throwable error) {
    Optional<String> missingResult = MissingResultException.findResultName(error);
    if (missingResult.isPresent()) {
      addNeededResult(missingResult.get());
      return leaveToOtherConsumer(
          delivery, ConsumerRequirement.newBuilder().setMissingResult(missingResult.get()));
    }
    PhasegateException failure = PhasegateException.from(error);
    reportFailure(failure);
    if (delivery.hasRefusedStep()) {
      return postponeMessage(delivery);
    }
    int attemptCount = delivery.getAttemptCount();
    if (attemptCount < options.maxAttempts()) {
      return delivery
          .endDelivery(Settlement.Action.RETRY)
          .setDelayMillis(options.computeRetryDelayMillis(attemptCount))
          .build();
    }
    String reason = failure.getFailure().getMessage();
    return delivery
        .endDelivery(Settlement.Action.DEAD_LETTER)
        .setReason(reason.substring(0, Math.min(reason.length(), QueueRules.MAX_REASON_LENGTH)))
        .build();
  }

  private CompletableFuture<SettleResponse> sendSettlements(
      QueuePartition partition, List<Settlement> batch) {
    CompletableFuture<SettleResponse> settlement =
        client
            .sendSettlements(partition, batch)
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
