package io.phasegate.simulator.random;

import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.consensus.protocol.NodePing;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * P6: no step commits across a partition that began before its proposal, and the leader decides no
 * commit, fence or completion over 1 s into a partition.
 */
final class PartitionChecker implements Checker {
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private record Link(SimulatedProcess caller, SimulatedProcess node) {}

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final FleetObserver fleet;
  private final FleetStepParticipants step;
  private final Partitions partitions;
  private final List<SimulatedNode> relays;
  private final Duration sessionTimeout;
  private final Map<Link, Long> firstUseNanos = new HashMap<>();

  /** The times of the calls that non-members made on each link. */
  private final Map<Link, TreeSet<Long>> callNanos = new HashMap<>();

  /** The leaders since the proposal. Any of them may have made the decision that is applied. */
  private final Set<String> leaderHosts = new TreeSet<>();

  private long proposalNanos;
  private long commitNanos;

  PartitionChecker(
      RunContext run,
      FleetObserver fleet,
      FleetStepParticipants step,
      Partitions partitions,
      SimulatedCluster cluster) {
    this.cluster = cluster;
    this.sessionTimeout = cluster.getConfig().coordinator().sessionTimeout();
    this.run = run;
    this.fleet = fleet;
    this.step = step;
    this.partitions = partitions;
    this.relays = NodeGroups.listRelays(cluster);
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof SyncPlacementRequest sync && sync.hasMap()) {
      call.response().thenRun(() -> firstUseNanos.keySet().removeIf(this::isObsolete));
    } else if ((call.request() instanceof NodePing
            && !isObsolete(new Link(call.sender(), call.receiver())))
        || (fleet.getParticipant(call.sender()).build != null
            && isStoreMember(call.receiver().getHost())
            && !NodeGroups.isCoordinatorHost(call.receiver().getHost()))) {
      Link link = new Link(call.sender(), call.receiver());
      firstUseNanos.putIfAbsent(link, run.simulation.getNowNanos());
      if (!fleet.getParticipant(call.sender()).isMember(fleet.getState())) {
        callNanos.computeIfAbsent(link, key -> new TreeSet<>()).add(run.simulation.getNowNanos());
      }
    } else if (call.request() instanceof RegisterRequest || call.request() instanceof Heartbeat) {
      fleet.getParticipant(call.sender()).lastCoordinatorCallNanos = run.simulation.getNowNanos();
    }
  }

  @Override
  public void onEvent() {
    leaderHosts.add(fleet.getLeaderHost());
  }

  @Override
  public void onProposal() {
    proposalNanos = run.simulation.getNowNanos();
    leaderHosts.retainAll(Set.of(fleet.getLeaderHost()));
  }

  @Override
  public void onCommit(FleetState state, boolean isForward) {
    if (!isForward) {
      return;
    }
    commitNanos = run.simulation.getNowNanos();
    List<Participant> participants = step.listParticipants();
    for (Participant participant : participants) {
      run.checkProperty(
          Property.P6,
          !isCutFromLeaders(participant, proposalNanos),
          () ->
              "epoch=%d committed while %s was cut from leaders=%s"
                  .formatted(state.getEpoch(), participant, leaderHosts));
      for (Participant node : participants) {
        run.checkProperty(
            Property.P6,
            !isUsedLinkCut(new Link(participant.process, node.process), proposalNanos),
            () ->
                "epoch=%d committed while %s was cut from %s"
                    .formatted(state.getEpoch(), participant, node));
      }
    }
  }

  @Override
  public void onForwardDecision(String leaderHost, LogCommand.ActionCase action) {
    long windowStartNanos = run.simulation.getNowNanos() - WINDOW_NANOS;
    List<Participant> running =
        fleet
            .streamParticipants()
            .filter(participant -> participant.hasRunSince(windowStartNanos))
            .toList();
    List<Participant> members =
        running.stream().filter(participant -> participant.isMember(fleet.getState())).toList();
    for (Participant member : members) {
      run.checkProperty(
          Property.P6,
          !partitions.isCutSince(member.process.getHost(), leaderHost, windowStartNanos),
          () ->
              "action=%s was decided over 1 s after %s was cut from leader=%s"
                  .formatted(action, member, leaderHost));
      for (Participant node : members) {
        run.checkProperty(
            Property.P6,
            !isUsedLinkCut(new Link(member.process, node.process), windowStartNanos),
            () ->
                "action=%s was decided over 1 s after %s was cut from %s"
                    .formatted(action, member, node));
      }
    }
    for (Participant process : running) {
      run.checkProperty(
          Property.P6,
          members.contains(process) || !isHeardButCutOff(process, members, leaderHost),
          () ->
              "action=%s was decided while the stores heard the non-member %s, which was cut from leader=%s"
                  .formatted(action, process, leaderHost));
    }
  }

  /**
   * Returns whether a running store node received calls of {@code process} throughout its
   * partition. One call is not enough, because the node's report of it can be lost.
   */
  private boolean isHeardButCutOff(
      Participant process, List<Participant> members, String leaderHost) {
    long windowStartNanos = run.simulation.getNowNanos() - WINDOW_NANOS;
    long sinceNanos = windowStartNanos - WINDOW_NANOS;
    return (process.everRegistered || process.build == null)
        && process.hasRunSince(sinceNanos)
        && process.lastCoordinatorCallNanos < sinceNanos - sessionTimeout.toNanos()
        && partitions.isCutSince(process.process.getHost(), leaderHost, sinceNanos)
        && members.stream()
                .filter(node -> node.build == null && node.hasRunSince(sinceNanos))
                .mapToLong(
                    node ->
                        callNanos
                            .getOrDefault(new Link(process.process, node.process), new TreeSet<>())
                            .subSet(sinceNanos, windowStartNanos)
                            .size())
                .sum()
            > 1;
  }

  @Override
  public void onForwardCompletion() {
    for (Participant participant : step.listParticipants()) {
      run.checkProperty(
          Property.P6,
          participant.build == null || !isCutFromLeaders(participant, commitNanos),
          () ->
              "a step completed although %s was cut from leaders=%s before it could adopt"
                  .formatted(participant, leaderHosts));
    }
  }

  private boolean isCutFromLeaders(Participant participant, long sinceNanos) {
    return leaderHosts.stream()
        .allMatch(host -> partitions.isCutSince(participant.process.getHost(), host, sinceNanos));
  }

  private boolean isUsedLinkCut(Link link, long sinceNanos) {
    return firstUseNanos.getOrDefault(link, Long.MAX_VALUE) < sinceNanos
        && isEveryPathCut(link, sinceNanos)
        && !isObsolete(link);
  }

  /** Returns whether a move has ended the use of {@code link}. */
  private boolean isObsolete(Link link) {
    String callerHost = link.caller().getHost();
    return NodeGroups.findDurableStore(callerHost).isPresent()
        ? !NodeGroups.sharesShard(cluster, cluster.getNode(callerHost), link.node().getHost())
        : !isStoreMember(link.node().getHost());
  }

  /** Returns false for a table or queue node before {@code node add} and after its drain. */
  private boolean isStoreMember(String host) {
    PlacementEntries entries = fleet.getState().getPlacement().getEntries();
    return NodeGroups.findDurableStore(host)
        .map(
            kind ->
                entries.listNodes(kind, cluster.getConfig().getStore(kind)).stream()
                    .anyMatch(node -> node.id().equals(host)))
        .orElse(true);
  }

  private boolean isEveryPathCut(Link link, long sinceNanos) {
    String callerHost = link.caller().getHost();
    String nodeHost = link.node().getHost();
    if (relays.isEmpty() || fleet.getParticipant(link.caller()).build == null) {
      return partitions.isCutSince(callerHost, nodeHost, sinceNanos);
    }
    return relays.stream()
        .allMatch(
            relay ->
                partitions.isCutSince(callerHost, relay.getId(), sinceNanos)
                    || partitions.isCutSince(relay.getId(), nodeHost, sinceNanos));
  }
}
