package io.phasegate.internal.client.operation;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.client.operation.EpochTracker.Epoch;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the store operations of one session, and repeats each one that a fence refuses, so that no
 * phase change reaches the application. Thread-safe.
 */
public final class OperationRunner {
  private final Environment environment;
  private final EpochTracker epochs;
  private final FenceHandler fenceHandler;
  private final ClientMetrics metrics;
  final DeadlineTracker deadlines;
  private final ReferenceCount openOperations = new ReferenceCount();
  private volatile @Nullable Supplier<CompletableFuture<Void>> cachePrecondition;

  /** The application's calls without a result. One can wait before or between its operations. */
  private final ReferenceCount openCalls = new ReferenceCount();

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

  /** Creates a runner that starts at epoch 0 and takes each later state from a store's refusal. */
  public static OperationRunner createWithoutSession(Environment environment) {
    EpochTracker epochs = new EpochTracker(/* sessionId= */ 0);
    FenceHandler adoptFence =
        fence -> {
          epochs.adoptState(fence);
          return CompletableFuture.allOf();
        };
    return new OperationRunner(
        environment,
        epochs,
        adoptFence,
        new ClientMetrics(environment, new CompositeMeterRegistry()));
  }

  /**
   * Runs {@code operation} with the current state, and repeats it by the {@link RetryPolicy} after
   * a fence refusal or a conflict.
   *
   * @return a future that fails only with a {@code PhasegateException}; with NOT_ADMITTED, and
   *     without a call of {@code operation}, if the build is no longer capable
   */
  public <R> CompletableFuture<R> run(Operation<R> operation) {
    return new Execution<>(operation, Unavailability.REPORTED).start();
  }

  /** Like {@link #run(Operation)}, with a deadline for which each attempt counts as sent. */
  public <R> CompletableFuture<R> runWithDeadline(Destination destination, Operation<R> operation) {
    return new Execution<>(operation, Unavailability.REPORTED).startWithDeadline(destination);
  }

  /** Like {@link #runWithDeadline}, and records the latency as foreground latency. */
  public <R> CompletableFuture<R> run(Destination destination, Operation<R> operation) {
    return new Execution<>(operation, Unavailability.REPORTED).startInForeground(destination);
  }

  /** Like {@link #run(Destination, Operation)}, with {@code errorMapper}'s result for a failure. */
  public <R> CompletableFuture<R> run(
      Destination destination, Operation<R> operation, Function<Throwable, R> errorMapper) {
    Execution<R> execution = new Execution<>(operation, Unavailability.REPORTED);
    execution.mapErrors(errorMapper);
    return execution.startInForeground(destination);
  }

  /**
   * Like {@link #run(Destination, Operation, Function)}, and also repeats {@code operation} while
   * its store is unavailable.
   *
   * @param answerNanos see {@link RetryPolicy#trackAnswers}
   */
  public <R> CompletableFuture<R> runWithRetries(
      Destination destination,
      LongSupplier answerNanos,
      Operation<R> operation,
      Function<Throwable, R> errorMapper) {
    Execution<R> execution = new Execution<>(operation, Unavailability.RETRIED);
    execution.retryPolicy.trackAnswers(answerNanos);
    execution.mapErrors(errorMapper);
    return execution.startInForeground(destination);
  }

  /**
   * Opens the result of a foreground call that shares its {@link Operation} with other calls. It is
   * already complete if {@code destination} has no free slot.
   */
  public <R> PendingResult<R> openResult(
      Destination destination, Function<Throwable, R> errorMapper) {
    PendingResult<R> result = new PendingResult<>(this);
    result.measureLatency(destination.type());
    result.mapErrors(errorMapper);
    result.startDeadline(destination);
    return result;
  }

  /**
   * Starts {@code work}, and fails with TIMEOUT unless it ends before its deadline. The work must
   * run its argument before each request that can have an effect.
   */
  public <R> CompletableFuture<R> enforceDeadline(
      Destination destination, Function<Runnable, CompletableFuture<R>> work) {
    PendingResult<R> result = new PendingResult<>(this);
    result.startDeadline(destination);
    if (!result.getFuture().isDone()) {
      work.apply(result::recordSend)
          .whenComplete(
              (value, error) -> {
                if (error == null) {
                  result.complete(value);
                } else {
                  result.completeExceptionally(PhasegateException.from(error));
                }
              });
    }
    return result.getFuture();
  }

  /** One blocking attempt of {@link #runBlocking}. */
  @FunctionalInterface
  public interface BlockingOperation<R, E extends Exception> {
    R run(Attempt attempt) throws E;
  }

  /**
   * Like {@link #run(Operation)}, with every attempt on the calling thread, and also repeats an
   * attempt that fails with LAGGING. An interrupt does not end the bounded wait for a newer state.
   */
  public <R, E extends Exception> R runBlocking(BlockingOperation<R, E> operation) throws E {
    BlockingCalls.checkBlockingAllowed();
    Failure callRefusal = epochs.getCallRefusal();
    if (callRefusal != null) {
      throw new PhasegateException(callRefusal);
    }
    RetryPolicy retryPolicy = new RetryPolicy(environment);
    while (true) {
      Epoch epoch = epochs.acquireEpoch();
      FleetState fence;
      try {
        return operation.run(epoch.attempt());
      } catch (PhasegateException e) {
        reportUnsupportedFence(e.getFailure());
        if ((e.getCode() != ErrorCode.STALE_EPOCH && e.getCode() != ErrorCode.LAGGING)
            || !retryPolicy.recordFenceRefusal()) {
          throw e;
        }
        fence = e.getFailure().getFence();
      } finally {
        epoch.references().release();
      }
      if (fence.getEpoch() > getState().getEpoch()) {
        fenceHandler.handleFence(fence).join();
      } else if (getState().getEpoch() == epoch.attempt().state().getEpoch()) {
        LockSupport.parkNanos(RetryPolicy.UNCHANGED_STATE_BACKOFF.toNanos());
      }
    }
  }

  /** Makes the session unready in a coordinator outage too. */
  private void reportUnsupportedFence(Failure failure) {
    if (failure.getClusterVersion() != 0 && failure.hasFence()) {
      fenceHandler.handleFence(failure.getFence());
    }
  }

  /** Starts {@code operation}, which must not throw, and makes {@link #closeAsync} wait for it. */
  public <R> CompletableFuture<R> trackOperation(Supplier<CompletableFuture<R>> operation) {
    openOperations.retain();
    CompletableFuture<R> result = operation.get();
    result.whenComplete((value, error) -> openOperations.release());
    return result;
  }

  /** Starts an application's call that has no deadline, unless the session is closing. */
  public <R> CompletableFuture<R> runCall(Supplier<CompletableFuture<R>> call) {
    Failure refusal = openCall();
    if (refusal != null) {
      return CompletableFuture.failedFuture(new PhasegateException(refusal));
    }
    CompletableFuture<R> result = CompletableFuture.allOf().thenCompose(unused -> call.get());
    result.whenComplete((value, error) -> closeCall());
    return result;
  }

  /** Returns null, and then requires {@link #closeCall}, unless the session is closing. */
  @Nullable Failure openCall() {
    // If closeAsync runs after the check, it already sees the reference.
    openCalls.retain();
    Failure refusal = epochs.getCallRefusal();
    if (refusal != null) {
      openCalls.release();
    }
    return refusal;
  }

  void closeCall() {
    openCalls.release();
  }

  /**
   * Refuses every later call, and once the others have their results, every later attempt.
   * Completes when no operation is in progress. Call it once.
   */
  public CompletableFuture<Void> closeAsync() {
    Failure closed =
        new PhasegateException(ErrorCode.FAILED_PRECONDITION, "the session is closed").getFailure();
    epochs.refuseCalls(closed);
    openCalls.drained.thenRun(
        () -> {
          epochs.refuseOperationsPermanently(closed);
          openOperations.release();
        });
    openCalls.release();
    return openOperations.drained;
  }

  /** Returns a future with the outcome of {@code future}, whose callbacks may be slow or block. */
  public <R> CompletableFuture<R> completeOnApplicationThread(CompletableFuture<R> future) {
    return future.isDone()
        ? future
        : future.whenCompleteAsync((value, error) -> {}, getApplicationExecutor());
  }

  /** Makes each cache operation wait for the future that {@code precondition} then returns. */
  public void setCachePrecondition(Supplier<CompletableFuture<Void>> precondition) {
    cachePrecondition = precondition;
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

  private enum Unavailability {
    /** The store's driver has already tried every replica. */
    REPORTED,
    RETRIED
  }

  /**
   * The attempts of one operation. It holds no epoch during a backoff, so it delays no fleet step.
   */
  private final class Execution<R> extends PendingResult<R> {
    private final Operation<R> operation;
    private final Unavailability unavailability;
    private final RetryPolicy retryPolicy = new RetryPolicy(environment, startNanos);
    private long attemptStartNanos = startNanos;
    private boolean outcomeUnknown;

    Execution(Operation<R> operation, Unavailability unavailability) {
      super(OperationRunner.this);
      this.operation = operation;
      this.unavailability = unavailability;
    }

    CompletableFuture<R> start() {
      openOperations.retain();
      startAttempt();
      return getFuture();
    }

    CompletableFuture<R> startWithDeadline(Destination destination) {
      startDeadline(destination);
      if (getFuture().isDone()) {
        return getFuture();
      }
      Supplier<CompletableFuture<Void>> precondition = cachePrecondition;
      if (precondition != null
          && isAdmitted()
          && (destination.type() == OperationType.CACHE_READ
              || destination.type() == OperationType.CACHE_WRITE)) {
        CompletableFuture<Void> ready = precondition.get();
        if (!ready.isDone()) {
          openOperations.retain();
          ready.thenRun(this::submitAttempt);
          return getFuture();
        }
      }
      return start();
    }

    CompletableFuture<R> startInForeground(Destination destination) {
      measureLatency(destination.type());
      return startWithDeadline(destination);
    }

    private void startAttempt() {
      Epoch epoch;
      try {
        epoch = epochs.acquireEpoch();
      } catch (PhasegateException refusal) {
        failOperation(refusal);
        return;
      }
      invokeOperation(epoch.attempt())
          .whenComplete(
              (value, error) -> {
                epoch.references().release();
                if (error == null) {
                  handleResult(value);
                } else {
                  handleFailure(epoch.attempt(), PhasegateException.from(error));
                }
              });
    }

    private CompletableFuture<R> invokeOperation(Attempt attempt) {
      try {
        recordSend();
        return operation.startAttempt(attempt);
      } catch (RuntimeException | Error e) {
        // An epoch reference that is never released would delay every later step.
        return CompletableFuture.failedFuture(e);
      }
    }

    private void handleResult(R value) {
      Optional<String> conflictingKey = operation.findConflictingKey(value);
      if (conflictingKey.isEmpty()) {
        complete(value);
        openOperations.release();
        return;
      }
      long attemptNanos = environment.getMonotonicNanos() - attemptStartNanos;
      try {
        scheduleAttempt(retryPolicy.recordConflict(conflictingKey.get(), attemptNanos));
      } catch (PhasegateException refusal) {
        failOperation(refusal);
      }
    }

    private void handleFailure(Attempt attempt, PhasegateException failure) {
      outcomeUnknown |= failure.isOutcomeUnknown();
      reportUnsupportedFence(failure.getFailure());
      if (failure.getCode() == ErrorCode.STALE_EPOCH
          || failure.getCode() == ErrorCode.STALE_REPLICA_MAP) {
        handleFenceRefusal(attempt, failure);
      } else if (unavailability == Unavailability.RETRIED) {
        retryPolicy
            .findBackoff(failure)
            .ifPresentOrElse(this::scheduleAttempt, () -> failOperation(failure));
      } else {
        failOperation(failure);
      }
    }

    private void handleFenceRefusal(Attempt attempt, PhasegateException refusal) {
      FleetState fence = refusal.getFailure().getFence();
      if (!retryPolicy.recordFenceRefusal()) {
        failOperation(refusal);
      } else if (fence.getEpoch() > getState().getEpoch()) {
        fenceHandler.handleFence(fence).whenComplete((unused, error) -> retryAttempt(attempt));
      } else {
        retryAttempt(attempt);
      }
    }

    private void retryAttempt(Attempt refusedAttempt) {
      if (epochs.refusesAttempts() || getState().getEpoch() > refusedAttempt.state().getEpoch()) {
        submitAttempt();
      } else {
        scheduleAttempt(RetryPolicy.UNCHANGED_STATE_BACKOFF);
      }
    }

    private void scheduleAttempt(Duration backoff) {
      environment.schedule(backoff, this::submitAttempt);
    }

    /** A repeated attempt runs converters, so an I/O thread must not start it. */
    private void submitAttempt() {
      getApplicationExecutor()
          .execute(
              () -> {
                attemptStartNanos = environment.getMonotonicNanos();
                startAttempt();
              });
    }

    private void failOperation(PhasegateException failure) {
      completeExceptionally(outcomeUnknown ? failure.withUnknownOutcome() : failure);
      openOperations.release();
    }
  }
}
