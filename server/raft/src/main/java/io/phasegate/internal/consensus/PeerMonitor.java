package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.protocol.NodePing;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Suspects a peer node that has disconnected or stopped pinging. Pings bypass the groups' loops,
 * connections and disks, so load does not look like a failure. Silence is counted in local ticks,
 * so a pause of this process causes no suspicion either. Thread-safe.
 */
final class PeerMonitor implements AutoCloseable {
  private static final int SUSPICION_TICK_COUNT = 5;
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  private record Link(
      Address address,
      RpcChannel channel,
      AtomicInteger silentTickCount,
      AtomicLong roundTripNanos) {}

  private final Transport transport;
  private final Environment environment;
  private final LeadershipBalancer balancer;
  private final Runnable suspicionListener;
  private final Consumer<String> supersessionListener;
  private final Map<String, Link> links = new ConcurrentSkipListMap<>();
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> peerIdsByGroupId = new HashMap<>();
  private final Map<String, NodePing> pingsByPeerId = new ConcurrentHashMap<>();

  /** {@code supersessionListener} receives each refusal by {@link Incarnations} on a peer. */
  PeerMonitor(
      Transport transport,
      Environment environment,
      LeadershipBalancer balancer,
      Runnable suspicionListener,
      Consumer<String> supersessionListener) {
    this.supersessionListener = supersessionListener;
    this.transport = transport;
    this.environment = environment;
    this.balancer = balancer;
    this.suspicionListener = suspicionListener;
  }

  /** Takes effect for the pings at the next {@link #setPeers}. */
  void setAddress(String nodeId, Address address) {
    addresses.put(nodeId, address);
  }

  void setAddressIfAbsent(String nodeId, Address address) {
    addresses.putIfAbsent(nodeId, address);
  }

  /** Returns the address of a node that any placement has named. */
  Address getAddress(String nodeId) {
    return requireNonNull(addresses.get(nodeId));
  }

  /** Replaces the peers of one group. The peers of all groups are monitored. */
  synchronized void setPeers(int groupId, List<String> peerIds) {
    peerIdsByGroupId.put(groupId, peerIds);
    Set<String> allPeerIds = new TreeSet<>();
    peerIdsByGroupId.values().forEach(allPeerIds::addAll);
    links.forEach(
        (nodeId, link) -> {
          if (!allPeerIds.contains(nodeId) || !link.address().equals(getAddress(nodeId))) {
            links.remove(nodeId);
            pingsByPeerId.remove(nodeId);
            link.channel().close();
          }
        });
    allPeerIds.forEach(nodeId -> links.computeIfAbsent(nodeId, id -> openLink(getAddress(id))));
  }

  boolean isPeer(String nodeId) {
    return links.containsKey(nodeId);
  }

  void recordPing(NodePing ping) {
    Link link = links.get(ping.getSenderId());
    if (link != null) {
      link.silentTickCount().set(0);
      pingsByPeerId.put(ping.getSenderId(), ping);
      balancer.recordPeerLoad(ping.getSenderId(), ping.getLoad());
    }
  }

  void sendPings(NodePing ping) {
    long sendNanos = environment.getMonotonicNanos();
    for (Link link : links.values()) {
      if (link.silentTickCount().getAndUpdate(count -> Math.min(count + 1, SUSPICION_TICK_COUNT))
          == SUSPICION_TICK_COUNT - 1) {
        suspicionListener.run();
      }
      link.channel()
          .call(RaftMethods.PING_NODE, ping, PING_TIMEOUT)
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  link.roundTripNanos().set(environment.getMonotonicNanos() - sendNanos);
                } else {
                  handlePingFailure(PhasegateException.from(error));
                }
              });
    }
  }

  private void handlePingFailure(PhasegateException failure) {
    if (failure.getCode() == ErrorCode.NOT_ADMITTED) {
      supersessionListener.accept(failure.getFailure().getMessage());
    }
  }

  /**
   * Returns the latest round trip within which half of the live peers answered, or 0 without any.
   */
  long getRoundTripNanos() {
    long[] roundTrips =
        links.entrySet().stream()
            .filter(link -> !isSuspected(link.getKey()))
            .mapToLong(link -> link.getValue().roundTripNanos().get())
            .sorted()
            .toArray();
    return roundTrips.length == 0 ? 0 : roundTrips[(roundTrips.length - 1) / 2];
  }

  /** Returns the latest ping of each peer that is not suspected. */
  List<NodePing> listLivePings() {
    return pingsByPeerId.values().stream()
        .filter(ping -> isPeer(ping.getSenderId()) && !isSuspected(ping.getSenderId()))
        .toList();
  }

  boolean isDiskFull(String nodeId) {
    return pingsByPeerId.getOrDefault(nodeId, NodePing.getDefaultInstance()).getDiskFull();
  }

  boolean isDiskLow(String nodeId) {
    return isDiskFull(nodeId)
        || pingsByPeerId.getOrDefault(nodeId, NodePing.getDefaultInstance()).getDiskLow();
  }

  boolean isSlow(String nodeId) {
    return pingsByPeerId.getOrDefault(nodeId, NodePing.getDefaultInstance()).getSlow();
  }

  /** Returns the connection of the pings, on which a small call waits behind no entry. */
  @Nullable RpcChannel findChannel(String nodeId) {
    Link link = links.get(nodeId);
    return link == null ? null : link.channel();
  }

  boolean isSuspected(String nodeId) {
    Link link = links.get(nodeId);
    return link != null && link.silentTickCount().get() >= SUSPICION_TICK_COUNT;
  }

  private Link openLink(Address address) {
    Link link =
        new Link(address, transport.openChannel(address), new AtomicInteger(), new AtomicLong());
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
