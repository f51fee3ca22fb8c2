package io.phasegate.internal.client.cache;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A set that has sent nothing yet. If the same batch has a later set of its key, build and epoch,
 * only that one is sent: both are in progress, so this one may take effect just before it. A hot
 * key thus costs a process one set for each batch, and a backlog shrinks as it grows.
 */
final class CombinableSet {
  /** Sets with equal keys replace the same fields, and pass or fail the same fence. */
  record Key(String key, String format, int formatVersion, long epoch) {}

  /** Completes with the revision of an entry that includes the set. */
  final CompletableFuture<Long> result = new CompletableFuture<>();

  private final Key key;
  private final int keyHash;
  private final SetCommands commands;
  private final Supplier<CompletableFuture<Long>> restarter;

  /** {@code restarter} runs the set by itself. */
  CombinableSet(Key key, SetCommands commands, Supplier<CompletableFuture<Long>> restarter) {
    this.commands = commands;
    this.key = key;
    this.keyHash = key.hashCode();
    this.restarter = restarter;
  }

  boolean hasSameKey(CombinableSet other) {
    return keyHash == other.keyHash && key.equals(other.key);
  }

  void completeLike(CompletableFuture<Long> rounds) {
    rounds.handle(
        (revision, error) ->
            error == null ? result.complete(revision) : result.completeExceptionally(error));
  }

  /** Ends with {@code sent}, unless that fails, perhaps because of its own value or session. */
  void completeAfter(CombinableSet sent) {
    sent.commands.addEarlierSet(commands);
    completeLike(sent.result.exceptionallyCompose(error -> restarter.get()));
  }
}
