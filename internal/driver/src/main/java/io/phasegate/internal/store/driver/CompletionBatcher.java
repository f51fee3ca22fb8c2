package io.phasegate.internal.store.driver;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Merges the small removals of pending invalidations from the sessions that share a driver. Each
 * request is a Raft command, and no application waits for it. Thread-safe.
 */
final class CompletionBatcher {
  private static final Duration BATCH_DELAY = Duration.ofMillis(100);
  private static final int MAX_MERGED_REQUEST_ID_COUNT = 32;

  private record Batch(
      CompletePendingWorkRequest.Builder request, CompletableFuture<Empty> response) {}

  private final Environment environment;
  private final Function<CompletePendingWorkRequest, CompletableFuture<Empty>> sender;
  private final Map<Integer, Batch> batchesByShard = new HashMap<>();

  CompletionBatcher(
      Environment environment,
      Function<CompletePendingWorkRequest, CompletableFuture<Empty>> sender) {
    this.environment = environment;
    this.sender = sender;
  }

  CompletableFuture<Empty> submitRequest(CompletePendingWorkRequest request) {
    return request.getOutboxSequencesCount() > 0
            || request.hasHeader()
            || request.getInvalidationIdsCount() > MAX_MERGED_REQUEST_ID_COUNT
        ? sender.apply(request)
        : addToBatch(request);
  }

  private synchronized CompletableFuture<Empty> addToBatch(CompletePendingWorkRequest request) {
    Batch batch = batchesByShard.computeIfAbsent(request.getShard(), this::startBatch);
    batch.request.addAllInvalidationIds(request.getInvalidationIdsList());
    return batch.response.copy();
  }

  private Batch startBatch(int shard) {
    Batch batch =
        new Batch(
            CompletePendingWorkRequest.newBuilder().setShard(shard), new CompletableFuture<>());
    environment.schedule(BATCH_DELAY, () -> sendBatch(batch));
    return batch;
  }

  private void sendBatch(Batch batch) {
    synchronized (this) {
      batchesByShard.remove(batch.request.getShard());
    }
    sender
        .apply(batch.request.build())
        .whenComplete(
            (response, error) -> {
              if (error == null) {
                batch.response.complete(response);
              } else {
                batch.response.completeExceptionally(error);
              }
            });
  }
}
