package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.AuditLog;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Replaces lost cache replicas by spares, one at a time, with the steps of {@code cache replace}.
 * Nothing else is logged: a spare repeats its offer to each leader. Confined to the coordinator's
 * loop.
 */
final class CacheRepair {
  private static final Duration OFFER_EXPIRY = Duration.ofSeconds(5);

  /** {@code nodeId} is the replica that the spare is to become, or empty. */
  private record Spare(NodeConfig config, String nodeId, long offerNanos) {}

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
    Spare previous = sparesById.remove(spare.id());
    if (offer.getIsComplete()) {
      return SpareAssignment.getDefaultInstance();
    }
    Optional<NodeConfig> published =
        listReplicas().stream().filter(node -> node.address().equals(spare.address())).findFirst();
    String nodeId = published.map(NodeConfig::id).orElse(offer.getAssumedNodeId());
    if (nodeId.isEmpty() && previous != null) {
      // The response with that assignment may have been lost.
      nodeId = previous.nodeId();
    }
    sparesById.put(spare.id(), new Spare(spare, nodeId, term.getNowNanos()));
    if (nodeId.isEmpty()) {
      nodeId = selectReplica(spare).orElse("");
      sparesById.put(spare.id(), new Spare(spare, nodeId, term.getNowNanos()));
    } else if (published.isEmpty() && !offer.getAssumedNodeId().isEmpty()) {
      replaceReplica(nodeId, spare.address());
    }
    return SpareAssignment.newBuilder().setNodeId(nodeId).build();
  }

  /** Returns the first lost replica that can be replaced, if no other spare suits it better. */
  private Optional<String> selectReplica(NodeConfig spare) {
    List<ObservedNode> replicas = observeReplicas();
    List<Spare> spares = listSpares();
    if (getReplicaMap().getSealed()
        || spares.stream().anyMatch(other -> !other.nodeId().isEmpty())
        || PlacementRules.findPauseReason(replicas, spares.size()).isPresent()) {
      return Optional.empty();
    }
    for (int index = 0; index < replicas.size(); index++) {
      int firstIndex = index - index % config.replicaCount();
      List<NodeConfig> peers =
          replicas.subList(firstIndex, firstIndex + config.replicaCount()).stream()
              .filter(ObservedNode::isResponsive)
              .map(ObservedNode::config)
              .toList();
      if (replicas.get(index).isLost() && peers.size() > config.replicaCount() / 2) {
        int cost = PlacementRules.getSharingCost(spare, peers.stream());
        return spares.stream()
                .anyMatch(
                    other -> PlacementRules.getSharingCost(other.config(), peers.stream()) < cost)
            ? Optional.empty()
            : Optional.of(replicas.get(index).getId());
      }
    }
    return Optional.empty();
  }

  /** Continues even if the silent node has returned, because the spare cannot undo its start. */
  private void replaceReplica(String nodeId, Address address) {
    if (isReplacing
        || getReplicaMap().getSealed()
        || listReplicas().stream().noneMatch(node -> node.id().equals(nodeId))) {
      return;
    }
    isReplacing = true;
    AdminCommand.Builder command =
        AdminCommand.newBuilder().setOperator(AuditLog.COORDINATOR_ACTOR);
    command
        .getReplaceCacheReplicaBuilder()
        .setNodeId(nodeId)
        .setAddress(address.toString())
        .setKeepsMembers(true);
    cache
        .checkReplacement(nodeId, address)
        .thenComposeAsync(
            unused -> term.appendCommand(LogCommand.newBuilder().setAdmin(command)), term)
        .whenCompleteAsync(
            (result, error) -> {
              isReplacing = false;
              failure =
                  Optional.ofNullable(error)
                      .map(cause -> PhasegateException.from(cause).getMessage());
            },
            term);
  }

  /** Returns empty while no spare is known. */
  Optional<PlacementStatus> getStatus(boolean includesNodes) {
    List<Spare> spares = listSpares();
    if (spares.isEmpty()) {
      return Optional.empty();
    }
    PlacementStatus.Builder status = PlacementStatus.newBuilder().setStore(StoreKind.CACHE);
    List<String> replicaIds = config.nodes().stream().map(NodeConfig::id).toList();
    for (Spare spare : spares) {
      if (!spare.nodeId().isEmpty()) {
        status
            .addMovesBuilder()
            .setShard(Math.max(0, replicaIds.indexOf(spare.nodeId())) / config.replicaCount())
            .getMoveBuilder()
            .setSourceNodeId(spare.nodeId())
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
    if (status.getMovesCount() > 0) {
      failure.ifPresent(status::addWaitReasons);
    } else if (replicas.stream().anyMatch(ObservedNode::isLost)) {
      PlacementRules.findPauseReason(replicas, spares.size()).ifPresent(status::addWaitReasons);
    }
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
                    .probeNode(node.address())
                    .thenApply(state -> NodeReport.newBuilder().setNodeId(node.id()).build()),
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
