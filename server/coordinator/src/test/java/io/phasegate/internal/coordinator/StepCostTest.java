package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The messages that a step exchanges with one session. */
class StepCostTest extends FleetFixture {
  private final List<SimulatedApplication> applications = startApplications(300, NEW_BUILD);
  private final SimulatedApplication observed = applications.get(0);
  private final List<Directive> pushes = new ArrayList<>();
  private final List<Heartbeat> reports = new ArrayList<>();

  StepCostTest() {
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.receiver().equals(observed.process)
                  && call.request() instanceof Directive directive) {
                pushes.add(directive);
              } else if (call.sender().equals(observed.process)
                  && call.request() instanceof Heartbeat heartbeat) {
                reports.add(heartbeat);
              }
            });
  }

  @Test
  void slowSwitchTakesEightPushesOfWhichNoneRepeatsAState() {
    delayAllApplications();

    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_CONTRACT));
    waitForPhase(Phase.MIGRATED);

    assertThat(pushes).hasSizeLessThanOrEqualTo(8).noneMatch(Directive::hasCommittedState);
    assertThat(pushes).filteredOn(Directive::hasCommittedDelta).hasSize(2);
    assertThat(pushes).filteredOn(Directive::hasRound).hasSize(2);
  }

  @Test
  void slowSwitchCommitsWithTheCheckThatCompletesItsExpand() {
    delayAllApplications();
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_CONTRACT));

    waitForPhase(Phase.EXPANDED);
    simulation.runFor(Duration.ofMillis(20));

    FleetStatus status = getStatus();
    assertThat(status.getCommittedState().getFormatsOrThrow(FORMAT).getWriteVersion()).isEqualTo(2);
  }

  @Test
  void consecutiveCommandsForTwoFormatsShareOneStep() {
    startApplication("other", createBuild("other", "order", 1, 2));
    waitForStatus(status -> status.getCompletedEpoch() == status.getCommittedState().getEpoch());
    long epoch = getStatus().getCompletedEpoch();
    delayAllApplications();

    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    executeCommand(createStart("order", 2, Hold.BEFORE_SWITCH));
    waitForStatus(
        status ->
            status.getChangesList().stream()
                .allMatch(change -> change.getChange().getPhase() == Phase.EXPANDED));

    assertThat(getStatus().getCompletedEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void adoptionTravelsInTheReportOfItsCheck() {
    observed.connectToStore();
    long epoch = getStatus().getCompletedEpoch();

    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_CONTRACT));
    waitForPhase(Phase.MIGRATED);

    long checkId =
        pushes.stream()
            .filter(Directive::hasCommittedDelta)
            .findFirst()
            .orElseThrow()
            .getLinkCheck()
            .getId();
    assertThat(reports)
        .filteredOn(report -> report.getAdoptedEpoch() > epoch)
        .isNotEmpty()
        .allMatch(report -> report.getLinkEvidence().getCheckId() >= checkId);
  }

  @Test
  void backlogOfReportsCausesNoBacklogOfChecks() {
    applications.forEach(application -> application.process.pause());
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofMillis(2500));

    observed.process.resume();
    simulation.runFor(Duration.ofMillis(10));

    assertThat(pushes).as("the round, one more check, and the latest").hasSize(3);
  }

  /** Every round then takes over 100 ms, with all reports outstanding, as in a large fleet. */
  private void delayAllApplications() {
    for (SimulatedApplication application : applications) {
      simulation.getNetwork().delayTraffic(application.process.getHost(), Duration.ofMillis(150));
    }
  }
}
