package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.Settlement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One delivery of a message, and where its steps are. Thread-safe.
 *
 * <p>Before its handler runs, a redelivery fences the earlier deliveries in every table shard in
 * which they could commit, and so learns the final set of their committed steps. The settlement of
 * a failed delivery lists those shards. After a delivery without a settlement, they are the shards
 * that it recorded in advance, or else all shards.
 */
final class Delivery {
  private static final int MAX_SHARED_CRASH_COUNT = 5;

  private final QueueClient client;
  private final QueuePartition partition;
  private final ReceivedMessage received;
  private final QueuedMessage message;
  private final ConsumerOptions options;
  private final long generation;
  private final Map<String, String> keysByStep = new HashMap<>();
  private final Map<String, Integer> shardsByCommittedStep = new TreeMap<>();
  private final Set<Integer> stepShards = new TreeSet<>();
  private final Set<Integer> failedShards = new TreeSet<>();
  private boolean earlierShardsKnown;
  private volatile boolean fenced;
  private boolean hasRefusedStep;
  private boolean ended;
  private volatile boolean hasDuplicateClaim;

  /**
   * A recovered queue shard delivers messages again that the inbox knows as settled, and only an
   * acknowledgement removes them. If a later delivery superseded this one, the shard ignores it.
   */
  private boolean supersededAfterRecovery;

  Delivery(
      QueueClient client,
      QueuePartition partition,
      ReceivedMessage received,
      ConsumerOptions options,
      long generation) {
    this.generation = generation;
    this.client = client;
    this.partition = partition;
    this.received = received;
    this.message = received.getMessage();
    this.options = options;
    this.earlierShardsKnown = message.getRecordedDeliveryCount() >= message.getDeliveryCount() - 1;
  }

  String getMessageId() {
    return QueueRules.formatMessageId(
        partition.getShard(), message.getProducer(), message.getProducerSequence());
  }

  /** Returns whether the message was committed in a transaction of the table. */
  boolean isFromTransaction() {
    return message.getProducer().hasOutboxId();
  }

  Envelope getEnvelope() {
    return received.getEnvelope();
  }

  int getAttemptCount() {
    return message.getAttemptCount();
  }

  int getDeliveryCount() {
    return message.getDeliveryCount();
  }

  long getGeneration() {
    return generation;
  }

  /**
   * Refuses a commit in a later generation than that of the receive. The queue may have lost this
   * delivery, and can then give the message another sequence.
   */
  void checkGeneration(Attempt attempt) {
    if (attempt.getGeneration() != generation) {
      throw new MessageSettledException(getMessageId());
    }
  }

  /**
   * Returns {@code settlement} for {@code attempt}. In a later generation the table may have lost
   * the steps, or refused them, so the message is delivered again and uses no attempt.
   */
  static Settlement adaptSettlement(Settlement settlement, Attempt attempt) {
    return settlement.getGeneration() == attempt.getGeneration()
            || settlement.getAction() == Settlement.Action.EXTEND
        ? settlement
        : settlement.toBuilder()
            .setAction(Settlement.Action.RELEASE)
            .clearDelayMillis()
            .clearReason()
            .clearRequirement()
            .clearStepShardsComplete()
            .build();
  }

  boolean isLastAttempt() {
    return getAttemptCount() >= options.maxAttempts();
  }

  /**
   * Deployments and restarts also end deliveries, and isolation pauses the whole session. So a
   * suspect is isolated only once it has lost many of its attempts, or if a crash would end the
   * last attempt of any message of the session.
   */
  boolean needsIsolation(boolean sessionHasLastAttempt) {
    int lostDeliveryCount = message.getUnsettledDeliveryCount() - 1;
    return QueueRules.isSuspect(message, options.maxAttempts())
        && (sessionHasLastAttempt
            || lostDeliveryCount >= Math.min(MAX_SHARED_CRASH_COUNT, options.maxAttempts() / 2));
  }

  /** Completes when {@link #getCommittedSteps} has all the steps of earlier deliveries. */
  CompletableFuture<Void> fenceEarlierDeliveries() {
    if (fenced) {
      return CompletableFuture.allOf();
    }
    return Futures.whenAllComplete(
            listEarlierShards().stream()
                .map(shard -> client.getFenceLimiter().runTask(() -> fenceShard(shard)))
                .toList())
        .thenRun(this::markEarlierShardsKnown);
  }

  void recordDuplicateClaim() {
    hasDuplicateClaim = true;
  }

  /**
   * Completes when no failover can undo a step whose claim was a duplicate. The handler need not
   * commit the transaction of that claim, and a queue in another store waits for no standby of the
   * table.
   */
  CompletableFuture<Void> confirmDuplicateClaims() {
    return hasDuplicateClaim ? fenceShard(/* shard= */ 0) : CompletableFuture.allOf();
  }

  /** Completes when the queue counts this attempt. Must precede the handler. */
  CompletableFuture<Void> startAttempt() {
    if (!isAttemptDeferred()) {
      return CompletableFuture.allOf();
    }
    return extendLease(createExtension().setAttemptCount(getAttemptCount()));
  }

  private boolean isAttemptDeferred() {
    return QueueRules.isAttemptDeferred(message, options.maxAttempts());
  }

  private CompletableFuture<Void> extendLease(Settlement.Builder extension) {
    return client
        .sendSettlements(partition, List.of(extension.build()))
        .thenAccept(
            response -> {
              if (response.getLostSequencesCount() > 0) {
                throw new MessageSettledException(getMessageId());
              }
            });
  }

  synchronized List<String> getCommittedSteps() {
    return List.copyOf(shardsByCommittedStep.keySet());
  }

  /** Returns the table shard in which an earlier delivery has committed {@code step}. */
  synchronized Optional<Integer> findCommittedShard(String step) {
    return Optional.ofNullable(shardsByCommittedStep.get(step));
  }

  /**
   * Returns the marker ID of {@code step}. Refuses a second use of the name with another key, which
   * would be skipped as a duplicate or not depending on the shards of the two keys.
   */
  synchronized InboxMarkerId startStep(String step, String key) {
    Limits.checkKey(key);
    if (!options.steps().contains(step)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "step=%s is not in steps=%s; declare it with ConsumerOptions.withSteps"
              .formatted(step, options.steps()));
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

  /** Completes when every later delivery will fence {@code shard}. Must precede a commit in it. */
  CompletableFuture<Void> recordStepShard(int shard) {
    if (!client.recordsStepShards(options) || hasStepShard(shard)) {
      return CompletableFuture.allOf().thenRun(() -> addStepShard(shard));
    }
    return extendLease(createExtension().addStepShards(shard)).thenRun(() -> addStepShard(shard));
  }

  /**
   * Makes later deliveries fence {@code shard}, which uses no attempt while it accepts no write.
   */
  synchronized void recordFailedShard(int shard) {
    failedShards.add(shard);
  }

  /** Records that the table has refused a step for a reason that is independent of the message. */
  synchronized void recordRefusedStep() {
    hasRefusedStep = true;
  }

  synchronized boolean hasRefusedStep() {
    return hasRefusedStep;
  }

  Settlement.Builder createExtension() {
    return createSettlement(Settlement.Action.EXTEND)
        .setDelayMillis(options.visibilityTimeout().toMillis());
  }

  /** Refuses later commits, and returns the settlement. */
  synchronized Settlement.Builder endDelivery(Settlement.Action action) {
    ended = true;
    if (supersededAfterRecovery) {
      return createSettlement(Settlement.Action.ACKNOWLEDGE);
    }
    Settlement.Builder settlement = createSettlement(action);
    return action == Settlement.Action.ACKNOWLEDGE
        ? settlement
        : settlement
            .setAttemptCount(isAttemptDeferred() ? getAttemptCount() : 0)
            .addAllStepShards(shardsByCommittedStep.values())
            .addAllStepShards(stepShards)
            .addAllStepShards(failedShards)
            .setStepShardsComplete(earlierShardsKnown);
  }

  private Settlement.Builder createSettlement(Settlement.Action action) {
    return Settlement.newBuilder()
        .setSequence(message.getSequence())
        .setLease(received.getLease())
        .setDeliveryCount(message.getDeliveryCount())
        .setGeneration(Math.toIntExact(generation))
        .setAction(action);
  }

  private synchronized boolean hasStepShard(int shard) {
    return stepShards.contains(shard);
  }

  private synchronized void addStepShard(int shard) {
    if (ended) {
      throw new MessageSettledException(getMessageId());
    }
    stepShards.add(shard);
  }

  private synchronized List<Integer> listEarlierShards() {
    return earlierShardsKnown
        ? message.getStepShardsList()
        : IntStream.range(0, client.getTableShardCount()).boxed().toList();
  }

  private synchronized void markEarlierShardsKnown() {
    earlierShardsKnown = true;
    fenced = true;
  }

  private CompletableFuture<Void> fenceShard(int shard) {
    FenceDeliveriesRequest.Builder request =
        FenceDeliveriesRequest.newBuilder()
            .setShard(shard)
            .setSource(QueueRules.formatInboxSource(partition))
            .setSequence(message.getSequence())
            .setDeliveryCount(message.getDeliveryCount());
    TableStore table = client.getStores().getTable();
    return client
        .getRunner()
        .run(attempt -> table.fenceDeliveries(request.setHeader(attempt.header()).build()))
        .thenAccept(response -> addCommittedSteps(shard, response));
  }

  private synchronized void addCommittedSteps(int shard, FenceDeliveriesResponse response) {
    if (response.getSuperseded()) {
      supersededAfterRecovery = Generations.isAboveLostDeliveries(message.getDeliveryCount());
      throw new MessageSettledException(getMessageId());
    }
    response.getCommittedStepsList().forEach(step -> shardsByCommittedStep.put(step, shard));
  }
}
