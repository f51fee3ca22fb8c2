package io.phasegate.relay;

import com.google.protobuf.MessageLite;
import io.phasegate.core.Internal;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.membership.RoutedLinks;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An application's transport that reaches the store nodes through relays, if the cluster has any.
 * Every other address, such as a coordinator's, is called directly.
 *
 * <p>The backfill's batches also go directly. A worker uses only as many links as it has leases,
 * and its bytes would saturate the relays.
 */
public final class RelayTransport extends ForwardingTransport implements RoutedLinks {
  private static final Duration ONE_WAY_TIMEOUT = Duration.ofSeconds(1);

  /** A failed relay raises the load of each fallback by at most the reciprocal of this. */
  private static final int MIN_FALLBACK_COUNT = 8;

  /** Bounds the peers that a machine gains while a node is down. */
  private static final int ALTERNATE_COUNT = 3;

  private record Routes(Map<Address, NodeRoute> byAddress, List<GroupLinks> groupLinks) {}

  private final List<RelayGroup> groups = new ArrayList<>();
  private final List<Function<Address, NodeRoute>> routeFactories = new ArrayList<>();

  /** Keeps the routes of former nodes, whose channels may still be open. */
  private final Map<Address, NodeRoute> allRoutes = new ConcurrentHashMap<>();

  private final Supplier<Routes> routes;
  private final ChannelPool alternateChannels;
  private final AtomicInteger announcementCount = new AtomicInteger();

  /**
   * Decorates {@code delegate}, which the caller closes.
   *
   * @param affinity selects the preferred relay of each group. The index of the process's machine
   *     loads the relays evenly, and gives each machine the fewest peers.
   */
  public RelayTransport(
      ClusterConfig cluster, Environment environment, Transport delegate, long affinity) {
    super(delegate);
    alternateChannels = new ChannelPool(delegate);
    RelayConfig relay = cluster.relay();
    FurtherRelayPacer pacer = new FurtherRelayPacer(environment);
    for (int index = 0; index < Math.min(relay.groupCount(), relay.nodes().size()); index++) {
      List<Supplier<RpcChannel>> alternates = new ArrayList<>();
      for (NodeConfig alternate : selectAlternates(relay, index, affinity)) {
        alternates.add(() -> alternateChannels.getChannel(alternate.address()));
      }
      RelayGroup group =
          new RelayGroup(
              environment,
              delegate,
              selectRelays(relay, index, affinity, new Random(environment.nextRandomLong())),
              alternates);
      groups.add(group);
      List<Supplier<RpcChannel>> furtherRelays = new ArrayList<>();
      for (NodeConfig further : selectFurtherRelays(relay, index, affinity)) {
        furtherRelays.add(() -> delegate.openChannel(further.address()));
      }
      routeFactories.add(
          address -> new NodeRoute(environment, group, address, furtherRelays, pacer));
    }
    routes = delegate.getPlacement().deriveFromNodes(entries -> createRoutes(cluster, entries));
  }

  private Routes createRoutes(ClusterConfig cluster, PlacementEntries entries) {
    Map<Address, NodeRoute> routesByAddress = new LinkedHashMap<>();
    List<GroupLinks> groupLinks = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      List<NodeConfig> nodes = Placement.of(cluster, entries).listRelayedNodes(index);
      for (NodeConfig node : nodes) {
        routesByAddress.put(
            node.address(), allRoutes.computeIfAbsent(node.address(), routeFactories.get(index)));
      }
      groupLinks.add(
          new GroupLinks(
              index,
              nodes,
              groups.get(index).getRoutes(),
              nodes.stream().map(NodeConfig::address).map(routesByAddress::get).toList()));
    }
    return new Routes(routesByAddress, groupLinks);
  }

  /**
   * Returns the preferred relay of the next group, which adds no peer to this machine and is in
   * another zone if relays are listed zone by zone in turn, and the next two relays of {@code
   * group}.
   */
  private static List<NodeConfig> selectAlternates(RelayConfig relay, int group, long affinity) {
    int groupCount = Math.min(relay.groupCount(), relay.nodes().size());
    return Stream.of(
            selectRelay(relay, group, affinity),
            selectRelay(relay, group, affinity + 1),
            selectRelay(relay, (group + 1) % groupCount, affinity),
            selectRelay(relay, group, affinity + 2),
            selectRelay(relay, (group + 2) % groupCount, affinity))
        .distinct()
        .skip(1)
        .limit(ALTERNATE_COUNT)
        .toList();
  }

  /** Returns the relays that are neither preferred nor alternates, from the preferred one on. */
  private static List<NodeConfig> selectFurtherRelays(RelayConfig relay, int group, long affinity) {
    List<NodeConfig> relays = listRelaysFrom(relay, selectRelay(relay, group, affinity));
    relays.remove(0);
    relays.removeAll(selectAlternates(relay, group, affinity));
    return relays;
  }

  private static List<NodeConfig> listRelaysFrom(RelayConfig relay, NodeConfig first) {
    List<NodeConfig> relays = new ArrayList<>(relay.nodes());
    Collections.rotate(relays, -relays.indexOf(first));
    return relays;
  }

  private static NodeConfig selectRelay(RelayConfig relay, int group, long affinity) {
    List<NodeConfig> members = relay.selectGroup(relay.nodes(), group);
    return members.get(Math.floorMod(affinity, members.size()));
  }

  /**
   * Returns the preferred relay of {@code group}, then its fallbacks in random order. These are the
   * rest of the group and, if that has too few, the relays that follow in the cluster file.
   */
  private static List<NodeConfig> selectRelays(
      RelayConfig relay, int group, long affinity, Random random) {
    List<NodeConfig> members = relay.selectGroup(relay.nodes(), group);
    NodeConfig preferred = selectRelay(relay, group, affinity);
    List<NodeConfig> relays =
        Stream.of(List.of(preferred), members, listRelaysFrom(relay, preferred))
            .flatMap(List::stream)
            .distinct()
            .limit(Math.max(members.size(), 1 + MIN_FALLBACK_COUNT))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(relays.subList(1, relays.size()), random);
    return relays;
  }

  @Internal
  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    NodeRoute route = routes.get().byAddress().get(address);
    RpcChannel directChannel = delegate.openChannel(address, pushHandlers);
    return route == null ? directChannel : new RelayedChannel(route, directChannel);
  }

  @Override
  public boolean isRouted(Address address) {
    return routes.get().byAddress().containsKey(address);
  }

  @Internal
  @Override
  public List<String> checkLinks(
      Environment environment,
      LinkCheck check,
      CacheReplicaMap replicaMap,
      ObjLongConsumer<String> passListener) {
    List<String> nodeIds = new ArrayList<>();
    routes
        .get()
        .groupLinks()
        .forEach(
            links ->
                nodeIds.addAll(links.checkLinks(environment, check, replicaMap, passListener)));
    return nodeIds;
  }

  @Override
  public void announceProcess(MemberIdentity identity) {
    List<NodeRoute> nodeRoutes = List.copyOf(routes.get().byAddress().values());
    if (!nodeRoutes.isEmpty()) {
      nodeRoutes
          .get(
              Math.floorMod(
                  identity.getSessionId() + announcementCount.getAndIncrement(), nodeRoutes.size()))
          .call(SessionMethods.ANNOUNCE, identity, ONE_WAY_TIMEOUT);
    }
  }

  /** Closes the connections to the relays. */
  @Override
  public void close() {
    groups.forEach(RelayGroup::close);
    allRoutes.values().forEach(NodeRoute::closeFurtherChannel);
    alternateChannels.close();
  }

  private static final class RelayedChannel implements RpcChannel {
    private final NodeRoute route;
    private final RpcChannel directChannel;
    private volatile boolean closed;

    RelayedChannel(NodeRoute route, RpcChannel directChannel) {
      this.directChannel = directChannel;
      this.route = route;
    }

    @Internal
    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      // A closed direct channel refuses the call.
      if (closed || method.bypassesRelays()) {
        return directChannel.call(method, request, timeout);
      }
      return route.call(method, request, timeout);
    }

    @Internal
    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      call(method, message, ONE_WAY_TIMEOUT);
    }

    @Override
    public void execute(Runnable task) {
      route.getGroup().execute(task);
    }

    @Override
    public void addDisconnectListener(Runnable listener) {
      route.getGroup().addDisconnectListener(listener);
    }

    @Override
    public void close() {
      closed = true;
      directChannel.close();
    }
  }
}
