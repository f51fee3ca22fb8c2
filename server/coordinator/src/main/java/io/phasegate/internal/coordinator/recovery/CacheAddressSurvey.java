package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tells a built-in cache that has kept running, at the addresses of {@code cache replace}, from one
 * that a full restore has started at those of the cluster file. Only the first has a fence.
 */
final class CacheAddressSurvey {
  private final CacheStore cache;
  private final List<NodeConfig> nodes;

  CacheAddressSurvey(CacheStore cache, List<NodeConfig> nodes) {
    this.cache = cache;
    this.nodes = nodes;
  }

  /**
   * Returns the latest known map, if one of its replacements runs at another address than the
   * file's.
   */
  CompletableFuture<Optional<CacheReplicaMap>> findRunningMap(FleetState knownState) {
    return Futures.collectResults(
            nodes.stream().map(node -> readFence(node.address(), knownState)).toList())
        .thenCompose(fences -> probeReplacements(knownState, fences));
  }

  private CompletableFuture<Optional<CacheReplicaMap>> probeReplacements(
      FleetState knownState, List<Optional<FleetState>> fences) {
    CacheReplicaMap replicaMap =
        fences.stream()
            .flatMap(Optional::stream)
            .reduce(
                knownState,
                (first, second) -> second.getEpoch() > first.getEpoch() ? second : first)
            .getCacheReplicaMap();
    return Futures.collectResults(
            IntStream.range(0, nodes.size())
                .mapToObj(
                    index ->
                        isRunningElsewhere(
                            nodes.get(index), fences.get(index), replicaMap, knownState))
                .toList())
        .thenApply(results -> Optional.of(replicaMap).filter(unused -> results.contains(true)));
  }

  private CompletableFuture<Boolean> isRunningElsewhere(
      NodeConfig node,
      Optional<FleetState> fenceAtFileAddress,
      CacheReplicaMap replicaMap,
      FleetState knownState) {
    Address address =
        Address.parse(
            replicaMap.getReplacedAddressesOrDefault(node.id(), node.address().toString()));
    boolean isRestarted = fenceAtFileAddress.filter(fence -> fence.getEpoch() == 0).isPresent();
    return isRestarted || address.equals(node.address())
        ? CompletableFuture.completedFuture(false)
        : readFence(address, knownState)
            .thenApply(answer -> answer.filter(fence -> fence.getEpoch() > 0).isPresent());
  }

  /** Returns empty if no node of this cluster answers. */
  private CompletableFuture<Optional<FleetState>> readFence(
      Address address, FleetState knownState) {
    return cache
        .probeFence(address)
        .thenApply(
            fence -> {
              ClusterIdentities.checkStore(fence, knownState.getCluster().getId());
              return fence;
            })
        .handle((fence, error) -> Optional.ofNullable(fence));
  }
}
