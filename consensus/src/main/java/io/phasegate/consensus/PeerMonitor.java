package io.phasegate.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.consensus.protocol.NodePing;
import io.phasegate.core.config.Address;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Suspects a peer node that has disconnected or stopped pinging. Pings bypass the groups' loops,
 * connections and disks, so load does not look like a failure. Silence is counted in local ticks,
 * so a pause of this process causes no suspicion either. Thread-safe.
 */
final class PeerMonitor implements AutoCloseable {
  private static final int SUSPICION_TICK_COUNT = 5;

  private record Link(RpcChannel channel, AtomicInteger silentTickCount) {}

  private final Transport transport;
  private final String localNodeId;
  private final LeadershipBalancer balancer;
  private final Runnable suspicionListener;
  private final Map<String, Link> links = new ConcurrentSkipListMap<>();

  PeerMonitor(
      Transport transport,
      String localNodeId,
      LeadershipBalancer balancer,
      Runnable suspicionListener) {
    this.transport = transport;
    this.localNodeId = localNodeId;
    this.balancer = balancer;
    this.suspicionListener = suspicionListener;
  }

  void addPeer(String nodeId, Address address) {
    links.computeIfAbsent(nodeId, id -> openLink(address));
  }

  void recordPing(NodePing ping) {
    Link link = links.get(ping.getSenderId());
    if (link != null) {
      link.silentTickCount().set(0);
      balancer.recordPeerLoad(ping.getSenderId(), ping.getLoad());
    }
  }

  void sendPings() {
    NodePing ping =
        NodePing.newBuilder().setSenderId(localNodeId).setLoad(balancer.getLoad()).build();
    for (Link link : links.values()) {
      if (link.silentTickCount().getAndUpdate(count -> Math.min(count + 1, SUSPICION_TICK_COUNT))
          == SUSPICION_TICK_COUNT - 1) {
        suspicionListener.run();
      }
      link.channel().send(RaftMethods.PING_NODE, ping);
    }
  }

  /** Returns the connection of the pings, on which a small call waits behind no entry. */
  RpcChannel getChannel(String nodeId) {
    return requireNonNull(links.get(nodeId)).channel();
  }

  boolean isSuspected(String nodeId) {
    Link link = links.get(nodeId);
    return link != null && link.silentTickCount().get() >= SUSPICION_TICK_COUNT;
  }

  private Link openLink(Address address) {
    Link link = new Link(transport.openChannel(address), new AtomicInteger());
    link.channel()
        .addDisconnectListener(
            () -> {
              link.silentTickCount().set(SUSPICION_TICK_COUNT);
              suspicionListener.run();
            });
    return link;
  }

  @Override
  public void close() {
    links.values().forEach(link -> link.channel().close());
  }
}
