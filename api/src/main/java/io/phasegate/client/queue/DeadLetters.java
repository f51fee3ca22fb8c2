package io.phasegate.client.queue;

import io.phasegate.core.Internal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Lists and replays the dead letters of one queue, without a codec. Thread-safe. Blocking methods
 * throw, and futures fail with, a {@code PhasegateException}.
 */
public abstract class DeadLetters {
  @Internal
  protected DeadLetters() {}

  /** Returns up to {@code maxCount} dead letters, ordered by shard and sequence. */
  public abstract List<DeadLetter> list(int maxCount);

  public abstract CompletableFuture<List<DeadLetter>> listAsync(int maxCount);

  /**
   * Makes the dead letters that match {@code filter} ready again, and returns their number. A
   * replayed message keeps its ID, so the steps that it has completed do not run again.
   */
  public abstract long replay(Predicate<DeadLetter> filter);

  public abstract CompletableFuture<Long> replayAsync(Predicate<DeadLetter> filter);

  public abstract long replayAll();

  public abstract CompletableFuture<Long> replayAllAsync();
}
