package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.backup.NodeRestorer;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupTest extends MoveFixture {
  private static final long MAX_WRITE_DELAY_MILLIS = 500;

  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private long maxWriteMillis;

  BackupTest() {
    super(/* relayCount= */ 0);
    writeBalances(worker, 100);
  }

  @Test
  void backupDelaysWritesByTwoRoundTrips() {
    writeRepeatedly();
    takeBackup();
    assertThat(maxWriteMillis).isLessThan(20);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listExportFiles()).isEmpty();
  }

  @Test
  void crashOfCommandDelaysWritesBrieflyAndLeavesNoBackupOrExport() {
    writeRepeatedly();
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    runUntilCall(BackupMethods.PAUSE_APPENDS, "");
    backup.process.kill();
    assertThat(listExportFiles()).isNotEmpty();
    simulation.runFor(BackupMethods.EXPORT_IDLE_TIMEOUT.multipliedBy(3));

    assertThat(maxWriteMillis)
        .isBetween(BackupMethods.MAX_PAUSE.toMillis(), MAX_WRITE_DELAY_MILLIS);
    assertThat(listExportFiles()).isEmpty();
    assertThatThrownBy(backup::restoreCluster).hasMessageContaining("the backup did not finish");
  }

  @Test
  void lossOfCoordinatorDelaysWritesBrieflyAndBackupStartsAgain() {
    writeRepeatedly();
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    loseMachineOf(runUntilCall(BackupMethods.PAUSE_APPENDS, "coordinator"));
    simulation.awaitResult(backup.result);

    assertThat(maxWriteMillis)
        .isBetween(BackupMethods.MAX_PAUSE.toMillis() - 10, MAX_WRITE_DELAY_MILLIS);
    assertThat(backup.progressLines).anyMatch(line -> line.startsWith("Starting again"));
    simulation.getNetwork().healPartitions();
    checkRestoredBalances(backup, 100);
  }

  @Test
  void deposedLeaderYieldsNoRestorePoint() {
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    String leaderId = runUntilCall(BackupMethods.PAUSE_APPENDS, "table").getHost();
    simulation.getNetwork().partitionHosts(List.of(leaderId), INITIAL_NODE_IDS);
    AtomicInteger acceptedCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == BackupMethods.RESUME_APPENDS.id()
                  && call.receiver().getHost().equals(leaderId)) {
                call.response().thenRun(acceptedCount::incrementAndGet);
              }
            });
    simulation.awaitResult(backup.result);

    assertThat(acceptedCount).hasValue(0);
  }

  @Test
  void concurrentBackupsBothFinish() {
    writeRepeatedly();
    SimulatedBackup first = new SimulatedBackup(simulation, cluster);
    SimulatedBackup second = new SimulatedBackup(simulation, cluster);
    simulation.awaitResult(CompletableFuture.allOf(first.result, second.result));

    assertThat(maxWriteMillis).isLessThan(MAX_WRITE_DELAY_MILLIS);
    checkRestoredBalances(second, 100);
  }

  @Test
  void restoresShardsThatHaveMovedToOtherNodes() {
    replaceAllNodes();
    writeBalances(worker, 200);
    SimulatedBackup backup = takeBackup();
    writeBalances(worker, 300);
    simulation.getNetwork().healPartitions();

    checkRestoredBalances(backup, 200);
    assertThat(countTableSlots()).containsOnlyKeys("table-4", "table-5", "table-6");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPYING", "FENCING", "JOINING"})
  void finishesMoveThatWasInProgressAtRestorePoint(ReplicaMove.Stage stage) {
    addNodes("table-4");
    drainNodes("table-3");
    simulation.runUntil(
        () -> hasMoveIn(stage, cluster.getNode("coordinator-1").getPlacement().toMap()),
        Duration.ofMinutes(1));
    isolateNode("table-4");
    SimulatedBackup backup = takeBackup();
    assertThat(hasMoveIn(stage, backup.result.join().getPlacement())).isTrue();
    simulation.getNetwork().healPartitions();

    Worker<Payment> successor = checkRestoredBalances(backup, 100);
    backup.evictMember(worker.process);
    waitForMoves();
    loseMachine("table-3");
    loseMachine("table-1");
    checkBalances(successor, 100);
  }

  @Test
  void restoresBackupOfRestoredCluster() {
    Worker<Payment> successor = checkRestoredBalances(takeBackup(), 100);
    writeBalances(successor, 200);
    SimulatedBackup backup = takeBackup();
    successor.process.kill();

    checkMessages(checkRestoredBalances(backup, 200));
  }

  @Test
  void failsWithoutMajorityAndDeletesItsFiles() {
    List.of("queue-1", "queue-2").forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    writeRepeatedly();
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    simulation.runUntil(backup.result::isDone, Duration.ofMinutes(5));

    assertThatThrownBy(backup.result::join).hasMessageContainingAll("UNAVAILABLE", "group=queue/");
    assertThat(backup.disk.listNames(SimulatedBackup.DIRECTORY)).isEmpty();
    assertThat(maxWriteMillis).isLessThan(20);
  }

  @Test
  void startsAgainIfSnapshotNeverEnds() {
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    runUntilCall(BackupMethods.OPEN_EXPORT, "table").stallWorkerPool("raft-background");

    simulation.runUntil(
        () -> backup.progressLines.stream().anyMatch(line -> line.contains("within timeout=")),
        Duration.ofMinutes(6));
  }

  @Test
  void releasesExportsOfDiskThatBecomesFull() {
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    runUntilCall(BackupMethods.PAUSE_APPENDS, "table");
    backup.process.pause();
    cluster.getNodes().forEach(node -> node.getDisk().setUsableBytes(0));
    simulation.runFor(Duration.ofSeconds(2));
    backup.process.resume();
    simulation.awaitResult(backup.result);

    assertThat(backup.progressLines).anyMatch(line -> line.contains("the disk has become full"));
  }

  @Test
  void refusesBackupWithAnyFileMissingTruncatedOrChanged() {
    writeRepeatedly();
    SimulatedBackup backup = takeBackup();
    Map<String, byte[]> files = backup.disk.exportFiles();
    assertThat(files).hasSizeGreaterThan(10);
    files.forEach(
        (name, contents) -> {
          SimulatedDisk copy = backup.disk.createImage();
          copy.deleteRecursively(Path.of(name));
          assertRefused(backup, copy, name);
          copy.replaceFile(
              Path.of(name), ByteString.copyFrom(Arrays.copyOf(contents, contents.length + 1)));
          assertRefused(backup, copy, name);
          if (contents.length > 0) {
            copy.replaceFile(Path.of(name), ByteString.copyFrom(contents, 0, contents.length - 1));
            assertRefused(backup, copy, name);
            contents[contents.length / 2] ^= 1;
            copy.replaceFile(Path.of(name), ByteString.copyFrom(contents));
            assertRefused(backup, copy, name);
          }
        });
  }

  @Test
  void nodesOfInterruptedRestoreCountAsLostDisks() {
    SimulatedBackup backup = takeBackup();
    NodeRestorer restorer = backup.openRestorer(backup.disk);
    worker.process.kill();
    backup.restoreCluster();
    for (String nodeId : List.of("table-1", "table-2", "table-3")) {
      SimulatedDisk disk = new SimulatedDisk();
      AtomicInteger logWriteCount = new AtomicInteger();
      disk.setFull(file -> file.toString().endsWith(".log") && logWriteCount.incrementAndGet() > 1);
      assertThatThrownBy(
              () -> restorer.restoreNode(ClusterNode.getNode(cluster.getConfig(), nodeId), disk))
          .isInstanceOf(UncheckedIOException.class);
      cluster.getNode(nodeId).restart(disk.createImage());
    }
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNode("table-1").findUnreadyReason().orElseThrow())
        .contains("group=0", "has lost its data");
  }

  @Test
  void refusesBeforeFinalization() {
    Simulation previous = new Simulation(1);
    previous.setClusterVersions(
        SimulatedBuilds.PREVIOUS.toBuilder().setMinVersion(1).setMaxVersion(1).build());
    SimulatedBackup backup =
        new SimulatedBackup(previous, new SimulatedCluster(previous, StoreKind.TABLE));

    assertThatThrownBy(() -> previous.awaitResult(backup.result))
        .hasMessageContaining("upgrade finalize");
  }

  private static boolean hasMoveIn(ReplicaMove.Stage stage, PlacementMap placement) {
    return placement.getShardsList().stream()
        .anyMatch(shard -> shard.hasMove() && shard.getMove().getStage() == stage);
  }

  private SimulatedBackup takeBackup() {
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    simulation.awaitResult(backup.result);
    return backup;
  }

  private Worker<Payment> checkRestoredBalances(SimulatedBackup backup, long cents) {
    worker.process.kill();
    backup.restoreCluster();
    awaitRecovery();
    Worker<Payment> successor = new Worker<>(DUAL_BUILD);
    checkBalances(successor, cents);
    return successor;
  }

  private static void assertRefused(SimulatedBackup backup, SimulatedDisk disk, String fileName) {
    assertThatThrownBy(() -> backup.openRestorer(disk))
        .hasMessageContainingAll("incomplete or damaged", fileName);
  }

  /** Records the latency of a write to a new row every 5 ms. */
  private void writeRepeatedly() {
    long startNanos = simulation.getNowNanos();
    worker
        .client
        .getTable(DUAL_BUILD)
        .putAsync("row-" + startNanos, PAYMENT)
        .whenComplete(
            (result, error) ->
                maxWriteMillis =
                    Math.max(
                        maxWriteMillis,
                        Duration.ofNanos(simulation.getNowNanos() - startNanos).toMillis()));
    worker.process.schedule(Duration.ofMillis(5), this::writeRepeatedly);
  }

  /** Returns the first process with {@code hostPrefix} that receives {@code method}. */
  private SimulatedProcess runUntilCall(RpcMethod<?, ?> method, String hostPrefix) {
    CompletableFuture<SimulatedProcess> receiver = new CompletableFuture<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == method.id()
                  && call.receiver().getHost().startsWith(hostPrefix)) {
                receiver.complete(call.receiver());
              }
            });
    return simulation.awaitResult(receiver);
  }

  private void loseMachineOf(SimulatedProcess process) {
    simulation
        .getNetwork()
        .partitionHosts(List.of(process.getHost()), List.of(SimulatedBackup.HOST));
    loseMachine(process.getHost());
  }

  private List<String> listExportFiles() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getDisk().exportFiles().keySet().stream())
        .filter(name -> name.contains("/transfers/"))
        .toList();
  }
}
