package io.phasegate.relay;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ForwardRequest;
import io.phasegate.rpc.ForwardingTransport;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.rpc.RpcMethod;
import io.phasegate.rpc.Transport;
import io.phasegate.store.driver.StoreMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An application's transport that reaches the store nodes of the cluster file through relays, if
 * the cluster has any. Every other address, such as a coordinator's, is called directly.
 *
 * <p>The backfill's batches also go directly. A worker uses only as many links as it has leases,
 * and its bytes would saturate the relays (journal/relay-tier.md).
 */
public final class RelayTransport extends ForwardingTransport {
  private static final Duration ONE_WAY_TIMEOUT = Duration.ofSeconds(1);

  /** A failed relay raises the load of each fallback by at most the reciprocal of this. */
  private static final int MIN_FALLBACK_COUNT = 8;

  private final List<RelayGroup> groups = new ArrayList<>();
  private final Map<Address, RelayGroup> groupsByAddress = new HashMap<>();

  /**
   * Decorates {@code delegate}, which the caller closes.
   *
   * @param affinity selects the preferred relay of each group. The index of the process's machine
   *     loads the relays evenly, and gives each machine the fewest peers.
   */
  public RelayTransport(
      ClusterConfig cluster, Environment environment, Transport delegate, long affinity) {
    super(delegate);
    RelayConfig relay = cluster.relay();
    for (int index = 0; index < Math.min(relay.groupCount(), relay.nodes().size()); index++) {
      RelayGroup group =
          new RelayGroup(
              environment,
              delegate,
              selectRelays(relay, index, affinity, new Random(environment.nextRandomLong())));
      groups.add(group);
      cluster.listRelayedAddresses(index).forEach(address -> groupsByAddress.put(address, group));
    }
  }

  /**
   * Returns the preferred relay of {@code group}, then its fallbacks in random order. These are the
   * rest of the group and, if that has too few, the relays that follow in the cluster file.
   */
  private static List<NodeConfig> selectRelays(
      RelayConfig relay, int group, long affinity, Random random) {
    List<NodeConfig> members = relay.selectGroup(relay.nodes(), group);
    NodeConfig preferred = members.get(Math.floorMod(affinity, members.size()));
    List<NodeConfig> following = new ArrayList<>(relay.nodes());
    Collections.rotate(following, -following.indexOf(preferred));
    List<NodeConfig> relays =
        Stream.of(List.of(preferred), members, following)
            .flatMap(List::stream)
            .distinct()
            .limit(Math.max(members.size(), 1 + MIN_FALLBACK_COUNT))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(relays.subList(1, relays.size()), random);
    return relays;
  }

  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    RelayGroup group = groupsByAddress.get(address);
    RpcChannel directChannel = delegate.openChannel(address, pushHandlers);
    return group == null
        ? directChannel
        : new RelayedChannel(group, address.toString(), directChannel);
  }

  /** Closes the connections to the relays. */
  @Override
  public void close() {
    groups.forEach(RelayGroup::close);
  }

  private static final class RelayedChannel implements RpcChannel {
    private final RelayGroup group;
    private final String address;
    private final RpcChannel directChannel;
    private volatile boolean closed;

    RelayedChannel(RelayGroup group, String address, RpcChannel directChannel) {
      this.directChannel = directChannel;
      this.group = group;
      this.address = address;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      // A closed direct channel refuses the call.
      if (closed
          || method.id() == StoreMethods.SCAN_RECORDS.id()
          || method.id() == StoreMethods.CONVERT_RECORDS.id()) {
        return directChannel.call(method, request, timeout);
      }
      return group.call(
          RelayMethods.wrapMethod(method),
          ForwardRequest.newBuilder()
              .setAddress(address)
              .setMethodId(method.id())
              .setTimeoutMillis((int) Math.min(Integer.MAX_VALUE, timeout.toMillis()))
              .setRequest(request.toByteString())
              .build(),
          timeout);
    }

    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      call(method, message, ONE_WAY_TIMEOUT);
    }

    @Override
    public void execute(Runnable task) {
      group.execute(task);
    }

    @Override
    public void addDisconnectListener(Runnable listener) {
      group.addDisconnectListener(listener);
    }

    @Override
    public void close() {
      closed = true;
      directChannel.close();
    }
  }
}
