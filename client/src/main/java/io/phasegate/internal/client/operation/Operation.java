package io.phasegate.internal.client.operation;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The store requests that {@link OperationRunner} repeats as a whole. */
@FunctionalInterface
public interface Operation<R> {
  /**
   * Encodes and sends the requests for the state of {@code attempt}. It must not fail with
   * STALE_EPOCH or STALE_REPLICA_MAP after an effect that it cannot repeat.
   */
  CompletableFuture<R> startAttempt(Attempt attempt);

  /**
   * Returns the key whose concurrent write defeated the attempt, or empty if {@code result} is
   * final.
   */
  default Optional<String> findConflictingKey(R result) {
    return Optional.empty();
  }
}
