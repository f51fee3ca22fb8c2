package io.phasegate.internal.config;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** An indexed {@link PlacementMap}. Immutable; equal only to itself. */
public final class PlacementEntries {
  public static final PlacementEntries EMPTY = new PlacementEntries(Map.of(), Map.of());

  private record ShardKey(StoreKind store, int shard) {}

  private final Map<String, NodePlacement> nodes;
  private final Map<ShardKey, ShardPlacement> shards;
  private final long nodeRevision;
  private final long revision;

  private PlacementEntries(Map<String, NodePlacement> nodes, Map<ShardKey, ShardPlacement> shards) {
    this.nodes = nodes;
    this.shards = shards;
    nodeRevision = nodes.values().stream().mapToLong(NodePlacement::getVersion).sum();
    revision = nodeRevision + shards.values().stream().mapToLong(ShardPlacement::getVersion).sum();
  }

  /** Returns the entries of {@code map} that are newer than this object's. */
  public PlacementMap selectNewer(PlacementMap map) {
    PlacementMap.Builder newer = PlacementMap.newBuilder();
    for (NodePlacement node : map.getNodesList()) {
      if (node.getVersion()
          > nodes.getOrDefault(node.getId(), NodePlacement.getDefaultInstance()).getVersion()) {
        newer.addNodes(node);
      }
    }
    for (ShardPlacement shard : map.getShardsList()) {
      if (shard.getVersion() > getShardVersion(shard.getStore(), shard.getShard())) {
        newer.addShards(shard);
      }
    }
    return newer.build();
  }

  /** Returns this object if {@code map} has no newer entry. */
  public PlacementEntries merge(PlacementMap map) {
    PlacementMap newer = selectNewer(map);
    if (newer.getNodesCount() + newer.getShardsCount() == 0) {
      return this;
    }
    Map<String, NodePlacement> mergedNodes = new TreeMap<>(nodes);
    newer.getNodesList().forEach(node -> mergedNodes.put(node.getId(), node));
    Map<ShardKey, ShardPlacement> mergedShards =
        new TreeMap<>(Comparator.comparing(ShardKey::store).thenComparingInt(ShardKey::shard));
    mergedShards.putAll(shards);
    newer.getShardsList().forEach(shard -> mergedShards.put(getKey(shard), shard));
    return new PlacementEntries(mergedNodes, mergedShards);
  }

  public PlacementEntries selectStore(StoreKind kind) {
    PlacementMap.Builder map = PlacementMap.newBuilder();
    nodes.values().stream().filter(node -> node.getStore() == kind).forEach(map::addNodes);
    shards.values().stream().filter(shard -> shard.getStore() == kind).forEach(map::addShards);
    return EMPTY.merge(map.build());
  }

  public PlacementMap toMap() {
    return PlacementMap.newBuilder()
        .addAllNodes(nodes.values())
        .addAllShards(shards.values())
        .build();
  }

  public Collection<NodePlacement> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Returns the sum of all versions, which rises with every merge of a newer entry. */
  public long getRevision() {
    return revision;
  }

  /** Returns the part of the revision that rises when a node is added, changed or removed. */
  public long getNodeRevision() {
    return nodeRevision;
  }

  public long getHighestVersion() {
    return LongStream.concat(
            nodes.values().stream().mapToLong(NodePlacement::getVersion),
            shards.values().stream().mapToLong(ShardPlacement::getVersion))
        .max()
        .orElse(0);
  }

  public Optional<NodePlacement> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  public NodePlacement.State getNodeState(String nodeId) {
    return nodes.getOrDefault(nodeId, NodePlacement.getDefaultInstance()).getState();
  }

  public long getShardVersion(StoreKind kind, int shard) {
    return shards
        .getOrDefault(new ShardKey(kind, shard), ShardPlacement.getDefaultInstance())
        .getVersion();
  }

  /** Returns the entry of {@code shard}, or version 0 of it from {@code store}'s formula. */
  public ShardPlacement getShard(StoreKind kind, StoreConfig store, int shard) {
    ShardPlacement entry = shards.get(new ShardKey(kind, shard));
    if (entry != null) {
      return entry;
    }
    ShardPlacement.Builder initial = ShardPlacement.newBuilder().setStore(kind).setShard(shard);
    store.getReplicas(shard).forEach(node -> initial.addSlotsBuilder().setNodeId(node.id()));
    return initial.build();
  }

  /** Returns the holders of the slots of {@code shard}, with its preferred leader first. */
  public List<NodeConfig> getReplicas(StoreKind kind, StoreConfig store, int shard) {
    return getShard(kind, store, shard).getSlotsList().stream()
        .map(slot -> getNode(store, slot.getNodeId()))
        .toList();
  }

  /** Returns a node that a shard of {@code store} names, with its current address. */
  public NodeConfig getNode(StoreConfig store, String nodeId) {
    return store
        .findNode(nodeId)
        .map(this::overrideNode)
        .or(() -> findNode(nodeId).flatMap(PlacementEntries::parseNode))
        .orElseThrow();
  }

  /** Returns the members of {@code store}, with the initial nodes first. */
  public List<NodeConfig> listNodes(StoreKind kind, StoreConfig store) {
    Map<String, NodeConfig> members = new LinkedHashMap<>();
    store.nodes().forEach(node -> members.put(node.id(), overrideNode(node)));
    for (NodePlacement node : nodes.values()) {
      if (node.getState() == NodePlacement.State.REMOVED) {
        members.remove(node.getId());
      } else if (node.getStore() == kind && !node.getAddress().isEmpty()) {
        members.computeIfAbsent(node.getId(), nodeId -> getNode(store, nodeId));
      }
    }
    return List.copyOf(members.values());
  }

  NodeConfig overrideNode(NodeConfig node) {
    String address = node.address().toString();
    return findNode(node.id())
        .filter(
            entry ->
                entry.getAddress().equals(address)
                    || entry.getFormerAddressesList().contains(address))
        .flatMap(PlacementEntries::parseNode)
        .orElse(node);
  }

  /** Returns the entry of {@code node}, without a version. */
  public static NodePlacement describeNode(StoreKind kind, NodeConfig node) {
    return NodePlacement.newBuilder()
        .setId(node.id())
        .setStore(kind)
        .setAddress(node.address().toString())
        .setZone(Objects.requireNonNullElse(node.zone(), ""))
        .build();
  }

  /** Returns empty if the entry has no address. */
  public static Optional<NodeConfig> parseNode(NodePlacement node) {
    return node.getAddress().isEmpty()
        ? Optional.empty()
        : Optional.of(
            new NodeConfig(
                node.getId(),
                Address.parse(node.getAddress()),
                0,
                node.getZone().isEmpty() ? null : node.getZone()));
  }

  private static ShardKey getKey(ShardPlacement shard) {
    return new ShardKey(shard.getStore(), shard.getShard());
  }
}
