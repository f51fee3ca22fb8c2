package io.phasegate.internal.client.queue;

import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import java.util.concurrent.CompletableFuture;

/** Where a session's consumers wait for messages. Not for applications. */
@FunctionalInterface
public interface MessageWaits {
  /** Has the contract of {@link QueueStore#awaitMessages}. */
  CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request);
}
