package io.phasegate.membership;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.rpc.ForwardingTransport;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.rpc.RpcMethod;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A transport that records which store nodes a process has called. An application opens its stores
 * on one, so that a partition of any link that it uses blocks the next step.
 *
 * <p>Checking every link would grow with the square of the cluster. A round therefore checks the
 * most recently used links, and each other link whose latest call has no successful response. That
 * includes every link that has carried a call since it was cut.
 */
public final class TrackingTransport extends ForwardingTransport {
  private static final int MAX_RECENT_LINK_COUNT = 32;

  private final boolean tracksCalls;
  private final AtomicLong callCount = new AtomicLong();
  private final Map<Address, TrackedChannel> usedChannels = new ConcurrentHashMap<>();
  private final PeerChecker peerChecker;

  public TrackingTransport(ClusterConfig cluster, Transport delegate) {
    super(delegate);
    List<NodeConfig> nodes =
        cluster.stores().values().stream().flatMap(store -> store.nodes().stream()).toList();
    this.tracksCalls = nodes.size() > MAX_RECENT_LINK_COUNT;
    this.peerChecker = new PeerChecker(nodes, this::createChannelFinder);
  }

  private PeerChecker.ChannelFinder createChannelFinder() {
    long[] callNumbers =
        usedChannels.values().stream().mapToLong(link -> link.lastCallNumber.get()).toArray();
    Arrays.sort(callNumbers);
    long minRecentCallNumber =
        callNumbers.length > MAX_RECENT_LINK_COUNT
            ? callNumbers[callNumbers.length - MAX_RECENT_LINK_COUNT]
            : 0;
    return address ->
        Optional.ofNullable(usedChannels.get(address))
            .filter(
                link ->
                    link.answeredCallNumber.get() < link.lastCallNumber.get()
                        || link.lastCallNumber.get() >= minRecentCallNumber)
            .map(link -> link.channel);
  }

  public PeerChecker getPeerChecker() {
    return peerChecker;
  }

  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    return new TrackedChannel(address, delegate.openChannel(address, pushHandlers));
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class TrackedChannel implements RpcChannel {
    private final Address address;
    private final RpcChannel channel;
    private final AtomicLong lastCallNumber = new AtomicLong();
    private final AtomicLong answeredCallNumber = new AtomicLong();
    private volatile boolean used;

    TrackedChannel(Address address, RpcChannel channel) {
      this.address = address;
      this.channel = channel;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      long callNumber = recordUse();
      CompletableFuture<R> response = channel.call(method, request, timeout);
      if (tracksCalls) {
        response.thenRun(() -> answeredCallNumber.accumulateAndGet(callNumber, Math::max));
      }
      return response;
    }

    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      recordUse();
      channel.send(method, message);
    }

    private long recordUse() {
      if (!used) {
        usedChannels.put(address, this);
        used = true;
      }
      if (!tracksCalls) {
        return 0;
      }
      long callNumber = callCount.incrementAndGet();
      lastCallNumber.accumulateAndGet(callNumber, Math::max);
      return callNumber;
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
