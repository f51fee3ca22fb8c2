package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import org.junit.jupiter.api.Test;

class StatusSizeTest extends FleetFixture {
  private static final int FORMAT_COUNT = 1000;

  @Test
  void statusSizeIsIndependentOfTheNumberOfFinishedChanges() {
    ServiceBuild.Builder build = OLD_BUILD.toBuilder();
    for (int index = 0; index < FORMAT_COUNT; index++) {
      build.addCapabilities(createBuild("web", "format-" + index, 1).getCapabilities(0));
    }
    startApplications(1, build.build());
    executeCommand(createStart(FORMAT, 2));

    startAndRollBackChanges(200);
    int initialBytes = getStatus().getSerializedSize();
    startAndRollBackChanges(3000);

    FleetStatus status = getStatus();
    assertThat(status.getSerializedSize()).isLessThan(initialBytes + 1000).isLessThan(100_000);
    assertThat(status.getChangesList())
        .map(change -> change.getChange().getId())
        .hasSize(65)
        .isSorted()
        .startsWith(1L)
        .endsWith(3201L);
    assertThat(status.getChanges(0).getChange().getPhase()).isEqualTo(Phase.PENDING);
    assertThat(simulation.awaitResult(admin.getStatus("format-0")).getChangesList())
        .map(ChangeStatus::getChange)
        .hasSize(4)
        .allMatch(change -> change.getPhase() == Phase.ROLLED_BACK);
  }

  private void startAndRollBackChanges(int changeCount) {
    for (int index = 0; index < changeCount; index++) {
      String format = "format-" + index % FORMAT_COUNT;
      executeCommand(createStart(format, 2));
      executeCommand(createRollback(format));
    }
  }
}
