package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.spi.Generations;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code cluster init} on the empty disks that replace lost ones. */
class RepeatedBootstrapTest extends RecoveryFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  RepeatedBootstrapTest() {
    super(/* seed= */ 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue", "coordinator"})
  void lostMajorityWaitsForTrustDiskAndStartsGeneration(String group) {
    checkCachedRows(worker);
    checkMessages(worker);

    restartBootstrapped(group, 2);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getNode(group + "-1").findUnreadyReason().orElse("")).contains("trust-disk");
    trustDiskIfWaiting(group + "-1");
    trustDiskIfWaiting(group + "-2");
    awaitRecovery();
    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkCachedRows(worker);
    checkMessages(worker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void storeThatHasLostEveryDiskStartsGeneration(String group) {
    checkCachedRows(worker);
    checkMessages(worker);

    restartBootstrapped(group, 3);
    awaitRecovery();

    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkCachedRows(worker);
    checkMessages(worker);
  }

  private void restartBootstrapped(String group, int nodeCount) {
    for (int number = 1; number <= nodeCount; number++) {
      SimulatedNode node = cluster.getNode(group + "-" + number);
      SimulatedDisk disk = new SimulatedDisk();
      RaftHost.bootstrapNode(disk, cluster.getConfig().dataDirectory().resolve(node.getId()));
      node.restart(disk);
    }
  }
}
