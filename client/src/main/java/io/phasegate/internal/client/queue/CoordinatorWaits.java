package io.phasegate.internal.client.queue;

import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.QueuePartition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the waits for a store that {@linkplain QueueStore#pollsForMessages polls} to the
 * coordinator's leader. While that fails, each wait is one query of the store, and reports the last
 * known number of waiters, so that {@link PartitionPoller} spaces the queries. Not for
 * applications. Thread-safe.
 */
public final class CoordinatorWaits implements MessageWaits {
  private final MessageWaits coordinator;
  private final MessageWaits store;
  private final Map<QueuePartition, Integer> waiterCounts = new ConcurrentHashMap<>();
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile boolean isCoordinatorFailing;

  /** Each call of {@code coordinator} must complete soon after its request's timeout. */
  public CoordinatorWaits(MessageWaits coordinator, MessageWaits store) {
    this.coordinator = coordinator;
    this.store = store;
  }

  @Override
  public CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    AwaitMessagesRequest query = request.toBuilder().setTimeoutMillis(0).build();
    if (isCoordinatorFailing) {
      probeCoordinator(query);
      return queryStore(query);
    }
    return coordinator
        .awaitMessages(request)
        .thenApply(
            response -> {
              waiterCounts.put(request.getPartition(), response.getWaiterCount());
              return response;
            })
        .exceptionallyCompose(
            error -> {
              isCoordinatorFailing = true;
              return queryStore(query);
            });
  }

  private void probeCoordinator(AwaitMessagesRequest query) {
    if (isProbing.compareAndSet(false, true)) {
      coordinator
          .awaitMessages(query)
          .whenComplete(
              (response, error) -> {
                isCoordinatorFailing = error != null;
                isProbing.set(false);
              });
    }
  }

  private CompletableFuture<AwaitMessagesResponse> queryStore(AwaitMessagesRequest query) {
    int waiterCount = waiterCounts.getOrDefault(query.getPartition(), 0);
    return store
        .awaitMessages(query)
        .thenApply(response -> response.toBuilder().setWaiterCount(waiterCount).build());
  }
}
