package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.EntryCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A command that awaits the replies of a majority. Its handlers are not stages of a future, because
 * each stage would cost the I/O thread several cache misses.
 */
final class QuorumCall<R> {
  final EntryCommand command;
  final int commandBytes;
  final Predicate<Replies> isDecided;

  /** Completes like the future that a handler returns. */
  final CompletableFuture<R> result = new CompletableFuture<>();

  private final Function<Replies, CompletableFuture<R>> replyHandler;
  private final Function<PhasegateException, CompletableFuture<R>> failureHandler;

  /**
   * Creates a call of {@code command}.
   *
   * @param isDecided whether the replies of a majority make the remaining replies unnecessary
   * @param failureHandler called if no majority can reply, or {@code replyHandler} throws
   */
  QuorumCall(
      EntryCommand command,
      Predicate<Replies> isDecided,
      Function<Replies, CompletableFuture<R>> replyHandler,
      Function<PhasegateException, CompletableFuture<R>> failureHandler) {
    this.command = command;
    this.commandBytes = command.getSerializedSize();
    this.isDecided = isDecided;
    this.replyHandler = replyHandler;
    this.failureHandler = failureHandler;
  }

  /** Creates a call that completes with the replies of any majority. */
  static QuorumCall<Replies> of(EntryCommand command) {
    return new QuorumCall<>(
        command,
        replies -> true,
        CompletableFuture::completedFuture,
        CompletableFuture::failedFuture);
  }

  void handleReplies(Replies replies) {
    try {
      completeLike(replyHandler.apply(replies));
    } catch (RuntimeException | Error e) {
      handleFailure(PhasegateException.from(e));
    }
  }

  void handleFailure(PhasegateException failure) {
    try {
      completeLike(failureHandler.apply(failure));
    } catch (RuntimeException | Error e) {
      // An application's codec must not fail the other calls of the batch.
      result.completeExceptionally(e);
    }
  }

  private void completeLike(CompletableFuture<R> source) {
    source.handle(
        (value, error) ->
            error == null ? result.complete(value) : result.completeExceptionally(error));
  }
}
