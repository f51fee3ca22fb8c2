package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.client.queue.Transaction;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.sql.SqlTransaction;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxMarkerId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the steps of one {@link Delivery}. */
final class DefaultMessage<T> extends Message<T> {
  private final QueueClient client;
  private final Delivery delivery;
  private final T value;
  private final int storedVersion;

  DefaultMessage(QueueClient client, Delivery delivery, T value, int storedVersion) {
    this.client = client;
    this.delivery = delivery;
    this.value = value;
    this.storedVersion = storedVersion;
  }

  @Override
  public T getValue() {
    return value;
  }

  @Override
  public String getId() {
    return delivery.getMessageId();
  }

  @Override
  public int getAttemptCount() {
    return delivery.getAttemptCount();
  }

  @Override
  public int getStoredVersion() {
    return storedVersion;
  }

  @Override
  public void runOnce(String key, StepAction body) throws Exception {
    runStep(ConsumerOptions.MAIN_STEP, key, body);
  }

  @Override
  public CompletableFuture<Void> runOnceAsync(
      String key, Function<Transaction, CompletableFuture<?>> body) {
    return runStepAsync(ConsumerOptions.MAIN_STEP, key, body);
  }

  @Override
  public boolean claimStep(String name) {
    SqlTransaction transaction =
        client
            .findTransaction()
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.FAILED_PRECONDITION,
                        "step=" + name + " can be claimed only in a joined SQL transaction"));
    InboxMarkerId markerId = delivery.startStep(name, getId());
    BlockingCalls.awaitResult(() -> delivery.recordStepShard(/* shard= */ 0));
    CommitResponse.Outcome outcome =
        transaction.addMarker(markerId, delivery.getDeliveryCount(), delivery::checkGeneration);
    if (outcome == CommitResponse.Outcome.SETTLED) {
      throw new MessageSettledException(getId());
    }
    if (outcome != CommitResponse.Outcome.COMMITTED) {
      delivery.recordDuplicateClaim();
    }
    return outcome == CommitResponse.Outcome.COMMITTED;
  }

  @Override
  public void runStep(String name, String key, StepAction body) throws Exception {
    CallerThread caller = new CallerThread();
    caller.awaitResult(
        () ->
            runStepAsync(
                name,
                key,
                transaction ->
                    caller.submitTask(
                        () -> {
                          body.run(transaction);
                          return transaction;
                        })));
  }

  @Override
  public CompletableFuture<Void> runStepAsync(
      String name, String key, Function<Transaction, CompletableFuture<?>> body) {
    return new HandlerStep<Object>(client, delivery, name, key, null)
        .run(transaction -> body.apply(transaction).thenApply(unused -> transaction))
        .thenAccept(unused -> {});
  }

  @Override
  public <R> R runStep(String name, String key, Format<R> resultFormat, StepFunction<R> body)
      throws Exception {
    CallerThread caller = new CallerThread();
    return caller.awaitResult(
        () ->
            runStepAsync(
                name,
                key,
                resultFormat,
                transaction -> caller.submitTask(() -> body.run(transaction))));
  }

  @Override
  public <R> CompletableFuture<R> runStepAsync(
      String name,
      String key,
      Format<R> resultFormat,
      Function<Transaction, CompletableFuture<R>> body) {
    return new HandlerStep<>(client, delivery, name, key, client.checkDeclared(resultFormat))
        .run(body)
        .thenApply(
            result ->
                result.orElseThrow(
                    () ->
                        new PhasegateException(
                            ErrorCode.FAILED_PRECONDITION,
                            "step=%s of messageId=%s is committed but has no stored result of format=%s"
                                .formatted(name, getId(), resultFormat.getName()))));
  }
}
