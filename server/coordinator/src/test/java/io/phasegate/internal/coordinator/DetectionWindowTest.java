package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The age of the evidence for forward decisions, in a fleet of 2,100 sessions. */
class DetectionWindowTest extends FleetFixture {
  private static final Duration DETECTION_WINDOW = Duration.ofSeconds(1);

  enum Decision {
    COMMIT,
    FENCE,
    COMPLETION
  }

  enum Peer {
    LEADER,
    STORE_NODE,
    EXTERNAL_SERVER
  }

  private final List<SimulatedApplication> applications = startApplications(2100, NEW_BUILD);

  static Stream<Arguments> listCases() {
    return Stream.of(Decision.values())
        .flatMap(decision -> Stream.of(Peer.values()).map(peer -> Arguments.of(decision, peer)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void decidesNothingOneSecondAfterLinkFails(Decision decision, Peer peer) {
    applications.forEach(SimulatedApplication::connectToStore);
    long epoch = getStatus().getCompletedEpoch();
    Runnable endDelay = delayDecision(decision);
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofSeconds(1));
    List<Long> expectedEpochs =
        List.of(
            decision == Decision.COMMIT ? epoch : epoch + 1,
            decision == Decision.COMPLETION ? epoch + 1 : epoch,
            epoch);
    assertThat(getStageEpochs()).isEqualTo(expectedEpochs);

    SimulatedApplication partitioned = applications.get(1234);
    cutLink(partitioned, peer);
    simulation.runFor(DETECTION_WINDOW);
    endDelay.run();
    simulation.runFor(SESSION_TIMEOUT.multipliedBy(2));

    assertThat(getStageEpochs()).isEqualTo(expectedEpochs);
    simulation.getNetwork().healPartitions();
    partitioned.table.unavailableShards.clear();
    waitForPhase(Phase.EXPANDED);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void decidesNothingRightAfterLinkFails(Decision decision, Peer peer) {
    applications.forEach(SimulatedApplication::connectToStore);
    Runnable endDelay = delayDecision(decision);
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofSeconds(1));
    List<Long> expectedEpochs = getStageEpochs();

    cutLink(applications.get(1234), peer);
    endDelay.run();
    simulation.runFor(DETECTION_WINDOW);

    assertThat(getStageEpochs()).isEqualTo(expectedEpochs);
  }

  @ParameterizedTest
  @EnumSource
  void commitsNoSwitchWithItsExpandRightAfterLinkFails(Peer peer) {
    applications.forEach(SimulatedApplication::connectToStore);
    long epoch = getStatus().getCompletedEpoch();
    CompletableFuture<Void> switchConfirmation = new CompletableFuture<>();
    table.confirmationDelay =
        state -> state.getEpoch() == epoch + 2 ? switchConfirmation : CompletableFuture.allOf();
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofMillis(300));
    assertThat(getStageEpochs()).containsExactly(epoch + 1, epoch + 1, epoch);

    cutLink(applications.get(1234), peer);
    switchConfirmation.complete(null);

    assertBlockedUntilHealed(List.of(epoch + 1, epoch + 1, epoch), Phase.STABLE);
  }

  /** The switch's round is then young, but the Fence stage that shares its check has waited. */
  @Test
  void completesNoExpandAfterLinkFailsBehindRepeatedRound() {
    long epoch = getStatus().getCompletedEpoch();
    table.fenceDelay = new CompletableFuture<>();
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofSeconds(1));
    executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance(STORE_NODE.id())));
    simulation.runFor(Duration.ofMillis(20));

    cutLink(applications.get(1234), Peer.LEADER);
    table.fenceDelay.complete(null);

    assertBlockedUntilHealed(List.of(epoch + 1, epoch + 1, epoch), Phase.STABLE);
  }

  /** Until its decision, the leader receives the same messages as without the partition. */
  @Test
  void decidesOnlyWithinTheWindowAfterLinkFailsBehindItsLastReport() {
    Runnable endDelay = delayDecision(Decision.FENCE);
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofSeconds(1));
    List<Long> expectedEpochs = getStageEpochs();
    // The last check then waits for the probe of this process.
    applications.get(1).process.pause();
    endDelay.run();
    simulation.runFor(Duration.ofMillis(100));
    assertThat(getStageEpochs()).isEqualTo(expectedEpochs);

    cutLink(applications.get(1234), Peer.LEADER);
    simulation.runFor(DETECTION_WINDOW);
    List<Long> decidedEpochs = getStageEpochs();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(decidedEpochs).isNotEqualTo(expectedEpochs);
    assertThat(getStageEpochs()).isEqualTo(decidedEpochs);
  }

  /** The cut link has passed the final check, so only the expiry of its evidence blocks. */
  @ParameterizedTest
  @EnumSource
  void decidesNothingOnLateReportOfFinalCheck(Peer peer) {
    Runnable endDelay = startDelayedFence();
    List<Long> expectedEpochs = getStageEpochs();
    SimulatedApplication late = applications.get(1);
    cutLink(late, Peer.LEADER);
    endDelay.run();
    simulation.runFor(Duration.ofMillis(300));

    cutLink(applications.get(1234), peer);
    simulation.runFor(DETECTION_WINDOW);
    for (String host : COORDINATOR_HOSTS) {
      simulation.getNetwork().restoreTraffic(late.process.getHost(), host);
      simulation.getNetwork().restoreTraffic(host, late.process.getHost());
    }

    assertBlockedUntilHealed(expectedEpochs);
  }

  /** A probe stands in for the final check, so only its expiry blocks. */
  @Test
  void decidesNothingOnProbeFromBeforePartition() {
    Runnable endDelay = startDelayedFence();
    List<Long> expectedEpochs = getStageEpochs();
    SimulatedApplication partitioned = applications.get(1234);
    partitioned.process.pause();
    simulation.runFor(DETECTION_WINDOW);

    cutLink(partitioned, Peer.LEADER);
    partitioned.process.resume();
    simulation.runFor(DETECTION_WINDOW);
    endDelay.run();

    assertBlockedUntilHealed(expectedEpochs);
  }

  /** Starts a change whose fence is pending, and returns the action that ends its wait. */
  private Runnable startDelayedFence() {
    applications.forEach(SimulatedApplication::connectToStore);
    long epoch = getStatus().getCompletedEpoch();
    Runnable endDelay = delayDecision(Decision.FENCE);
    executeCommand(createStart(FORMAT, 2, Hold.BEFORE_SWITCH));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getStageEpochs()).containsExactly(epoch + 1, epoch, epoch);
    return endDelay;
  }

  private void assertBlockedUntilHealed(List<Long> expectedEpochs) {
    assertBlockedUntilHealed(expectedEpochs, Phase.EXPANDED);
  }

  private void assertBlockedUntilHealed(List<Long> expectedEpochs, Phase expectedPhase) {
    simulation.runFor(DETECTION_WINDOW.multipliedBy(2));
    assertThat(getStageEpochs()).isEqualTo(expectedEpochs);
    simulation.getNetwork().healPartitions();
    applications.get(1234).table.unavailableShards.clear();
    waitForPhase(expectedPhase);
  }

  @Test
  void changeFinishesWhileSomeProcessIsAlwaysPaused() {
    applications.forEach(SimulatedApplication::connectToStore);
    pauseRepeatedly(/* index= */ 0);
    simulation.runFor(Duration.ofSeconds(2));
    executeCommand(createStart(FORMAT, 2));

    // Each of the three steps waits for one pause in its Confirm stage.
    assertThat(waitForPhase(Phase.STABLE)).isLessThan(Duration.ofSeconds(15));
  }

  /** Keeps 0.5% of the processes in pauses of 2 s. */
  private void pauseRepeatedly(int index) {
    SimulatedProcess process = applications.get(index % applications.size()).process;
    process.pause();
    simulation.schedule(Duration.ofSeconds(2), process::resume);
    simulation.schedule(Duration.ofMillis(190), () -> pauseRepeatedly(index + 1));
  }

  /** Makes {@code decision} wait without a partition, and returns the action that ends the wait. */
  private Runnable delayDecision(Decision decision) {
    SimulatedApplication slow = applications.get(0);
    return switch (decision) {
      case COMMIT -> {
        slow.process.pause();
        yield slow.process::resume;
      }
      case FENCE -> {
        slow.hasHungOperation = true;
        yield () -> slow.hungOperation.complete(null);
      }
      case COMPLETION -> {
        cache.unavailableShards.addAll(List.of(0, 1));
        yield cache.unavailableShards::clear;
      }
    };
  }

  private void cutLink(SimulatedApplication application, Peer peer) {
    List<String> hosts = List.of(application.process.getHost());
    switch (peer) {
      case LEADER -> simulation.getNetwork().partitionHosts(hosts, COORDINATOR_HOSTS);
      case STORE_NODE -> simulation.getNetwork().partitionHosts(hosts, List.of(STORE_NODE.id()));
      case EXTERNAL_SERVER -> application.table.unavailableShards.add(0);
    }
  }

  private List<Long> getStageEpochs() {
    FleetStatus status = getStatus();
    return List.of(
        status.getCommittedState().getEpoch(), status.getFenceEpoch(), status.getCompletedEpoch());
  }
}
