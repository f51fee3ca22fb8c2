package io.phasegate.simulator.random;

import io.phasegate.internal.config.Placement;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides from the injected faults whether an application is healthy: its host has no fault, no
 * message is being lost, and in every shard it reaches a majority of unimpaired voters that also
 * reach each other. A node is impaired from a fault until it is ready again. With relays, an
 * application reaches a node if some unimpaired relay reaches both.
 */
final class HealthModel {
  private record Group(List<SimulatedNode> holders, List<SimulatedNode> voters) {}

  private final RunContext run;
  private final FleetObserver fleet;
  private final Partitions partitions;
  private final SimulatedCluster cluster;
  private final List<SimulatedNode> relays;
  private final List<String> faultyHosts = new ArrayList<>();
  private final Set<SimulatedProcess> unimpairedNodes = new HashSet<>();
  private final Map<Participant, Long> healthySinceNanos = new HashMap<>();
  private boolean losingMessages;
  private final List<SimulatedNode> cacheNodes;

  /**
   * The cache processes that have been ready while every cache node was, and so have all entries.
   */
  private final Set<SimulatedProcess> completeCacheReplicas = new HashSet<>();

  private boolean cacheMajorityLost;
  private OptionalLong lastCacheLossTime = OptionalLong.empty();

  HealthModel(
      RunContext run, SimulatedCluster cluster, FleetObserver fleet, Partitions partitions) {
    this.run = run;
    this.fleet = fleet;
    this.partitions = partitions;
    this.relays = NodeGroups.listRelays(cluster);
    this.cacheNodes =
        cluster.getNodes().stream().filter(node -> NodeGroups.isCacheHost(node.getId())).toList();
    cacheNodes.forEach(node -> completeCacheReplicas.add(node.getProcess()));
    this.cluster = cluster;
  }

  private List<Group> listGroups() {
    List<Group> groups = new ArrayList<>(List.of(new Group(cacheNodes, cacheNodes)));
    Placement placement =
        Placement.of(cluster.getConfig(), fleet.getState().getPlacement().getEntries());
    for (StoreKind kind : List.of(StoreKind.TABLE, StoreKind.QUEUE)) {
      for (int index = 0; index < cluster.getConfig().getStore(kind).shardCount(); index++) {
        ShardPlacement shard = placement.getShard(kind, index);
        List<SimulatedNode> holders =
            shard.getSlotsList().stream().map(slot -> cluster.getNode(slot.getNodeId())).toList();
        groups.add(
            new Group(holders, holders.stream().filter(node -> isVoter(node, shard)).toList()));
      }
    }
    return groups;
  }

  /** A node that has missed the end of a FENCING stage, or an assignment, counts other voters. */
  private static boolean isVoter(SimulatedNode node, ShardPlacement shard) {
    ShardPlacement own = node.getPlacement().getShard(shard.getStore(), shard.getShard());
    return own.getSlotsList().equals(shard.getSlotsList())
        && getFencedNodeId(own).equals(getFencedNodeId(shard))
        && !node.getId().equals(getFencedNodeId(shard));
  }

  private static String getFencedNodeId(ShardPlacement shard) {
    return shard.getMove().getStage() == ReplicaMove.Stage.FENCING
        ? shard.getMove().getSourceNodeId()
        : "";
  }

  void addFault(String host) {
    faultyHosts.add(host);
  }

  void removeFault(String host) {
    faultyHosts.remove(host);
  }

  void setLosingMessages(boolean losingMessages) {
    this.losingMessages = losingMessages;
  }

  /** Returns the last generated ID at which two cache replicas may have lacked their memory. */
  OptionalLong findLastCacheLossTime() {
    updateCacheReplicas();
    return lastCacheLossTime;
  }

  private void updateCacheReplicas() {
    if (cacheNodes.stream().allMatch(SimulatedNode::isReady)) {
      cacheNodes.forEach(node -> completeCacheReplicas.add(node.getProcess()));
    }
    boolean wasLost = cacheMajorityLost;
    cacheMajorityLost =
        cacheNodes.stream()
                .map(SimulatedNode::getProcess)
                .filter(process -> process.isKilled() || !completeCacheReplicas.contains(process))
                .count()
            > 1;
    if (wasLost || cacheMajorityLost) {
      lastCacheLossTime = OptionalLong.of(run.getLastId());
    }
  }

  boolean isHealthySince(Participant application, long sinceNanos) {
    return healthySinceNanos.getOrDefault(application, Long.MAX_VALUE) <= sinceNanos;
  }

  /** Call this after each fault, and periodically so that recoveries are noticed. */
  void updateHealth() {
    updateCacheReplicas();
    List<Group> groups = listGroups();
    cluster.getNodes().forEach(node -> updateNode(node, groups));
    fleet
        .streamParticipants()
        .filter(participant -> participant.build != null && participant.isRunning())
        .forEach(
            application -> {
              if (isHealthy(application.process, groups)) {
                healthySinceNanos.putIfAbsent(application, run.simulation.getNowNanos());
              } else {
                healthySinceNanos.remove(application);
              }
            });
  }

  private void updateNode(SimulatedNode node, List<Group> groups) {
    SimulatedProcess process = node.getProcess();
    if (process.isKilled()
        || faultyHosts.contains(process.getHost())
        || groups.stream()
            .map(Group::holders)
            .anyMatch(
                holders ->
                    holders.contains(node)
                        && streamReachable(node.getId(), holders).count() <= holders.size() / 2)) {
      unimpairedNodes.remove(process);
    } else if (node.isReady()) {
      unimpairedNodes.add(process);
    }
  }

  private boolean isHealthy(SimulatedProcess application, List<Group> groups) {
    return !losingMessages
        && !faultyHosts.contains(application.getHost())
        && groups.stream()
            .allMatch(
                group ->
                    hasClique(
                        application.getHost(), group.voters(), group.holders().size() / 2 + 1));
  }

  /** Returns whether {@code size} unimpaired candidates reach {@code host} and each other. */
  private boolean hasClique(String host, List<SimulatedNode> candidates, int size) {
    List<SimulatedNode> nodes =
        streamReachable(host, candidates)
            .filter(node -> unimpairedNodes.contains(node.getProcess()))
            .toList();
    return size == 0
        || IntStream.range(0, nodes.size())
            .anyMatch(
                index ->
                    hasClique(
                        nodes.get(index).getId(),
                        nodes.subList(index + 1, nodes.size()),
                        size - 1));
  }

  private Stream<SimulatedNode> streamReachable(String host, List<SimulatedNode> nodes) {
    return nodes.stream().filter(node -> isReachable(host, node.getId()));
  }

  private boolean isReachable(String host, String nodeId) {
    if (relays.isEmpty() || !Deployment.HOSTS.contains(host)) {
      return !partitions.isCut(host, nodeId);
    }
    return relays.stream()
        .anyMatch(
            relay ->
                !relay.getProcess().isKilled()
                    && !faultyHosts.contains(relay.getId())
                    && !partitions.isCut(host, relay.getId())
                    && !partitions.isCut(relay.getId(), nodeId));
  }
}
