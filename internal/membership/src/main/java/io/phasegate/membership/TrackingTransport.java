package io.phasegate.membership;

import com.google.protobuf.MessageLite;
import io.phasegate.core.Internal;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.membership.Links;
import io.phasegate.internal.membership.PeerChecker;
import io.phasegate.internal.membership.RoutedLinks;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A transport that records which store nodes a process has called. An application opens its stores
 * on one, so that a partition of any link that it uses blocks the next step.
 */
public final class TrackingTransport extends ForwardingTransport {
  private final Map<Address, TrackedChannel> usedChannels = new ConcurrentHashMap<>();
  private final PeerChecker peerChecker;

  public TrackingTransport(ClusterConfig cluster, Transport delegate) {
    super(delegate);
    Supplier<List<NodeConfig>> nodes =
        delegate
            .getPlacement()
            .deriveFromNodes(entries -> Placement.of(cluster, entries).listNodes());
    Links directLinks =
        new DirectLinks(
            delegate,
            nodes,
            address -> Optional.ofNullable(usedChannels.get(address)),
            () -> nodes.get().stream().filter(node -> !isRouted(node.address())).toList());
    this.peerChecker =
        delegate instanceof RoutedLinks routedLinks
            ? new PeerChecker(routedLinks).withLinks(directLinks)
            : new PeerChecker(directLinks);
  }

  @Internal
  public PeerChecker getPeerChecker() {
    return peerChecker;
  }

  @Internal
  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    RpcChannel channel = delegate.openChannel(address, pushHandlers);
    return isRouted(address) ? channel : new TrackedChannel(address, channel);
  }

  private boolean isRouted(Address address) {
    return delegate instanceof RoutedLinks routedLinks && routedLinks.isRouted(address);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class TrackedChannel implements RpcChannel {
    private final Address address;
    private final RpcChannel channel;
    private volatile boolean used;

    TrackedChannel(Address address, RpcChannel channel) {
      this.address = address;
      this.channel = channel;
    }

    @Internal
    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      recordUse();
      return channel.call(method, request, timeout);
    }

    @Internal
    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      recordUse();
      channel.send(method, message);
    }

    private void recordUse() {
      if (!used) {
        usedChannels.put(address, this);
        used = true;
      }
    }

    @Override
    public void execute(Runnable task) {
      channel.execute(task);
    }

    @Override
    public void addDisconnectListener(Runnable listener) {
      channel.addDisconnectListener(listener);
    }

    @Override
    public void close() {
      usedChannels.remove(address, this);
      channel.close();
    }
  }
}
