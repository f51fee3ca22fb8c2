package io.phasegate.internal.membership;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A process's own connections to built-in nodes. Thread-safe. */
public final class DirectLinks implements Links {
  /** Bounds the traffic of a coordinator outage. Later announcements go to the next nodes. */
  private static final int NODES_PER_ANNOUNCEMENT = 2;

  /** Consecutive nodes are on different hosts, so one of these outlives the loss of two. */
  private static final int FALLBACK_NODE_COUNT = 3;

  private final Transport transport;
  private final Supplier<List<NodeConfig>> fallbackNodes;
  private final ChannelPool fallbackChannels;
  private final Supplier<List<NodeConfig>> nodes;
  private final Function<Address, Optional<RpcChannel>> channelFinder;
  private final AtomicInteger announcementCount = new AtomicInteger();

  /** Covers those of {@code nodes} for whose address {@code channelFinder} has a channel. */
  public DirectLinks(
      Transport transport,
      Supplier<List<NodeConfig>> nodes,
      Function<Address, Optional<RpcChannel>> channelFinder) {
    this(transport, nodes, channelFinder, List::of);
  }

  /** While no channel exists, announcements go to some of {@code fallbackNodes}. */
  public DirectLinks(
      Transport transport,
      Supplier<List<NodeConfig>> nodes,
      Function<Address, Optional<RpcChannel>> channelFinder,
      Supplier<List<NodeConfig>> fallbackNodes) {
    this.fallbackNodes = fallbackNodes;
    this.fallbackChannels = new ChannelPool(transport);
    this.transport = transport;
    this.nodes = nodes;
    this.channelFinder = channelFinder;
  }

  /** Returns the address of {@code node}, or of the cache replica that has replaced it. */
  public static Address resolveAddress(NodeConfig node, CacheReplicaMap replicaMap) {
    String replacement = replicaMap.getReplacedAddressesMap().get(node.id());
    return replacement == null ? node.address() : Address.parse(replacement);
  }

  @Override
  public List<String> checkLinks(
      Environment environment,
      LinkCheck check,
      CacheReplicaMap replicaMap,
      ObjLongConsumer<String> passListener) {
    List<String> nodeIds = new ArrayList<>();
    for (NodeConfig node : nodes.get()) {
      Address address = resolveAddress(node, replicaMap);
      Optional<RpcChannel> channel = channelFinder.apply(address);
      if (channel.isEmpty() || check.getExcludedNodeIdsList().contains(node.id())) {
        continue;
      }
      nodeIds.add(node.id());
      channel
          .get()
          .call(
              SessionMethods.CHECK_PEER,
              Empty.getDefaultInstance(),
              Duration.ofMillis(check.getMaxAgeMillis()))
          .thenRun(() -> passListener.accept(node.id(), check.getId()));
      if (check.getPausedNodeIdsList().contains(node.id())) {
        // The probe of a paused node lasts for its whole timeout, and must end before the report.
        transport
            .probe(address, Duration.ofMillis(check.getTimeoutMillis() / 2))
            .thenAccept(
                result -> {
                  if (result instanceof ProbeResult.Silent) {
                    passListener.accept(node.id(), check.getId());
                  }
                });
      }
    }
    return nodeIds;
  }

  @Override
  public void announceProcess(MemberIdentity identity) {
    List<RpcChannel> usedChannels =
        nodes.get().stream().flatMap(node -> channelFinder.apply(node.address()).stream()).toList();
    List<RpcChannel> channels =
        usedChannels.isEmpty() ? listFallbackChannels(identity.getSessionId()) : usedChannels;
    for (int count = 0; count < Math.min(NODES_PER_ANNOUNCEMENT, channels.size()); count++) {
      channels
          .get(
              Math.floorMod(
                  identity.getSessionId() + announcementCount.getAndIncrement(), channels.size()))
          .send(SessionMethods.ANNOUNCE, identity);
    }
  }

  private List<RpcChannel> listFallbackChannels(long sessionId) {
    List<NodeConfig> candidates = fallbackNodes.get();
    return IntStream.range(0, Math.min(FALLBACK_NODE_COUNT, candidates.size()))
        .mapToObj(offset -> candidates.get(Math.floorMod(sessionId + offset, candidates.size())))
        .map(node -> fallbackChannels.getChannel(node.address()))
        .toList();
  }
}
