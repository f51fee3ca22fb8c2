package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoordinatorOutageTest extends FleetFixture {
  private final SimulatedApplication newApplication = startApplications(1, NEW_BUILD).get(0);

  private SimulatedApplication startFromShard(ServiceBuild build) {
    SimulatedApplication application = launchApplication("late", build, 0);
    simulation.awaitResult(application.session.requestShardAdmission(table, 2));
    return application;
  }

  @Test
  void shardRefusesOldBuildAfterExpandCommits() {
    newApplication.hasHungOperation = true;
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    waitForStatus(status -> status.getCommittedState().getEpoch() > status.getFenceEpoch());
    killCoordinators();
    assertThatThrownBy(() -> startFromShard(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");

    // A new leader has no proposal, and must not withdraw the one that committed.
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    waitForStatus(status -> status.getBlockersCount() == 0);
    assertShardRefusesOldBuildBeforeFence();
  }

  @Test
  void shardRefusesOldBuildWhileSwitchIsProposedOverUnfencedExpand() {
    dropPushesAfterFirstRound(newApplication.process);
    executeCommand(createStart(FORMAT, 2));
    waitForStatus(status -> status.getCommittedState().getEpoch() > status.getFenceEpoch());
    killCoordinators();
    assertThatThrownBy(() -> startFromShard(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");

    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    simulation.runFor(SESSION_TIMEOUT);
    assertShardRefusesOldBuildBeforeFence();
  }

  private void assertShardRefusesOldBuildBeforeFence() {
    assertThat(table.getControlState(2).getFence().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(1);
    assertThatThrownBy(() -> startFromShard(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");
  }

  @Test
  void unregisteredOldProcessHoldsChange() {
    simulation.getNetwork().partitionHosts(List.of("late"), COORDINATOR_HOSTS);
    SimulatedApplication oldApplication = startFromShard(OLD_BUILD);
    executeCommand(createStart(FORMAT, 2));
    assertBlocked("late", "no codec for version=2");
    assertThat(table.getControlState(2).hasConfirmedState()).isFalse();
    simulation.getNetwork().healPartitions();
    oldApplication.session.closeAsync();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void shardForgetsProcessThatRegistersAfterOutage() {
    killCoordinators();
    SimulatedApplication application = startFromShard(NEW_BUILD);
    assertThat(table.getControlState(2).getUnregisteredProcessesCount()).isEqualTo(1);
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    simulation.runUntil(
        () -> application.admitted && table.getControlState(2).getUnregisteredProcessesCount() == 0,
        LONG_WAIT);
  }
}
