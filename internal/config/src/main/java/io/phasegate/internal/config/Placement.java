package io.phasegate.internal.config;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes and replicas of a cluster: those of its cluster file, overridden by a map. Immutable.
 */
public final class Placement {
  private final ClusterConfig cluster;
  private final PlacementEntries entries;

  private Placement(ClusterConfig cluster, PlacementEntries entries) {
    this.cluster = cluster;
    this.entries = entries;
  }

  /** Returns the first placement of {@code cluster}. */
  public static Placement of(ClusterConfig cluster) {
    return of(cluster, PlacementEntries.EMPTY);
  }

  public static Placement of(ClusterConfig cluster, PlacementEntries entries) {
    return new Placement(cluster, entries);
  }

  /** Returns this object if {@code map} has no newer entry. */
  public Placement merge(PlacementMap map) {
    PlacementEntries merged = entries.merge(map);
    return merged.equals(entries) ? this : new Placement(cluster, merged);
  }

  public PlacementMap toMap() {
    return entries.toMap();
  }

  public long getRevision() {
    return entries.getRevision();
  }

  public ShardPlacement getShard(StoreKind kind, int shard) {
    return entries.getShard(kind, cluster.getStore(kind), shard);
  }

  /** Returns the holders of the slots of {@code shard}, with its preferred leader first. */
  public List<NodeConfig> getReplicas(StoreKind kind, int shard) {
    return entries.getReplicas(kind, cluster.getStore(kind), shard);
  }

  /** Returns a store node with its current address and zone, also one that was removed. */
  public Optional<NodeConfig> findNode(String nodeId) {
    return cluster.stores().values().stream()
        .flatMap(store -> store.findNode(nodeId).stream())
        .findFirst()
        .map(entries::overrideNode)
        .or(() -> entries.findNode(nodeId).flatMap(PlacementEntries::parseNode));
  }

  /** Returns the members of a store, with the initial nodes first. */
  public List<NodeConfig> listNodes(StoreKind kind) {
    return entries.listNodes(kind, cluster.getStore(kind));
  }

  /** Returns the members of all stores. */
  public List<NodeConfig> listNodes() {
    return cluster.stores().keySet().stream().flatMap(kind -> listNodes(kind).stream()).toList();
  }

  /** Returns the members of all stores that the relays of {@code group} call. */
  public List<NodeConfig> listRelayedNodes(int group) {
    Map<String, Integer> relayIndexes = new HashMap<>();
    entries.getNodes().forEach(node -> relayIndexes.put(node.getId(), node.getRelayIndex()));
    for (StoreConfig store : cluster.stores().values()) {
      for (int index = 0; index < store.nodes().size(); index++) {
        relayIndexes.put(store.nodes().get(index).id(), index);
      }
    }
    return listNodes().stream()
        .filter(
            node -> relayIndexes.getOrDefault(node.id(), 0) % cluster.relay().groupCount() == group)
        .toList();
  }

  /**
   * Returns the part of {@code map} that a node of store {@code kind} may report. Its certificate
   * gives it no power over the replicas and nodes of another service.
   */
  public PlacementMap selectPermittedEntries(StoreKind kind, PlacementMap map) {
    if (map.getNodesCount() + map.getShardsCount() == 0) {
      return map;
    }
    Set<String> foreignIds = new HashSet<>();
    Stream.concat(cluster.coordinator().nodes().stream(), cluster.relay().nodes().stream())
        .forEach(node -> foreignIds.add(node.id()));
    cluster.stores().keySet().stream()
        .filter(other -> other != kind)
        .forEach(
            other -> cluster.getStore(other).nodes().forEach(node -> foreignIds.add(node.id())));
    entries.getNodes().stream()
        .filter(node -> node.getStore() != kind)
        .forEach(node -> foreignIds.add(node.getId()));
    PlacementMap.Builder permitted = PlacementMap.newBuilder();
    map.getNodesList().stream()
        .filter(node -> node.getStore() == kind && !foreignIds.contains(node.getId()))
        .forEach(permitted::addNodes);
    map.getShardsList().stream()
        .filter(shard -> shard.getStore() == kind)
        .forEach(permitted::addShards);
    return permitted.build();
  }

  /**
   * Returns {@code entry} with this process's address for the node. After a restore to other
   * machines, the entry's own address leads to the original cluster.
   */
  public NodePlacement applyFileAddress(NodePlacement entry) {
    if (entry.getAddress().isEmpty() || !cluster.stores().containsKey(entry.getStore())) {
      return entry;
    }
    String address =
        entries.getNode(cluster.getStore(entry.getStore()), entry.getId()).address().toString();
    return address.equals(entry.getAddress())
        ? entry
        : entry.toBuilder().setAddress(address).addFormerAddresses(entry.getAddress()).build();
  }

  /** Returns the entries of the nodes for a process whose cluster file may not list them. */
  public List<NodePlacement> listPublishedNodes() {
    return entries.getNodes().stream().map(this::applyFileAddress).toList();
  }

  /** Returns the entries of {@code shard} and of the nodes that it names. */
  public PlacementMap extractShard(StoreKind kind, int shard) {
    ShardPlacement placement = getShard(kind, shard);
    PlacementMap.Builder map = PlacementMap.newBuilder().addShards(placement);
    listNodeIds(placement).forEach(id -> entries.findNode(id).ifPresent(map::addNodes));
    return map.build();
  }

  /** Returns the holders of the slots of {@code shard}, and the source and target of its move. */
  public static List<String> listNodeIds(ShardPlacement shard) {
    return Stream.concat(
            shard.getSlotsList().stream().map(ShardPlacement.Slot::getNodeId),
            shard.hasMove()
                ? Stream.of(shard.getMove().getSourceNodeId(), shard.getMove().getTargetNodeId())
                : Stream.empty())
        .distinct()
        .toList();
  }
}
