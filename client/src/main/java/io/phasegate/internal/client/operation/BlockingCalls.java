package io.phasegate.internal.client.operation;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.netty.NettyTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Derives the blocking form of an operation from its asynchronous form. */
public final class BlockingCalls {
  private BlockingCalls() {}

  /**
   * Starts {@code operation} and returns its result, or throws its {@code PhasegateException}. If
   * the thread is interrupted, it throws INTERRUPTED and leaves the interrupt status set.
   *
   * @throws IllegalStateException on an I/O thread, which would wait for its own work
   */
  public static <R> R awaitResult(Supplier<CompletableFuture<R>> operation) {
    return awaitResult(
        operation,
        failure -> {
          throw failure;
        });
  }

  /**
   * Like {@link #awaitResult(Supplier)}, with {@code interruptMapper}'s result after an interrupt.
   */
  public static <R> R awaitResult(
      Supplier<CompletableFuture<R>> operation, Function<PhasegateException, R> interruptMapper) {
    checkBlockingAllowed();
    if (Thread.currentThread().isInterrupted()) {
      return interruptMapper.apply(createInterruptError());
    }
    try {
      return operation.get().get();
    } catch (ExecutionException failure) {
      throw PhasegateException.from(requireNonNull(failure.getCause()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return interruptMapper.apply(createInterruptError().withUnknownOutcome());
    }
  }

  /** Waits for a clean-up of bounded duration, which an interrupted thread must still finish. */
  public static void awaitUninterruptibly(Supplier<CompletableFuture<Void>> cleanUp) {
    checkBlockingAllowed();
    cleanUp.get().join();
  }

  private static PhasegateException createInterruptError() {
    return new PhasegateException(
        ErrorCode.INTERRUPTED, "thread=" + Thread.currentThread().getName() + " was interrupted");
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
