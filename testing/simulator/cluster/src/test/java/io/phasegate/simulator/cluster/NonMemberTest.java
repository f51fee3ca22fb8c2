package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes that are no longer members, and reach the stores but not the coordinator. */
class NonMemberTest extends AccountFixture {
  private final Application<AccountV2> member = startApplication("member", DUAL_BUILD);

  @ParameterizedTest
  @ValueSource(strings = {"table-1", "cache-1"})
  void cleanlyStoppedNodeThatRestartsWithoutCoordinatorBlocks(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.stopCleanly();
    assertThat(simulation.awaitResult(cluster.getAdmin().listMembers()).getMembersList())
        .noneMatch(status -> status.getIdentity().getInstance().equals(nodeId));
    cutFromCoordinator(nodeId);
    node.restart();
    simulation.runFor(Duration.ofSeconds(1));

    assertChangeBlockedUntilHealed(nodeId);
  }

  @Test
  void evictedApplicationThatResumesWithoutCoordinatorBlocks() {
    Application<AccountV2> resumed = startApplication("resumed", DUAL_BUILD);
    resumed.put("key", new AccountV2(1, "")).getOrThrow();
    resumed.process.pause();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getStatus().getSessionCount()).isEqualTo(1);
    cutFromCoordinator("resumed");
    resumed.process.resume();
    resumed.put("key", new AccountV2(2, "")).getOrThrow();

    assertChangeBlockedUntilHealed("resumed");
    assertThat(member.get("key")).contains(new AccountV2(2, ""));
  }

  private void cutFromCoordinator(String host) {
    simulation
        .getNetwork()
        .partitionHosts(
            List.of(host),
            cluster.getCoordinatorNodes().stream().map(SimulatedNode::getId).toList());
  }

  private void assertChangeBlockedUntilHealed(String expectedHost) {
    long epoch = cluster.getStatus().getCommittedState().getEpoch();
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    simulation.runFor(Duration.ofMinutes(1));

    FleetStatus status = cluster.getStatus();
    assertThat(status.getCommittedState().getEpoch()).isEqualTo(epoch);
    assertThat(status.getBlockersList()).extracting(Blocker::getHost).containsExactly(expectedHost);
    simulation.getNetwork().healPartitions();
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }
}
