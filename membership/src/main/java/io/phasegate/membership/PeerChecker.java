package io.phasegate.membership;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConfirmRound;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.RpcChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Checks a process's links to built-in nodes for a confirm round. Sessions that share connections
 * share an instance, and so send one check per link and round. Thread-safe.
 */
public final class PeerChecker {
  private final List<NodeConfig> nodes;
  private final Function<Address, Optional<RpcChannel>> channelFinder;
  private long checkedRoundId;
  private CompletableFuture<List<String>> result = CompletableFuture.completedFuture(List.of());

  /** Creates a checker of those {@code nodes} for which {@code channelFinder} has a channel. */
  PeerChecker(List<NodeConfig> nodes, Function<Address, Optional<RpcChannel>> channelFinder) {
    this.nodes = nodes;
    this.channelFinder = channelFinder;
  }

  /** Returns the IDs of the nodes that fail a check sent after {@code round} began. */
  public synchronized CompletableFuture<List<String>> findUnreachableNodes(
      ConfirmRound round, CacheReplicaMap replicaMap) {
    if (round.getId() > checkedRoundId) {
      checkedRoundId = round.getId();
      result = checkNodes(round, replicaMap);
    }
    return result;
  }

  private CompletableFuture<List<String>> checkNodes(
      ConfirmRound round, CacheReplicaMap replicaMap) {
    Duration timeout = Duration.ofMillis(round.getPeerTimeoutMillis());
    Map<String, CompletableFuture<Empty>> checks = new LinkedHashMap<>();
    for (NodeConfig node : nodes) {
      if (round.getExcludedNodeIdsList().contains(node.id())) {
        continue;
      }
      String replacement = replicaMap.getReplacedAddressesMap().get(node.id());
      channelFinder
          .apply(replacement == null ? node.address() : Address.parse(replacement))
          .map(
              channel ->
                  channel.call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), timeout))
          .ifPresent(check -> checks.put(node.id(), check));
    }
    return Futures.whenAllComplete(checks.values())
        .handle(
            (unused, error) ->
                checks.entrySet().stream()
                    .filter(check -> check.getValue().isCompletedExceptionally())
                    .map(Map.Entry::getKey)
                    .toList());
  }
}
