package io.phasegate.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The time limit of one application operation, waiting and retries included. Thread-safe. */
public final class Deadline {
  /** A write makes up to four store calls in sequence, and each has a timeout of 15 s. */
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);

  final long expiryNanos;
  private final CompletableFuture<?> result;
  private boolean sent;
  private boolean expired;

  Deadline(long startNanos, CompletableFuture<?> result) {
    this.expiryNanos = startNanos + OPERATION_TIMEOUT.toNanos();
    this.result = result;
  }

  /**
   * Must precede each request that can have an effect. Throws TIMEOUT after the expiry, because the
   * caller may already have been told that the operation was refused.
   */
  public synchronized void recordSend() {
    if (expired) {
      throw createTimeout();
    }
    sent = true;
  }

  /** Fails the operation with TIMEOUT, whose outcome is unknown if a request was sent. */
  void expireOperation() {
    synchronized (this) {
      expired = true;
    }
    result.completeExceptionally(createTimeout());
  }

  private synchronized PhasegateException createTimeout() {
    PhasegateException timeout =
        new PhasegateException(
            ErrorCode.TIMEOUT,
            "the operation exceeded operationTimeoutSeconds=" + OPERATION_TIMEOUT.toSeconds());
    return sent ? timeout.withUnknownOutcome() : timeout;
  }
}
