package io.phasegate.harness.deployment;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.internal.config.KnownPlacement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records each fault for the checker, with the processes that it makes unhealthy. Thread-safe. */
final class FaultLog {
  private final ClusterConfig cluster;
  private final KnownPlacement placement;
  private final ExternalStores externalStores;
  private final Fleet fleet;
  private final RunLog log;
  private final Map<Integer, String> downNodesByFaultId = new HashMap<>();
  private final Map<Integer, List<PacketFilter>> filtersByFaultId = new LinkedHashMap<>();
  private final Map<Integer, String> killedNodesByFaultId = new HashMap<>();
  private int faultCount;

  FaultLog(
      ClusterConfig cluster,
      KnownPlacement placement,
      ExternalStores externalStores,
      Fleet fleet,
      RunLog log) {
    this.cluster = cluster;
    this.placement = placement;
    this.externalStores = externalStores;
    this.fleet = fleet;
    this.log = log;
  }

  /** Records that a fault of {@code instance} is about to be injected, and returns its ID. */
  synchronized int recordStart(Event.FaultKind kind, Instance instance) {
    int faultId = ++faultCount;
    if (instance.isNode() && (kind == Event.FaultKind.KILL || kind == Event.FaultKind.PAUSE)) {
      downNodesByFaultId.put(faultId, instance.name);
    }
    boolean cacheAffected = false;
    if (instance.isNode() && kind == Event.FaultKind.KILL) {
      // The fault ends when the node is ready again, and so has copied the entries of its peers.
      killedNodesByFaultId.put(faultId, instance.name);
      cacheAffected =
          new Reachability(cluster, Set.copyOf(killedNodesByFaultId.values()), List.of())
              .lacksCacheMajority(instance.name);
    }
    appendStart(faultId, kind, List.of(instance), cacheAffected);
    return faultId;
  }

  /**
   * Records a kill that only this host knows of. The fault's ID is negative, because the other
   * hosts continue to number the faults of the timeline.
   */
  synchronized void recordUnplannedKill(Instance instance, int instanceIndex) {
    appendStart(
        -1 - instanceIndex, Event.FaultKind.KILL, List.of(instance), /* cacheAffected= */ false);
  }

  /** Records that an external server is about to be killed, and returns the fault's ID. */
  synchronized int recordServerKill(String serverName, boolean cacheAffected) {
    int faultId = ++faultCount;
    downNodesByFaultId.put(faultId, serverName);
    appendStart(faultId, Event.FaultKind.KILL, List.of(), cacheAffected);
    return faultId;
  }

  /** Records that {@code filters} are about to be added, and returns the fault's ID. */
  synchronized int recordPartitionStart(List<PacketFilter> filters) {
    int faultId = ++faultCount;
    filtersByFaultId.put(faultId, filters);
    Reachability reachability = getReachability();
    // Each host checks only its own processes, so it need not judge those of the others.
    appendStart(
        faultId,
        Event.FaultKind.PARTITION,
        fleet.findInstances(
            instance ->
                instance.process != null
                    && !instance.isNode()
                    && !reachability.reachesAllQuorums(instance.name)),
        /* cacheAffected= */ false);
    return faultId;
  }

  private void appendStart(
      int faultId, Event.FaultKind kind, List<Instance> targets, boolean cacheAffected) {
    List<String> processNames = targets.stream().map(instance -> instance.processName).toList();
    boolean quorumLost =
        !getReachability().hasAllQuorums()
            || !externalStores.hasAllQuorums(downNodesByFaultId.values());

    log.appendEvent(
        micros ->
            new Event.FaultStarted(micros, faultId, kind, processNames, quorumLost, cacheAffected));
  }

  private Reachability getReachability() {
    return new Reachability(
        cluster,
        placement.getPlacement(cluster),
        Set.copyOf(downNodesByFaultId.values()),
        getFilters());
  }

  /** Returns the filters of all partitions that have not ended. */
  synchronized List<PacketFilter> getFilters() {
    return filtersByFaultId.values().stream().flatMap(List::stream).toList();
  }

  void recordInjection(int faultId) {
    log.appendEvent(micros -> new Event.FaultInjected(micros, faultId));
  }

  synchronized void recordEnd(int faultId) {
    downNodesByFaultId.remove(faultId);
    killedNodesByFaultId.remove(faultId);
    log.appendEvent(micros -> new Event.FaultEnded(micros, faultId));
  }

  /** Records that every partition may end from now on, and returns their fault IDs. */
  synchronized List<Integer> recordHealStart() {
    List<Integer> faultIds = List.copyOf(filtersByFaultId.keySet());
    filtersByFaultId.clear();
    faultIds.forEach(faultId -> log.appendEvent(micros -> new Event.HealStarted(micros, faultId)));
    return faultIds;
  }
}
