package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Requests, limits, failover and compaction in a group of three whose preferred leader is node 0.
 */
final class ReplicationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3, SimulatedCluster.SMALL_LOG);
  private final Simulation simulation = cluster.simulation;

  @Test
  void followerRefusesWithLeaderHint() {
    PhasegateException refusal = awaitFailure(cluster.appendValue(1));

    assertThat(refusal.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(refusal.getFailure().getLeaderNodeId()).isEqualTo("replica0");
    assertThat(refusal.isOutcomeUnknown()).isFalse();
  }

  @Test
  void busyFollowerAppliesEntriesInBatchesAndTheRestWhenIdle() {
    List<Long> leaderValues = cluster.nodes.get(0).states.get(0).values;
    List<Long> followerValues = cluster.nodes.get(1).states.get(0).values;
    Set<Integer> followerSizes = new TreeSet<>();
    for (int index = 0; index < 200; index++) {
      simulation.awaitResult(cluster.appendValue(0));
      followerSizes.add(followerValues.size());
    }

    assertThat(followerSizes).hasSizeBetween(10, 50);
    cluster.waitUntil(() -> followerValues.equals(leaderValues));
  }

  @Test
  void isolatedLeaderServesNoReadAndReportsUnknownOutcome() {
    cluster.isolateNode(0);

    CompletableFuture<Integer> append = cluster.appendValue(0);
    CompletableFuture<Integer> read = cluster.getGroup(0).readLinearizable(() -> 1);

    assertThat(awaitFailure(append).isOutcomeUnknown()).isTrue();
    assertThat(awaitFailure(read).getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.nodes.get(0).leadershipChanges).containsExactly(true, false);
  }

  @Test
  void deposedLeaderServesNoReadAfterPartitionHeals() {
    cluster.isolateNode(0);
    cluster.waitUntil(() -> cluster.getGroup(1).isLeader() || cluster.getGroup(2).isLeader());
    simulation.getNetwork().healPartitions();
    assertThat(cluster.getGroup(0).isLeader()).isTrue();

    CompletableFuture<Integer> read = cluster.getGroup(0).readLinearizable(() -> 1);

    assertThat(awaitFailure(read).getCode()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void deposedLeaderDiscardsResultOfSpeculativeRead() {
    cluster.isolateNode(0);
    cluster.waitUntil(() -> cluster.getGroup(1).isLeader() || cluster.getGroup(2).isLeader());
    simulation.getNetwork().healPartitions();
    AtomicInteger runCount = new AtomicInteger();

    CompletableFuture<Integer> read =
        cluster.getGroup(0).readSpeculatively(runCount::incrementAndGet, result -> Integer.BYTES);

    assertThat(awaitFailure(read).getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(runCount).hasValue(1);
  }

  @Test
  void holdsOnlyEightMebibytesOfSpeculativeResultsAndRepeatsTheOtherReads() {
    for (int round = 0; round < 2; round++) {
      AtomicInteger runCount = new AtomicInteger();

      List<Integer> results =
          IntStream.range(0, 20)
              .mapToObj(
                  index ->
                      cluster
                          .getGroup(0)
                          .readSpeculatively(runCount::incrementAndGet, result -> 1 << 20))
              .toList()
              .stream()
              .map(simulation::awaitResult)
              .toList();

      assertThat(results.subList(0, 8)).containsExactly(1, 2, 3, 4, 5, 6, 7, 8);
      assertThat(results.subList(8, 20)).allMatch(runNumber -> runNumber > 20);
      assertThat(runCount).hasValue(32);
    }
  }

  @Test
  void readDoesNotWaitForSyncOfEntryInFlight() {
    cluster.nodesWithHungDisk.addAll(List.of(0, 1, 2));
    CompletableFuture<Integer> append = cluster.appendValue(0);
    simulation.runFor(Duration.ofMillis(10));

    assertThat(simulation.awaitResult(cluster.getGroup(0).readLinearizable(() -> 1))).isEqualTo(1);
    assertThat(append).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void servesReadWithOnePausedFollower(int follower) {
    cluster.processes.get(follower).pause();
    CompletableFuture<Integer> speculative =
        cluster.getGroup(0).readSpeculatively(() -> 2, result -> Integer.BYTES);

    assertThat(simulation.awaitResult(cluster.getGroup(0).readLinearizable(() -> 1))).isEqualTo(1);
    assertThat(simulation.awaitResult(speculative)).isEqualTo(2);
  }

  @Test
  void throwingQueryFailsOnlyItsOwnRead() {
    CompletableFuture<Integer> failing =
        cluster.getGroup(0).readLinearizable(() -> Integer.parseInt("x"));
    CompletableFuture<Integer> succeeding = cluster.getGroup(0).readLinearizable(() -> 1);

    assertThat(awaitFailure(failing)).hasMessageContaining("NumberFormatException");
    assertThat(simulation.awaitResult(succeeding)).isEqualTo(1);
  }

  @Test
  void controlCommandOvertakesFullBackgroundQueue() {
    List<CompletableFuture<Integer>> results =
        IntStream.range(0, 17)
            .mapToObj(value -> proposeCommand(1 << 20, Priority.BACKGROUND))
            .toList();
    CompletableFuture<Integer> control = proposeCommand(8, Priority.CONTROL);

    assertThat(awaitFailure(results.get(16)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(simulation.awaitResult(control)).isEqualTo(1);
    assertThat(simulation.awaitResult(results.get(15))).isEqualTo(17);
    assertThat(simulation.awaitResult(proposeCommand(1 << 20, Priority.BACKGROUND))).isEqualTo(18);
  }

  @Test
  void defersOverlappingCommandsIntoSharedEntries() {
    cluster.maxSyncDelay = Duration.ofNanos(1000);
    Set<Long> completionTimes = new HashSet<>();
    for (int index = 0; index < 2000; index++) {
      proposeCommand(8, Priority.FOREGROUND)
          .thenRun(() -> completionTimes.add(simulation.getNowNanos()));
      simulation.runFor(Duration.ofNanos(200_000));
    }

    cluster.runForSeconds(1);
    assertThat(cluster.nodes.get(0).states.get(0).values).hasSize(2000);
    assertThat(completionTimes).hasSizeBetween(100, 150);
  }

  @Test
  void commitsBackgroundCommandInTheEntryAfterWaitingForegroundCommands() {
    CompletableFuture<Long> background =
        proposeCommand(8, Priority.BACKGROUND).thenApply(unused -> simulation.getNowNanos());
    CompletableFuture<Long> foreground =
        proposeCommand(8, Priority.FOREGROUND).thenApply(unused -> simulation.getNowNanos());

    simulation.runFor(Duration.ofNanos(100_000));
    CompletableFuture<Long> laterForeground =
        proposeCommand(8, Priority.FOREGROUND).thenApply(unused -> simulation.getNowNanos());

    assertThat(simulation.awaitResult(background))
        .isGreaterThan(simulation.awaitResult(foreground))
        .isEqualTo(simulation.awaitResult(laterForeground));
  }

  @Test
  void doesNotDeferSequentialWriter() {
    cluster.maxSyncDelay = Duration.ofNanos(1000);
    long startNanos = simulation.getNowNanos();

    cluster.commitValues(500);

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void refusesOversizedCommand() {
    assertThat(awaitFailure(proposeCommand(33 << 20, Priority.FOREGROUND)))
        .hasMessageContaining("LIMIT_EXCEEDED: commandBytes=");
  }

  @Test
  void replicaStopsWhenItsStateMachineThrows() {
    CompletableFuture<Integer> result =
        cluster.getGroup(0).proposeCommand(ByteString.EMPTY, Priority.FOREGROUND);

    assertThat(awaitFailure(result).isOutcomeUnknown()).isTrue();
    assertThat(cluster.getUnreadyReason(0)).contains("stopped", "BufferUnderflowException");
  }

  @Test
  void stoppedReplicaKeepsItsEntriesAndLetsTheLogBeCompacted() {
    SimulatedCluster shared = new SimulatedCluster(1, 3, 2, SimulatedCluster.SMALL_LOG);
    RaftGroup<Integer> failing = shared.nodes.get(1).groups.get(1);
    shared.simulation.awaitResult(
        failing.proposeCommand(ValueList.encodeCommand(7, Long.BYTES), Priority.FOREGROUND));
    failing.proposeCommand(ByteString.EMPTY, Priority.FOREGROUND);
    shared.runForSeconds(5);

    for (int value = 0; value < 500; value++) {
      shared.simulation.awaitResult(
          shared
              .getGroup(0)
              .proposeCommand(ValueList.encodeCommand(value, 100), Priority.FOREGROUND));
    }
    shared.runForSeconds(20);

    assertThat(
            shared
                .disks
                .get(1)
                .listNames(HostResources.getLogDirectory(shared.getDataDirectory(1))))
        .filteredOn(name -> !name.equals("spare"))
        .hasSizeBetween(1, 4);
    shared.stopNodes(1);
    shared.startNodes(1);
    shared.runForSeconds(5);
    assertThat(shared.nodes.get(1).states.get(1).values).containsExactly(7L);
    assertThat(shared.nodes.get(1).groups.get(1).findUnreadyReason().orElse(""))
        .contains("BufferUnderflowException");
  }

  @Test
  @ExpectedToFail(
      "A replica cannot know that the command fails on every other, so it cannot skip it")
  void groupServesAfterCommandThatAlwaysThrows() {
    cluster.getGroup(0).proposeCommand(ByteString.EMPTY, Priority.FOREGROUND);

    cluster.runForSeconds(60);

    assertThat(cluster.findLeader()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsWithinOneSimulatedSecondOfLosingLeader(boolean paused) {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedCluster seededCluster = new SimulatedCluster(seed, 3, 1, RaftOptions.DEFAULT);
      seededCluster.commitValues(5);
      seededCluster.appendValue(0);
      seededCluster.simulation.runFor(Duration.ofMillis(seed));
      long startNanos = seededCluster.simulation.getNowNanos();

      if (paused) {
        seededCluster.processes.get(0).pause();
      } else {
        seededCluster.stopNodes(0);
      }
      seededCluster.commitValues(1);

      assertThat(Duration.ofNanos(seededCluster.simulation.getNowNanos() - startNanos))
          .as("seed=%d", seed)
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void slowDisksAndPausedFollowerCauseNoElection() {
    cluster.maxSyncDelay = Duration.ofSeconds(1);
    cluster.processes.get(1).pause();
    cluster.commitValues(20);
    cluster.processes.get(1).resume();
    cluster.commitValues(20);

    assertThat(cluster.nodes.get(0).leadershipChanges).containsExactly(true);
  }

  @Test
  void returnsLeadershipToPreferredNodeWithoutUnknownOutcomes() {
    cluster.stopNodes(0);
    int interimLeader = cluster.waitForLeader();
    cluster.startNodes(0);

    List<CompletableFuture<Integer>> results = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      results.add(cluster.appendValue(cluster.findLeader().orElse(interimLeader)));
      simulation.runFor(Duration.ofMillis(1));
    }

    assertThat(cluster.findLeader()).contains(0);
    assertThat(
            results.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(this::awaitFailure))
        .hasSizeLessThan(50)
        .noneMatch(PhasegateException::isOutcomeUnknown);
    cluster.verifyGroups();
  }

  @Test
  void farBehindFollowerCatchesUpInFewRoundTripsAfterElection() {
    SimulatedCluster largeLogCluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    largeLogCluster.isolateNode(2);
    largeLogCluster.commitValues(10_000);
    largeLogCluster.stopNodes(0);
    largeLogCluster.simulation.getNetwork().healPartitions();

    // One round trip for each entry would take 4 s.
    largeLogCluster.runForSeconds(1);

    assertThat(largeLogCluster.nodes.get(2).states.get(0).values.size()).isEqualTo(10_000);
  }

  @Test
  void groupOutlivesFullDiskOnLeaderWhichRecoversWithoutRestart() {
    cluster.disks.get(0).setFull(true);
    cluster.appendValue(0);
    cluster.runForSeconds(1);

    assertThat(cluster.getUnreadyReason(0)).contains("No space left on device");
    cluster.commitValues(10);

    cluster.repairDisk(0);
    cluster.verifyGroups();
  }

  @Test
  void groupOutlivesHungDiskOnLeader() {
    cluster.nodesWithHungDisk.add(0);
    cluster.appendValue(0);

    cluster.waitUntil(() -> !cluster.getGroup(0).isLeader());

    cluster.commitValues(10);
    assertThat(cluster.getUnreadyReason(0)).contains("syncTimeout");
  }

  @Test
  void acknowledgesNothingThatOnlyMinorityHasSynced() {
    cluster.disks.get(0).setSyncFailing(true);
    cluster.disks.get(1).setSyncFailing(true);

    assertThat(awaitFailure(cluster.appendValue(0)).isOutcomeUnknown()).isTrue();
  }

  @Test
  void deletesOldSegmentsAndTransferredSnapshots() {
    cluster.stopNodes(2);
    cluster.commitValues(2000);
    cluster.startNodes(2);
    cluster.verifyGroups();
    cluster.runForSeconds(20);

    for (int node = 0; node < 3; node++) {
      Path directory = cluster.getDataDirectory(node).resolve("raft");
      assertThat(cluster.disks.get(node).listNames(directory.resolve("log")))
          .filteredOn(name -> !name.equals("spare"))
          .hasSizeBetween(1, 4);
      assertThat(cluster.disks.get(node).listNames(directory.resolve("transfers"))).isEmpty();
    }
  }

  @Test
  void continuesSnapshotDownloadAfterDisconnection() {
    cluster.stopNodes(2);
    cluster.commitValues(2000);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    AtomicInteger snapshotCount = new AtomicInteger();
    network.addCallObserver(
        call -> {
          if (call.method().id() == RaftMethods.OPEN_SNAPSHOT.id()
              && snapshotCount.incrementAndGet() == 1) {
            network.rejectTraffic("host2", call.receiver().getHost());
            cluster.simulation.schedule(Duration.ofMillis(50), network::healPartitions);
          }
        });

    cluster.startNodes(2);
    cluster.verifyGroups();

    assertThat(snapshotCount).hasValue(1);
  }

  @Test
  void deletesSegmentsWithoutWaitingForQueuedFlushes() {
    Path logDirectory = HostResources.getLogDirectory(cluster.getDataDirectory(0));
    cluster.backgroundDelay = Duration.ofSeconds(1);
    cluster.commitValues(2000);
    assertThat(cluster.disks.get(0).listNames(logDirectory)).hasSizeGreaterThan(10);

    cluster.runForSeconds(3);

    assertThat(cluster.disks.get(0).listNames(logDirectory)).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void closeFailsPendingRequests() {
    CompletableFuture<Integer> append = cluster.appendValue(0);

    cluster.nodes.get(0).close();

    assertThat(awaitFailure(append).getCode()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void commitsBackgroundCommandWhileForegroundCommandsFillEveryEntry() {
    List<CompletableFuture<Integer>> foreground =
        IntStream.range(0, 20)
            .mapToObj(value -> proposeCommand(512 << 10, Priority.FOREGROUND))
            .toList();

    simulation.awaitResult(proposeCommand(8, Priority.BACKGROUND));

    assertThat(foreground.get(19)).isNotDone();
  }

  private CompletableFuture<Integer> proposeCommand(int commandBytes, Priority priority) {
    return cluster.getGroup(0).proposeCommand(ValueList.encodeCommand(0, commandBytes), priority);
  }

  private PhasegateException awaitFailure(CompletableFuture<?> future) {
    return assertThrows(PhasegateException.class, () -> simulation.awaitResult(future));
  }
}
