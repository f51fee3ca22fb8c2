package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.protocol.VersionCounts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A staged copy is in attachments, which are in neither the log nor the database. */
class StagedBackupTest extends StagingFixture {
  StagedBackupTest() {
    super(/* addedNodeCount= */ 0);
  }

  @Test
  void restoresCopyThatWasStagedBeforeSnapshots() {
    Application<ItemV2> worker = migrateRows();
    checkRestore(new SimulatedBackup(simulation, cluster), worker);
  }

  @Test
  void restoresCopyThatWasStagedBetweenSnapshotsAndRestorePoint() {
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    CompletableFuture<Boolean> snapshotsTaken = new CompletableFuture<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == BackupMethods.PAUSE_APPENDS.id()) {
                snapshotsTaken.complete(true);
              }
            });
    simulation.awaitResult(snapshotsTaken);
    backup.process.pause();
    Application<ItemV2> worker = migrateRows();
    backup.process.resume();

    checkRestore(backup, worker);
    assertThat(backup.progressLines).noneMatch(line -> line.startsWith("Starting again"));
  }

  private void checkRestore(SimulatedBackup backup, Application<ItemV2> worker) {
    simulation.awaitResult(backup.result);
    assertThat(backup.disk.exportFiles().keySet()).anyMatch(name -> name.endsWith(".attachments"));
    worker.process.kill();
    backup.restoreCluster();
    simulation.runUntil(
        () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(sumCounts(VersionCounts::getStagedRecordCount)).isEqualTo(ROW_COUNT);

    Application<ItemV2> successor = new Application<>(DUAL_BUILD, true);
    backup.evictMember(worker.process);
    finishChange(successor);
    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
    assertThat(countConversionsInPlace()).isZero();
  }
}
