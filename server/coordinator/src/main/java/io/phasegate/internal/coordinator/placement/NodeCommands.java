package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.PlacedNodes;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks {@code node add} and {@code node drain}, and computes their entries. */
public final class NodeCommands {
  private final LeaderTerm term;
  private final ChannelPool channels;
  private final ClusterConfig cluster;

  NodeCommands(LeaderTerm term, ChannelPool channels, ClusterConfig cluster) {
    this.term = term;
    this.channels = channels;
    this.cluster = cluster;
  }

  /** Completes with the entries for the log, which omit the nodes that already have their state. */
  public CompletableFuture<PlacedNodes> resolveCommand(AdminCommand command) {
    PlacedNodes.Builder result =
        PlacedNodes.newBuilder().setNodeRevision(getEntries().getNodeRevision());
    if (command.hasDrainNodes()) {
      return CompletableFuture.completedFuture(
          result.addAllNodes(drainNodes(command.getDrainNodes().getNodeIdsList())).build());
    }
    List<NodePlacement> nodes = new ArrayList<>();
    Placement placement = getPlacement();
    for (NodePlacement request : command.getAddNodes().getNodesList()) {
      NodePlacement node = createEntry(placement, request);
      // The later nodes of the command must not have this one's address or relay index.
      placement =
          placement.merge(
              PlacementMap.newBuilder()
                  .addNodes(node.toBuilder().setVersion(Long.MAX_VALUE))
                  .build());
      if (!isCurrent(node)) {
        nodes.add(node);
      }
    }
    return CompletableFuture.allOf(
            nodes.stream().map(this::checkRunning).toArray(CompletableFuture[]::new))
        .thenApply(unused -> result.addAllNodes(nodes).build());
  }

  private List<NodePlacement> drainNodes(List<String> nodeIds) {
    List<NodePlacement> nodes = new ArrayList<>();
    for (String nodeId : nodeIds) {
      StoreKind kind =
          findStore(nodeId)
              .orElseThrow(
                  () ->
                      new PhasegateException(
                          ErrorCode.NOT_FOUND, "nodeId=" + nodeId + " is not a member of a store"));
      int replicaCount = getMovableStore(kind).replicaCount();
      if (getEntries().getNodeState(nodeId) != NodePlacement.State.ACTIVE) {
        continue;
      }
      long remainingCount =
          getPlacement().listNodes(kind).stream()
              .filter(node -> !nodeIds.contains(node.id()))
              .filter(node -> getEntries().getNodeState(node.id()) == NodePlacement.State.ACTIVE)
              .count();
      checkCondition(
          remainingCount >= replicaCount,
          "store=%s would keep nodeCount=%d, fewer than replicas=%d; run `phasegate node add` first"
              .formatted(kind, remainingCount, replicaCount));
      nodes.add(
          getEntries()
              .findNode(nodeId)
              .map(NodePlacement::toBuilder)
              .orElseGet(() -> NodePlacement.newBuilder().setId(nodeId).setStore(kind))
              .clearVersion()
              .setState(NodePlacement.State.DRAINING)
              .build());
    }
    return nodes;
  }

  private NodePlacement createEntry(Placement placement, NodePlacement request) {
    String nodeId = request.getId();
    StoreKind kind = request.getStore();
    getMovableStore(kind);
    checkCondition(
        findStore(nodeId).orElse(kind) == kind
            && streamOtherServices().noneMatch(node -> node.id().equals(nodeId)),
        "nodeId=%s is already the ID of a node outside store=%s".formatted(nodeId, kind));
    checkAddressUnused(placement, request);
    NodePlacement current =
        getEntries().findNode(nodeId).orElse(NodePlacement.getDefaultInstance());
    Set<String> formerAddresses = new TreeSet<>(current.getFormerAddressesList());
    formerAddresses.add(current.getAddress());
    placement.findNode(nodeId).ifPresent(node -> formerAddresses.add(node.address().toString()));
    formerAddresses.removeAll(List.of("", request.getAddress()));
    return request.toBuilder()
        .clearVersion()
        .clearState()
        .clearFormerAddresses()
        .addAllFormerAddresses(formerAddresses)
        .setRelayIndex(
            getEntries()
                .findNode(nodeId)
                .map(NodePlacement::getRelayIndex)
                .orElse(placement.listNodes(kind).size()))
        .build();
  }

  /** A process with an old map still calls the address of a removed node, for that node's store. */
  private void checkAddressUnused(Placement placement, NodePlacement request) {
    Stream<NodeConfig> removedNodes =
        getEntries().getNodes().stream()
            .filter(node -> node.getStore() != request.getStore())
            .flatMap(node -> placement.findNode(node.getId()).stream());
    String address = Address.parse(request.getAddress()).toString();
    Stream.of(streamOtherServices(), placement.listNodes().stream(), removedNodes)
        .flatMap(Function.identity())
        .forEach(
            node ->
                checkCondition(
                    node.id().equals(request.getId())
                        || !node.address().toString().equalsIgnoreCase(address),
                    "address=" + address + " belongs to nodeId=" + node.id()));
  }

  private boolean isCurrent(NodePlacement entry) {
    return getEntries()
        .findNode(entry.getId())
        .or(
            () ->
                cluster.getStore(entry.getStore()).nodes().stream()
                    .filter(node -> node.id().equals(entry.getId()))
                    .findFirst()
                    .map(node -> PlacementEntries.describeNode(entry.getStore(), node)))
        .filter(current -> current.getState() == NodePlacement.State.ACTIVE)
        .filter(current -> current.getAddress().equals(entry.getAddress()))
        .filter(current -> current.getZone().equals(entry.getZone()))
        .isPresent();
  }

  /** A mistyped node would block every step, and a mistyped address would cut off a running one. */
  private CompletableFuture<?> checkRunning(NodePlacement node) {
    String service = "phasegate-" + ClusterLayouts.getSectionName(node.getStore());
    checkCondition(
        findStore(node.getId()).isPresent()
            || term.getState().getMembers().getMembers().stream()
                .filter(Member::isNode)
                .map(Member::identity)
                .anyMatch(
                    identity ->
                        identity.getInstance().equals(node.getId())
                            && identity.getService().equals(service)),
        "nodeId=%1$s has not registered as service=%2$s; start it with `phasegate node %1$s`"
            .formatted(node.getId(), service));
    return channels
        .getChannel(Address.parse(node.getAddress()))
        .call(
            PlacementMethods.SYNC,
            SyncPlacementRequest.newBuilder()
                .setRevision(getEntries().selectStore(node.getStore()).getRevision())
                .build(),
            NodePoller.CALL_TIMEOUT)
        .handle(
            (report, error) -> {
              checkCondition(
                  error == null && report.getNodeId().equals(node.getId()),
                  "nodeId=%s does not answer at address=%s: %s"
                      .formatted(
                          node.getId(),
                          node.getAddress(),
                          error == null
                              ? "it has nodeId=" + report.getNodeId()
                              : PhasegateException.from(error).getMessage()));
              return report;
            });
  }

  private StoreConfig getMovableStore(StoreKind kind) {
    StoreConfig store = cluster.getStore(kind);
    checkCondition(
        kind != StoreKind.CACHE
            && store.type().equals(StoreConfig.BUILT_IN)
            && store.replicaCount() > 1,
        "store=%s cannot move replicas; only a built-in table or queue with replicas of 3 or 5 can"
            .formatted(kind));
    return store;
  }

  /** Returns the store of a present or former member. */
  private Optional<StoreKind> findStore(String nodeId) {
    return cluster.stores().keySet().stream()
        .filter(
            kind ->
                cluster.getStore(kind).nodes().stream().anyMatch(node -> node.id().equals(nodeId)))
        .findFirst()
        .or(() -> getEntries().findNode(nodeId).map(NodePlacement::getStore));
  }

  private Stream<NodeConfig> streamOtherServices() {
    return Stream.concat(cluster.coordinator().nodes().stream(), cluster.relay().nodes().stream());
  }

  private PlacementEntries getEntries() {
    return term.getState().getPlacement().getEntries();
  }

  private Placement getPlacement() {
    return Placement.of(cluster, getEntries());
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
    }
  }
}
