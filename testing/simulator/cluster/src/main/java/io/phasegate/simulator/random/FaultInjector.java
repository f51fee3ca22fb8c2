package io.phasegate.simulator.random;

import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Injects random faults. Each run enables a random subset of the kinds, so that rare ones meet. */
final class FaultInjector {
  enum Kind {
    CRASH,
    POWER_LOSS,
    GROUP_POWER_LOSS,
    CLUSTER_POWER_LOSS,
    OLD_DISK,
    EMPTY_DISK,
    CORRUPT_DISK,
    FULL_DISK,
    FAILED_SYNC,
    FORGOTTEN_VOTE,
    FORGOTTEN_ACKNOWLEDGEMENTS,
    NODE_PAUSE,
    APPLICATION_PAUSE,
    OLD_BUILD_PAUSE,
    RESUME_AFTER_EVICTION,
    SLOW_PROCESS,
    CLOCK_JUMP,
    PARTITION,
    ONE_WAY_PARTITION,
    COORDINATOR_PARTITION,
    LEADER_PARTITION_AT_COMMIT,
    NETWORK_SPLIT,
    MESSAGE_LOSS,
    MESSAGE_DELAY,
    DUPLICATION_AND_REORDERING
  }

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Deployment deployment;
  private final ActiveFaults active;
  private final NetworkFaults network;
  private final NodeFaults nodes;
  private final List<Kind> kinds;
  private final List<SimulatedNode> targetNodes;
  private final int maxFaultCount;
  private boolean partitionsAtCommit;

  FaultInjector(
      RunContext run, SimulatedCluster cluster, Checkers checkers, Deployment deployment) {
    this.run = run;
    this.cluster = cluster;
    this.checkers = checkers;
    this.deployment = deployment;
    List<String> hosts =
        Stream.concat(
                cluster.getNodes().stream().map(SimulatedNode::getId), Deployment.HOSTS.stream())
            .toList();
    active = new ActiveFaults(run, checkers.health);
    network = new NetworkFaults(run, active, checkers.health, checkers.partitions, hosts);
    nodes = new NodeFaults(run, cluster, active, network);
    double kindProbability = run.random.nextDouble(0.15, 0.8);
    kinds = Stream.of(Kind.values()).filter(kind -> run.drawBoolean(kindProbability)).toList();
    targetNodes =
        run.drawBoolean(0.5)
            ? cluster.getNodes()
            : NodeGroups.listGroup(cluster, run.drawElement(cluster.getNodes()));
    maxFaultCount = run.random.nextInt(1, 6);
    checkers.fleet.addChecker(
        new Checker() {
          @Override
          public void onCommit(FleetState state, boolean isForward) {
            if (isForward && partitionsAtCommit) {
              partitionsAtCommit = false;
              partitionShardLeader();
            }
          }
        });
  }

  void injectFault() {
    if (kinds.isEmpty() || active.getFaultCount() >= maxFaultCount) {
      return;
    }
    nodes.saveImage(run.drawElement(targetNodes));
    Kind kind = run.drawElement(kinds);
    SimulatedNode leader = drawLeader();
    SimulatedNode node = run.drawBoolean(0.3) ? leader : run.drawElement(targetNodes);
    SimulatedProcess application =
        deployment
            .drawApplication()
            .map(drawn -> drawn.participant.process)
            .orElse(node.getProcess());
    SimulatedProcess process = run.drawBoolean(0.3) ? application : node.getProcess();
    run.recordEvent(
        "faults." + kind,
        "node=%s leader=%s host=%s".formatted(node.getId(), leader.getId(), process.getHost()));
    switch (kind) {
      case CRASH -> nodes.crashNode(node);
      case POWER_LOSS -> nodes.cutPower(node);
      case GROUP_POWER_LOSS -> NodeGroups.listGroup(cluster, node).forEach(nodes::cutPower);
      case CLUSTER_POWER_LOSS -> cluster.getNodes().forEach(nodes::cutPower);
      case OLD_DISK -> nodes.restoreOldDisk(node);
      case EMPTY_DISK -> nodes.replaceDisk(node, new SimulatedDisk());
      case CORRUPT_DISK -> nodes.corruptDisk(node);
      case FULL_DISK -> nodes.fillDisk(node);
      case FAILED_SYNC -> nodes.failSyncs(node);
      case FORGOTTEN_VOTE -> nodes.forgetVote(leader);
      case FORGOTTEN_ACKNOWLEDGEMENTS -> nodes.forgetAcknowledgements(leader);
      case NODE_PAUSE -> pauseProcess(node.getProcess());
      case APPLICATION_PAUSE -> pauseProcess(application);
      case OLD_BUILD_PAUSE -> pauseOldestBuild();
      case RESUME_AFTER_EVICTION -> resumeAfterEviction(process);
      case SLOW_PROCESS -> slowProcess(process);
      case CLOCK_JUMP -> shiftClock(process);
      case PARTITION -> network.partitionHost(process.getHost(), /* isOneWay= */ false);
      case ONE_WAY_PARTITION -> network.partitionHost(process.getHost(), /* isOneWay= */ true);
      case COORDINATOR_PARTITION -> network.cutFromCoordinator(application.getHost());
      case LEADER_PARTITION_AT_COMMIT -> partitionsAtCommit = true;
      case NETWORK_SPLIT -> network.splitNetwork();
      case MESSAGE_LOSS -> network.disturbMessages(run.random.nextDouble(0.01, 0.15), 0.3);
      case MESSAGE_DELAY -> network.delayMessages();
      case DUPLICATION_AND_REORDERING -> network.disturbMessages(0, 0.8);
    }
    checkers.health.updateHealth();
  }

  /** Delays the fence by over 1 s with no verdict, so only a later link check shows the fault. */
  private void partitionShardLeader() {
    List<String> leaderIds =
        checkers.replication.listLeaderIds().stream()
            .filter(nodeId -> !NodeGroups.isCoordinatorHost(nodeId))
            .toList();
    if (!leaderIds.isEmpty()) {
      SimulatedNode leader = cluster.getNode(run.drawElement(leaderIds));
      List<String> followerIds =
          NodeGroups.listGroup(cluster, leader).stream()
              .filter(peer -> !peer.equals(leader))
              .map(SimulatedNode::getId)
              .toList();
      network.cutLinksForSeveralSeconds(leader.getId(), followerIds);
      active.addFault(run.drawDuration(1000, 1500), network.cutBothWays(followerIds, followerIds));
    }
  }

  /** Kills {@code node}, and starts it again after a random time. */
  void crashNode(SimulatedNode node) {
    nodes.crashNode(node);
  }

  void endAllFaults() {
    partitionsAtCommit = false;
    active.endAllFaults();
  }

  private SimulatedNode drawLeader() {
    List<SimulatedNode> leaders =
        checkers.replication.listLeaderIds().stream()
            .map(cluster::getNode)
            .filter(targetNodes::contains)
            .toList();
    return run.drawElement(leaders.isEmpty() ? targetNodes : leaders);
  }

  private void pauseProcess(SimulatedProcess process) {
    active.addFault(startPause(process));
  }

  /** Pauses a process until the faults end, so that it can resume after a contract. */
  private void pauseOldestBuild() {
    deployment.getApplications().stream()
        .min(Comparator.comparingInt(application -> application.build.newestVersion()))
        .map(application -> application.participant.process)
        .filter(process -> !process.isPaused())
        .ifPresent(process -> active.addFault(Duration.ofMinutes(10), startPause(process)));
  }

  /** Pauses a process beyond the session timeout, and resumes it cut off from the coordinator. */
  private void resumeAfterEviction(SimulatedProcess process) {
    Runnable resume = startPause(process);
    active.addFault(
        cluster.getConfig().coordinator().sessionTimeout().plusSeconds(3),
        () -> {
          network.cutLinksForSeveralSeconds(process.getHost(), network.listCoordinatorHosts());
          resume.run();
        });
  }

  /** Returns the action that resumes {@code process}. */
  private Runnable startPause(SimulatedProcess process) {
    Participant participant = checkers.fleet.getParticipant(process);
    run.recordEvent("processes.paused", participant);
    participant.everPaused = true;
    process.pause();
    checkers.health.addFault(process.getHost());
    return () -> {
      checkers.health.removeFault(process.getHost());
      process.resume();
    };
  }

  private void slowProcess(SimulatedProcess process) {
    process.setSlowdownFactor(1 << run.random.nextInt(4, 11));
    active.addHostFault(process.getHost(), () -> process.setSlowdownFactor(1));
  }

  /** A wrong wall clock does not make a process unhealthy. */
  private void shiftClock(SimulatedProcess process) {
    Duration offset = run.drawDuration(100, 1e9).multipliedBy(run.drawBoolean(0.5) ? 1 : -1);
    process.shiftWallClock(offset);
    active.addFault(() -> process.shiftWallClock(offset.negated()));
  }
}
