package io.phasegate.simulator.random;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.state.Operations;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Follows the processes and the coordinator's replicated state, and notifies the checkers. */
final class FleetObserver {
  private final RunContext run;
  private final List<Checker> checkers = new ArrayList<>();
  private final Map<SimulatedProcess, Participant> participants = new LinkedHashMap<>();
  private final Set<Participant> unregistered = new LinkedHashSet<>();
  private CoordinatorState state = new CoordinatorState();
  private String leaderHost = "";
  private long proposalId;
  private long committedEpoch;
  private List<Operation> incompleteOperations = List.of();

  FleetObserver(RunContext run) {
    this.run = run;
    RelayedCalls relayedCalls = new RelayedCalls(run, this::observeCall);
    run.simulation.getNetwork().addCallObserver(relayedCalls::observeCall);
    run.simulation.addInvariant(this::observeEvent);
  }

  <T extends Checker> T addChecker(T checker) {
    checkers.add(checker);
    return checker;
  }

  /** Switches to the state of a new leader, unless it was deposed before it began to serve. */
  void observeTerm(String nodeId, LeaderTerm term) {
    if (term.getState().getTermCount() >= state.getTermCount()) {
      run.recordEvent("coordinator.terms", nodeId);
      state = term.getState();
      leaderHost = nodeId;
      term.setCommandObserver(
          command -> {
            if (term.getState().equals(state) && isForwardDecision(command)) {
              checkers.forEach(
                  checker -> checker.onForwardDecision(nodeId, command.getActionCase()));
            }
          });
    }
  }

  /** A fence that a rollback or a registration needs is not a forward decision. */
  private boolean isForwardDecision(LogCommand.Builder command) {
    List<Operation> operations = state.getSteps().getIncompleteOperations();
    return command.hasCommitProposalId()
        || (command.hasFenceEpoch()
            && !operations.isEmpty()
            && operations.stream().allMatch(Operations::isForward))
        || (command.getComplete().getIncludesForward()
            && operations.stream().anyMatch(Operations::isForward));
  }

  CoordinatorState getState() {
    return state;
  }

  FleetState getCommittedState() {
    return state.getSteps().getCommittedState();
  }

  long getCompletedEpoch() {
    return state.getSteps().getCompletedState().getEpoch();
  }

  String getLeaderHost() {
    return leaderHost;
  }

  Participant getParticipant(SimulatedProcess process) {
    return participants.computeIfAbsent(process, Participant::new);
  }

  Stream<Participant> streamParticipants() {
    return participants.values().stream();
  }

  private void observeCall(DeliveredCall call) {
    if (call.request() instanceof RegisterRequest request) {
      recordIdentity(call.sender(), request.getIdentity());
    } else if (call.request() instanceof MemberIdentity identity) {
      recordIdentity(call.sender(), identity);
    } else if (call.request() instanceof AdmitProcessRequest request) {
      run.incrementCount("processes.shardAdmissionRequests");
      recordIdentity(call.sender(), request.getProcess().getIdentity());
    }
    checkers.forEach(checker -> checker.onCall(call));
  }

  private void recordIdentity(SimulatedProcess process, MemberIdentity identity) {
    Participant participant = getParticipant(process);
    participant.sessionId = identity.getSessionId();
    unregistered.add(participant);
  }

  private void observeEvent() {
    if (!unregistered.isEmpty()) {
      unregistered.forEach(
          participant -> participant.everRegistered |= participant.isMember(state));
      unregistered.removeIf(participant -> participant.everRegistered || !participant.isRunning());
    }
    checkers.forEach(Checker::onEvent);
    FleetStepProgress steps = state.getSteps();
    if (!incompleteOperations.equals(steps.getIncompleteOperations())) {
      incompleteOperations.stream()
          .filter(operation -> !steps.getIncompleteOperations().contains(operation))
          .forEach(this::observeEnd);
      incompleteOperations = List.copyOf(steps.getIncompleteOperations());
    }
    if (steps.getCommittedEpoch() > committedEpoch) {
      committedEpoch = steps.getCommittedEpoch();
      run.recordEvent("steps.committed", committedEpoch);
      boolean isForward =
          incompleteOperations.stream()
              .anyMatch(
                  operation ->
                      operation.getEpoch() == committedEpoch && Operations.isForward(operation));
      checkers.forEach(checker -> checker.onCommit(steps.getCommittedState(), isForward));
    }
    if (steps.getProposalId() > proposalId && steps.findProposal().isPresent()) {
      proposalId = steps.getProposalId();
      run.recordEvent("steps.proposed", proposalId);
      checkers.forEach(Checker::onProposal);
    }
  }

  private void observeEnd(Operation operation) {
    boolean isForward = Operations.isForward(operation);
    if (isForward && isRolledBack(operation)) {
      run.incrementCount("steps.abandoned");
      return;
    }
    run.recordEvent(
        "steps.completed." + operation.getKind(),
        operation.getFormat() + " " + operation.getVersion());
    if (isForward) {
      checkers.forEach(Checker::onForwardCompletion);
    }
  }

  private boolean isRolledBack(Operation operation) {
    return state.getChanges().listChanges(operation.getFormat()).stream()
        .filter(change -> change.getId() == operation.getChangeId())
        .map(Change::getPhase)
        .anyMatch(phase -> phase == Phase.ROLLING_BACK || phase == Phase.ROLLED_BACK);
  }
}
