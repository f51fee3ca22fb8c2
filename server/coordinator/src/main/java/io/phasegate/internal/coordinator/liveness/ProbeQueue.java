package io.phasegate.internal.coordinator.liveness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the probes in progress, each of which takes a socket. A new leader suspects every member,
 * and needs its file descriptors for their connections. Confined to the coordinator's loop.
 */
final class ProbeQueue {

  private record Probe(BooleanSupplier needed, Supplier<CompletableFuture<?>> task) {}

  private final Deque<Probe> waitingProbes = new ArrayDeque<>();
  private final LongSupplier maxRunningCount;
  private int runningCount;

  ProbeQueue(int maxRunningCount) {
    this(() -> maxRunningCount);
  }

  ProbeQueue(LongSupplier maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /**
   * Runs {@code task} in arrival order, unless it is no longer {@code needed} by then. Its future
   * must complete in a later task of the loop.
   */
  void addProbe(BooleanSupplier needed, Supplier<CompletableFuture<?>> task) {
    waitingProbes.add(new Probe(needed, task));
    startProbes();
  }

  private void startProbes() {
    while (runningCount < maxRunningCount.getAsLong() && !waitingProbes.isEmpty()) {
      Probe probe = waitingProbes.remove();
      if (probe.needed.getAsBoolean()) {
        runningCount++;
        probe
            .task
            .get()
            .whenComplete(
                (result, error) -> {
                  runningCount--;
                  startProbes();
                });
      }
    }
  }
}
