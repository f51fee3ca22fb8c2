package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells a built-in cache that has kept running, at the addresses of {@code cache replace}, from one
 * that a full restore has started at those of the cluster file. Only the first has a fence. A node
 * that uses other coordinators belongs to the original of a cluster that was restored elsewhere.
 */
final class CacheAddressSurvey {
  private final CacheStore cache;
  private final List<NodeConfig> nodes;
  private final List<String> spareAddresses;
  private final List<String> coordinatorAddresses;

  CacheAddressSurvey(CacheStore cache, ClusterConfig cluster) {
    this.cache = cache;
    this.nodes = cluster.getStore(StoreKind.CACHE).nodes();
    this.spareAddresses =
        cluster.getStore(StoreKind.CACHE).addedNodes().stream()
            .map(node -> node.address().toString())
            .toList();
    this.coordinatorAddresses =
        cluster.coordinator().nodes().stream().map(node -> node.address().toString()).toList();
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

  /**
   * Returns the shards whose node is silent, and was replaced by a spare of the cluster file that
   * has restarted. Such a spare serves nothing until the coordinator has told it its shard.
   */
  CompletableFuture<Set<Integer>> listRestartedSpareShards(CacheReplicaMap replicaMap) {
    return Futures.collectResults(
            nodes.stream().map(node -> hasRestartedSpare(node, replicaMap)).toList())
        .thenApply(
            results ->
                IntStream.range(0, nodes.size())
                    .filter(results::get)
                    .boxed()
                    .collect(Collectors.toSet()));
  }

  /** Returns the address in the cluster file of each node, except those of {@code keptShards}. */
  Map<String, String> getFileAddresses(Set<Integer> keptShards) {
    return IntStream.range(0, nodes.size())
        .filter(shard -> !keptShards.contains(shard))
        .mapToObj(nodes::get)
        .collect(Collectors.toMap(NodeConfig::id, node -> node.address().toString()));
  }

  private CompletableFuture<Boolean> hasRestartedSpare(
      NodeConfig node, CacheReplicaMap replicaMap) {
    String address = replicaMap.getReplacedAddressesOrDefault(node.id(), "");
    if (!spareAddresses.contains(address)) {
      return CompletableFuture.completedFuture(false);
    }
    // A spare without a shard has no handler for the probe.
    return cache
        .probeNode(Address.parse(address))
        .handle(
            (state, error) ->
                error == null
                    ? state.getFence().getEpoch() == 0
                    : PhasegateException.from(error).getCode() == ErrorCode.INVALID_ARGUMENT)
        .thenCombine(
            cache.probeNode(node.address()).handle((state, error) -> error != null),
            Boolean::logicalAnd);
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
        .probeNode(address)
        .thenApply(
            state -> {
              ClusterIdentities.checkStore(state.getFence(), knownState.getCluster().getId());
              return Optional.of(state.getFence())
                  .filter(
                      unused ->
                          !Collections.disjoint(
                              state.getCoordinatorAddressesList(), coordinatorAddresses));
            })
        .exceptionally(error -> Optional.empty());
  }
}
