package io.phasegate.client.queue;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.Internal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Messages that are enqueued atomically and at most once, however often the batch is sent. Sending
 * it again resolves an unknown outcome. Thread-safe.
 */
public abstract class MessageBatch<T> {
  @Internal
  protected MessageBatch() {}

  /** Enqueues the messages, unless an earlier call did. */
  public abstract WriteResult send();

  /** The asynchronous form of {@link #send}. The future never fails. */
  public abstract CompletableFuture<WriteResult> sendAsync();

  /** Returns the IDs that consumers will see; empty until a send has reached the store. */
  public abstract List<String> getMessageIds();
}
