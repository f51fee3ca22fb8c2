package io.phasegate.client.operation;

import io.phasegate.client.operation.EpochTracker.Epoch;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the store operations of one session, and repeats each one that a fence refuses, so that no
 * phase change reaches the application. Thread-safe.
 */
public final class OperationRunner {
  private static final int MAX_ATTEMPT_COUNT = 1500;
  private static final Duration UNCHANGED_STATE_BACKOFF = Duration.ofMillis(20);

  private final Environment environment;
  private final EpochTracker epochs;
  private final FenceHandler fenceHandler;
  private final ClientMetrics metrics;
  private final DeadlineTracker deadlines;
  private final ReferenceCount openOperations = new ReferenceCount();

  public OperationRunner(
      Environment environment,
      EpochTracker epochs,
      FenceHandler fenceHandler,
      ClientMetrics metrics) {
    this.environment = environment;
    this.epochs = epochs;
    this.fenceHandler = fenceHandler;
    this.metrics = metrics;
    this.deadlines = new DeadlineTracker(environment);
  }

  /**
   * Calls {@code operation} with the current state, and again with a newer state each time it fails
   * with STALE_EPOCH or STALE_REPLICA_MAP. It must therefore encode its records in each call, and
   * must not fail with those codes after an effect that it cannot repeat.
   *
   * @return a future that fails only with a {@code PhasegateException}; with NOT_ADMITTED, and
   *     without a call of {@code operation}, if the build is no longer capable
   */
  public <R> CompletableFuture<R> run(Function<Attempt, CompletableFuture<R>> operation) {
    return new Execution<>(operation, null, null).start();
  }

  /** Like {@link #run(Function)}, with a {@link Deadline} for which each attempt counts as sent. */
  public <R> CompletableFuture<R> runWithDeadline(
      Destination destination, Function<Attempt, CompletableFuture<R>> operation) {
    return new Execution<>(operation, null, null).startWithDeadline(destination);
  }

  /** Starts {@code operation}, and fails with TIMEOUT unless it ends before its deadline. */
  public <R> CompletableFuture<R> enforceDeadline(
      Destination destination, Function<Deadline, CompletableFuture<R>> operation) {
    return deadlines.enforceDeadline(destination, operation);
  }

  /** Like {@link #runWithDeadline}, and records the latency as foreground latency. */
  public <R> CompletableFuture<R> run(
      Destination destination, Function<Attempt, CompletableFuture<R>> operation) {
    return new Execution<>(operation, destination.type(), null).startWithDeadline(destination);
  }

  /** Like {@link #run(Destination, Function)}, with {@code errorMapper}'s result for a failure. */
  public <R> CompletableFuture<R> run(
      Destination destination,
      Function<Attempt, CompletableFuture<R>> operation,
      Function<Throwable, R> errorMapper) {
    return new Execution<>(operation, destination.type(), errorMapper)
        .startWithDeadline(destination);
  }

  /**
   * Like {@link #run(Destination, Function, Function)}, and also repeats {@code operation} by the
   * {@link RetryPolicy}. It holds no epoch during a backoff, so an overload does not delay a step.
   */
  public <R> CompletableFuture<R> runWithRetries(
      Destination destination,
      Function<Attempt, CompletableFuture<R>> operation,
      Function<Throwable, R> errorMapper) {
    return new Execution<>(operation, destination.type(), errorMapper)
        .startWithRetries(destination);
  }

  /** One blocking attempt of {@link #runBlocking}. */
  @FunctionalInterface
  public interface BlockingOperation<R, E extends Exception> {
    R run(Attempt attempt) throws E;
  }

  /**
   * Like {@link #run(Function)}, with every attempt on the calling thread, and also repeats an
   * attempt that fails with LAGGING. An interrupt does not end the bounded wait for a newer state.
   */
  public <R, E extends Exception> R runBlocking(BlockingOperation<R, E> operation) throws E {
    BlockingCalls.checkBlockingAllowed();
    for (int attemptCount = 1; ; attemptCount++) {
      Epoch epoch = epochs.acquireEpoch();
      FleetState fence;
      try {
        return operation.run(epoch.attempt());
      } catch (PhasegateException e) {
        if ((e.getCode() != ErrorCode.STALE_EPOCH && e.getCode() != ErrorCode.LAGGING)
            || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        fence = e.getFailure().getFence();
      } finally {
        epoch.references().release();
      }
      if (fence.getEpoch() > getState().getEpoch()) {
        fenceHandler.handleFence(fence).join();
      } else if (getState().getEpoch() == epoch.attempt().state().getEpoch()) {
        LockSupport.parkNanos(UNCHANGED_STATE_BACKOFF.toNanos());
      }
    }
  }

  /** Starts {@code operation}, which must not throw, and makes {@link #closeAsync} wait for it. */
  public <R> CompletableFuture<R> trackOperation(Supplier<CompletableFuture<R>> operation) {
    openOperations.retain();
    CompletableFuture<R> result = operation.get();
    result.whenComplete((value, error) -> openOperations.release());
    return result;
  }

  /** Refuses every later attempt, and completes when no operation is in progress. Call it once. */
  public CompletableFuture<Void> closeAsync() {
    epochs.refuseOperationsPermanently(
        new PhasegateException(ErrorCode.FAILED_PRECONDITION, "the session is closed")
            .getFailure());
    openOperations.release();
    return openOperations.drained;
  }

  /** Returns a future with the outcome of {@code future}, whose callbacks may be slow or block. */
  public <R> CompletableFuture<R> completeOnApplicationThread(CompletableFuture<R> future) {
    return future.isDone()
        ? future
        : future.whenCompleteAsync((value, error) -> {}, getApplicationExecutor());
  }

  public Executor getApplicationExecutor() {
    return environment.getApplicationExecutor();
  }

  public Environment getEnvironment() {
    return environment;
  }

  public ClientMetrics getMetrics() {
    return metrics;
  }

  /** Returns the current state. A request takes its state from an {@link Attempt} instead. */
  public FleetState getState() {
    return epochs.getState();
  }

  /** Returns the highest epoch whose step is known to be complete. */
  public long getCompletedEpoch() {
    return epochs.getCompletedEpoch();
  }

  /** Returns false while every operation is refused. */
  public boolean isAdmitted() {
    return epochs.findRefusal().isEmpty();
  }

  /**
   * One operation with its deadline and latency. A separate stage of the future for each would cost
   * the I/O thread several cache misses, because the calling thread wrote them.
   */
  private final class Execution<R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final long startNanos = environment.getMonotonicNanos();
    private final Function<Attempt, CompletableFuture<R>> operation;
    private final @Nullable OperationType type;
    private final @Nullable Function<Throwable, R> errorMapper;
    private @Nullable Deadline deadline;
    private @Nullable RetryPolicy retryPolicy;
    private int attemptCount;
    private boolean outcomeUnknown;

    Execution(
        Function<Attempt, CompletableFuture<R>> operation,
        @Nullable OperationType type,
        @Nullable Function<Throwable, R> errorMapper) {
      this.operation = operation;
      this.type = type;
      this.errorMapper = errorMapper;
    }

    CompletableFuture<R> start() {
      openOperations.retain();
      startAttempt();
      return result;
    }

    CompletableFuture<R> startWithDeadline(Destination destination) {
      deadline = deadlines.addDeadline(destination, startNanos, this::reportFailure);
      return deadline == null ? result : start();
    }

    CompletableFuture<R> startWithRetries(Destination destination) {
      retryPolicy = new RetryPolicy(environment, startNanos);
      return startWithDeadline(destination);
    }

    /** An attempt under a new state runs converters, so an I/O thread must not start it. */
    private void submitAttempt() {
      getApplicationExecutor().execute(this::startAttempt);
    }

    private void startAttempt() {
      Epoch epoch;
      try {
        epoch = epochs.acquireEpoch();
      } catch (PhasegateException refusal) {
        fail(refusal);
        return;
      }
      invokeOperation(epoch.attempt())
          .whenComplete(
              (value, error) -> {
                epoch.references().release();
                if (error == null) {
                  succeed(value);
                } else {
                  handleFailure(epoch.attempt(), PhasegateException.from(error));
                }
              });
    }

    private CompletableFuture<R> invokeOperation(Attempt attempt) {
      try {
        if (deadline != null) {
          deadline.recordSend();
        }
        return operation.apply(attempt);
      } catch (RuntimeException | Error e) {
        // An epoch reference that is never released would delay every later step.
        return CompletableFuture.failedFuture(e);
      }
    }

    private void handleFailure(Attempt attempt, PhasegateException failure) {
      boolean stale =
          failure.getCode() == ErrorCode.STALE_EPOCH
              || failure.getCode() == ErrorCode.STALE_REPLICA_MAP;
      outcomeUnknown |= failure.isOutcomeUnknown();
      if (!stale) {
        retryAfterBackoff(failure);
        return;
      }
      if (++attemptCount >= MAX_ATTEMPT_COUNT) {
        fail(failure);
        return;
      }
      FleetState fence = failure.getFailure().getFence();
      if (fence.getEpoch() > getState().getEpoch()) {
        fenceHandler.handleFence(fence).whenComplete((unused, error) -> retryAttempt(attempt));
      } else {
        retryAttempt(attempt);
      }
    }

    private void retryAfterBackoff(PhasegateException failure) {
      Optional.ofNullable(retryPolicy)
          .flatMap(policy -> policy.findBackoff(failure))
          .ifPresentOrElse(
              backoff -> environment.schedule(backoff, this::submitAttempt), () -> fail(failure));
    }

    private void retryAttempt(Attempt refusedAttempt) {
      if (retryPolicy != null) {
        // The time that a fence cost does not count towards the policy's timeout.
        retryPolicy = new RetryPolicy(environment);
      }
      if (!isAdmitted() || getState().getEpoch() > refusedAttempt.state().getEpoch()) {
        submitAttempt();
      } else {
        // A sealed cache replica map refuses operations until the next step replaces it.
        environment.schedule(UNCHANGED_STATE_BACKOFF, this::submitAttempt);
      }
    }

    private void succeed(R value) {
      if (finishBeforeDeadline()) {
        recordLatency();
        result.complete(value);
      }
      openOperations.release();
    }

    private void fail(PhasegateException failure) {
      if (finishBeforeDeadline()) {
        reportFailure(outcomeUnknown ? failure.withUnknownOutcome() : failure);
      }
      openOperations.release();
    }

    private boolean finishBeforeDeadline() {
      return deadline == null || deadlines.finishDeadline(deadline);
    }

    private void reportFailure(PhasegateException failure) {
      recordLatency();
      if (errorMapper == null) {
        result.completeExceptionally(failure);
      } else {
        result.complete(errorMapper.apply(failure));
      }
    }

    private void recordLatency() {
      if (type != null) {
        metrics.recordLatency(type, environment.getMonotonicNanos() - startNanos);
      }
    }
  }
}
