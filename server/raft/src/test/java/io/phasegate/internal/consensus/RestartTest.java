package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.rpc.Transport;
import io.phasegate.simulator.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts from intact, old, empty and corrupt disks. Nodes A, B and C have indexes 0, 1 and 2. */
final class RestartTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final RaftOptions WITHOUT_RESTART_RULE =
      new RaftOptions(1 << 20, 4, (reports, silentNodeIds) -> Optional.empty());

  /**
   * With some value counts, the state machine's last flush covers exactly the group's last entry.
   */
  @Test
  void recoversFromCorruptLogInIdleGroup() {
    for (int valueCount = 1; valueCount <= 50; valueCount++) {
      SimulatedCluster cluster = new SimulatedCluster(3, SimulatedCluster.SMALL_LOG);
      cluster.commitValues(valueCount);
      cluster.runForSeconds(1);
      cluster.stopNodes(C);
      SimulatedDisk disk = cluster.disks.get(C);
      Path directory = HostResources.getLogDirectory(cluster.getDataDirectory(C));
      disk.listNames(directory).stream()
          .filter(name -> name.endsWith(".log"))
          .forEach(
              name ->
                  disk.openFile(directory.resolve(name))
                      .write(40, ByteBuffer.wrap(new byte[] {-1, -1, -1, -1})));
      cluster.startNodes(C);

      cluster.runForSeconds(5);

      assertThat(cluster.getGroup(C).findUnreadyReason()).as("valueCount=" + valueCount).isEmpty();
    }
  }

  @Test
  void leaderRecoversFromCorruptEntryThatFollowerNeeds() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(50);
    cluster.runForSeconds(1);
    Path directory = HostResources.getLogDirectory(cluster.getDataDirectory(A));
    SimulatedDisk disk = cluster.disks.get(A);
    DiskFile segment = disk.openFile(directory.resolve(disk.listNames(directory).get(0)));
    segment.write(500, ByteBuffer.wrap(new byte[] {-1, -1, -1, -1}));

    replaceDisk(cluster, C, new SimulatedDisk());

    cluster.waitUntil(() -> cluster.getUnreadyReason(A).contains("corrupt record"));
    cluster.verifyGroups();
  }

  @Test
  void recoversUnaidedFromPowerFailureWithLogsOfThreeLengths() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(7);
    cluster.runForSeconds(1);
    cluster.stopNodes(C);
    cluster.commitValues(1);
    cluster.stopNodes(B);
    cluster.appendValue(A);
    cluster.runForSeconds(1);
    cluster.stopNodes(A);

    cluster.startAllNodes();

    cluster.verifyGroups();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForOnlyHolderOfAcknowledgedWrites(boolean emptyDisk) {
    SimulatedCluster cluster = startWithoutOnlyHolder(RaftOptions.DEFAULT, emptyDisk);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getUnreadyReason(B)).contains("nodes=[replica0]", "trust-disk");
    cluster.startNodes(A);
    cluster.verifyGroups();
  }

  @Test
  void losesAcknowledgedWritesWithoutRestartRule() {
    SimulatedCluster cluster = startWithoutOnlyHolder(WITHOUT_RESTART_RULE, false);

    assertThatThrownBy(cluster::verifyGroups).hasMessageContaining("is lost");
  }

  @Test
  void keepsWriteWhenTwoOfItsThreeHoldersAreRestoredFromOldImages() {
    SimulatedCluster cluster = new SimulatedCluster(5, RaftOptions.DEFAULT);
    SimulatedDisk imageOfA = cluster.disks.get(A).createImage();
    SimulatedDisk imageOfB = cluster.disks.get(B).createImage();
    cluster.stopNodes(3, 4);
    cluster.commitValues(5);
    cluster.stopNodes(A, B, C);
    cluster.disks.set(A, imageOfA);
    cluster.disks.set(B, imageOfB);

    cluster.startNodes(A, B, 3, 4);
    cluster.runForSeconds(30);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.startNodes(C);
    cluster.verifyGroups();
  }

  @Test
  void replicaThatForgotItsVoteDoesNotAcknowledgeDeposedLeader() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);

    assertThat(appendOnDeposedLeader(cluster)).isCompletedExceptionally();

    cluster.simulation.getNetwork().healPartitions();
    cluster.verifyGroups();
  }

  @Test
  void deposedLeaderCommitsWithoutRestartRule() {
    assertThat(appendOnDeposedLeader(new SimulatedCluster(3, WITHOUT_RESTART_RULE))).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sittingLeaderRepairsReplacedMachine(boolean logCompacted) {
    SimulatedCluster cluster =
        new SimulatedCluster(3, logCompacted ? SimulatedCluster.SMALL_LOG : RaftOptions.DEFAULT);
    cluster.commitValues(3000);

    replaceDisk(cluster, C, new SimulatedDisk());

    cluster.verifyGroups();
    assertThat(cluster.nodes.get(A).leadershipChanges).containsExactly(true);
  }

  @Test
  void emptyReplicaRejoinsThroughQuorumWhileOnePeerIsGone() {
    SimulatedCluster cluster = new SimulatedCluster(5, RaftOptions.DEFAULT);
    cluster.stopNodes(4);
    cluster.commitValues(10);

    replaceDisk(cluster, B, new SimulatedDisk());
    cluster.waitUntil(cluster.nodes.get(B)::isReady);

    cluster.stopNodes(A);
    cluster.verifyGroups();
  }

  @Test
  void electsOnlyEligibleReplicaAlthoughItsPeerIsSeveralTermsAhead() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.isolateNode(C);
    cluster.commitValues(3);
    cluster.stopNodes(A);
    PeerMessage lateVoteRequest =
        PeerMessage.newBuilder()
            .setSenderId("replica0")
            .setTerm(9)
            .setVoteRequest(LogPosition.getDefaultInstance())
            .build();
    openChannel(cluster, C).send(RaftMethods.DELIVER_MESSAGE, lateVoteRequest);
    cluster.runForSeconds(1);

    cluster.simulation.getNetwork().healPartitions();

    assertThat(cluster.waitForLeader()).isEqualTo(B);
  }

  @Test
  void replicaWithLostStateButIntactLogCopiesSnapshot() {
    SimulatedCluster cluster = new SimulatedCluster(3, SimulatedCluster.SMALL_LOG);
    cluster.commitValues(500);
    cluster.stopNodes(B);
    cluster.disks.get(B).deleteRecursively(cluster.getDataDirectory(B).resolve("state/0"));

    cluster.startNodes(B);

    cluster.verifyGroups();
  }

  /** The test sends the request of a leader with an inexact base term and a stale match index. */
  @Test
  void followerDoesNotCommitEntryThatMatchesOnlyLeadersBaseTerm() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(3);
    cluster.isolateNode(A);
    cluster.appendValue(A);
    cluster.waitUntil(() -> !cluster.getGroup(A).isLeader());
    cluster.commitValues(2);
    LogPosition uncommittedPosition = fetchReport(cluster, A).getPosition();
    ReplicaReport leader = fetchReport(cluster, cluster.waitForLeader());
    PeerMessage heartbeat =
        PeerMessage.newBuilder()
            .setSenderId(leader.getNodeId())
            .setTerm(leader.getTerm())
            .setAppendRequest(
                AppendRequest.newBuilder()
                    .setPrevious(uncommittedPosition)
                    .setBaseIndex(uncommittedPosition.getIndex())
                    .setCommitIndex(leader.getPosition().getIndex()))
            .build();

    openChannel(cluster, A).send(RaftMethods.DELIVER_MESSAGE, heartbeat);
    cluster.runForSeconds(1);

    assertThat(fetchReport(cluster, A).getTerm()).isEqualTo(leader.getTerm());
    assertThat(cluster.nodes.get(A).states.get(0).values).containsExactly(0L, 1L, 2L);
    cluster.simulation.getNetwork().healPartitions();
    cluster.verifyGroups();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityThatIsBootstrappedAgainWaitsForOperator(boolean bootstrapsBoth) {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(10);
    cluster.runForSeconds(1);
    cluster.stopNodes(A, B);
    for (int node : List.of(A, B)) {
      cluster.disks.set(node, new SimulatedDisk());
      if (node == A || bootstrapsBoth) {
        RaftHost.bootstrapNode(cluster.disks.get(node), cluster.getDataDirectory(node));
      }
    }
    cluster.startNodes(A, B);
    cluster.runForSeconds(30);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getUnreadyReason(A)).contains("a majority", "trust-disk");
    assertThat(trustDisk(cluster, A, "two machines failed")).containsExactly(0);
    cluster.verifyGroups();
  }

  @Test
  void minorityThatIsBootstrappedAgainCopiesItsData() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(10);
    SimulatedDisk disk = new SimulatedDisk();
    RaftHost.bootstrapNode(disk, cluster.getDataDirectory(C));

    replaceDisk(cluster, C, disk);

    cluster.verifyGroups();
    assertThat(fetchReport(cluster, C).getDataLost()).isFalse();
  }

  @Test
  void emptyMajorityWaitsForOperatorThenCopiesFromSurvivor() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(10);
    cluster.runForSeconds(1);
    replaceDisk(cluster, A, new SimulatedDisk());
    replaceDisk(cluster, B, new SimulatedDisk());
    cluster.stopNodes(C);
    cluster.startNodes(C);
    cluster.runForSeconds(30);
    assertThat(cluster.getUnreadyReason(A)).contains("a majority", "never bootstrapped");

    assertThat(trustDisk(cluster, A, "two machines failed")).containsExactly(0);

    cluster.verifyGroups();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyHolderOfASlotCanRaiseTheTerm(boolean holdsSlot) {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(10);
    ReplicaReport sender = fetchReport(cluster, B);

    openChannel(cluster, A)
        .send(
            RaftMethods.DELIVER_MESSAGE,
            PeerMessage.newBuilder()
                .setSenderId(holdsSlot ? sender.getNodeId() : "other")
                .setIncarnationId(sender.getIncarnationId())
                .setTerm(1000)
                .setVoteRequest(LogPosition.newBuilder().setTerm(999).setIndex(999))
                .build());
    cluster.runForSeconds(1);

    assertThat(fetchReport(cluster, A).getTerm() >= 1000).isEqualTo(holdsSlot);
  }

  @Test
  void trustDiskEndsWaitForGonePeerAndIsAudited() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(10);
    cluster.stopNodes(B, C);
    cluster.startNodes(B);
    cluster.runForSeconds(30);
    assertThat(cluster.findLeader()).isEmpty();

    assertThatThrownBy(() -> trustDisk(cluster, B, " ")).hasMessageContaining("INVALID_ARGUMENT");
    assertThat(trustDisk(cluster, A, "not waiting")).isEmpty();
    assertThat(trustDisk(cluster, B, "replica2\nis gone")).containsExactly(0);

    cluster.verifyGroups();
    Path auditFile = cluster.getDataDirectory(B).resolve("raft/audit.log");
    assertThat(cluster.disks.get(B).readFile(auditFile).toStringUtf8())
        .hasLineCount(1)
        .contains("trust-disk node=replica1 operator=ana reason=replica2 is gone");
  }

  @Test
  void replicaWhoseCommittedEntriesWereGivenUpStopsInsteadOfDiverging() {
    SimulatedCluster cluster = startWithoutOnlyHolder(RaftOptions.DEFAULT, false);
    trustDisk(cluster, B, "replica0 is gone");
    trustDisk(cluster, C, "replica0 is gone");
    cluster.commitValues(3);

    cluster.startNodes(A);
    cluster.runForSeconds(10);

    assertThat(cluster.getUnreadyReason(A)).contains("empty this node's data directory");
    cluster.commitValues(1);
  }

  /** The images equal the disks of a clean stop byte for byte, so no marker could exempt those. */
  @Test
  void imagesOfTwoCleanlyStoppedReplicasWaitForThirdReplica() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.nodes.get(A).close();
    cluster.nodes.get(B).close();
    cluster.stopNodes(A, B);
    SimulatedDisk imageOfA = cluster.disks.get(A).createImage();
    SimulatedDisk imageOfB = cluster.disks.get(B).createImage();
    cluster.startAllNodes();
    cluster.commitValues(5);
    cluster.runForSeconds(1);
    cluster.stopNodes(A, B, C);

    replaceDisk(cluster, A, imageOfA);
    replaceDisk(cluster, B, imageOfB);
    cluster.runForSeconds(30);

    assertThat(cluster.findLeader()).isEmpty();
    cluster.startNodes(C);
    cluster.verifyGroups();
  }

  /** A and B acknowledge writes while C is down; then B loses them, and B and C start. */
  private static SimulatedCluster startWithoutOnlyHolder(RaftOptions options, boolean emptyDisk) {
    SimulatedCluster cluster = new SimulatedCluster(3, options);
    SimulatedDisk oldImage = cluster.disks.get(B).createImage();
    cluster.stopNodes(C);
    cluster.commitValues(20);
    cluster.stopNodes(A);
    replaceDisk(cluster, B, emptyDisk ? new SimulatedDisk() : oldImage);
    cluster.startNodes(C);
    cluster.runForSeconds(30);
    return cluster;
  }

  /** B and C elect a leader while A is paused; then B forgets that, and can reach only A. */
  private static CompletableFuture<Integer> appendOnDeposedLeader(SimulatedCluster cluster) {
    SimulatedDisk oldImage = cluster.disks.get(B).createImage();
    cluster.processes.get(A).pause();
    cluster.isolateNode(A);
    cluster.commitValues(3);
    cluster.stopNodes(B);
    cluster.simulation.getNetwork().healPartitions();
    cluster.isolateNode(C);
    replaceDisk(cluster, B, oldImage);
    cluster.runForSeconds(10);
    CompletableFuture<Integer> append = cluster.appendValue(A);
    cluster.processes.get(A).resume();
    cluster.runForSeconds(10);
    return append;
  }

  private static void replaceDisk(SimulatedCluster cluster, int node, SimulatedDisk disk) {
    cluster.stopNodes(node);
    cluster.disks.set(node, disk);
    cluster.startNodes(node);
  }

  private static RpcChannel openChannel(SimulatedCluster cluster, int node) {
    Transport transport = cluster.simulation.startProcess("operator").createTransport();
    return transport.openChannel(cluster.configs.get(node).address());
  }

  private static ReplicaReport fetchReport(SimulatedCluster cluster, int node) {
    String peerId = cluster.configs.get(node == A ? B : A).id();
    GroupRequest request = GroupRequest.newBuilder().setSenderId(peerId).build();
    return cluster.simulation.awaitResult(
        openChannel(cluster, node).call(RaftMethods.GET_REPORT, request, SimulatedCluster.TIMEOUT));
  }

  private static List<Integer> trustDisk(SimulatedCluster cluster, int node, String reason) {

    TrustDiskRequest request =
        TrustDiskRequest.newBuilder().setOperator("ana").setReason(reason).build();
    RpcChannel channel = openChannel(cluster, node);
    return cluster
        .simulation
        .awaitResult(channel.call(RaftMethods.TRUST_DISK, request, SimulatedCluster.TIMEOUT))
        .getGroupIdsList();
  }
}
