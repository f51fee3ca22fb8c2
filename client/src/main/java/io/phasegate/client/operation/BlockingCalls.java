package io.phasegate.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.rpc.netty.NettyTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Derives the blocking form of an operation from its asynchronous form. */
public final class BlockingCalls {
  private BlockingCalls() {}

  /**
   * Starts {@code operation} and returns its result, or throws its {@code PhasegateException}.
   *
   * @throws IllegalStateException on an I/O thread, which would wait for its own work
   */
  public static <R> R awaitResult(Supplier<CompletableFuture<R>> operation) {
    checkBlockingAllowed();
    try {
      return operation.get().join();
    } catch (CompletionException failure) {
      throw PhasegateException.from(failure);
    }
  }

  /** Throws an {@code IllegalStateException} on an I/O thread. */
  public static void checkBlockingAllowed() {
    if (NettyTransport.isIoThread()) {
      throw new IllegalStateException(
          "a blocking call on I/O thread="
              + Thread.currentThread().getName()
              + " can deadlock; use the asynchronous method");
    }
  }
}
