package io.phasegate.client.queue;

import io.phasegate.core.Internal;
import io.phasegate.core.format.Format;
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
public abstract class Message<T> {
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

  @Internal
  protected Message() {}

  public abstract T getValue();

  /**
   * Returns the ID, which is unique in the cluster and the same in every redelivery and replay. Use
   * it as the idempotency key of an effect outside the stores.
   */
  public abstract String getId();

  /** Returns the number of this delivery since the enqueue or the last replay, from 1. */
  public abstract int getAttemptCount();

  /** Returns the format version in which the queue holds the message. */
  public abstract int getStoredVersion();

  /** Runs the step {@link ConsumerOptions#MAIN_STEP}, for a handler that has only one. */
  public abstract void runOnce(String key, StepAction body) throws Exception;

  public abstract CompletableFuture<Void> runOnceAsync(
      String key, Function<Transaction, CompletableFuture<?>> body);

  /** Claims the step {@link ConsumerOptions#MAIN_STEP}, for a handler that has only one. */
  public final boolean claimOnce() {
    return claimStep(ConsumerOptions.MAIN_STEP);
  }

  /**
   * Makes the SQL transaction that this thread has joined the step {@code name}. It must commit
   * before the handler returns.
   *
   * @return false if a delivery has committed the step, so the transaction must not repeat its
   *     writes
   */
  public abstract boolean claimStep(String name);

  /** Runs and commits {@code body}, unless a delivery has committed the step {@code name}. */
  public abstract void runStep(String name, String key, StepAction body) throws Exception;

  public abstract CompletableFuture<Void> runStepAsync(
      String name, String key, Function<Transaction, CompletableFuture<?>> body);

  /**
   * Runs a step with a result, which is stored as a record of {@code resultFormat}. Every delivery
   * gets the result of the run that committed.
   */
  public abstract <R> R runStep(
      String name, String key, Format<R> resultFormat, StepFunction<R> body) throws Exception;

  public abstract <R> CompletableFuture<R> runStepAsync(
      String name,
      String key,
      Format<R> resultFormat,
      Function<Transaction, CompletableFuture<R>> body);
}
