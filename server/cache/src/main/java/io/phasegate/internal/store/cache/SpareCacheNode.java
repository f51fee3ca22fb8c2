package io.phasegate.internal.store.cache;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.internal.store.driver.EncodedBatches;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node of {@code cache.addedNodes}. It is no member until the coordinator names a lost replica,
 * and then runs as that replica's replacement, under its ID, until it is itself replaced.
 * Thread-safe.
 */
public final class SpareCacheNode implements NodeService {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpareCacheNode.class);
  private static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final EventLoop loop;
  private final ChannelPool channels;
  private final LeaderClient coordinator;
  private final SpareOffer.Builder offer;
  private volatile @Nullable CacheNode replica;

  /** After a restart the node may be a replica, which the coordinator or a replica can tell it. */
  private volatile @Nullable String unreadyReason = "waiting for the coordinator";

  private boolean closed;
  private boolean wasPublished;
  private boolean isCompletionReported;

  /** Removes the replica's methods and meters. */
  private Runnable registrationCleaner = () -> {};

  private SpareCacheNode(NodeContext context) {
    this.context = context;
    loop = context.environment().createEventLoop("cache-spare");
    channels = new ChannelPool(context.transport());
    coordinator =
        new LeaderClient(context.environment(), channels, context.cluster().coordinator().nodes());
    offer =
        SpareOffer.newBuilder()
            .setSpare(PlacementEntries.describeNode(StoreKind.CACHE, context.node()))
            .setClusterVersions(context.environment().getClusterVersions());
  }

  /** Starts a spare, or a replica if the node is one of the cache's initial nodes. */
  public static NodeService startNode(NodeContext context) {
    if (context.cluster().getStore(StoreKind.CACHE).nodes().contains(context.node())) {
      return CacheNode.start(context);
    }
    // The coordinator gives a replica's place to a spare before that starts the replica.
    CacheNode.createLayout(context.cluster().getStore(StoreKind.CACHE));
    SpareCacheNode spare = new SpareCacheNode(context);
    // The map may already name this address, so a client must retry.
    context
        .handlers()
        .registerFallback(
            EncodedBatches.RUN_BATCH,
            (peer, batch) -> {
              throw new PhasegateException(
                  ErrorCode.UNAVAILABLE,
                  "spare nodeId=" + context.node().id() + " runs no cache replica at present");
            });
    spare.loop.execute(spare::sendOffer);
    return spare;
  }

  private void sendOffer() {
    if (wasPublished && !isPublished()) {
      stopReplica();
    }
    wasPublished = isPublished();
    boolean isComplete = wasPublished && findUnreadyReason().isEmpty();
    if (isComplete && isCompletionReported) {
      loop.schedule(OFFER_INTERVAL, this::sendOffer);
      return;
    }
    coordinator
        .call(
            PlacementMethods.OFFER_SPARE,
            offer.setIsComplete(isComplete).build(),
            OFFER_INTERVAL,
            CALL_TIMEOUT)
        .whenCompleteAsync(
            (assignment, error) -> {
              if (error != null) {
                context.terminateIfOutdated(PhasegateException.from(error).getFailure());
              }
              loop.schedule(OFFER_INTERVAL, this::sendOffer);
              isCompletionReported |= isComplete && error == null;
              if (error == null && !isPublished()) {
                handleAssignment(assignment);
              } else if (replica == null && unreadyReason != null) {
                queryReplicaMaps();
              }
            },
            loop);
  }

  private boolean isPublished() {
    CacheNode node = replica;
    return node != null && node.isPublished();
  }

  /** Finds the ID that this node had before a restart, in a coordinator outage. */
  private void queryReplicaMaps() {
    StoreConfig store = context.cluster().getStore(StoreKind.CACHE);
    Stream.concat(store.nodes().stream(), store.addedNodes().stream())
        .filter(peer -> !peer.equals(context.node()))
        .forEach(
            peer ->
                channels
                    .getChannel(peer.address())
                    .call(CacheMethods.GET_FENCE, Empty.getDefaultInstance(), CALL_TIMEOUT)
                    .thenAcceptAsync(fence -> adoptPublishedId(fence.getCacheReplicaMap()), loop));
  }

  private void adoptPublishedId(CacheReplicaMap replicaMap) {
    replicaMap
        .getReplacedAddressesMap()
        .forEach(
            (nodeId, address) -> {
              if (address.equals(context.node().address().toString())) {
                startReplica(nodeId);
              }
            });
  }

  private void handleAssignment(SpareAssignment assignment) {
    if (!assignment.getNodeId().equals(offer.getAssumedNodeId())) {
      stopReplica();
    }
    if (assignment.getNodeId().isEmpty()) {
      unreadyReason =
          assignment.getUnreadyReason().isEmpty() ? null : assignment.getUnreadyReason();
    } else {
      startReplica(assignment.getNodeId());
    }
  }

  private synchronized void startReplica(String nodeId) {
    if (closed || replica != null) {
      return;
    }
    LOGGER.info("spare nodeId={} runs as nodeId={}", context.node().id(), nodeId);
    unreadyReason = "replacing nodeId=" + nodeId;
    Runnable methodCleaner = context.handlers().createCheckpoint();
    MeterRegistry meters = context.meterRegistry();
    Set<Meter> earlierMeters = Set.copyOf(meters.getMeters());
    try {
      replica = CacheNode.start(createReplicaContext(nodeId));
    } catch (RuntimeException e) {
      // Like a replica that cannot start, the process ends, so that the next spare replaces it.
      context.termination().complete(PhasegateException.from(e));
      return;
    }
    List<Meter> addedMeters =
        meters.getMeters().stream().filter(meter -> !earlierMeters.contains(meter)).toList();
    registrationCleaner =
        () -> {
          methodCleaner.run();
          addedMeters.forEach(meters::remove);
        };
    offer.setAssumedNodeId(nodeId);
  }

  /** Outside the map a replica receives no write, so its entries are of no further use. */
  private synchronized void stopReplica() {
    CacheNode node = replica;
    if (closed || node == null) {
      return;
    }
    unreadyReason = "no longer the replica nodeId=" + offer.getAssumedNodeId();
    LOGGER.info("spare nodeId={} is {}", context.node().id(), unreadyReason);
    replica = null;
    wasPublished = false;
    isCompletionReported = false;
    offer.clearAssumedNodeId();
    registrationCleaner.run();
    node.close();
  }

  /** Returns the context of a replacement whose cluster file has its own address. */
  private NodeContext createReplicaContext(String nodeId) {
    NodeConfig own = context.node();
    NodeConfig node = new NodeConfig(nodeId, own.address(), own.httpPort(), own.zone());
    return new NodeContext(
        context.cluster().replaceNode(node),
        node,
        context.environment(),
        context.transport(),
        context.handlers(),
        context.meterRegistry(),
        context.termination());
  }

  @Override
  public Optional<String> findUnreadyReason() {
    CacheNode node = replica;
    return node != null && node.isPublished()
        ? node.findUnreadyReason()
        : Optional.ofNullable(unreadyReason);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    loop.close();
    channels.close();
    CacheNode node = replica;
    if (node != null) {
      node.close();
    }
  }
}
