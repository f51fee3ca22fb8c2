package io.phasegate.membership;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConfirmRound;
import io.phasegate.rpc.RpcChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Checks a process's links to built-in nodes for a confirm round. Sessions that share connections
 * share an instance, and so send one check per link and round. Thread-safe.
 */
public final class PeerChecker {
  private static final ConfirmRound WARM_UP_ROUND =
      ConfirmRound.newBuilder().setPeerTimeoutMillis(100).build();

  /** Finds the channel to an address, unless one round need not check that link. */
  @FunctionalInterface
  interface ChannelFinder {
    Optional<RpcChannel> findChannel(Address address);
  }

  private final List<NodeConfig> nodes;
  private final Supplier<ChannelFinder> finderFactory;
  private volatile boolean hasCheckedLink;
  private long checkedRoundId;
  private CompletableFuture<List<String>> result = CompletableFuture.completedFuture(List.of());

  /** Creates a checker that calls {@code finderFactory} once per round. */
  PeerChecker(List<NodeConfig> nodes, Supplier<ChannelFinder> finderFactory) {
    this.nodes = nodes;
    this.finderFactory = finderFactory;
  }

  /**
   * Checks links unless one was checked, so that the first round does not wait for class loading.
   */
  void warmUp(Environment environment, CacheReplicaMap replicaMap) {
    if (!hasCheckedLink) {
      checkLinks(environment, WARM_UP_ROUND, replicaMap);
    }
  }

  /** Returns the IDs of the nodes that answer no check sent after {@code round} began. */
  public synchronized CompletableFuture<List<String>> findUnreachableNodes(
      Environment environment, ConfirmRound round, CacheReplicaMap replicaMap) {
    if (round.getId() > checkedRoundId) {
      checkedRoundId = round.getId();
      result = checkLinks(environment, round, replicaMap);
    }
    return result;
  }

  private CompletableFuture<List<String>> checkLinks(
      Environment environment, ConfirmRound round, CacheReplicaMap replicaMap) {
    ChannelFinder finder = finderFactory.get();
    Map<String, RpcChannel> channelsByNodeId = new LinkedHashMap<>();
    for (NodeConfig node : nodes) {
      if (round.getExcludedNodeIdsList().contains(node.id())) {
        continue;
      }
      String replacement = replicaMap.getReplacedAddressesMap().get(node.id());
      finder
          .findChannel(replacement == null ? node.address() : Address.parse(replacement))
          .ifPresent(channel -> channelsByNodeId.put(node.id(), channel));
    }
    if (!channelsByNodeId.isEmpty()) {
      hasCheckedLink = true;
    }
    return LinkCheck.findUnreachableNodes(
        environment, channelsByNodeId, Duration.ofMillis(round.getPeerTimeoutMillis()));
  }
}
