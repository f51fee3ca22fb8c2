package io.phasegate.internal.client.operation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read whose decoding, which runs application code, is deferred until it is off the I/O thread.
 *
 * @param decoding completes with the code that turns the store's response into the result
 * @param errorMapper returns the result for a failure of the read or its decoding
 */
public record PendingRead<R>(
    CompletableFuture<Supplier<R>> decoding, Function<Throwable, R> errorMapper) {
  /** Starts {@code read}, and decodes on the calling thread, which saves a thread switch. */
  public static <R> R awaitResult(
      Supplier<PendingRead<R>> read, Function<Throwable, R> interruptMapper) {
    return BlockingCalls.<Supplier<R>>awaitResult(
            () -> read.get().catchErrors(), error -> () -> interruptMapper.apply(error))
        .get();
  }

  /** Decodes on {@code executor}, which also runs the callbacks. The future never fails. */
  public CompletableFuture<R> decodeAsync(Executor executor) {
    return decoding.handleAsync(this::decodeResponse, executor);
  }

  private CompletableFuture<Supplier<R>> catchErrors() {
    return decoding.handle((decoder, error) -> () -> decodeResponse(decoder, error));
  }

  private R decodeResponse(Supplier<R> decoder, @Nullable Throwable error) {
    if (error != null) {
      return errorMapper.apply(error);
    }
    try {
      return decoder.get();
    } catch (RuntimeException | Error e) {
      return errorMapper.apply(e);
    }
  }
}
