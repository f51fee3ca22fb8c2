package io.phasegate.simulator.random;

import io.phasegate.consensus.protocol.NodePing;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** P6: no step advances across a partition, outside the window of docs/guarantees.md. */
final class PartitionChecker implements Checker {
  private record Link(SimulatedProcess caller, SimulatedProcess node) {}

  private final RunContext run;
  private final FleetObserver fleet;
  private final StepParticipants step;
  private final Partitions partitions;
  private final List<SimulatedNode> relays;
  private final Map<Link, Long> firstUseNanos = new HashMap<>();

  /** The leaders since the proposal. Any of them may have made the decision that is applied. */
  private final Set<String> leaderHosts = new TreeSet<>();

  private long proposalNanos;
  private long commitNanos;

  PartitionChecker(
      RunContext run,
      FleetObserver fleet,
      StepParticipants step,
      Partitions partitions,
      List<SimulatedNode> relays) {
    this.run = run;
    this.fleet = fleet;
    this.step = step;
    this.partitions = partitions;
    this.relays = relays;
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof NodePing
        || (fleet.getParticipant(call.sender()).build != null
            && !NodeGroups.isCoordinatorHost(call.receiver().getHost()))) {
      firstUseNanos.putIfAbsent(
          new Link(call.sender(), call.receiver()), run.simulation.getNowNanos());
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
            !isUsedLinkCut(new Link(participant.process, node.process)),
            () ->
                "epoch=%d committed while %s was cut from %s"
                    .formatted(state.getEpoch(), participant, node));
      }
    }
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

  private boolean isUsedLinkCut(Link link) {
    return firstUseNanos.getOrDefault(link, Long.MAX_VALUE) < proposalNanos && isEveryPathCut(link);
  }

  private boolean isEveryPathCut(Link link) {
    String callerHost = link.caller().getHost();
    String nodeHost = link.node().getHost();
    if (relays.isEmpty() || fleet.getParticipant(link.caller()).build == null) {
      return partitions.isCutSince(callerHost, nodeHost, proposalNanos);
    }
    return relays.stream()
        .allMatch(
            relay ->
                partitions.isCutSince(callerHost, relay.getId(), proposalNanos)
                    || partitions.isCutSince(relay.getId(), nodeHost, proposalNanos));
  }
}
