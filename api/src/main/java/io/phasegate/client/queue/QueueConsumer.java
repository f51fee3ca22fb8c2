package io.phasegate.client.queue;

import io.phasegate.core.Internal;
import java.util.concurrent.CompletableFuture;

/** A running consumer of one queue. Thread-safe. */
public abstract class QueueConsumer implements AutoCloseable {
  @Internal
  protected QueueConsumer() {}

  /** Stops receiving. The future completes when the running handlers have ended and are settled. */
  public abstract CompletableFuture<Void> closeAsync();

  /** Stops receiving and waits for the running handlers, so a handler must not call it. */
  @Override
  public abstract void close();
}
