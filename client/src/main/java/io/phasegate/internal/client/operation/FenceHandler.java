package io.phasegate.internal.client.operation;

import io.phasegate.protocol.FleetState;
import java.util.concurrent.CompletableFuture;

/** Decides what a session does about a fence that is above its own epoch. */
@FunctionalInterface
public interface FenceHandler {
  /**
   * Makes the session's {@link EpochTracker} adopt {@code fence} or refuse operations. The future
   * completes afterwards, within a bounded time, and does not wait for other attempts.
   */
  CompletableFuture<Void> handleFence(FleetState fence);
}
