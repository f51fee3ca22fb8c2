package io.phasegate.internal.rpc;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to one address, opened on first use and again on the first use after a failure.
 * Thread-safe. Futures complete on an I/O thread, so their callbacks must not block. Callers must
 * tolerate lost, duplicated and reordered messages.
 */
public interface RpcChannel extends AutoCloseable {
  /**
   * Makes one attempt. The future fails with the handler's {@code PhasegateException}, with
   * UNAVAILABLE if the connection fails, or with TIMEOUT. In the last two cases the outcome is
   * unknown if the request may have been sent.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout);

  /** Sends a message with no response. It is dropped if the connection fails or is congested. */
  <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message);

  /** Runs {@code task}, which must not block, on the thread that writes to the connection. */
  default void execute(Runnable task) {
    task.run();
  }

  /** Runs {@code listener} each time the remote end closes or resets an established connection. */
  void addDisconnectListener(Runnable listener);

  @Override
  void close();
}
