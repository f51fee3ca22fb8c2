package io.phasegate.store.replicated;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.protocol.StoreKind;
import java.util.Collection;
import java.util.Locale;

/** The metrics of a table or queue node. */
final class StoreMetrics {
  private final Counter requests;
  private final Counter staleRequests;

  StoreMetrics(MeterRegistry registry, StoreKind kind, Collection<ShardReplica> replicas) {
    String store = kind.name().toLowerCase(Locale.ROOT);
    requests = registry.counter("phasegate.store.requests", "store", store);
    staleRequests = registry.counter("phasegate.store.stale.requests", "store", store);
    Gauge.builder(
            "phasegate.store.leader.shards",
            () -> replicas.stream().filter(replica -> replica.group().isLeader()).count())
        .tag("store", store)
        .register(registry);
    Gauge.builder(
            "phasegate.store.fence.epoch",
            () ->
                replicas.stream()
                    .mapToLong(replica -> replica.stateMachine().getFenceEpoch())
                    .min()
                    .orElse(0))
        .tag("store", store)
        .register(registry);
  }

  void countRequest(boolean stale) {
    requests.increment();
    if (stale) {
      staleRequests.increment();
    }
  }
}
