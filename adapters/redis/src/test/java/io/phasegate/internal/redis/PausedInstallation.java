package io.phasegate.internal.redis;

import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import java.util.concurrent.CompletableFuture;

/** A call of {@link CacheStore#restoreFence} for shard 0, paused at the read of its fence. */
record PausedInstallation(CompletableFuture<ReplicaStart> fence, CompletableFuture<Empty> result) {
  /** Returns once the read has begun, and throws if the call ends without one. */
  static PausedInstallation start(CacheStore store) {
    CompletableFuture<ReplicaStart> fence = new CompletableFuture<>();
    CompletableFuture<Void> readStart = new CompletableFuture<>();
    CompletableFuture<Empty> result =
        store.restoreFence(
            0,
            () -> {
              readStart.complete(null);
              return fence;
            });
    result.whenComplete(
        (unused, error) ->
            readStart.completeExceptionally(
                new AssertionError("restoreFence ended without calling fenceReader", error)));
    readStart.join();
    return new PausedInstallation(fence, result);
  }

  CompletableFuture<Empty> resume(FleetState state, long startNumber) {
    fence.complete(new ReplicaStart(state, startNumber));
    return result;
  }
}
