package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.client.queue.Transaction;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.operation.RetryPolicy;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of an exactly-once step, with a result of type {@code R} if it has a result format. */
final class HandlerStep<R> {
  private final QueueClient client;
  private final OperationRunner runner;
  private final Delivery delivery;
  private final InboxMarkerId markerId;
  private final int shard;
  private final @Nullable Format<R> resultFormat;
  private final HandlerStepLocks locks;
  private final RetryPolicy retryPolicy;
  private int conflictCount;

  HandlerStep(
      QueueClient client,
      Delivery delivery,
      String name,
      String key,
      @Nullable Format<R> resultFormat) {
    this.client = client;
    this.runner = client.getRunner();
    this.delivery = delivery;
    this.markerId = delivery.startStep(name, key);
    this.shard =
        delivery
            .findCommittedShard(name)
            .orElseGet(() -> client.getStores().getTable().getShard(key));
    this.resultFormat = resultFormat;
    this.retryPolicy = new RetryPolicy(runner.getEnvironment());
    this.locks = new HandlerStepLocks(client.getRowLocks());
  }

  /** Returns the result of the run that committed, if it stored one of the result format. */
  CompletableFuture<Optional<R>> run(Function<Transaction, CompletableFuture<R>> body) {
    return runner
        .getMetrics()
        .measureLatency(OperationType.HANDLER_STEP, () -> runUnlessCommitted(body))
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                recordStepFailure(PhasegateException.from(error));
              }
            });
  }

  private void recordStepFailure(PhasegateException failure) {
    if (failure.isRetryable()) {
      delivery.recordFailedShard(shard);
    }
    // A lagging shard also refuses reads, although it accepts the fence of a delivery.
    if (failure.getCode() == ErrorCode.LAGGING) {
      delivery.recordRefusedStep();
    }
  }

  /**
   * The message's writes can cause a timeout or a lost connection, so those use an attempt. The
   * repetition of a committed step has no writes, and fails for as long as the cache is down.
   */
  private void recordCommitFailure(PhasegateException failure) {
    boolean isRefusal = !failure.isOutcomeUnknown() && failure.getCode() != ErrorCode.TIMEOUT;
    if (failure.isRetryable()
        && (isRefusal || delivery.findCommittedShard(markerId.getStep()).isPresent())) {
      delivery.recordRefusedStep();
    }
  }

  private CompletableFuture<Optional<R>> runUnlessCommitted(
      Function<Transaction, CompletableFuture<R>> body) {
    // An empty commit is a duplicate, which invalidates the first commit's keys again.
    return delivery.findCommittedShard(markerId.getStep()).isPresent()
        ? commitTransaction(List.of(), List.of(), null).thenApply(this::decodeStoredResult)
        : runBody(body).whenComplete((result, error) -> locks.releaseLocks());
  }

  private CompletableFuture<Optional<R>> runBody(Function<Transaction, CompletableFuture<R>> body) {
    DefaultTransaction transaction = new DefaultTransaction(client.getCommitter(), locks);
    return CompletableFuture.completedFuture(transaction)
        .thenCompose(body)
        .thenCompose(
            result ->
                finishRun(
                    body,
                    transaction,
                    Objects.requireNonNull(result, "the step's result is null")));
  }

  private CompletableFuture<Optional<R>> finishRun(
      Function<Transaction, CompletableFuture<R>> body, DefaultTransaction transaction, R result) {
    List<RowMutation> mutations = transaction.sealMutations();
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    return commitTransaction(mutations, transaction.getFollowUps(), result)
        .thenCompose(
            response -> {
              if (response.getOutcome() == CommitResponse.Outcome.CONFLICT) {
                return runner
                    .completeOnApplicationThread(
                        waitAfterConflict(mutations.get(response.getConflictIndex()), startNanos))
                    .thenCompose(unused -> runBody(body));
              }
              locks.releaseAfterCommit(mutations);
              return response.getOutcome() == CommitResponse.Outcome.COMMITTED
                  ? relayFollowUps(transaction, response).thenApply(unused -> Optional.of(result))
                  : CompletableFuture.completedFuture(decodeStoredResult(response));
            });
  }

  private CompletableFuture<CommitResponse> commitTransaction(
      List<RowMutation> mutations, List<FollowUp<?>> followUps, @Nullable R result) {
    ValueSnapshot<R> snapshot =
        resultFormat == null || result == null
            ? null
            : ValueSnapshot.capture(resultFormat, result, runner.getState());
    CompletableFuture<Void> ready =
        delivery.recordStepShard(shard).thenCompose(unused -> locks.lockForCommit(mutations));
    return runner.completeOnApplicationThread(
        runner
            .completeOnApplicationThread(ready)
            .thenCompose(unused -> sendCommit(mutations, followUps, snapshot)));
  }

  private CompletableFuture<CommitResponse> sendCommit(
      List<RowMutation> mutations, List<FollowUp<?>> followUps, @Nullable ValueSnapshot<R> result) {
    return client
        .getCommitter()
        .commit(
            shard,
            mutations,
            (attempt, request) -> {
              delivery.checkGeneration(attempt);
              InboxMarker.Builder marker = InboxMarker.newBuilder().setId(markerId);
              if (resultFormat != null) {
                marker.setResultFormat(resultFormat.getName());
              }
              if (resultFormat != null && result != null) {
                FormatState state = attempt.getFormatState(resultFormat.getName());
                marker.setResult(result.encodeRecord(state, null, runner.getMetrics()));
              }
              request
                  .setMarker(marker)
                  .setDeliveryCount(delivery.getDeliveryCount())
                  .addAllReadableResultVersions(getResultVersions());
              followUps.forEach(
                  followUp -> request.addOutboxMessages(followUp.encodeMessage(attempt)));
            })
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                recordCommitFailure(PhasegateException.from(error));
              }
            });
  }

  private Optional<R> decodeStoredResult(CommitResponse response) {
    if (response.getOutcome() == CommitResponse.Outcome.SETTLED) {
      throw new MessageSettledException(delivery.getMessageId());
    }
    InboxMarker marker = response.getStoredMarker().getMarker();
    if (resultFormat != null && !marker.getResultFormat().equals(resultFormat.getName())) {
      MissingResultException cause =
          new MissingResultException(markerId.getStep(), resultFormat.getName());
      throw new PhasegateException(
          Failure.newBuilder()
              .setCode(ErrorCode.FAILED_PRECONDITION)
              .setMessage(
                  "in messageId="
                      + delivery.getMessageId()
                      + ", the committed "
                      + cause.getMessage())
              .build(),
          cause);
    }
    if (resultFormat == null || !marker.hasResult()) {
      return Optional.empty();
    }
    return Optional.of(runner.getMetrics().decodeRecord(resultFormat, marker.getResult()));
  }

  private CompletableFuture<Void> relayFollowUps(
      DefaultTransaction transaction, CommitResponse response) {
    OutboxPosition firstPosition =
        new OutboxPosition(response.getOutboxWriterId(), response.getFirstOutboxSequence());
    List<CompletableFuture<?>> relays = new ArrayList<>();
    if (firstPosition.needsRelay()) {
      for (FollowUp<?> followUp : transaction.getFollowUps()) {
        relays.add(
            new OutboxRelay(runner, client.getStores(), shard)
                .relayFollowUp(
                    delivery.getGeneration(), firstPosition.plus(relays.size()), followUp));
      }
    }
    return runner.completeOnApplicationThread(Futures.whenAllComplete(relays));
  }

  private CompletableFuture<Void> waitAfterConflict(RowMutation mutation, long commitStartNanos) {
    if (++conflictCount == RetryPolicy.MAX_CONFLICT_COUNT) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "step=%s of messageId=%s lost key=%s to concurrent writes conflictCount=%d times"
              .formatted(
                  markerId.getStep(), delivery.getMessageId(), mutation.getKey(), conflictCount));
    }
    return locks.lockAfterConflict(mutation)
        ? CompletableFuture.allOf()
        : Futures.createDelay(
            runner.getEnvironment(),
            retryPolicy.recordConflict(
                mutation.getKey(), runner.getEnvironment().getMonotonicNanos() - commitStartNanos));
  }

  private List<Integer> getResultVersions() {
    return resultFormat == null ? List.of() : resultFormat.getVersions();
  }
}
