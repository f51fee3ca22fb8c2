package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createContract;
import static io.phasegate.internal.coordinator.TestRequests.createPromote;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.coordinator.TestRequests;
import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.NewGeneration;
import io.phasegate.internal.coordinator.log.WindowProgress;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.AuditEntry;
import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecordPass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command or later change lifts a hold, a window or a rollback that it does not name. */
class ChangeRestrictionTest extends StateFixture {
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void laterVersionWaitsForHeldChange() {
    registerVersions(1, 2, 3);
    executeCommand(createStart("cart", 2, Hold.BEFORE_EXPAND));
    applyBuild("web", 0, 1, 2, 3);
    runReadySteps();
    assertThat(listLiveVersions("cart")).containsExactly(1);

    executeCommand(createPromoteTo(2));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING, Phase.MIGRATING);
  }

  @Test
  void supersedingChangeKeepsHoldsAndDelay() {
    registerVersions(1, 3);
    executeCommand(createDelayedStart(2, Hold.BEFORE_SWITCH));
    applyBuild("web", 0, 1, 3);
    runReadySteps();

    assertThat(listPhases("cart")).containsExactly(Phase.SUPERSEDED, Phase.EXPANDED);
    assertThat(listChanges().get(1).getContractDelayMillis()).isEqualTo(DAY_MILLIS);
  }

  @Test
  void replaysCommandsOfEarlierReleaseByItsRules() {
    registerVersions(1, 2, 3);
    for (AdminCommand.Builder command :
        List.of(createStart("cart", 2, Hold.BEFORE_EXPAND), createStart("cart", 3))) {
      state.applyCommand(LogCommand.newBuilder().setEncodingVersion(1).setAdmin(command).build());
    }
    state.applyCommand(
        LogCommand.newBuilder()
            .setEncodingVersion(1)
            .setCommitProposalId(steps.getProposalId())
            .build());

    assertThat(listLiveVersions("cart")).containsExactly(1, 3);
  }

  @Test
  void applyStartsNothingBetweenRollbackAndStart() {
    registerVersions(1, 2, 3, 4);
    executeCommand(createStart("cart", 3));
    runReadySteps();
    executeCommand(createRollback("cart"));
    drainVersion("cart", 3);

    assertThat(applyBuild("web", 0, 1, 2, 3, 4).getMessage()).contains("stays rolled back");
    assertThat(listPhases("cart")).containsExactly(Phase.ROLLED_BACK);

    executeCommand(createStart("cart", 3));
    applyBuild("web", 0, 1, 2, 3, 4);
    assertThat(listChanges()).extracting(Change::getTargetVersion).containsExactly(3, 3, 4);
  }

  @Test
  void recoveredCoordinatorKeepsLostRollbackAndPausesJobs() {
    registerVersions(1, 2);
    FleetState rolledBackFence = steps.getFence().toBuilder().setEpoch(100).build();
    executeCommand(createStart("cart", 2));
    executeCommand(
        AdminCommand.newBuilder()
            .setConfigureJob(
                RecordPass.newBuilder()
                    .setKind(RecordPass.Kind.JOB)
                    .setFormat("cart")
                    .setName("job")));
    runReadySteps();

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(CoordinatorRecovery.newBuilder().setFence(rolledBackFence)));

    assertThat(applyBuild("web", 0, 1, 2).getMessage()).contains("stays rolled back");
    assertThat(state.getBackfill().listJobs()).singleElement().matches(RecordPass::getPaused);
  }

  @Test
  void resumeContinuesOnlyTheJobsThatARecoveryPaused() {
    registerVersions(1);
    RecordPass.Builder job = RecordPass.newBuilder().setKind(RecordPass.Kind.JOB).setFormat("cart");
    List<RecordPass> jobs =
        List.of(
            job.clone().setName("paused").setPaused(true).build(),
            job.clone().setName("running").setMaxRecordsPerSecond(5).build());
    jobs.forEach(pass -> executeCommand(AdminCommand.newBuilder().setConfigureJob(pass)));
    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(CoordinatorRecovery.newBuilder().setFence(steps.getFence())));

    assertThat(executeCommand(TestRequests.createResume("cart")).getChanged()).isTrue();

    assertThat(state.getBackfill().listJobs()).isEqualTo(jobs);
    assertThat(executeCommand(TestRequests.createResume("cart")).getChanged()).isFalse();
  }

  @Test
  void changeHasLongestRequestedWindow() {
    applyBuild("report", 3_000, 1, 2);
    applyBuild("web", DAY_MILLIS, 1, 2);

    assertThat(applyBuild("report", 3_000, 1, 2).getChanged()).isFalse();
    assertThat(listChanges().get(0).getRevertWindow().getDurationMillis()).isEqualTo(DAY_MILLIS);
    assertThat(
            state
                .getAuditLog()
                .getHistory(HistoryRequest.newBuilder().setFormat("cart").build())
                .getEntriesList())
        .extracting(AuditEntry::getDescription)
        .anyMatch(description -> description.contains("extended the revert window"));
  }

  @Test
  void startAddsAndRenewsHoldsOfAppliedChange() {
    registerVersions(1, 2);
    applyBuild("web", DAY_MILLIS, 1, 2);
    AdminCommand.Builder start = createDelayedStart(2, Hold.BEFORE_CONTRACT);
    assertThat(executeCommand(start).getChanged()).isTrue();
    executeCommand(createPromote("cart"));
    drainVersion("cart", 1);
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATED);
    assertThatThrownBy(() -> executeCommand(createStart("cart", 2, Hold.BEFORE_SWITCH)))
        .hasMessageContaining("passed holds=[BEFORE_SWITCH]");

    executeCommand(createContract("cart"));
    assertThat(executeCommand(start).getChanged()).isTrue();
    assertThat(executeCommand(start).getChanged()).isFalse();
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATED);

    executeCommand(createContract("cart"));
    runReadySteps();
    assertThat(executeCommand(start).getChanged()).isFalse();
    assertThat(listPhases("cart")).containsExactly(Phase.STABLE);
  }

  @Test
  void startHoldsEveryChangeOfAppliedBuildAndPromoteKeepsWindow() {
    applyBuild("web", DAY_MILLIS, 1, 2, 3);
    executeCommand(createStart("cart", 0, Hold.BEFORE_EXPAND));
    assertThat(listChanges())
        .hasSize(2)
        .allMatch(change -> change.getHoldsList().contains(Hold.BEFORE_EXPAND));

    executeCommand(createPromoteTo(2));
    runReadySteps();

    assertThat(listChanges().get(0).getHoldsList()).isEmpty();
    assertThat(listLiveVersions("cart")).containsExactly(1);
  }

  @Test
  void promoteOfHoldKeepsLaterWindow() {
    registerVersions(1, 2, 3);
    executeCommand(createStart("cart", 2, Hold.BEFORE_SWITCH));
    runReadySteps();
    applyBuild("web", DAY_MILLIS, 1, 2, 3);

    assertThatThrownBy(() -> executeCommand(createPromote("cart")))
        .hasMessageContaining("promote cart --to VERSION");
    executeCommand(createPromoteTo(2));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING, Phase.PENDING);
  }

  @Test
  void contractOfHeldChangeKeepsLaterDelay() {
    registerVersions(1, 2, 3);
    executeCommand(createStart("cart", 2, Hold.BEFORE_CONTRACT));
    executeCommand(createDelayedStart(3));

    assertThatThrownBy(() -> executeCommand(createContract("cart")))
        .hasMessageContaining("contract cart --to VERSION");
  }

  @Test
  void rollbackNamesChangeThatContinues() {
    applyBuild("web", DAY_MILLIS, 1, 2, 3);
    AdminCommand.Builder rollback = createRollback("cart");
    rollback.getRollbackBuilder().setToVersion(2);

    assertThat(executeCommand(rollback).getMessage()).contains("rollback cart --to 1");
    assertThat(executeCommand(rollback).getChanged()).isFalse();
    assertThat(listPhases("cart")).containsExactly(Phase.PENDING, Phase.ROLLED_BACK);
    assertThatThrownBy(() -> executeCommand(createRollback("cart")))
        .hasMessageContaining("rollback cart --to 1");
  }

  @Test
  void historyNamesOnlyTheHoldsThatARestoreAdds() {
    registerVersions(1, 2, 3);
    executeCommand(createStart("cart", 2, Hold.BEFORE_CONTRACT));
    executeCommand(createDelayedStart(3));
    runReadySteps();

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(
                CoordinatorRecovery.newBuilder()
                    .setFence(steps.getFence())
                    .setHoldsContracts(true)));

    assertThat(
            state
                .getAuditLog()
                .getHistory(HistoryRequest.newBuilder().setFormat("cart").build())
                .getEntriesList())
        .extracting(AuditEntry::getDescription)
        .filteredOn(description -> description.contains("the restore added"))
        .singleElement()
        .asString()
        .contains("promote cart --to 3 --hold before-contract");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowRestartsWhenBuildWithOtherConvertersIsGone(boolean runsDuringApply) {
    applyBuild(createRevisedBuild("first", 0), DAY_MILLIS);
    long sessionId = registerSession(createRevisedBuild("first", 0));
    runReadySteps();
    recordElapsedWindow(DAY_MILLIS - 1);
    applyBuild(createRevisedBuild("refactored", 0), DAY_MILLIS);
    assertThat(listChanges().get(0).getRevertWindow().getElapsedMillis()).isPositive();

    if (!runsDuringApply) {
      deregisterSession(sessionId);
    }
    applyBuild(createRevisedBuild("hotfix", 1), DAY_MILLIS);
    registerSession(createRevisedBuild("hotfix", 1));
    if (runsDuringApply) {
      recordElapsedWindow(DAY_MILLIS);
      deregisterSession(sessionId);
    }
    runReadySteps();

    assertThat(listPhases("cart")).containsExactly(Phase.PENDING);
    assertThat(listChanges().get(0).getRevertWindow().getElapsedMillis()).isZero();
    recordElapsedWindow(DAY_MILLIS);
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreRepeatsFinishedCheck(boolean includesCoordinator) {
    ServiceBuild build = createRevisedBuild("first", 0);
    applyBuild(build, DAY_MILLIS);
    runReadySteps();
    finishFirstCheck(build);

    applyCommand(
        includesCoordinator
            ? LogCommand.newBuilder()
                .setRecovery(CoordinatorRecovery.newBuilder().setFence(steps.getFence()))
            : LogCommand.newBuilder().setNewGeneration(NewGeneration.getDefaultInstance()));

    assertThat(state.getPlanner().isCheckRunning(listChanges().get(0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heardProcessRepeatsFinishedCheckUnlessItRegisters(boolean registers) {
    ServiceBuild build = createRevisedBuild("first", 0);
    applyBuild(build, DAY_MILLIS);
    runReadySteps();
    LogCommand.Builder registration = createRegistration(7, build);
    applyCommand(LogCommand.newBuilder().setHeardProcess(registration.getRegister().getIdentity()));
    finishFirstCheck(build);

    applyCommand(
        registers
            ? registration
            : LogCommand.newBuilder().setAdmin(TestRequests.createHostEviction("web")));

    assertThat(state.getPlanner().isCheckRunning(listChanges().get(0))).isEqualTo(!registers);
  }

  private void finishFirstCheck(ServiceBuild build) {
    BackfillCommand.Builder checkpoint =
        BackfillCommand.newBuilder()
            .setFormat(RecordPasses.formatKey(RecordPasses.createCheck(build.getCapabilities(0))));
    checkpoint.getCheckpointBuilder().setScanNumber(1).setScanFinished(true).setHadWorker(true);
    applyCommand(LogCommand.newBuilder().setBackfill(checkpoint));
    assertThat(state.getPlanner().isCheckRunning(listChanges().get(0))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"same", "corrected", "reverted"})
  void promotionOfRunningWindowOutlastsOnlyEquivalentBuilds(String nextBuild) {
    ServiceBuild build = createRevisedBuild("first", 0);
    applyBuild(build, DAY_MILLIS);
    runReadySteps();
    executeCommand(createPromoteTo(2));

    if (nextBuild.equals("reverted")) {
      deregisterSession(registerSession(createBuild("web", "cart", 1)));
    }
    applyBuild(createRevisedBuild("next", nextBuild.equals("corrected") ? 1 : 0), DAY_MILLIS);
    runReadySteps();

    assertThat(listPhases("cart"))
        .containsExactly(nextBuild.equals("same") ? Phase.MIGRATING : Phase.PENDING);
  }

  @Test
  void promoteNamesHoldThatStartAddedToEarlierChange() {
    applyBuild("web", DAY_MILLIS, 1, 2, 3);
    executeCommand(createStart("cart", 3, Hold.BEFORE_EXPAND));

    assertThat(executeCommand(createPromoteTo(3)).getMessage())
        .contains("keeps holds=[BEFORE_EXPAND] until `phasegate promote cart --to 2");
    assertThat(listChanges().get(0).getHoldsList()).containsExactly(Hold.BEFORE_EXPAND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"apply", "record-build", "corrected", "deployment"})
  void revertCancelsPromotion(String action) {
    ServiceBuild oldBuild = createBuild("web", "cart", 1);
    long oldSessionId = registerSession(oldBuild);
    applyBuild(createRevisedBuild("first", 0), DAY_MILLIS);
    executeCommand(createPromoteTo(2));
    applyBuild(createRevisedBuild("first", 0), DAY_MILLIS);
    assertThat(listChanges().get(0).getRevertWindow().getDurationMillis()).isZero();

    switch (action) {
      case "apply" -> applyBuild(oldBuild, 0);
      case "record-build" ->
          applyCommand(
              LogCommand.newBuilder()
                  .setKeepsRecordedBuild(true)
                  .setAdmin(AdminCommand.newBuilder().setRecordBuild(oldBuild)));
      default -> {}
    }
    ServiceBuild next = createRevisedBuild("next", action.equals("corrected") ? 1 : 0);
    applyBuild(next, 2 * DAY_MILLIS);
    registerSession(next);
    deregisterSession(oldSessionId);
    runReadySteps();

    assertThat(listPhases("cart")).containsExactly(Phase.PENDING);
    assertThat(listChanges().get(0).getRevertWindow().getDurationMillis())
        .isEqualTo(2 * DAY_MILLIS);
  }

  @Test
  void repeatedPromoteOfNamedHoldKeepsWindow() {
    applyBuild("web", DAY_MILLIS, 1, 2);
    executeCommand(createStart("cart", 2, Hold.BEFORE_EXPAND));
    AdminCommand.Builder promote = createPromoteTo(2);
    promote.getPromoteBuilder().setHold(Hold.BEFORE_EXPAND);

    assertThat(executeCommand(promote).getChanged()).isTrue();
    assertThat(executeCommand(promote).getChanged()).isFalse();
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.PENDING);

    executeCommand(createPromoteTo(2));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING);
  }

  @Test
  void startOfLaterVersionHoldsAppliedChange() {
    applyBuild("web", 0, 1);
    long oldSessionId = registerSession(createBuild("web", "cart", 1));
    applyBuild("web", 0, 1, 2);

    executeCommand(createStart("cart", 3, Hold.BEFORE_EXPAND));
    registerSession(createBuild("web", "cart", 1, 2));
    deregisterSession(oldSessionId);
    runReadySteps();

    assertThat(listLiveVersions("cart")).containsExactly(1);
  }

  @Test
  void recoveredCoordinatorKeepsPendingChangeAboveLostContract() {
    registerVersions(1, 2);
    executeCommand(createStart("cart", 2, Hold.BEFORE_CONTRACT));
    runReadySteps();
    applyBuild("web", DAY_MILLIS, 1, 2, 3);
    runReadySteps();
    FleetState contractedFence =
        steps.getFence().toBuilder()
            .setEpoch(100)
            .putFormats(
                "cart",
                steps.getFormatState("cart").toBuilder()
                    .clearLiveVersions()
                    .addLiveVersions(2)
                    .build())
            .build();

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(CoordinatorRecovery.newBuilder().setFence(contractedFence)));

    assertThat(applyBuild("web", DAY_MILLIS, 1, 2, 3).getMessage()).doesNotContain("rolled back");
    assertThat(listPhases("cart")).containsExactly(Phase.STABLE, Phase.SUPERSEDED, Phase.PENDING);
    assertThat(listChanges().get(2).getRevertWindow().getDurationMillis()).isEqualTo(DAY_MILLIS);
    assertThat(listChanges().get(2).getPauseReason()).isNotEmpty();
  }

  @Test
  void recoveredCoordinatorEndsPendingChangeAboveLostRollback() {
    registerVersions(1, 2);
    FleetState rolledBackFence = steps.getFence().toBuilder().setEpoch(100).build();
    executeCommand(createStart("cart", 2, Hold.BEFORE_CONTRACT));
    runReadySteps();
    applyBuild("web", DAY_MILLIS, 1, 2, 3);
    runReadySteps();

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(CoordinatorRecovery.newBuilder().setFence(rolledBackFence)));

    assertThat(listPhases("cart")).containsExactly(Phase.SUPERSEDED, Phase.SUPERSEDED);
  }

  @Test
  void fullRestoreKeepsReplacedAddressesInTheMap() {
    registerVersions(1);
    FleetState.Builder fence = steps.getFence().toBuilder().setEpoch(100);
    fence
        .getCacheReplicaMapBuilder()
        .putReplacedAddresses("cache-1", "spare:1")
        .putReplacedAddresses("cache-2", "lost:2");

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(
                CoordinatorRecovery.newBuilder()
                    .setFence(fence)
                    .putAllCacheAddresses(
                        Map.of("cache-1", "spare:1", "cache-2", "new:2", "cache-3", "new:3"))));

    assertThat(steps.getCommittedState().getCacheReplicaMap().getReplacedAddressesMap())
        .isEqualTo(Map.of("cache-1", "spare:1", "cache-2", "new:2"));
  }

  private static ServiceBuild createRevisedBuild(String name, int revision) {
    ServiceBuild.Builder build = createBuild("web", "cart", 1, 2).toBuilder().setBuild(name);
    build
        .getCapabilitiesBuilder(0)
        .setIdentityScheme(1)
        .getVersionsBuilder(1)
        .getConverterBuilder()
        .setSourceVersion(1)
        .setUpRevision(revision);
    return build.build();
  }

  private void recordElapsedWindow(long elapsedMillis) {
    Change change = listChanges().get(0);
    applyCommand(
        LogCommand.newBuilder()
            .setWindowProgress(
                WindowProgress.newBuilder()
                    .setChangeId(change.getId())
                    .setStartCount(change.getRevertWindow().getStartCount())
                    .setElapsedMillis(elapsedMillis)));
  }

  private void registerVersions(int... versions) {
    registerSession(createBuild("web", "cart", versions));
    runReadySteps();
  }

  private AdminResult applyBuild(String service, long windowMillis, int... versions) {
    return applyBuild(createBuild(service, "cart", versions), windowMillis);
  }

  private AdminResult applyBuild(ServiceBuild build, long windowMillis) {
    return executeCommand(
        AdminCommand.newBuilder()
            .setApply(ApplyBuild.newBuilder().setBuild(build).setRevertWindowMillis(windowMillis)));
  }

  private static AdminCommand.Builder createDelayedStart(int version, Hold... holds) {
    AdminCommand.Builder start = createStart("cart", version, holds);
    start.getStartBuilder().setContractDelayMillis(DAY_MILLIS);
    return start;
  }

  private static AdminCommand.Builder createPromoteTo(int version) {
    AdminCommand.Builder promote = createPromote("cart");
    promote.getPromoteBuilder().setTargetVersion(version);
    return promote;
  }

  private List<Change> listChanges() {
    return state.getChanges().listChanges("cart");
  }
}
