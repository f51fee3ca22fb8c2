package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The time limit of one application operation, waiting and retries included. Thread-safe. */
final class Deadline {
  /** A write makes up to four store calls in sequence, and each has a timeout of 15 s. */
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);

  final long expiryNanos;
  final OperationLimiter.Counters counters;

  /** Null once the operation has finished or expired. */
  private volatile @Nullable Consumer<PhasegateException> failureHandler;

  private boolean sent;
  private boolean expired;

  Deadline(
      long startNanos,
      OperationLimiter.Counters counters,
      Consumer<PhasegateException> failureHandler) {
    this.counters = counters;
    this.expiryNanos = startNanos + OPERATION_TIMEOUT.toNanos();
    this.failureHandler = failureHandler;
  }

  /**
   * Must precede each request that can have an effect. Throws TIMEOUT after the expiry, because the
   * caller may already have been told that the operation was refused.
   */
  synchronized void recordSend() {
    if (expired) {
      throw createTimeout();
    }
    sent = true;
  }

  boolean isPending() {
    return failureHandler != null;
  }

  /** Ends the deadline, and returns its failure handler unless it had already ended. */
  synchronized @Nullable Consumer<PhasegateException> takeFailureHandler() {
    Consumer<PhasegateException> handler = failureHandler;
    failureHandler = null;
    return handler;
  }

  /** Refuses later sends, and returns a TIMEOUT whose outcome is unknown if a request was sent. */
  synchronized PhasegateException markExpired() {
    expired = true;
    return createTimeout();
  }

  private synchronized PhasegateException createTimeout() {
    PhasegateException timeout =
        new PhasegateException(
            ErrorCode.TIMEOUT,
            "the operation exceeded operationTimeoutSeconds=" + OPERATION_TIMEOUT.toSeconds());
    return sent ? timeout.withUnknownOutcome() : timeout;
  }
}
