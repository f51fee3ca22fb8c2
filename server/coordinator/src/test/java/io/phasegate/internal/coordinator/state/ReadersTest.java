package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createPromote;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RetireService;
import io.phasegate.internal.protocol.ServiceBuild;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a reader without the library holds a payload change. */
class ReadersTest extends StateFixture {
  private static final String FORMAT = "listing";
  private static final ServiceBuild NEW_BUILD = createBuild("web", FORMAT, 1, 2);

  @BeforeEach
  void registerNewBuild() {
    registerSession(NEW_BUILD);
    runReadySteps();
  }

  private boolean recordReader(int... versions) {
    return executeCommand(
            AdminCommand.newBuilder().setRecordReader(createBuild("report", FORMAT, versions)))
        .getChanged();
  }

  private void assertPhase(Phase expectedPhase) {
    runReadySteps();
    assertThat(listPhases(FORMAT)).containsExactly(expectedPhase);
  }

  @Test
  void holdsChangeUntilReaderHasNewVersion() {
    assertThat(recordReader(1)).isTrue();
    assertThat(recordReader(1)).isFalse();
    executeCommand(createStart(FORMAT, 2));
    assertPhase(Phase.PENDING);

    recordReader(1, 2);
    assertPhase(Phase.MIGRATING);
  }

  @Test
  void cancelsProposedSwitchUntilReaderIsRetired() {
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    assertPhase(Phase.EXPANDED);
    executeCommand(createPromote(FORMAT));
    assertThat(steps.findProposal()).isPresent();

    recordReader(1);
    assertPhase(Phase.EXPANDED);

    executeCommand(
        AdminCommand.newBuilder()
            .setRetireService(RetireService.newBuilder().setService("report")));
    assertPhase(Phase.MIGRATING);
  }

  @Test
  void runsRevertWindowOnlyWhileReaderHasNewVersion() {
    executeCommand(
        AdminCommand.newBuilder()
            .setApply(ApplyBuild.newBuilder().setBuild(NEW_BUILD).setRevertWindowMillis(1000)));
    recordReader(1);
    assertThat(isWindowRunning()).isFalse();
    recordReader(1, 2);
    assertThat(isWindowRunning()).isTrue();
  }

  private boolean isWindowRunning() {
    return state.getChanges().listChanges(FORMAT).get(0).getRevertWindow().getRunning();
  }

  @Test
  void refusesReaderThatLacksStoredVersion() {
    executeCommand(createStart(FORMAT, 2));
    assertPhase(Phase.MIGRATING);
    assertThatThrownBy(() -> recordReader(1)).hasMessageContaining("rows of versions=[1, 2]");
    assertThatThrownBy(() -> recordReader(2)).hasMessageContaining("rows of versions=[1, 2]");

    executeCommand(createRollback(FORMAT));
    assertThatThrownBy(() -> recordReader(1)).hasMessageContaining("rows of versions=[1, 2]");
    drainVersion(FORMAT, 2);
    assertThat(recordReader(1)).isTrue();
  }

  @Test
  void refusesUnknownFormat() {
    assertThatThrownBy(
            () ->
                executeCommand(
                    AdminCommand.newBuilder()
                        .setRecordReader(createBuild("report", "listings", 1))))
        .hasMessageContaining("format=listings");
  }
}
