package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of one application call, with its deadline and latency. A separate stage of the future
 * for each would cost the I/O thread several cache misses, because the calling thread wrote them.
 */
public class PendingResult<R> {
  private final CompletableFuture<R> future = new CompletableFuture<>();
  private final OperationRunner runner;
  final long startNanos;
  private @Nullable OperationType measuredType;
  private @Nullable Function<Throwable, R> errorMapper;
  private @Nullable Deadline deadline;
  private boolean isOpenCall;

  PendingResult(OperationRunner runner) {
    this.runner = runner;
    this.startNanos = runner.getEnvironment().getMonotonicNanos();
  }

  final void measureLatency(OperationType type) {
    measuredType = type;
  }

  /** Makes the future complete with the result of {@code mapper} in place of a failure. */
  final void mapErrors(Function<Throwable, R> mapper) {
    errorMapper = mapper;
  }

  /**
   * Takes a slot of {@code destination} and starts the deadline. Fails with OVERLOADED, or if the
   * session is closing.
   */
  final void startDeadline(Destination destination) {
    Failure refusal = runner.openCall();
    if (refusal != null) {
      reportFailure(new PhasegateException(refusal));
      return;
    }
    isOpenCall = true;
    deadline = runner.deadlines.addDeadline(destination, startNanos, this::reportFailure);
  }

  public final CompletableFuture<R> getFuture() {
    return future;
  }

  /** Must precede each request that can have an effect. Throws TIMEOUT after the deadline. */
  public final void recordSend() {
    if (deadline != null) {
      deadline.recordSend();
    }
  }

  /** Reports {@code value}, unless the deadline has passed. */
  public final void complete(R value) {
    if (finishBeforeDeadline()) {
      recordLatency();
      future.complete(value);
      closeCall();
    }
  }

  final void completeExceptionally(PhasegateException failure) {
    if (finishBeforeDeadline()) {
      reportFailure(failure);
    }
  }

  private boolean finishBeforeDeadline() {
    return deadline == null || runner.deadlines.finishDeadline(deadline);
  }

  private void reportFailure(PhasegateException failure) {
    recordLatency();
    if (errorMapper == null) {
      future.completeExceptionally(failure);
    } else {
      future.complete(errorMapper.apply(failure));
    }
    closeCall();
  }

  private void closeCall() {
    if (isOpenCall) {
      isOpenCall = false;
      runner.closeCall();
    }
  }

  private void recordLatency() {
    if (measuredType != null) {
      runner
          .getMetrics()
          .recordLatency(measuredType, runner.getEnvironment().getMonotonicNanos() - startNanos);
    }
  }
}
