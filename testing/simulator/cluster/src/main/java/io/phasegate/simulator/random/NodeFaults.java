package io.phasegate.simulator.random;

import io.phasegate.core.PhasegateException;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Crashes and disk faults. At most a minority of a group has lost data and not yet caught up. */
final class NodeFaults {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final ActiveFaults active;
  private final NetworkFaults network;
  private final Map<SimulatedNode, List<SimulatedDisk>> images = new HashMap<>();
  private final Set<SimulatedNode> damagedNodes = new LinkedHashSet<>();

  NodeFaults(RunContext run, SimulatedCluster cluster, ActiveFaults active, NetworkFaults network) {
    this.run = run;
    this.cluster = cluster;
    this.active = active;
    this.network = network;
    cluster.getNodes().forEach(this::saveImage);
  }

  void saveImage(SimulatedNode node) {
    getImages(node).add(node.getDisk().createImage());
  }

  void crashNode(SimulatedNode node) {
    node.getProcess().kill();
    active.addFault(() -> startIfKilled(node));
  }

  /** Loses unsynced writes, and closes no connection. */
  void cutPower(SimulatedNode node) {
    Runnable reconnection = network.isolateHosts(List.of(node.getId()));
    node.getProcess().kill();
    reconnection.run();
    node.getDisk().losePower(run.random);
    active.addFault(() -> startIfKilled(node));
  }

  /** Makes every sync fail, and sometimes ends with a power loss that tears the unsynced writes. */
  void failSyncs(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    disk.setSyncFailing(true);
    active.addHostFault(
        node.getId(),
        () -> {
          disk.setSyncFailing(false);
          if (run.drawBoolean(0.5)) {
            cutPower(node);
          }
        });
  }

  /**
   * Makes every write fail. Sometimes the disk reports that, and has too little space for a staged
   * copy afterwards.
   */
  void fillDisk(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    long laterUsableBytes = run.drawBoolean(0.5) ? 2L << 30 : Long.MAX_VALUE;
    disk.setUsableBytes(laterUsableBytes == Long.MAX_VALUE ? Long.MAX_VALUE : 0);
    disk.setFull(true);
    active.addHostFault(
        node.getId(),
        () -> {
          disk.setFull(false);
          disk.setUsableBytes(laterUsableBytes);
        });
  }

  void restoreOldDisk(SimulatedNode node) {
    replaceDisk(node, run.drawElement(getImages(node)).createImage());
  }

  void corruptDisk(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk().createImage();
    disk.corruptRandomFile(run.random);
    replaceDisk(node, disk);
  }

  /** Restarts {@code node} on {@code disk}, unless a majority of its group would be damaged. */
  void replaceDisk(SimulatedNode node, SimulatedDisk disk) {
    damagedNodes.removeIf(SimulatedNode::isReady);
    List<SimulatedNode> peers = listPeers(node);
    if (peers.stream().filter(damagedNodes::contains).count()
        < NodeGroups.getReplicaCount(cluster, node) / 2) {
      run.recordEvent("raft.disksDamaged", node.getId());
      damagedNodes.add(node);
      restartNode(node, disk);
    }
  }

  /** Forces an election, during which a follower returns to the disk that it had before it. */
  void forgetVote(SimulatedNode leader) {
    SimulatedNode voter = run.drawElement(listPeers(leader));
    SimulatedDisk image = voter.getDisk().createImage();
    restartNode(leader, leader.getDisk());
    active.addFault(run.drawDuration(0.5, 300), () -> replaceDisk(voter, image));
  }

  /**
   * Lets a bare majority commit entries, then has one follower forget them while their other
   * holders are isolated. Only the restart rule stops the remaining majority from electing a
   * leader.
   */
  void forgetAcknowledgements(SimulatedNode leader) {
    List<SimulatedNode> followers = new ArrayList<>(listPeers(leader));
    Collections.rotate(followers, run.random.nextInt(followers.size()));
    int laggingCount = followers.size() / 2;
    List<String> hosts =
        Stream.concat(followers.stream(), Stream.of(leader)).map(SimulatedNode::getId).toList();
    Runnable reconnection = network.isolateHosts(hosts.subList(0, laggingCount));
    active.addFault(
        run.drawDuration(100, 2000),
        () -> {
          restoreOldDisk(followers.get(laggingCount));
          reconnection.run();
          // The delay varies how much the restarted follower learns from the holders.
          active.addFault(
              run.drawDuration(0.05, 5),
              () ->
                  active.addFault(
                      network.isolateHosts(hosts.subList(laggingCount + 1, hosts.size()))));
        });
  }

  private List<SimulatedDisk> getImages(SimulatedNode node) {
    return images.computeIfAbsent(node, key -> new ArrayList<>());
  }

  private List<SimulatedNode> listPeers(SimulatedNode node) {
    return NodeGroups.listGroup(cluster, node).stream().filter(peer -> !peer.equals(node)).toList();
  }

  private void startIfKilled(SimulatedNode node) {
    if (node.getProcess().isKilled()) {
      restartNode(node, node.getDisk());
    }
  }

  private void restartNode(SimulatedNode node, SimulatedDisk disk) {
    try {
      node.restart(disk);
    } catch (UncheckedIOException e) {
      // A node exits if it cannot write its disk at start-up, and its supervisor tries again.
      run.recordEvent("processes.failedStarts", e);
      crashNode(node);
    } catch (PhasegateException e) {
      if (node.findTerminationReason().isEmpty()) {
        throw e;
      }
      run.recordEvent("upgrade.refusedStarts", e);
      crashNode(node);
    }
  }
}
