package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createContract;
import static io.phasegate.internal.coordinator.TestRequests.createPromote;
import static io.phasegate.internal.coordinator.TestRequests.createResume;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AuditEntry;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeLifecycleTest extends StateFixture {
  @BeforeEach
  void registerCapableBuild() {
    registerSession(createBuild("web", "cart", 1, 2, 3, 4));
    runReadySteps();
  }

  @Test
  void switchesWritersAfterLastServiceIsDeployed() {
    List<String> services = List.of("checkout", "search", "mailer");
    List<Long> oldSessions =
        services.stream().map(service -> registerSession(createBuild(service, "cart", 1))).toList();
    executeCommand(createStart("cart", 2));
    for (int index = 0; index < services.size(); index++) {
      registerSession(createBuild(services.get(index), "cart", 1, 2));
      assertThat(steps.isIdle()).isTrue();
      deregisterSession(oldSessions.get(index));
    }
    runReadySteps();
    assertThat(steps.getFormatState("cart").getWriteVersion()).isEqualTo(2);
  }

  @Test
  void oneOldProcessHoldsChainButNoOtherFormat() {
    long oldSession = registerSession(createBuild("web", "cart", 1));
    registerSession(createBuild("search", "listing", 1, 2));
    IntStream.of(2, 3, 4).forEach(version -> executeCommand(createStart("cart", version)));
    executeCommand(createStart("listing", 2));
    drainVersion("listing", 1);
    assertThat(listLiveVersions("cart")).containsExactly(1);
    assertThat(listPhases("listing")).containsExactly(Phase.STABLE);

    deregisterSession(oldSession);
    drainVersion("cart", 2);
    assertThat(listLiveVersions("cart")).containsExactly(1, 2, 3, 4);
    drainVersion("cart", 1);
    assertThat(listPhases("cart")).containsExactly(Phase.STABLE, Phase.STABLE, Phase.MIGRATING);
  }

  @Test
  void switchIsProposedWithExpandAndCommitsOnlyAfterItCompletes() {
    executeCommand(createStart("cart", 2));
    commitProposal();
    assertThat(steps.findProposal().orElseThrow().getOperationsList())
        .extracting(Operation::getKind)
        .containsExactly(Operation.Kind.SWITCH);

    completeStep(/* includesForward= */ false);
    commitProposal();
    assertThat(steps.getFormatState("cart").getWriteVersion()).isEqualTo(1);

    completeStep(/* includesForward= */ true);
    commitProposal();
    assertThat(steps.getFormatState("cart").getWriteVersion()).isEqualTo(2);
  }

  @Test
  void oneStepCarriesSeveralFormats() {
    registerSession(createBuild("search", "listing", 1, 2));
    executeCommand(createStart("cart", 2));
    executeCommand(createStart("listing", 2));
    runStep();
    assertThat(steps.findProposal().orElseThrow().getOperationsList())
        .extracting(Operation::getFormat)
        .containsExactly("cart", "listing");
  }

  @Test
  void laterChangeDoesNotSwitchBeforeHeldEarlierOne() {
    executeCommand(createStart("cart", 2, Hold.BEFORE_SWITCH));
    executeCommand(createStart("cart", 3));
    runReadySteps();
    assertThat(steps.getFormatState("cart").getWriteVersion()).isEqualTo(1);
    executeCommand(createPromote("cart"));
    runReadySteps();
    assertThat(steps.getFormatState("cart").getWriteVersion()).isEqualTo(3);
  }

  @Test
  void contractNeedsItsOwnCommandByDefault() {
    AdminCommand.Builder start = createStart("cart", 2, Hold.BEFORE_EXPAND);
    start.getStartBuilder().clearContractDelayMillis();
    executeCommand(start);
    assertThat(steps.isIdle()).isTrue();
    executeCommand(createPromote("cart"));
    drainVersion("cart", 1);
    assertThat(executeCommand(createPromote("cart")).getChanged()).isFalse();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATED);
    executeCommand(createContract("cart"));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.STABLE);
    assertThat(executeCommand(createContract("cart")).getChanged()).isFalse();
    assertThat(executeCommand(start).getChanged()).isFalse();
  }

  @Test
  void countUnderFenceBeforeSwitchIsNotProof() {
    executeCommand(createStart("cart", 2));
    runStep();
    long expandEpoch = steps.getFence().getEpoch();
    countZero("cart", 2, expandEpoch);
    commitProposal();
    executeCommand(createRollback("cart"));
    countZero("cart", 2, expandEpoch);
    countZero("cart", 2, expandEpoch + 1);
    runReadySteps();
    assertThat(listLiveVersions("cart")).containsExactly(1, 2);
    drainVersion("cart", 2);
    assertThat(listLiveVersions("cart")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void rollsBackFromEveryStageAndUpgradesAgain(int stageCount) {
    executeCommand(createStart("cart", 2));
    Stream.<Runnable>of(
            this::commitProposal,
            this::runStep,
            this::commitProposal,
            this::runStep,
            () -> countZero("cart", 1, steps.getCommittedEpoch()))
        .limit(stageCount)
        .forEach(Runnable::run);
    assertThat(executeCommand(createRollback("cart")).getChanged()).isTrue();
    assertThat(executeCommand(createRollback("cart")).getChanged()).isFalse();
    drainVersion("cart", 2);
    assertThat(listLiveVersions("cart")).containsExactly(1);
    executeCommand(createStart("cart", 2));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.ROLLED_BACK, Phase.MIGRATING);
  }

  @Test
  void refusesRollbackOnceContractIsCommitted() {
    executeCommand(createStart("cart", 2));
    runReadySteps();
    countZero("cart", 1, steps.getCommittedEpoch());
    commitProposal();
    assertThatThrownBy(() -> executeCommand(createRollback("cart")))
        .hasMessageContaining("cannot be undone");
  }

  @Test
  void rollsBackChainFromNewestVersion() {
    executeCommand(createStart("cart", 2));
    executeCommand(createStart("cart", 3));
    runReadySteps();
    executeCommand(createRollback("cart"));
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING, Phase.ROLLING_BACK);
    AdminCommand.Builder rollback = createRollback("cart");
    rollback.getRollbackBuilder().setToVersion(1);
    executeCommand(rollback);
    drainVersion("cart", 2);
    assertThat(listLiveVersions("cart")).containsExactly(1, 2, 3);
    drainVersion("cart", 3);
    assertThat(listPhases("cart")).containsExactly(Phase.ROLLED_BACK, Phase.ROLLED_BACK);
  }

  @Test
  void pauseStopsProposedStep() {
    executeCommand(createStart("cart", 2));
    executeCommand(AdminCommand.newBuilder().setPause(PauseChange.newBuilder().setFormat("cart")));
    runReadySteps();
    assertThat(listLiveVersions("cart")).containsExactly(1);
    executeCommand(createResume("cart"));
    assertThat(steps.findProposal()).isPresent();
  }

  @Test
  void delayedDuplicateDoesNotRestartRolledBackChange() {
    AdminCommand.Builder start = createStart("cart", 2).setRequestId(7).setOperator("pipeline");
    executeCommand(start);
    executeCommand(createRollback("cart").setOperator("on-call"));
    executeCommand(start);
    assertThat(listPhases("cart")).containsExactly(Phase.ROLLED_BACK);
    assertThat(
            state
                .getAuditLog()
                .getHistory(HistoryRequest.newBuilder().setMaxEntryCount(3).build())
                .getEntriesList())
        .extracting(AuditEntry::getActor)
        .containsExactly("pipeline", "coordinator", "on-call");
  }

  @Test
  void refusesUnknownFormatAndEncoding() {
    assertThatThrownBy(() -> executeCommand(createStart("crat", 2)))
        .hasMessageContainingAll("UNKNOWN_FORMAT", "format=crat", "[cart]");
    assertThatThrownBy(
            () ->
                new CoordinatorState(state.toSnapshot().toBuilder().setEncodingVersion(99).build()))
        .hasMessageContaining("encodingVersion=99");
  }
}
