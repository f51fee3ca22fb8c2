package io.phasegate.client.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One delivery of a message. A message can be delivered several times, but each of its steps takes
 * effect exactly once.
 *
 * <p>A step commits its {@link Transaction} together with an inbox marker in the table shard of the
 * step's {@code key}. The key may differ between deliveries: only the name identifies the step. A
 * step's body runs again after a conflict with another writer, so it must have no effect outside
 * its transaction.
 *
 * <p>A step throws, or its future fails with, the body's exception, a {@code PhasegateException} or
 * a {@link MessageSettledException}.
 */
public final class Message<T> {
  private final QueueClient client;
  private final Delivery delivery;
  private final T value;
  private final int storedVersion;

  /** The blocking body of a step. */
  @FunctionalInterface
  public interface StepAction {
    void run(Transaction transaction) throws Exception;
  }

  /** The blocking body of a step that has a result. */
  @FunctionalInterface
  public interface StepFunction<R> {
    R run(Transaction transaction) throws Exception;
  }

  Message(QueueClient client, Delivery delivery, T value, int storedVersion) {
    this.client = client;
    this.delivery = delivery;
    this.value = value;
    this.storedVersion = storedVersion;
  }

  public T getValue() {
    return value;
  }

  /**
   * Returns the ID, which is unique in the cluster and the same in every redelivery and replay. Use
   * it as the idempotency key of an effect outside the stores.
   */
  public String getId() {
    return delivery.getMessageId();
  }

  /** Returns the number of this delivery since the enqueue or the last replay, from 1. */
  public int getAttemptCount() {
    return delivery.getAttemptCount();
  }

  /** Returns the format version in which the queue holds the message. */
  public int getStoredVersion() {
    return storedVersion;
  }

  /** Runs the step {@link ConsumerOptions#MAIN_STEP}, for a handler that has only one. */
  public void runOnce(String key, StepAction body) throws Exception {
    runStep(ConsumerOptions.MAIN_STEP, key, body);
  }

  public CompletableFuture<Void> runOnceAsync(
      String key, Function<Transaction, CompletableFuture<?>> body) {
    return runStepAsync(ConsumerOptions.MAIN_STEP, key, body);
  }

  /** Runs and commits {@code body}, unless a delivery has committed the step {@code name}. */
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

  public CompletableFuture<Void> runStepAsync(
      String name, String key, Function<Transaction, CompletableFuture<?>> body) {
    return new Step<Object>(client, delivery, name, key, null)
        .run(transaction -> body.apply(transaction).thenApply(unused -> transaction))
        .thenAccept(unused -> {});
  }

  /**
   * Runs a step with a result, which is stored as a record of {@code resultFormat}. Every delivery
   * gets the result of the run that committed.
   */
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

  public <R> CompletableFuture<R> runStepAsync(
      String name,
      String key,
      Format<R> resultFormat,
      Function<Transaction, CompletableFuture<R>> body) {
    return new Step<>(client, delivery, name, key, client.checkDeclared(resultFormat))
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
