package io.phasegate.core;

import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A refusal, or a failure with an unknown outcome. Programs match on {@link #getCode()}. */
public final class PhasegateException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final Failure failure;

  /** Creates an exception with no stack trace, because refusals occur on hot paths. */
  public PhasegateException(Failure failure, @Nullable Throwable cause) {
    super(failure.getCode() + ": " + failure.getMessage(), cause, true, false);
    this.failure = failure;
  }

  public PhasegateException(Failure failure) {
    this(failure, null);
  }

  /** Creates a refusal: the request had no effect. */
  public PhasegateException(ErrorCode code, String message) {
    this(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  /** Creates a failure after which the request may have taken effect, or still may. */
  public static PhasegateException createUnknownOutcome(ErrorCode code, String message) {
    return new PhasegateException(code, message).withUnknownOutcome();
  }

  /**
   * Unwraps the failure of a future. Any other exception becomes INTERNAL with an unknown outcome.
   */
  public static PhasegateException from(Throwable error) {
    Throwable cause = error.getCause();
    if (cause != null
        && (error instanceof CompletionException || error instanceof ExecutionException)) {
      return from(cause);
    }
    if (error instanceof PhasegateException exception) {
      return exception;
    }
    return new PhasegateException(
        Failure.newBuilder()
            .setCode(ErrorCode.INTERNAL)
            .setMessage(error.toString())
            .setOutcomeUnknown(true)
            .build(),
        error);
  }

  public PhasegateException withUnknownOutcome() {
    return new PhasegateException(failure.toBuilder().setOutcomeUnknown(true).build(), getCause());
  }

  public Failure getFailure() {
    return failure;
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  public boolean isOutcomeUnknown() {
    return failure.getOutcomeUnknown();
  }

  /** Returns whether the unchanged request can succeed later. */
  public boolean isRetryable() {
    return switch (getCode()) {
      case UNAVAILABLE, TIMEOUT, OVERLOADED, DISK_FULL, NOT_LEADER, LAGGING -> true;
      default -> false;
    };
  }
}
