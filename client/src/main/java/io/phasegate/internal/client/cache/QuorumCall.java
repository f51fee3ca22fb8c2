package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.EntryCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A command that awaits the replies of a majority. Its handlers are not stages of a future, because
 * each stage would cost the I/O thread several cache misses.
 */
final class QuorumCall<R> {
  final EncodedCommand command;
  final Predicate<Replies> isDecided;

  /** Completes like the future that a handler returns. */
  final CompletableFuture<R> result = new CompletableFuture<>();

  /** Whether undecided replies lack one without which the call would close a range. */
  Predicate<Replies> awaitsSequencer = replies -> false;

  /** The set whose first round this is. If that is combined, no handler of this call runs. */
  @Nullable CombinableSet combinableSet;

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
    this(EncodedCommand.of(command), isDecided, replyHandler, failureHandler);
  }

  QuorumCall(
      EncodedCommand command,
      Predicate<Replies> isDecided,
      Function<Replies, CompletableFuture<R>> replyHandler,
      Function<PhasegateException, CompletableFuture<R>> failureHandler) {
    this.command = command;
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

  QuorumCall<R> withSequencerWait(Predicate<Replies> condition) {
    awaitsSequencer = condition;
    return this;
  }

  QuorumCall<R> withCombinableSet(@Nullable CombinableSet set) {
    combinableSet = set;
    return this;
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
    if (source.isDone() && !source.isCompletedExceptionally()) {
      result.complete(source.join());
      return;
    }
    source.handle(
        (value, error) ->
            error == null ? result.complete(value) : result.completeExceptionally(error));
  }
}
