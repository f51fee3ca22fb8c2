package io.phasegate.simulator.random;

import java.util.ArrayList;
import java.util.List;

/** The registered processes that have been live ever since the latest proposal. */
final class FleetStepParticipants implements Checker {
  private final FleetObserver fleet;
  private final List<Participant> participants = new ArrayList<>();

  FleetStepParticipants(FleetObserver fleet) {
    this.fleet = fleet;
  }

  List<Participant> listParticipants() {
    return participants.stream().filter(Participant::isRunning).toList();
  }

  @Override
  public void onProposal() {
    participants.clear();
    fleet
        .streamParticipants()
        .filter(participant -> participant.everRegistered && participant.isLive(fleet.getState()))
        .forEach(participants::add);
  }

  @Override
  public void onEvent() {
    if (!fleet.getState().getSteps().isIdle()) {
      participants.removeIf(participant -> !participant.isLive(fleet.getState()));
    }
  }
}
