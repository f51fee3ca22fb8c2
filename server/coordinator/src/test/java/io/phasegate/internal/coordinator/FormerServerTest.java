package io.phasegate.internal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.RecoveryState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table fails over while one process is cut off from the coordinator. */
class FormerServerTest extends FleetFixture {
  @BeforeEach
  void partitionOneProcess() {
    startApplications(2, OLD_BUILD);
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
  }

  @Test
  void resumesAtOnceIfFormerServerStopsByItself() {
    reportFailover(/* formerServerMayServe= */ false);

    assertThat(table.suspension.getSuspended()).isFalse();
  }

  @Test
  void resumesOnceProcessHasReceivedGeneration() {
    reportFailover(/* formerServerMayServe= */ true);
    assertWaitsForProcess();

    simulation.getNetwork().healPartitions();

    assertResumes();
  }

  @Test
  void resumesOnceProcessIsEvictedAlsoUnderNewLeader() {
    reportFailover(/* formerServerMayServe= */ true);
    killCoordinators();
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    simulation.runFor(LONG_WAIT);
    assertWaitsForProcess();

    AdminCommand.Builder command = AdminCommand.newBuilder();
    command.getEvictBuilder().setHost("web-0");
    executeCommand(command);

    assertResumes();
  }

  @Test
  void remembersDepartureFromServingPrimaryUnderNewLeader() {
    table.suspension = RecoveryState.newBuilder().setStandbyDepartureCount(12).build();
    simulation.runFor(LONG_WAIT);
    killCoordinators();
    table.loggedDepartureCount = 0;
    table.suspension =
        RecoveryState.newBuilder().setSuspended(true).setStandbyDepartureCount(30).build();

    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    simulation.runFor(LONG_WAIT);

    assertThat(table.loggedDepartureCount).isEqualTo(12);
  }

  private void reportFailover(boolean formerServerMayServe) {
    table.suspension =
        RecoveryState.newBuilder()
            .setSuspended(true)
            .setRecoveryId(7)
            .setFormerServerMayRun(true)
            .setFormerServerMayServe(formerServerMayServe)
            .build();
    simulation.runFor(LONG_WAIT);
  }

  private void assertWaitsForProcess() {
    assertThat(table.suspension.getSuspended()).isTrue();
    assertThat(getStatus().getStoreErrorsList())
        .map(StoreError::getMessage)
        .anyMatch(message -> message.contains("processCount=1") && message.contains("host=web-0"));
  }

  private void assertResumes() {
    waitForStatus(status -> status.getStoreErrorsCount() == 0);
    assertThat(table.suspension.getSuspended()).isFalse();
  }
}
