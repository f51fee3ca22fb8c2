package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.state.AuditLog;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces lost cache replicas by spares, one at a time, with the steps of {@code cache replace}. A
 * spare gets its ID only from the logged replacement, so no later offer can start one. Confined to
 * the coordinator's loop.
 */
final class CacheRepair {
  private static final Duration OFFER_EXPIRY = Duration.ofSeconds(5);

  /** {@code assumedNodeId} is the replica that the spare runs, or empty. */
  private record Spare(NodeConfig config, String assumedNodeId, long offerNanos) {}

  private final LeaderTerm term;
  private final CacheStore cache;
  private final StoreConfig config;
  private final Duration repairDelay;
  private final Map<String, Spare> sparesById = new TreeMap<>();

  /** By the replica's ID and address. They start with the first offer. */
  private final Map<NodeConfig, NodePoller> pollers = new HashMap<>();

  private boolean isReplacing;
  private Optional<String> failure = Optional.empty();

  CacheRepair(LeaderTerm term, ClusterConfig cluster, CacheStore cache) {
    this.term = term;
    this.cache = cache;
    config = cluster.getStore(StoreKind.CACHE);
    repairDelay = cluster.coordinator().repairDelay();
  }

  SpareAssignment handleOffer(SpareOffer offer) {
    NodeConfig spare =
        PlacementEntries.parseNode(offer.getSpare())
            .orElseThrow(
                () ->
                    new PhasegateException(ErrorCode.INVALID_ARGUMENT, "the offer has no address"));
    sparesById.remove(spare.id());
    if (offer.getIsComplete()) {
      return SpareAssignment.getDefaultInstance();
    }
    sparesById.put(spare.id(), new Spare(spare, offer.getAssumedNodeId(), term.getNowNanos()));
    Optional<String> nodeId = findAssignedNodeId(spare);
    if (nodeId.isPresent()) {
      return SpareAssignment.newBuilder().setNodeId(nodeId.get()).build();
    }
    if (!isReplacing && offer.getAssumedNodeId().isEmpty()) {
      selectReplica(spare).ifPresent(replica -> replaceReplica(replica.config(), spare));
    }
    return SpareAssignment.newBuilder().setUnreadyReason(findIncompleteRepair().orElse("")).build();
  }

  /** Returns the ID that the map, or the replacement that has sealed it, gives to {@code spare}. */
  private Optional<String> findAssignedNodeId(NodeConfig spare) {
    return term.getState().getSteps().getIncompleteOperations().stream()
        .map(Operation::getReplacement)
        .filter(replacement -> getReplicaMap().getReplacedNodeId().equals(replacement.getNodeId()))
        .filter(replacement -> replacement.getAddress().equals(spare.address().toString()))
        .map(ReplaceCacheReplica::getNodeId)
        .findFirst()
        .or(
            () ->
                listReplicas().stream()
                    .filter(node -> node.address().equals(spare.address()))
                    .map(NodeConfig::id)
                    .findFirst());
  }

  /** A restarted spare may have been a replica, whose successor the next restart would endanger. */
  private Optional<String> findIncompleteRepair() {
    CacheReplicaMap replicaMap = getReplicaMap();
    return observeReplicas().stream()
        .filter(
            replica ->
                replicaMap.getReplacedNodeId().equals(replica.getId())
                    || (replicaMap.containsReplacedAddresses(replica.getId())
                        && !isComplete(replica)))
        .map(
            replica ->
                "the replacement of nodeId=%s is silent or has yet to copy the entries; restart no other replica"
                    .formatted(replica.getId()))
        .findFirst();
  }

  /** Returns the first lost replica that can be replaced, if no other spare suits it better. */
  private Optional<ObservedNode> selectReplica(NodeConfig spare) {
    List<ObservedNode> replicas = observeReplicas();
    if (getReplicaMap().getSealed() || hasProgressingCopy(replicas)) {
      return Optional.empty();
    }
    return replicas.stream()
        .filter(replica -> isLost(replica) && findWaitReason(replica, replicas).isEmpty())
        .findFirst()
        .filter(
            replica -> {
              List<NodeConfig> peers =
                  listGroup(replica.getId(), replicas).stream()
                      .filter(ObservedNode::isResponsive)
                      .map(ObservedNode::config)
                      .toList();
              int cost = PlacementRules.getSharingCost(spare, peers.stream());
              return listSpares().stream()
                  .filter(other -> other.assumedNodeId().isEmpty())
                  .filter(other -> findAssignedNodeId(other.config()).isEmpty())
                  .noneMatch(
                      other ->
                          PlacementRules.getSharingCost(other.config(), peers.stream()) < cost);
            });
  }

  /** A copy needs every peer, so one in a group with a lost replica waits for the next repair. */
  private boolean hasProgressingCopy(List<ObservedNode> replicas) {
    return listSpares().stream()
        .flatMap(spare -> findAssignedNodeId(spare.config()).stream())
        .anyMatch(nodeId -> listGroup(nodeId, replicas).stream().noneMatch(this::isLost));
  }

  /** The eviction of its predecessor marks the ID until the spare has registered. */
  private boolean isLost(ObservedNode replica) {
    return replica.isLost()
        && (replica.silence().compareTo(repairDelay) >= 0
            || listSpares().stream()
                .noneMatch(spare -> spare.config().address().equals(replica.config().address())));
  }

  /** Returns why the lost {@code replica} must not be replaced. */
  private Optional<String> findWaitReason(ObservedNode replica, List<ObservedNode> replicas) {
    Optional<String> pauseReason = PlacementRules.findPauseReason(replicas, listSpares().size());
    if (pauseReason.isPresent()) {
      return pauseReason;
    }
    for (ObservedNode member : replicas) {
      // A seal that one group cannot store would stop every other group.
      List<ObservedNode> group = listGroup(member.getId(), replicas);
      if (!isMajority(group.stream().filter(ObservedNode::isResponsive).count())) {
        return Optional.of(
            "repair needs a majority of nodeIds=%s; start them, or change the cache with `phasegate cluster reconfigure`"
                .formatted(group.stream().map(ObservedNode::getId).toList()));
      }
    }
    return findLossRisk(
        replica,
        listGroup(replica.getId(), replicas).stream().filter(CacheRepair::isComplete).count());
  }

  /** A silent replica may have its memory, from which an incomplete peer has yet to copy. */
  private Optional<String> findLossRisk(ObservedNode replica, long completePeerCount) {
    // A predecessor's registration also clears the mark of a paused replacement.
    boolean hasEnded =
        replica.isTerminated()
            || (!getReplicaMap().containsReplacedAddresses(replica.getId())
                && term.getReplacedMembers().findExcludedNodeIds().contains(replica.getId())
                && !term.getState().getMembers().getPausedNodeIds().contains(replica.getId()));
    return hasEnded || isMajority(completePeerCount)
        ? Optional.empty()
        : Optional.of(
            "silent nodeId=%s is not replaced, because only completePeerCount=%d other replicas have the entries; restore it, or accept their loss: stop it and run `phasegate evict --host %s`"
                .formatted(replica.getId(), completePeerCount, replica.config().address().host()));
  }

  /** Repeats the decision with new answers, because a peer may have restarted since its poll. */
  private void replaceReplica(NodeConfig replica, NodeConfig spare) {
    isReplacing = true;
    AdminCommand.Builder command =
        AdminCommand.newBuilder().setOperator(AuditLog.COORDINATOR_ACTOR);
    command
        .getReplaceCacheReplicaBuilder()
        .setNodeId(replica.id())
        .setAddress(spare.address().toString())
        .setKeepsMembers(true);
    checkSpareAnswers(spare)
        .thenCompose(unused -> checkSilent(replica))
        .thenComposeAsync(unused -> countCompletePeers(replica.id()), term)
        .thenComposeAsync(
            completePeerCount ->
                selectReplica(spare)
                        .filter(selected -> selected.config().equals(replica))
                        .filter(selected -> findLossRisk(selected, completePeerCount).isEmpty())
                        .isPresent()
                    ? term.appendCommand(LogCommand.newBuilder().setAdmin(command))
                    : CompletableFuture.completedFuture(AdminResult.getDefaultInstance()),
            term)
        .whenCompleteAsync(
            (result, error) -> {
              isReplacing = false;
              failure =
                  Optional.ofNullable(error)
                      .map(
                          cause ->
                              "the repair with spare nodeId=%s failed: %s"
                                  .formatted(
                                      spare.id(), PhasegateException.from(cause).getMessage()));
            },
            term);
  }

  /** A spare without an ID does not serve this method, and says so. */
  private CompletableFuture<Boolean> checkSpareAnswers(NodeConfig spare) {
    return cache
        .isCopyComplete(spare.address())
        .exceptionallyCompose(
            error ->
                PhasegateException.from(error).getCode() == ErrorCode.INVALID_ARGUMENT
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(error));
  }

  /** A node that has returned since its poll may be ready, and so permit a peer's restart. */
  private CompletableFuture<Void> checkSilent(NodeConfig replica) {
    return cache
        .isCopyComplete(replica.address())
        .handle((isComplete, error) -> error == null)
        .thenAccept(
            hasAnswered -> {
              if (hasAnswered) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION, "nodeId=" + replica.id() + " has returned");
              }
            });
  }

  private CompletableFuture<Integer> countCompletePeers(String nodeId) {
    return Futures.collectResults(
            listGroup(nodeId, observeReplicas()).stream()
                .filter(CacheRepair::isComplete)
                .map(
                    peer ->
                        cache.isCopyComplete(peer.config().address()).exceptionally(error -> false))
                .toList())
        .thenApply(answers -> Collections.frequency(answers, true));
  }

  private List<ObservedNode> listGroup(String nodeId, List<ObservedNode> replicas) {
    int firstIndex = getGroup(nodeId) * config.replicaCount();
    return replicas.subList(firstIndex, firstIndex + config.replicaCount());
  }

  private int getGroup(String nodeId) {
    return config.nodes().stream().map(NodeConfig::id).toList().indexOf(nodeId)
        / config.replicaCount();
  }

  private boolean isMajority(long replicaCount) {
    return replicaCount > config.replicaCount() / 2;
  }

  private static boolean isComplete(ObservedNode replica) {
    return replica.isResponsive()
        && replica.report().getReplicasList().stream().anyMatch(ReplicaStatus::getHasData);
  }

  /** Returns empty while no spare is known. */
  Optional<PlacementStatus> getStatus(boolean includesNodes) {
    List<Spare> spares = listSpares();
    if (spares.isEmpty()) {
      return Optional.empty();
    }
    PlacementStatus.Builder status = PlacementStatus.newBuilder().setStore(StoreKind.CACHE);
    for (Spare spare : spares) {
      Optional<String> nodeId = findAssignedNodeId(spare.config());
      if (nodeId.isPresent()) {
        status
            .addMovesBuilder()
            .setShard(getGroup(nodeId.get()))
            .getMoveBuilder()
            .setSourceNodeId(nodeId.get())
            .setTargetNodeId(spare.config().id());
      } else if (includesNodes) {
        status
            .addNodesBuilder()
            .setId(spare.config().id())
            .setAddress(spare.config().address().toString())
            .setZone(spare.config().resolveZone());
      }
    }
    List<ObservedNode> replicas = observeReplicas();
    replicas.stream()
        .filter(this::isLost)
        .flatMap(replica -> findWaitReason(replica, replicas).or(() -> failure).stream())
        .distinct()
        .forEach(status::addWaitReasons);
    return Optional.of(status.setRemainingMoveCount(status.getMovesCount()).build());
  }

  private List<Spare> listSpares() {
    sparesById
        .values()
        .removeIf(spare -> term.getNowNanos() - spare.offerNanos() > OFFER_EXPIRY.toNanos());
    return List.copyOf(sparesById.values());
  }

  private List<ObservedNode> observeReplicas() {
    List<NodeConfig> replicas = listReplicas();
    for (NodeConfig node : List.copyOf(pollers.keySet())) {
      if (!replicas.contains(node)) {
        Objects.requireNonNull(pollers.remove(node)).stop();
      }
    }
    return replicas.stream()
        .map(node -> pollers.computeIfAbsent(node, this::startPoller).observeNode(repairDelay))
        .toList();
  }

  private NodePoller startPoller(NodeConfig replica) {
    NodePoller poller =
        new NodePoller(
            term,
            (node, previous) ->
                cache
                    .isCopyComplete(node.address())
                    .thenApply(
                        isComplete ->
                            NodeReport.newBuilder()
                                .setNodeId(node.id())
                                .addReplicas(ReplicaStatus.newBuilder().setHasData(isComplete))
                                .build()),
            replica,
            () -> {});
    poller.pollRepeatedly();
    return poller;
  }

  /** Returns the replicas at their current addresses. A former spare has the zone of its entry. */
  private List<NodeConfig> listReplicas() {
    List<NodeConfig> replicas = new ArrayList<>();
    for (NodeConfig node : config.nodes()) {
      Address address = DirectLinks.resolveAddress(node, getReplicaMap());
      NodeConfig machine =
          config.addedNodes().stream()
              .filter(spare -> spare.address().equals(address))
              .findFirst()
              .orElse(node);
      replicas.add(new NodeConfig(node.id(), address, 0, machine.zone()));
    }
    return replicas;
  }

  private CacheReplicaMap getReplicaMap() {
    return term.getState().getSteps().getCommittedState().getCacheReplicaMap();
  }
}
