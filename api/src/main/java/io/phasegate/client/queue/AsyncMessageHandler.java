package io.phasegate.client.queue;

import java.util.concurrent.CompletableFuture;

/** Handles one message on a shared application thread, and should return without waiting. */
@FunctionalInterface
public interface AsyncMessageHandler<T> {
  /** Success acknowledges the message. A failure retries it, or makes it a dead letter. */
  CompletableFuture<?> handleMessage(Message<T> message);
}
