package io.phasegate.membership;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.rpc.Listener;
import io.phasegate.rpc.ProbeResult;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.rpc.RpcMethod;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A transport that records which store nodes a process has called. An application opens its stores
 * on one, so that a partition of any link that it uses blocks the next step.
 */
public final class TrackingTransport implements Transport {
  private final Transport delegate;
  private final Map<Address, RpcChannel> usedChannels = new ConcurrentHashMap<>();
  private final PeerChecker peerChecker;

  public TrackingTransport(ClusterConfig cluster, Transport delegate) {
    this.delegate = delegate;
    this.peerChecker =
        new PeerChecker(
            cluster.stores().values().stream().flatMap(store -> store.nodes().stream()).toList(),
            address -> Optional.ofNullable(usedChannels.get(address)));
  }

  public PeerChecker getPeerChecker() {
    return peerChecker;
  }

  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    return new TrackedChannel(address, delegate.openChannel(address, pushHandlers));
  }

  @Override
  public Listener listen(Address address, RpcHandlers handlers) {
    return delegate.listen(address, handlers);
  }

  @Override
  public Listener listenForProbes(Address address, long sessionId) {
    return delegate.listenForProbes(address, sessionId);
  }

  @Override
  public CompletableFuture<ProbeResult> probe(Address address, Duration timeout) {
    return delegate.probe(address, timeout);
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

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      recordUse();
      return channel.call(method, request, timeout);
    }

    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      recordUse();
      channel.send(method, message);
    }

    private void recordUse() {
      if (!used) {
        usedChannels.put(address, channel);
        used = true;
      }
    }

    @Override
    public void addDisconnectListener(Runnable listener) {
      channel.addDisconnectListener(listener);
    }

    @Override
    public void close() {
      usedChannels.remove(address, channel);
      channel.close();
    }
  }
}
