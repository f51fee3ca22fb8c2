package io.phasegate.internal.redis;

import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes from one server the entries that no call replaces: those of an earlier incarnation, and
 * the table-backed ones whose keys a restore or DDL has replaced. Thread-safe.
 */
final class EntrySweeper {
  private record Sweep(String pattern, String currentPrefix) {
    FunctionCall createCall() {
      return new FunctionCall("sweep_entries").addText(pattern).addText(currentPrefix);
    }
  }

  /** The sweeps that an incarnation needs under one fence. */
  private record Plan(long incarnation, List<Sweep> sweeps) {
    List<FunctionCall> createCalls() {
      return Stream.concat(
              sweeps.stream().map(Sweep::createCall),
              Stream.of(
                  new FunctionCall("sweep_incarnations")
                      .addText(FunctionCall.ENTRY_KEY_PREFIX + "*")))
          .map(call -> call.addNumber(EntryScans.PAGE_SIZE))
          .toList();
    }
  }

  private final FencedReplica replica;
  private @Nullable Plan completedPlan;
  private boolean running;

  EntrySweeper(FencedReplica replica) {
    this.replica = replica;
  }

  /**
   * Starts or continues what the server with {@code state} needs. A later call repeats a failure.
   */
  synchronized void resumeSweeps(ReplicaState state) {
    if (running) {
      return;
    }
    FleetState fence = state.fence();
    Plan plan =
        new Plan(
            state.incarnation(),
            fence.getCacheBindingsList().stream()
                .filter(binding -> !getCurrentPrefix(fence, binding).equals(binding.getKeyPrefix()))
                .map(binding -> createSweep(fence, binding))
                .toList());
    if (!plan.equals(completedPlan)) {
      running = true;
      sweepNextPage(plan, plan.createCalls());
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

  private synchronized void sweepNextPage(Plan plan, List<FunctionCall> calls) {
    if (calls.isEmpty()) {
      completedPlan = plan;
      stopSweeping();
      return;
    }
    replica
        .runOperation(calls.get(0), fence -> {})
        .thenApply(FunctionReply::readFlag)
        .whenComplete(
            (hasEnded, error) -> {
              if (error == null) {
                sweepNextPage(plan, calls.subList(hasEnded ? 1 : 0, calls.size()));
              } else {
                stopSweeping();
              }
            });
  }

  private synchronized void stopSweeping() {
    running = false;
  }
}
