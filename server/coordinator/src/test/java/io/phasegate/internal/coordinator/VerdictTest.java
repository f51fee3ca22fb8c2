package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createHostEviction;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.config.Address;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ProbeReport;
import io.phasegate.internal.protocol.RetireService;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerdictTest extends FleetFixture {
  private final List<SimulatedApplication> applications = startApplications(40, NEW_BUILD);

  private void rejectCoordinatorTraffic(String host) {
    for (String coordinatorHost : COORDINATOR_HOSTS) {
      simulation.getNetwork().rejectTraffic(coordinatorHost, host);
      simulation.getNetwork().rejectTraffic(host, coordinatorHost);
    }
  }

  /** A store would otherwise hear the announcements of {@code host}, which block by themselves. */
  private void disconnectFromStore(String host) {
    simulation.getNetwork().partitionHosts(List.of(host), List.of(STORE_NODE.id()));
  }

  /** Returns the verdict that {@code host} must get once it is cut off from the coordinator. */
  private String prepareCutOffHost(String host, boolean reachesStore) {
    if (reachesStore) {
      return "PARTITIONED";
    }
    disconnectFromStore(host);
    return "UNREACHABLE";
  }

  private void assertStartBlocked(String expectedHost, String expectedReason) {
    executeCommand(createStart(FORMAT, 2));
    assertBlocked(expectedHost, expectedReason);
    assertThat(getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(1);
  }

  @Test
  void newFormatDoesNotCompleteStepThatPartitionedSessionHasNotAdopted() {
    applications.get(0).hasHungOperation = true;
    long epoch = getStatus().getCommittedState().getEpoch();
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    waitForStatus(status -> status.getCommittedState().getEpoch() > epoch);
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);

    startApplication("search", TestRequests.createBuild("search", "index", 1));
    simulation.runFor(LONG_WAIT);

    assertThat(getStatus().getCompletedEpoch()).isEqualTo(epoch + 2);
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.PENDING);
  }

  @Test
  void stepDoesNotCompleteWhileSessionSendsHeartbeatsButReceivesNothing() {
    SimulatedProcess process = applications.get(0).process;
    dropPushesAfterFirstRound(process);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(LONG_WAIT);
    // The session then learns of the epoch from a store's refusal.
    simulation.awaitResult(
        applications.get(0).session.handleFence(getStatus().getCommittedState()));
    simulation.runFor(LONG_WAIT);

    assertThat(getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(1, 2);
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.PENDING);
    assertThat(getChangeStatus().getBlockersList())
        .extracting(Blocker::getHost)
        .contains(process.getHost());
  }

  @Test
  void lateHeartbeatResponseDoesNotReplaceRefusalOfIncapableBuild() {
    SimulatedApplication old = startApplication("old", OLD_BUILD);
    executeCommand(AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setHost("old")));
    COORDINATOR_HOSTS.forEach(host -> nodeProcesses.get(host).pause());
    FleetState fence =
        old.state.toBuilder()
            .setEpoch(old.state.getEpoch() + 1)
            .putFormats(
                FORMAT, FormatState.newBuilder().addLiveVersions(2).setWriteVersion(2).build())
            .build();
    simulation.awaitResult(old.session.handleFence(fence));

    COORDINATOR_HOSTS.forEach(host -> nodeProcesses.get(host).resume());
    simulation.runFor(LONG_WAIT);

    assertThat(old.refusal.getCode()).isEqualTo(ErrorCode.NOT_ADMITTED);
  }

  @Test
  void contractPassesPausedProcessWhichIsThenRefused() {
    SimulatedApplication oldApplication = startApplication("old", OLD_BUILD);
    oldApplication.process.pause();
    executeCommand(createStart(FORMAT, 2));
    assertThat(waitForPhase(Phase.STABLE))
        .isBetween(SESSION_TIMEOUT.minusSeconds(1), SESSION_TIMEOUT.plusSeconds(1));
    oldApplication.process.resume();
    simulation.runUntil(() -> oldApplication.refusal != null, LONG_WAIT);
    assertThat(oldApplication.refusal.getCode()).isEqualTo(ErrorCode.NOT_ADMITTED);
  }

  @Test
  void pausedNodeIsExcludedAlthoughItsClientsCannotReachIt() {
    nodeProcesses.get(STORE_NODE.id()).pause();
    applications.forEach(SimulatedApplication::connectToStore);
    executeCommand(createStart(FORMAT, 2));
    assertThat(waitForPhase(Phase.STABLE)).isLessThan(SESSION_TIMEOUT.plusSeconds(1));
    assertThat(
            simulation
                .awaitResult(admin.getHistory(HistoryRequest.getDefaultInstance()))
                .getEntriesList())
        .anyMatch(entry -> entry.getDescription().endsWith("instance=cache-0 with verdict=PAUSED"));
  }

  @Test
  void manyPausedMembersBlock() {
    applications.subList(0, 3).forEach(application -> application.process.pause());
    assertStartBlocked("web-0", "PAUSED");
    applications.get(0).process.resume();
    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "4, false", "1, true", "4, true"})
  void rejectingFirewallBlocksAdvance(int hostCount, boolean reachesStore) {
    List<String> verdicts =
        IntStream.range(0, hostCount)
            .mapToObj(index -> prepareCutOffHost("web-" + index, reachesStore))
            .toList();
    IntStream.range(0, hostCount).forEach(index -> rejectCoordinatorTraffic("web-" + index));
    assertStartBlocked("web-0", verdicts.get(0));
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkThatFailsWhileProposalWaitsBlocksAdvance(boolean reachesStore) {
    String verdict = prepareCutOffHost("web-0", reachesStore);
    applications.get(1).connectToStore();
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    assertStartBlocked("web-0", verdict);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getNetwork().dropTraffic(STORE_NODE.id(), "web-1");
    executeCommand(createHostEviction("web-0"));
    assertStartBlocked("web-1", "cannot reach nodeId=cache-0");
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void linkThatFailsWhileExpandAwaitsAdoptionBlocksSwitch() {
    disconnectFromStore("web-0");
    applications.get(1).connectToStore();
    dropPushesAfterFirstRound(applications.get(0).process);
    executeCommand(createStart(FORMAT, 2));
    // The other sessions confirm the switch in this time.
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().dropTraffic(STORE_NODE.id(), "web-1");
    executeCommand(createHostEviction("web-0"));

    assertBlocked("web-1", "cannot reach nodeId=cache-0");
    assertThat(getChangeStatus().getChange().getPhase()).isEqualTo(Phase.PENDING);
    assertThat(getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getWriteVersion())
        .isEqualTo(1);

    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void linkThatFailsAfterCompleteExpandBlocksSwitchThatSessionsHaveConfirmed(int delayMillis) {
    applications.get(1).connectToStore();
    CompletableFuture<Void> shardAnswer = new CompletableFuture<>();
    table.confirmationDelay =
        proposed ->
            proposed.getFormatsOrThrow(FORMAT).getWriteVersion() == 2
                ? shardAnswer
                : CompletableFuture.allOf();
    executeCommand(createStart(FORMAT, 2));
    waitForPhase(Phase.EXPANDED);
    simulation.runFor(Duration.ofMillis(300));
    assertThat(getChangeStatus().getBlockersList())
        .as("only the shards have not confirmed the switch")
        .isNotEmpty()
        .allMatch(blocker -> blocker.getHost().isEmpty());

    simulation.getNetwork().dropTraffic(STORE_NODE.id(), "web-1");
    simulation.runFor(Duration.ofMillis(delayMillis));
    shardAnswer.complete(null);

    assertBlocked("web-1", "cannot reach nodeId=cache-0");
    assertThat(getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getWriteVersion())
        .isEqualTo(1);
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void membersRestartedOnSamePortsDoNotDelayChange() {
    applications.subList(0, 4).forEach(application -> application.process.kill());
    startApplications(4, NEW_BUILD);
    executeCommand(createStart(FORMAT, 2));
    assertThat(waitForPhase(Phase.STABLE)).isLessThan(Duration.ofSeconds(1));
    assertThat(getStatus().getSessionCount()).isEqualTo(applications.size());
  }

  @Test
  void silentMemberThatStoreHearsFromBlocks() {
    SimulatedApplication application = applications.get(0);
    application.process.pause();
    simulation.addInvariant(
        () ->
            storeMember
                .getSessionActivity()
                .recordRequest(application.session.getIdentity().getSessionId()));
    assertStartBlocked("web-0", "PARTITIONED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionAfterCommitBlocksFenceButNotRollback(boolean reachesStore) {
    String verdict = prepareCutOffHost("web-1", reachesStore);
    applications.get(0).hasHungOperation = true;
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partitionHosts(List.of("web-1"), COORDINATOR_HOSTS);
    assertBlocked("web-1", verdict);
    assertThat(getStatus().getFenceEpoch()).isLessThan(applications.get(0).state.getEpoch());
    executeCommand(createRollback(FORMAT));
    waitForPhase(Phase.ROLLED_BACK);
    startApplication("old", OLD_BUILD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionWhileSwitchIsProposedBlocksFenceOfExpandButNotRollback(boolean reachesStore) {
    String verdict = prepareCutOffHost("web-1", reachesStore);
    dropPushesAfterFirstRound(applications.get(1).process);
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partitionHosts(List.of("web-1"), COORDINATOR_HOSTS);
    assertBlocked("web-1", verdict);
    assertThat(getStatus().getFenceEpoch()).isLessThan(applications.get(0).state.getEpoch());
    assertThat(applications.get(0).state.getFormatsOrThrow(FORMAT).getWriteVersion()).isEqualTo(1);

    executeCommand(createRollback(FORMAT));
    waitForPhase(Phase.ROLLED_BACK);
  }

  @Test
  void hookExcludesVanishedMachine() {
    disconnectFromStore("web-0");
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    assertStartBlocked("web-0", "UNREACHABLE");
    terminatedHosts.add("web-0");
    waitForPhase(Phase.STABLE);
  }

  @Test
  void crashThatNoLeaderObservedNeedsWitnessOnSameHost() {
    killCoordinators();
    applications.get(0).process.kill();
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    assertStartBlocked("web-0", "UNREACHABLE");
    startApplication("web-0", NEW_BUILD);
    waitForPhase(Phase.STABLE);
  }

  @Test
  void probeReportFromMemberOtherThanWitnessIsIgnored() {
    killCoordinators();
    applications.get(0).process.kill();
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    assertStartBlocked("web-0", "UNREACHABLE");
    // A paused witness leaves each delegated probe unanswered until its timeout.
    SimulatedApplication witness = startApplication("web-0", NEW_BUILD);
    witness.process.pause();
    RpcChannel leader =
        applications.get(1).transport.openChannel(new Address(getStatus().getLeaderNodeId(), 7000));

    for (int iteration = 0; iteration < 40; iteration++) {
      for (long probeId = 1; probeId <= 10; probeId++) {
        leader.send(
            SessionMethods.REPORT_PROBE,
            ProbeReport.newBuilder()
                .setProbeId((2L << Integer.SIZE) + probeId)
                .setOutcome(ProbeReport.Outcome.REFUSED)
                .build());
      }
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(getStatus().getSessionCount()).isEqualTo(applications.size() + 1);
    witness.process.resume();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void partitionOfConfirmedLinkBlocksCommitThatWaitsForAnotherMember() {
    applications.get(1).connectToStore();
    applications.get(0).process.pause();
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofMillis(500));
    simulation.getNetwork().dropTraffic(STORE_NODE.id(), "web-1");
    simulation.runFor(Duration.ofSeconds(1));
    applications.get(0).process.resume();

    assertStartBlocked("web-1", "cannot reach nodeId=cache-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionAfterCommitBlocksFenceAndCompletion(boolean afterFence) {
    applications.get(1).connectToStore();
    applications.get(0).hasHungOperation = !afterFence;
    cache.unavailableShards.addAll(List.of(0, 1));
    long epoch = getStatus().getCompletedEpoch();
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofMillis(500));
    simulation.getNetwork().dropTraffic(STORE_NODE.id(), "web-1");
    simulation.runFor(Duration.ofSeconds(1));
    cache.unavailableShards.clear();

    assertBlocked("web-1", "cannot reach nodeId=cache-0");
    assertThat(getStatus().getFenceEpoch()).isEqualTo(afterFence ? epoch + 1 : epoch);
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.EXPANDED);
  }

  @Test
  void memberThatPausesAfterItsConfirmationDoesNotDelayCommit() {
    long epoch = getStatus().getCompletedEpoch();
    applications.get(0).process.pause();
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofMillis(100));
    applications.get(1).process.pause();
    simulation.runFor(Duration.ofSeconds(2));
    applications.get(0).process.resume();
    simulation.runFor(Duration.ofMillis(100));

    assertThat(getStatus().getCommittedState().getEpoch()).isEqualTo(epoch + 1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getStatus().getCompletedEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void probeFromBeforeCommitDoesNotCompleteStepWithoutPartitionedSession() {
    long epoch = getStatus().getCompletedEpoch();
    applications.get(0).process.pause();
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofMillis(100));
    applications.get(1).process.pause();
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().partitionHosts(List.of("web-1"), COORDINATOR_HOSTS);
    applications.get(1).process.resume();
    applications.get(0).process.resume();
    simulation.runFor(SESSION_TIMEOUT.multipliedBy(2));

    assertThat(getStatus().getCommittedState().getEpoch()).isEqualTo(epoch + 1);
    assertThat(getStatus().getCompletedEpoch()).as("completedEpoch").isEqualTo(epoch);
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.EXPANDED);
  }

  @Test
  void evictedProcessThatResumesWithoutCoordinatorBlocksDiscard() {
    DiscardCheck check = DiscardCheck.newBuilder().setFormat(FORMAT).setVersion(3).build();
    SimulatedApplication canary =
        startApplication("canary", TestRequests.createBuild("web", FORMAT, 1, 2, 3));
    canary.connectToStore();
    canary.process.pause();
    waitForStatus(status -> status.getSessionCount() == applications.size());
    simulation.getNetwork().partitionHosts(List.of("canary"), COORDINATOR_HOSTS);
    canary.process.resume();
    simulation.runFor(SESSION_TIMEOUT);

    assertThatThrownBy(() -> simulation.awaitResult(admin.call(AdminMethods.CHECK_DISCARD, check)))
        .hasMessageContaining("runs without the coordinator");

    canary.process.kill();
    simulation.runFor(SESSION_TIMEOUT);
    executeCommand(createHostEviction("canary"));
    assertThat(simulation.awaitResult(admin.call(AdminMethods.CHECK_DISCARD, check)).getVersion())
        .isEqualTo(3);
  }

  @Test
  void evictedProcessThatResumesWithoutCoordinatorBlocksRetirementAndFormatRemoval() {
    AdminCommand.Builder retire =
        AdminCommand.newBuilder().setRetireService(RetireService.newBuilder().setService("search"));
    AdminCommand.Builder removeFormat = AdminCommand.newBuilder().setRemoveFormat("index");
    SimulatedApplication search =
        startApplication("search", TestRequests.createBuild("search", "index", 1));
    search.connectToStore();
    search.process.pause();
    waitForStatus(status -> status.getSessionCount() == applications.size());
    executeCommand(retire);
    simulation.getNetwork().partitionHosts(List.of("search"), COORDINATOR_HOSTS);
    search.process.resume();
    simulation.runFor(SESSION_TIMEOUT);

    assertThatThrownBy(() -> executeCommand(retire))
        .hasMessageContaining("runs without the coordinator");
    assertThatThrownBy(() -> executeCommand(removeFormat))
        .hasMessageContaining("runs without the coordinator");

    search.process.kill();
    simulation.runFor(SESSION_TIMEOUT);
    executeCommand(createHostEviction("search"));
    assertThat(executeCommand(retire).getChanged()).isFalse();
    assertThat(executeCommand(removeFormat).getChanged()).isTrue();
  }

  @Test
  void newLeaderListsOnlyTheNodesThatFailToReconnect() {
    storeMember.setReadiness(Optional::empty);
    simulation.runFor(SESSION_TIMEOUT);
    String formerLeader = getStatus().getLeaderNodeId();
    nodeProcesses.get(formerLeader).kill();
    Set<String> listedNodeIds = new HashSet<>();

    waitForStatus(
        status -> {
          if (status.getLeaderNodeId().equals(formerLeader)) {
            return false;
          }
          status.getUnreadyNodesList().forEach(node -> listedNodeIds.add(node.getNodeId()));
          return listedNodeIds.contains(formerLeader);
        });

    assertThat(listedNodeIds).containsExactly(formerLeader);
  }

  @Test
  void evictedProcessThatResumesWithoutCoordinatorBlocksAcrossLeaderChange() {
    applications.get(0).connectToStore();
    applications.get(0).process.pause();
    waitForStatus(status -> status.getSessionCount() == applications.size() - 1);
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    applications.get(0).process.resume();
    simulation.runFor(Duration.ofMillis(10));
    assertStartBlocked("web-0", "PARTITIONED");

    simulation.getNetwork().dropTraffic("web-0", STORE_NODE.id());
    killCoordinators();
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    assertStartBlocked("web-0", "UNREACHABLE");
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void evictedProcessThatResumesBehindOneWayPartitionBlocks(boolean isOutbound, boolean resets) {
    applications.get(0).connectToStore();
    applications.get(0).process.pause();
    waitForStatus(status -> status.getSessionCount() == applications.size() - 1);
    for (String coordinatorHost : COORDINATOR_HOSTS) {
      String sourceHost = isOutbound ? "web-0" : coordinatorHost;
      String destinationHost = isOutbound ? coordinatorHost : "web-0";
      if (resets) {
        simulation.getNetwork().rejectTraffic(sourceHost, destinationHost);
      } else {
        simulation.getNetwork().dropTraffic(sourceHost, destinationHost);
      }
    }
    applications.get(0).process.resume();
    simulation.runFor(Duration.ofMillis(10));

    assertStartBlocked("web-0", "PARTITIONED");
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void refusedBuildBlocksOnlyUntilItReachesCoordinator() {
    SimulatedApplication old = startApplication("old", OLD_BUILD);
    old.process.pause();
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    waitForPhase(Phase.EXPANDED);
    simulation.getNetwork().partitionHosts(List.of("old"), COORDINATOR_HOSTS);
    old.process.resume();
    simulation.addInvariant(
        () ->
            storeMember
                .getSessionActivity()
                .recordRequest(old.session.getIdentity().getSessionId()));
    executeCommand(TestRequests.createPromote(FORMAT));
    assertBlocked("old", "PARTITIONED");

    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
    assertThat(old.refusal.getCode()).isEqualTo(ErrorCode.NOT_ADMITTED);
  }

  @Test
  void hookDoesNotEvictProcessThatStoreHears() {
    long sessionId = applications.get(0).session.getIdentity().getSessionId();
    simulation.addInvariant(() -> storeMember.getSessionActivity().recordRequest(sessionId));
    terminatedHosts.add("web-0");
    rejectCoordinatorTraffic("web-0");

    assertStartBlocked("web-0", "PARTITIONED");
    assertThat(getStatus().getSessionCount()).isEqualTo(applications.size());
  }

  @Test
  void applicationThatCannotReachExternalServerBlocks() {
    applications.get(0).table.unavailableShards.add(1);
    assertStartBlocked("web-0", "cannot reach nodeId=table-server-2");
    applications.get(0).table.unavailableShards.clear();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void externalServerThatLeaderCannotReachBlocksUntilEvictedAndCountsAgainOnReturn() {
    table.quorumSize = 3;
    table.unavailableShards.add(1);
    applications.get(0).table.unavailableShards.add(1);
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    assertBlocked("", "the leader cannot reach nodeId=table-server-2");
    executeCommand(
        AdminCommand.newBuilder()
            .setEvict(EvictMembers.newBuilder().setInstance("table-server-2")));
    waitForPhase(Phase.EXPANDED);

    table.unavailableShards.clear();
    simulation.runFor(Duration.ofSeconds(2));
    executeCommand(TestRequests.createPromote(FORMAT));
    assertBlocked("web-0", "cannot reach nodeId=table-server-2");
  }

  @Test
  void evictedProcessThatExternalServerHearsBlocksHoweverManyEvictionsFollowed() {
    SimulatedApplication resumed = applications.get(0);
    resumed.table.announcedSessions = table.announcedSessions;
    resumed.process.pause();
    waitForStatus(status -> status.getSessionCount() == applications.size() - 1);
    List<SimulatedApplication> batch =
        IntStream.range(0, 1100).mapToObj(index -> startApplication("batch", NEW_BUILD)).toList();
    batch.forEach(application -> application.process.pause());
    executeCommand(createHostEviction("batch"));
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    resumed.process.resume();
    simulation.runFor(Duration.ofMillis(10));

    assertStartBlocked("web-0", "PARTITIONED");
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proxyThatAcceptsProbesDoesNotTurnPartitionIntoPause(boolean reachesStore) {
    String verdict = prepareCutOffHost("web-0", reachesStore);
    COORDINATOR_HOSTS.forEach(simulation.getNetwork()::addProxy);
    applications.get(1).process.pause();
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);

    assertStartBlocked("web-0", verdict);
    assertThat(getStatus().getSessionCount()).isEqualTo(applications.size() - 1);
    simulation.getNetwork().healPartitions();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void proxyOfProbePortAloneDoesNotTurnPartitionIntoPause() {
    disconnectFromStore("proxied");
    SimulatedApplication application = launchApplication("proxied", NEW_BUILD, 9000);
    simulation.runUntil(() -> application.admitted, SESSION_TIMEOUT);
    simulation.getNetwork().addPortProxy(new Address("proxied", 9000));
    simulation.getNetwork().partitionHosts(List.of("proxied"), COORDINATOR_HOSTS);

    assertStartBlocked("proxied", "UNREACHABLE");
    simulation.getNetwork().healPartitions();
    application.process.pause();
    waitForPhase(Phase.STABLE);
  }

  @Test
  void evictedProcessThatHasCalledNoStoreBlocks() {
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    executeCommand(createHostEviction("web-0"));
    simulation.runFor(SESSION_TIMEOUT.multipliedBy(2));

    assertStartBlocked("web-0", "PARTITIONED");
  }

  @Test
  void resumptionWaitsForAnswerOfCoordinatorUntilTimeout() {
    SimulatedApplication application = applications.get(0);
    assertThat(application.session.awaitResumption()).isDone();
    application.process.pause();
    simulation.runFor(Duration.ofSeconds(3));
    application.process.resume();
    CompletableFuture<Void> answered = application.session.awaitResumption();
    assertThat(answered).isNotDone();
    simulation.runUntil(answered::isDone, Duration.ofMillis(100));

    application.process.pause();
    simulation.getNetwork().partitionHosts(List.of("web-0"), COORDINATOR_HOSTS);
    simulation.runFor(Duration.ofSeconds(3));
    application.process.resume();
    CompletableFuture<Void> unanswered = application.session.awaitResumption();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(unanswered).isNotDone();
    simulation.runUntil(unanswered::isDone, Duration.ofSeconds(3));
  }
}
