package io.phasegate.internal.client.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.Settlement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Keeps at most one settlement request in flight per partition, and combines the settlements that
 * arrive meanwhile. Thread-safe.
 */
final class SettlementBatcher {
  private final BiFunction<QueuePartition, List<Settlement>, CompletableFuture<?>> sender;

  /** Has an entry for each shard with a request in flight. */
  private final Map<Integer, List<Settlement>> pendingByShard = new HashMap<>();

  SettlementBatcher(BiFunction<QueuePartition, List<Settlement>, CompletableFuture<?>> sender) {
    this.sender = sender;
  }

  /** Adds up to {@link QueueRules#MAX_PAGE_COUNT} settlements, and at least one. */
  void addSettlements(QueuePartition partition, List<Settlement> settlements) {
    synchronized (this) {
      List<Settlement> pending = pendingByShard.get(partition.getShard());
      if (pending != null) {
        pending.addAll(settlements);
        return;
      }
      pendingByShard.put(partition.getShard(), new ArrayList<>());
    }
    sendBatch(partition, settlements);
  }

  private void sendBatch(QueuePartition partition, List<Settlement> batch) {
    if (!batch.isEmpty()) {
      sender
          .apply(partition, batch)
          .whenComplete((response, error) -> sendBatch(partition, takeBatch(partition.getShard())));
    }
  }

  private synchronized List<Settlement> takeBatch(int shard) {
    List<Settlement> pending = Objects.requireNonNull(pendingByShard.get(shard));
    if (pending.isEmpty()) {
      pendingByShard.remove(shard);
    }
    List<Settlement> head = pending.subList(0, Math.min(pending.size(), QueueRules.MAX_PAGE_COUNT));
    List<Settlement> batch = List.copyOf(head);
    head.clear();
    return batch;
  }
}
