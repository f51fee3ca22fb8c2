package io.phasegate.internal.store.replicated;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.consensus.LocalReplicas;
import io.phasegate.internal.consensus.RaftGroup;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.ReplicaProgress;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store node's replicas as the coordinator's placement map demands, and reports on them.
 * Its own loop does the blocking work, so opening or deleting a replica delays no request.
 */
final class PlacementService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementService.class);

  /** During a move, reports are too frequent to list every replica's files for each. */
  private static final Duration SIZE_REFRESH_INTERVAL = Duration.ofSeconds(5);

  private static final Duration OPENING_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_OPENING_POLL_COUNT = 100;

  private final NodeContext context;
  private final StoreKind kind;
  private final Disk disk;
  private final StoredPlacement storedPlacement;
  private final EventLoop loop;
  private final PlacementLookup lookup;
  private final LocalReplicas<ShardReplica> replicas;
  private final Map<Integer, Long> sizesByShard = new HashMap<>();
  private long sizeExpiryNanos;
  private boolean writeFailing;
  private volatile boolean hasCoordinatorMap;
  private volatile List<Integer> keptShards = List.of();

  /** The stored placement and the latest map, with the entries that the node has not accepted. */
  private volatile Placement newestPlacement;

  /** The shards of which a present holder had data in the coordinator's latest request. */
  private List<Integer> copiedShards = List.of();

  PlacementService(
      NodeContext context,
      StoreKind kind,
      Disk disk,
      StoredPlacement storedPlacement,
      RaftHost host,
      LocalReplicas.ReplicaOpener<ShardReplica> opener) {
    this.context = context;
    this.kind = kind;
    this.disk = disk;
    this.newestPlacement = storedPlacement.getPlacement();
    this.storedPlacement = storedPlacement;
    this.loop = context.environment().createEventLoop("placement");
    this.lookup =
        new PlacementLookup(
            context, kind, loop, storedPlacement, this::mergeFoundMap, this::needsNewerMap);
    this.replicas =
        new LocalReplicas<>(
            host,
            context.node().id(),
            disk,
            StoredPlacement.getShardsDirectory(context.getDataDirectory()),
            loop,
            opener);
    // A store of one replica has no moves.
    this.hasCoordinatorMap = lookup.isComplete();
    this.sizeExpiryNanos = context.environment().getMonotonicNanos();
    host.setTrustAction(
        () -> CompletableFuture.allOf().thenComposeAsync(unused -> releaseCopiedShards(), loop));
  }

  /** Opens the replicas of the stored map. Call before the host starts. */
  void start() {
    applyPlacements();
    loop.execute(replicas::scheduleDeletion);
    loop.execute(() -> lookup.runRound(0));
    context
        .handlers()
        .register(
            PlacementMethods.SYNC,
            (peer, request) -> CompletableFuture.supplyAsync(() -> synchronizeMap(request), loop));
  }

  LocalReplicas<ShardReplica> getReplicas() {
    return replicas;
  }

  /**
   * Returns whether the node is known to have left its store. It then serves no shard, and gets no
   * release of those that it keeps until it is added again.
   */
  boolean isDrained() {
    return lookup.isComplete()
        && context.transport().getPlacement().getEntries().getNodeState(context.node().id())
            == NodePlacement.State.REMOVED;
  }

  /**
   * Throws UNAVAILABLE unless the coordinator's map has this node's replica of {@code shard}.
   * Restored replicas can form a group under a former placement, whose writes would be lost.
   */
  void checkAssignmentIsCurrent(int shard) {
    if (!hasCoordinatorMap || keptShards.contains(shard)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "node=%s %s"
              .formatted(
                  context.node().id(),
                  findKeptShards().orElse("waits for the coordinator's placement")));
    }
  }

  Optional<String> findKeptShards() {
    List<Integer> kept = keptShards;
    return kept.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "keeps shards=%s, which have moved, until a majority of their new replicas has data; if that majority is lost, run `phasegate replica trust-disk %s`; after a restore from before that move, restore all nodes again together with the coordinator"
                .formatted(kept, context.node().id()));
  }

  /**
   * Returns why the node may lack a replica that the newest map assigns to it. Call it before
   * reading the readiness of the voters, which are all present once the result is empty.
   */
  Optional<String> findUnreadyReason() {
    if (!lookup.isComplete()) {
      return Optional.of(
          "waiting for the placement, from a coordinator or from a majority of each shard's nodes");
    }
    return findMissingShard()
        .map(shard -> "group=" + shard + ": its replica on this node is not open or not caught up");
  }

  private Optional<Integer> findMissingShard() {
    Placement placement = newestPlacement;
    return IntStream.range(0, context.cluster().getStore(kind).shardCount())
        .filter(shard -> !holdsAssignment(placement.getShard(kind, shard)))
        .boxed()
        .findFirst();
  }

  /**
   * A fenced source has no vote, but regains it if the move fails. A target may already have its
   * slot, which only the coordinator or the shard's leader can refute.
   */
  private boolean holdsAssignment(ShardPlacement shard) {
    for (ShardPlacement.Slot slot : shard.getSlotsList()) {
      if (slot.getNodeId().equals(context.node().id())) {
        return findProgress(shard.getShard(), slot.getAssignmentId())
            .filter(progress -> progress.isVoter() || progress.hasRecovered())
            .isPresent();
      }
    }
    return hasCoordinatorMap
        || !shard.getMove().getTargetNodeId().equals(context.node().id())
        || findProgress(shard.getShard(), shard.getMove().getAssignmentId())
            .filter(ReplicaProgress::isReady)
            .isPresent();
  }

  private Optional<ReplicaProgress> findProgress(int shard, long assignmentId) {
    return Optional.ofNullable(replicas.findReplica(shard))
        .map(replica -> replica.group().getProgress())
        .filter(progress -> progress.assignmentId() == assignmentId);
  }

  /** Gives up the kept replicas of {@link #copiedShards}, and waits for their successors. */
  private CompletableFuture<Void> releaseCopiedShards() {
    if (Collections.disjoint(keptShards, copiedShards)) {
      return CompletableFuture.allOf();
    }
    mergeMap(newestPlacement.toMap(), copiedShards);
    CompletableFuture<Void> opening = new CompletableFuture<>();
    pollOpening(opening, MAX_OPENING_POLL_COUNT);
    return opening;
  }

  private void pollOpening(CompletableFuture<Void> opening, int remainingPollCount) {
    if (remainingPollCount == 0 || !replicas.hasClosingReplicas()) {
      opening.complete(null);
    } else {
      loop.schedule(OPENING_POLL_INTERVAL, () -> pollOpening(opening, remainingPollCount - 1));
    }
  }

  /** Stops opening and removing replicas. */
  @Override
  public void close() {
    loop.close();
    lookup.close();
  }

  /** A node that cannot store the map reports its old one, so that it does not count as silent. */
  private NodeReport synchronizeMap(SyncPlacementRequest request) {
    copiedShards = request.getCopiedShardsList();
    // A request without a map says nothing of the entries that this node lacks.
    if ((request.hasMap() || request.getRevision() == storedPlacement.getPlacement().getRevision())
        && mergeMap(request.getMap(), request.getReleasedShardsList())) {
      lookup.markComplete();
      hasCoordinatorMap = true;
    }
    return createReport(request.getRevision());
  }

  /** The coordinator polls no drained node, and a peer's map can precede the drain's end. */
  private boolean needsNewerMap() {
    return !hasCoordinatorMap
        && (!keptShards.isEmpty() || findMissingShard().isPresent())
        && !isDrained();
  }

  /** Merges a map of the lookup. It releases no shard, because it may be a restored peer's. */
  private boolean mergeFoundMap(PlacementMap map) {
    return !hasCoordinatorMap
        && mergeMap(newestPlacement.merge(map).toMap(), /* releasedShards= */ List.of());
  }

  /** Returns false if the map cannot be stored. */
  private boolean mergeMap(PlacementMap map, List<Integer> releasedShards) {
    PlacementMap.Builder accepted = map.toBuilder().clearShards();
    List<Integer> kept = new ArrayList<>();
    for (ShardPlacement shard : map.getShardsList()) {
      if (removesLog(shard) && !releasedShards.contains(shard.getShard())) {
        kept.add(shard.getShard());
      } else {
        accepted.addShards(shard);
      }
    }
    newestPlacement = storedPlacement.getPlacement().merge(map);
    keptShards = kept;
    try {
      if (storedPlacement.mergeMap(accepted.build())) {
        writeFailing = false;
        applyPlacements();
      }
      return true;
    } catch (UncheckedIOException e) {
      if (!writeFailing) {
        LOGGER.warn("Storing the placement map failed and is retried", e);
      }
      writeFailing = true;
      return false;
    }
  }

  /**
   * Returns whether {@code next} ends this node's assignment to a slot of which it has a log, even
   * if the shard has since returned. That log may be the only copy, as after a restore.
   */
  private boolean removesLog(ShardPlacement next) {
    ShardPlacement current =
        storedPlacement.getPlacement().getShard(next.getStore(), next.getShard());
    ShardReplica replica = replicas.findReplica(next.getShard());
    return replica != null
        && replica.group().getProgress().hasLog()
        && next.getVersion() > current.getVersion()
        && current.getSlotsList().stream()
            .anyMatch(
                slot ->
                    slot.getNodeId().equals(context.node().id())
                        && !next.getSlotsList().contains(slot));
  }

  private void applyPlacements() {
    List<GroupPlacement> placements = storedPlacement.getGroupPlacements();
    for (int shard = 0; shard < placements.size(); shard++) {
      replicas.applyPlacement(shard, placements.get(shard));
    }
  }

  private NodeReport createReport(long knownRevision) {
    Placement placement = storedPlacement.getPlacement();
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setNodeId(context.node().id())
            .setRevision(placement.getRevision())
            .setFreeBytes(disk.getUsableBytes(context.getDataDirectory()))
            .setTotalBytes(disk.getTotalBytes(context.getDataDirectory()));
    // A restored coordinator must not undo an entry that only the replicas' logs still have.
    PlacementMap.Builder loggedEntries = PlacementMap.newBuilder();
    new TreeMap<>(replicas.getReplicas())
        .forEach(
            (shard, replica) ->
                storedPlacement
                    .findNewerEntry(shard, replica.group().getPlacement())
                    .ifPresent(loggedEntries::addShards));
    if (placement.getRevision() != knownRevision) {
      report.setMap(placement.merge(loggedEntries.build()).toMap());
    } else if (loggedEntries.getShardsCount() > 0) {
      report.setMap(loggedEntries);
    }
    long nowNanos = context.environment().getMonotonicNanos();
    if (nowNanos - sizeExpiryNanos >= 0) {
      sizeExpiryNanos = nowNanos + SIZE_REFRESH_INTERVAL.toNanos();
      sizesByShard.clear();
      sizesByShard.putAll(replicas.countBytesByGroupId());
    }
    new TreeMap<>(replicas.getReplicas())
        .forEach((shard, replica) -> report.addReplicas(createStatus(shard, replica.group())));
    return report.build();
  }

  private ReplicaStatus createStatus(int shard, RaftGroup<?> group) {
    ReplicaProgress progress = group.getProgress();
    return ReplicaStatus.newBuilder()
        .setShard(shard)
        .setPlacementVersion(progress.placementVersion())
        .setAssignmentId(progress.assignmentId())
        .setState(getState(progress))
        .setHasData(progress.hasData())
        .setIsLeader(group.isLeader())
        .setSizeBytes(sizesByShard.getOrDefault(shard, 0L))
        .setJoinToken(progress.joinToken())
        .build();
  }

  private static ReplicaStatus.State getState(ReplicaProgress progress) {
    if (progress.isVoter()) {
      return progress.isReady() ? ReplicaStatus.State.READY : ReplicaStatus.State.RECOVERING;
    }
    return progress.isReady() ? ReplicaStatus.State.CAUGHT_UP : ReplicaStatus.State.COPYING;
  }
}
