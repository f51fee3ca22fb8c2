package io.phasegate.internal.redis;

import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.FleetState;
import java.util.List;

/**
 * Removes from one server the table-backed entries whose keys a restore or DDL has replaced. They
 * have no TTL, and no write invalidates them. Thread-safe.
 */
final class EntrySweeper {
  private record Sweep(String pattern, String currentPrefix) {}

  private final FencedReplica replica;
  private List<Sweep> completedSweeps = List.of();
  private boolean running;

  EntrySweeper(FencedReplica replica) {
    this.replica = replica;
  }

  /** Starts or continues what the server's {@code fence} needs. A later call repeats a failure. */
  synchronized void resumeSweeps(FleetState fence) {
    if (running) {
      return;
    }
    List<Sweep> sweeps =
        fence.getCacheBindingsList().stream()
            .filter(binding -> !getCurrentPrefix(fence, binding).equals(binding.getKeyPrefix()))
            .map(binding -> createSweep(fence, binding))
            .toList();
    if (!sweeps.equals(completedSweeps)) {
      running = true;
      sweepNextPage(sweeps, 0);
    }
  }

  private static String getCurrentPrefix(FleetState fence, CacheBinding binding) {
    return BoundKeys.createCacheKey(fence, binding.getKeyPrefix(), /* rowKey= */ "");
  }

  private static Sweep createSweep(FleetState fence, CacheBinding binding) {
    String formatPrefix = FunctionCall.getKeyPrefix(binding.getCacheFormat());
    return new Sweep(
        formatPrefix + binding.getKeyPrefix().replaceAll("[*?\\[\\]\\\\]", "\\\\$0") + "*",
        formatPrefix + getCurrentPrefix(fence, binding));
  }

  private synchronized void sweepNextPage(List<Sweep> sweeps, int index) {
    if (index == sweeps.size()) {
      completedSweeps = sweeps;
      stopSweeping();
      return;
    }
    FunctionCall call =
        new FunctionCall("sweep_entries")
            .addText(sweeps.get(index).pattern())
            .addText(sweeps.get(index).currentPrefix())
            .addNumber(EntryScans.PAGE_SIZE);
    replica
        .runOperation(call, fence -> {})
        .thenApply(FunctionReply::readFlag)
        .whenComplete(
            (hasEnded, error) -> {
              if (error == null) {
                sweepNextPage(sweeps, hasEnded ? index + 1 : index);
              } else {
                stopSweeping();
              }
            });
  }

  private synchronized void stopSweeping() {
    running = false;
  }
}
