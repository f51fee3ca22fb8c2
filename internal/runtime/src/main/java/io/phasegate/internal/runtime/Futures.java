package io.phasegate.internal.runtime;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Completes when all {@code futures} have, with the failure of one if any failed. */
  public static CompletableFuture<Void> whenAllComplete(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Completes on the timer thread of {@code environment} after {@code delay}. */
  public static CompletableFuture<Void> createDelay(Environment environment, Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    environment.schedule(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /**
   * Completes when all {@code futures} have, with their results in order or with a failure of one.
   */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return whenAllComplete(futures)
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Like {@link CompletableFuture#failedFuture}, whose first dependent stage would record a stack
   * trace. That was a third of the cost of refusing a request under overload.
   */
  public static <T> CompletableFuture<T> createCheapFailure(Throwable cause) {
    return CompletableFuture.failedFuture(new TracelessCompletionException(cause));
  }

  private static final class TracelessCompletionException extends CompletionException {
    private static final long serialVersionUID = 1;

    TracelessCompletionException(Throwable cause) {
      super(cause.getMessage(), cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
