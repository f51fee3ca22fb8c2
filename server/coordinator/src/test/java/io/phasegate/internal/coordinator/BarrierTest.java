package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createHostEviction;
import static io.phasegate.internal.coordinator.TestRequests.createPromote;
import static io.phasegate.internal.coordinator.TestRequests.createResume;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.CacheReplicaMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BarrierTest extends FleetFixture {
  enum Stage {
    CONFIRM,
    ADOPT,
    FENCE,
    COUNT
  }

  @Test
  void switchFollowsLastOldProcessWithoutWaitingForTimer() {
    List<SimulatedApplication> applications = startApplications(2100, NEW_BUILD);
    SimulatedApplication oldApplication = startApplication("old", OLD_BUILD);
    executeCommand(createStart(FORMAT, 2));
    assertThat(getChangeStatus().getBlockersList())
        .singleElement()
        .extracting(Blocker::getKind, Blocker::getService, Blocker::getHost, Blocker::getBuild)
        .containsExactly(Blocker.Kind.MISSING_CODEC, "web", "old", "[1]");
    oldApplication.process.kill();
    // In simulated time, and below the interval of every timer.
    assertThat(waitForPhase(Phase.STABLE)).isLessThan(Duration.ofMillis(100));
    assertThat(applications)
        .allMatch(
            application -> application.state.getFormatsOrThrow(FORMAT).getWriteVersion() == 2);
  }

  @Test
  void switchTakesThreePushesToEachSession() {
    SimulatedApplication application = startApplications(3, NEW_BUILD).get(0);
    List<Directive> pushes = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.receiver().equals(application.process)
                  && call.request() instanceof Directive directive) {
                pushes.add(directive);
              }
            });

    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_CONTRACT));
    waitForPhase(Phase.MIGRATED);

    assertThat(pushes)
        .extracting(Directive::hasCommittedDelta, Directive::hasRound)
        .containsExactly(tuple(false, true), tuple(true, true), tuple(true, false));
  }

  @ParameterizedTest
  @EnumSource
  void newLeaderResumesStageDespiteLostMessages(Stage stage) {
    SimulatedApplication application = startApplications(20, NEW_BUILD).get(0);
    table.recordCounts.put(1, 5L);
    application.hasHungOperation = stage == Stage.ADOPT;
    if (stage == Stage.CONFIRM) {
      simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    } else if (stage == Stage.FENCE) {
      cache.unavailableShards.addAll(List.of(0, 1));
    }
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getChangeStatus().getBlockersList())
        .extracting(Blocker::getKind)
        .containsExactly(
            switch (stage) {
              case CONFIRM -> Blocker.Kind.CONFIRMATION;
              case ADOPT -> Blocker.Kind.ADOPTION;
              case FENCE -> Blocker.Kind.SHARD;
              case COUNT -> Blocker.Kind.OLD_RECORDS;
            });

    String oldLeader = getStatus().getLeaderNodeId();
    nodeProcesses.get(oldLeader).kill();
    simulation.getNetwork().healPartitions();
    simulation.getNetwork().setFaultRates(0.03, 0.03, 0.03);
    application.hasHungOperation = false;
    cache.unavailableShards.clear();
    table.recordCounts.clear();
    assertThat(getStatus().getLeaderNodeId()).isNotEqualTo(oldLeader);
    startCoordinator(oldLeader);
    waitForPhase(Phase.STABLE);
  }

  @Test
  void hungOperationDelaysStepAndRollbackOnlyUntilTimeout() {
    startApplications(3, NEW_BUILD).get(0).hasHungOperation = true;
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH, Hold.BEFORE_CONTRACT));
    assertThat(waitForPhase(Phase.EXPANDED))
        .isBetween(SESSION_TIMEOUT, SESSION_TIMEOUT.plusSeconds(1));
    executeCommand(createPromote(FORMAT));
    waitForPhase(Phase.MIGRATED);
    executeCommand(createRollback(FORMAT));
    waitForPhase(Phase.ROLLED_BACK);
  }

  @Test
  void hungOperationDelaysFenceOfSwitchButNotItsCommit() {
    startApplications(3, NEW_BUILD).get(0).hasHungOperation = true;
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_CONTRACT));
    simulation.runFor(Duration.ofMillis(250));

    assertThat(getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getWriteVersion())
        .isEqualTo(2);
    assertThat(waitForPhase(Phase.MIGRATED).plusMillis(250))
        .isBetween(SESSION_TIMEOUT, SESSION_TIMEOUT.plusSeconds(1));
  }

  @Test
  void unavailableShardCountsAsUnknown() {
    startApplications(1, NEW_BUILD);
    table.recordCounts.put(1, 5L);
    executeCommand(createStart(FORMAT, 2));
    waitForPhase(Phase.MIGRATING);
    table.unavailableShards.add(0);
    table.recordCounts.clear();
    simulation.runFor(LONG_WAIT);
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.MIGRATING);
    table.unavailableShards.clear();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void contractsAfterStatedDelay() {
    startApplications(1, NEW_BUILD);
    AdminCommand.Builder start = createStart(FORMAT, 2);
    start.getStartBuilder().setContractDelayMillis(30_000);
    executeCommand(start);
    assertThat(waitForPhase(Phase.STABLE))
        .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(31));
  }

  @Test
  void haltsOnRiseInFailuresButNotOnSteadyRate() {
    SimulatedApplication application = startApplication("web", NEW_BUILD);
    application.failureCountPerHeartbeat = 10;
    table.recordCounts.put(1, 5L);
    simulation.runFor(LONG_WAIT);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    assertThat(getChangeStatus().getChange().getPauseReason()).isEmpty();
    application.failureCountPerHeartbeat = 100;
    simulation.runFor(SESSION_TIMEOUT);
    table.recordCounts.clear();
    assertBlocked("", "failures rose");
    executeCommand(createResume(FORMAT));
    waitForPhase(Phase.STABLE);
  }

  @Test
  void publishesReplicaMapOnlyAfterMajorityIsSealed() {
    SimulatedApplication application = startApplications(1, NEW_BUILD).get(0);
    simulation.getNetwork().partitionHosts(List.of(STORE_NODE.id()), COORDINATOR_HOSTS);
    cache.unavailableShards.addAll(List.of(0, 1));
    AdminCommand.Builder replacement =
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId(STORE_NODE.id())
                    .setAddress("spare:7000"));
    executeCommand(replacement);
    simulation.runFor(LONG_WAIT);
    assertThat(application.state.getCacheReplicaMap().getSealed()).isTrue();
    cache.unavailableShards.remove(1);
    simulation.runFor(SESSION_TIMEOUT);
    assertThat(application.state.getCacheReplicaMap())
        .isEqualTo(
            CacheReplicaMap.newBuilder()
                .setGeneration(1)
                .putReplacedAddresses(STORE_NODE.id(), "spare:7000")
                .putAddressGenerations(STORE_NODE.id(), 1)
                .build());
    assertThat(executeCommand(replacement).getChanged()).isFalse();
    cache.unavailableShards.clear();
    simulation.runUntil(
        () -> cache.getControlState(0).getFence().equals(application.state), SESSION_TIMEOUT);
  }

  @Test
  void publishesReplicaMapWhileTableShardIsUnavailable() {
    SimulatedApplication application = startApplications(1, NEW_BUILD).get(0);
    table.unavailableShards.add(0);

    executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId(STORE_NODE.id())
                    .setAddress("spare:7000")));

    simulation.runUntil(
        () -> application.state.getCacheReplicaMap().getGeneration() == 1, SESSION_TIMEOUT);
    simulation.runUntil(
        () -> cache.getControlState(0).getFence().equals(application.state), SESSION_TIMEOUT);
    assertThat(application.state.getCacheReplicaMap().getSealed()).isFalse();
  }

  @Test
  void reportsFailingRecoveryCheckAndKeepsPolling() {
    table.failsRecoveryCheck = true;
    waitForStatus(status -> status.getStoreErrorsCount() == table.getShardCount());
    assertThat(getStatus().getStoreErrors(0).getMessage()).contains("no access to the heartbeats");

    table.failsRecoveryCheck = false;
    waitForStatus(status -> status.getStoreErrorsCount() == 0);
  }

  @Test
  void addsFailureOfFenceToStoreError() {
    startApplication("web", NEW_BUILD);
    table.failsFence = true;
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    table.failsRecoveryCheck = true;
    waitForStatus(status -> status.getStoreErrorsCount() > 0);
    assertThat(getStatus().getStoreErrors(0).getMessage()).contains("rows_cart already exists");

    table.failsFence = false;
    waitForStatus(status -> !status.getStoreErrors(0).getMessage().contains("rows_cart"));
  }

  @Test
  void actionForContractHoldKeepsTheDelay() {
    startApplication("web", NEW_BUILD);
    AdminCommand.Builder start = createStart(FORMAT, 2, Hold.BEFORE_CONTRACT);
    start.getStartBuilder().setContractDelayMillis(Duration.ofDays(1).toMillis());
    executeCommand(start);
    waitForPhase(Phase.MIGRATED);

    assertThat(getChangeStatus().getBlockers(0).getNextAction())
        .isEqualTo("run `phasegate promote --hold before-contract cart --to 2`");
  }

  @Test
  void refusesMalformedRequestsAndKeepsServing() {
    SimulatedApplication application =
        launchApplication("web", createBuild("web", FORMAT, 2, 1), 0);
    simulation.runUntil(() -> application.refusal != null, LONG_WAIT);
    assertThat(application.refusal.getMessage()).contains("versions=[2, 1]");
    assertThatThrownBy(() -> executeCommand(AdminCommand.newBuilder()))
        .hasMessageContaining("no known action");
    assertThatThrownBy(() -> executeCommand(createHostEviction("")))
        .hasMessageContaining("INVALID_ARGUMENT");
    assertThat(simulation.awaitResult(admin.listMembers()).getMembersCount()).isEqualTo(4);
  }

  @Test
  void contractWaitsForLongCountOfExternalCacheServerWhileItAnswers() {
    startApplication("web", NEW_BUILD);
    cache.shardsWithUnfinishedCount.add(0);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.MIGRATING);

    cache.unavailableShards.add(0);

    waitForPhase(Phase.STABLE);
  }

  @Test
  void contractCountsCacheReplicaAgainThatHasCopiedSinceItsCountOfZero() {
    startApplication("web", NEW_BUILD);
    cache.copyEpoch = 1;
    cache.shardsWithUnfinishedCount.add(1);
    table.recordCounts.put(1, 1L);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);

    cache.recordCounts.put(1, 1L);
    cache.copyEpoch++;
    simulation.runFor(Duration.ofSeconds(3));
    cache.unavailableShards.add(1);
    table.recordCounts.clear();
    simulation.runFor(LONG_WAIT);

    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.MIGRATING);
    cache.recordCounts.clear();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void contractWaitsForEntriesOnOneCacheReplicaUntilItIsSilent() {
    startApplication("web", NEW_BUILD);
    cache.recordCounts.put(1, 1L);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.MIGRATING);

    cache.unavailableShards.add(0);

    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void contractDelayIgnoresClockJumpAndSurvivesLeaderChange(int jumpDays) {
    startApplications(1, NEW_BUILD);
    AdminCommand.Builder start = createStart(FORMAT, 2);
    start.getStartBuilder().setContractDelayMillis(60_000);
    executeCommand(start);
    waitForPhase(Phase.MIGRATED);
    COORDINATOR_HOSTS.forEach(
        host -> nodeProcesses.get(host).shiftWallClock(Duration.ofDays(jumpDays)));
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.MIGRATED);

    String leader = getStatus().getLeaderNodeId();
    nodeProcesses.get(leader).kill();
    startCoordinator(leader);

    assertThat(waitForPhase(Phase.STABLE))
        .isBetween(Duration.ofSeconds(25), Duration.ofSeconds(40));
  }

  @Test
  void recordedBuildHoldsChangeDuringAndAfterRunOfNewerBuild() {
    ServiceBuild oldJob = TestRequests.createBuild("invoices", FORMAT, 1);
    ServiceBuild newJob = TestRequests.createBuild("invoices", FORMAT, 1, 2);
    startApplications(1, NEW_BUILD);
    executeCommand(AdminCommand.newBuilder().setRecordBuild(oldJob));
    SimulatedApplication manualRun = startApplication("laptop", newJob);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    simulation.awaitResult(manualRun.session.closeAsync());
    simulation.runFor(LONG_WAIT);

    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.PENDING);
    simulation.awaitResult(startApplication("cron", oldJob).session.closeAsync());
    executeCommand(AdminCommand.newBuilder().setRecordBuild(newJob));
    waitForPhase(Phase.STABLE);
  }
}
