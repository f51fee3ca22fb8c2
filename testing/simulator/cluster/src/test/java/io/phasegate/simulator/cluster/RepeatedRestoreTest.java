package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.Message;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Restores of all nodes that a process or a node misses. */
class RepeatedRestoreTest extends RecoveryFixture {
  RepeatedRestoreTest() {
    super(/* seed= */ 1);
    new Worker<>(DUAL_BUILD).stop();
  }

  @Test
  void refusesStepOfDeliveryThatSecondRestoreOfOneBackupHasLost() {
    Map<String, SimulatedDisk> backup = createAllImages("");
    restoreNodes(backup);
    awaitRecovery();
    long generation = Generations.getGeneration(getFenceEpoch());
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    worker.enqueuePayments(List.of(PAYMENT));
    CompletableFuture<Message<Payment>> delivered = new CompletableFuture<>();
    worker.payments.consumeAsync(
        OPTIONS.withVisibilityTimeout(Duration.ofHours(1)),
        message -> {
          delivered.complete(message);
          return new CompletableFuture<>();
        });
    Message<Payment> message = simulation.awaitResult(delivered);
    worker.process.pause();
    restoreNodes(backup);
    awaitRecovery();
    worker.process.resume();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(Generations.getGeneration(getFenceEpoch())).isEqualTo(generation);
    assertThatThrownBy(
            () ->
                simulation.awaitResult(
                    message.runOnceAsync(
                        "alice", transaction -> worker.addToBalance(transaction, "alice", 100))))
        .hasMessageContaining("no longer belongs to this delivery");
    assertThat(worker.getBalance("alice")).isZero();
  }

  @Test
  void refusesProcessWithLaterEpochOfEarlierRestore() {
    Map<String, SimulatedDisk> olderBackup = createAllImages("");
    simulation.runFor(Duration.ofMinutes(3));
    cluster.startChange(FORMAT, 2);
    Map<String, SimulatedDisk> newerBackup = createAllImages("");
    restoreNodes(olderBackup);
    awaitRecovery();
    Worker<Payment> writer = new Worker<>(DUAL_BUILD);
    simulation.awaitResult(writer.balances.putAsync("alice", new Amount(1))).getOrThrow();
    long lostEpoch = getFenceEpoch();
    writer.process.pause();
    restoreNodes(newerBackup);
    awaitRecovery();
    Worker<Payment> reader = new Worker<>(DUAL_BUILD);
    FleetState restored = cluster.getStatus().getCommittedState();
    assertThat(restored.getEpoch()).isLessThan(lostEpoch);

    // The coordinator would otherwise hear of the lost epoch first.
    simulation
        .getNetwork()
        .partitionHosts(
            List.of(writer.process.getHost()),
            List.of("coordinator-1", "coordinator-2", "coordinator-3"));
    writer.process.resume();
    assertThatThrownBy(
            () ->
                simulation
                    .awaitResult(writer.balances.putAsync("alice", new Amount(2)))
                    .getOrThrow())
        .hasMessageContaining("precedes the restore");
    assertThat(reader.getBalance("alice")).isZero();

    simulation.getNetwork().healPartitions();
    waitUntil(() -> getFenceEpoch() > lostEpoch);
    awaitRecovery();
    checkCachedRows(writer);
  }

  @Test
  void keepsBackupsVersionsBesideCacheWithLaterFence() {
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    putPaymentRows(worker);
    Map<String, SimulatedDisk> backup = createAllImages("");
    backup.keySet().removeIf(nodeId -> nodeId.startsWith("cache"));
    runUpgrade();
    worker.process.kill();

    restoreNodes(backup);
    awaitRecovery();

    FleetState restored = cluster.getStatus().getCommittedState();
    assertThat(restored.getFormatsOrThrow(FORMAT).getLiveVersionsList()).containsExactly(1);
    checkCachedRows(new Worker<>(OLD_BUILD));
  }

  @Test
  void copiesWaitForReplicaThatHasMissedTheRestore() {
    Map<String, SimulatedDisk> backup = createAllImages("");
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    simulation.awaitResult(worker.balances.putAsync("alice", new Amount(1))).getOrThrow();
    worker.stop();
    Map<String, SimulatedDisk> missed = Map.of("table-3", backup.remove("table-3"));

    restoreNodes(backup);
    cluster.getNode("table-3").restart();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getNode("table-1").findUnreadyReason().orElseThrow())
        .contains("nodes=[table-3] have later writes");

    restoreNodes(missed);
    awaitRecovery();
    assertThat(new Worker<>(DUAL_BUILD).getBalance("alice")).isZero();
  }

  private void restoreNodes(Map<String, SimulatedDisk> images) {
    Map<String, SimulatedDisk> copies = new TreeMap<>(images);
    copies.replaceAll((nodeId, image) -> image.createImage());
    markRestored(copies);
    copies.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    copies.forEach((nodeId, copy) -> cluster.getNode(nodeId).restart(copy));
  }
}
