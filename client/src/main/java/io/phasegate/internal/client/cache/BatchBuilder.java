package io.phasegate.internal.client.cache;

import io.phasegate.core.store.CacheStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/** Selects the calls of one batch, and combines the sets of each key. Not thread-safe. */
final class BatchBuilder {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Bounds the time for which the queue is locked. */
  private static final int MAX_COMBINED_SET_COUNT = 1024;

  private record CombinedSet(CombinableSet set, int callIndex) {}

  private final List<QuorumCall<?>> calls = new ArrayList<>();
  private final List<CombinedSet> combinedSets = new ArrayList<>();

  /** Removes the calls of the batch from {@code unsentCalls}. */
  void takeCalls(Queue<QuorumCall<?>> unsentCalls) {
    int batchBytes = 0;
    while (!unsentCalls.isEmpty()
        && calls.size() < CacheStore.MAX_COMMAND_COUNT
        && combinedSets.size() < MAX_COMBINED_SET_COUNT
        && batchBytes < MAX_BATCH_BYTES) {
      QuorumCall<?> call = unsentCalls.remove();
      batchBytes += call.command.getSize();
      if (call.combinableSet == null || !tryReplaceSet(call, call.combinableSet)) {
        calls.add(call);
      }
    }
  }

  private boolean tryReplaceSet(QuorumCall<?> call, CombinableSet set) {
    for (int index = 0; index < calls.size(); index++) {
      CombinableSet earlier = calls.get(index).combinableSet;
      if (earlier != null && earlier.hasSameKey(set)) {
        combinedSets.add(new CombinedSet(earlier, index));
        calls.set(index, call);
        return true;
      }
    }
    return false;
  }

  /** Returns the calls to send. */
  List<QuorumCall<?>> buildBatch() {
    for (CombinedSet combined : combinedSets) {
      combined.set.completeAfter(
          Objects.requireNonNull(calls.get(combined.callIndex).combinableSet));
    }
    return calls;
  }
}
