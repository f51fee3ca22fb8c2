package io.phasegate.simulator.cluster;

import static io.phasegate.simulator.cluster.SimulatedBuilds.NEXT;
import static io.phasegate.simulator.cluster.SimulatedBuilds.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.AuditEntry;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.ClusterVersionRange;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster starts on the previous build of Phasegate. Its node cache-4 is a spare. */
class ClusterUpgradeTest extends AccountFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final AccountV1 VALUE = new AccountV1(1, "fax");
  private static final String UNSUPPORTED_VERSION =
      "the cluster has clusterVersion=%d, but this build of Phasegate supports only"
          .formatted(NEXT.getMaxVersion());

  ClusterUpgradeTest() {
    super(
        createSimulation(),
        ClusterOptions.DEFAULT.withAddedNodes(
            kind -> kind == StoreKind.CACHE ? 1 : 0, Duration.ofMinutes(5)));
  }

  private static Simulation createSimulation() {
    Simulation simulation = new Simulation(1);
    simulation.setClusterVersions(PREVIOUS);
    return simulation;
  }

  @Test
  void keepsVersionAndDataThroughUpgradeAndDowngradeUntilFinalization() {
    Application<AccountV1> application = startApplication("web", OLD_BUILD);
    application.put("key", VALUE).getOrThrow();
    setEntry(application.client.getCache(OLD_BUILD), VALUE);
    assertThat(requestFinalization().getChanged()).isFalse();

    for (ClusterVersionRange build : List.of(NEXT, PREVIOUS, NEXT)) {
      replaceAllNodes(build);
      assertThat(getClusterVersion()).isEqualTo(PREVIOUS.getMaxVersion());
      assertThat(application.get("key")).contains(VALUE);
    }
    Application<AccountV1> upgraded = startApplication("upgraded", OLD_BUILD);
    application.stop();
    finalizeUpgrade();

    assertThat(getClusterVersion()).isEqualTo(NEXT.getMaxVersion());
    assertThat(upgraded.get("key")).contains(VALUE);
    assertThat(
            simulation
                .awaitResult(upgraded.client.getCache(OLD_BUILD).getAsync("key"))
                .getOrThrow())
        .contains(VALUE);
    assertThat(requestFinalization().getChanged()).isFalse();
  }

  @Test
  void waitsForRunningAndLastBuildOfService() {
    Application<AccountV1> application = startApplication("web", OLD_BUILD);
    replaceAllNodes(NEXT);

    assertHeldBy("the running build=");
    application.stop();
    assertHeldBy("the recorded or last build=");
    startApplication("web", OLD_BUILD);
    finalizeUpgrade();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table-2", "cache-4"})
  void waitsForStoppedNodeUntilItsEviction(String nodeId) {
    replaceAllNodes(NEXT);
    replaceNode(cluster.getNode(nodeId), PREVIOUS);
    cluster.getNode(nodeId).stopCleanly();

    assertHeldBy("nodeId=" + nodeId);
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance(nodeId)));
    finalizeUpgrade();
  }

  @Test
  void waitsForRevertWindowOfReplacedBuild() {
    applyBuild(describeBuild(OLD_BUILD).toBuilder().setClusterVersions(PREVIOUS).build());
    replaceAllNodes(NEXT);
    assertHeldBy("the recorded or last build=");

    applyBuild(describeBuild(DUAL_BUILD).toBuilder().setClusterVersions(NEXT).build());

    assertHeldBy("the revert window of format=account");
    simulation.runFor(Duration.ofMinutes(4));
    finalizeUpgrade();
  }

  @Test
  void withdrawsBlockedFinalizationWhenPreviousBuildStarts() {
    replaceAllNodes(NEXT);
    startApplication("partitioned", OLD_BUILD);
    cluster
        .getCoordinatorNodes()
        .forEach(node -> simulation.getNetwork().dropTraffic("partitioned", node.getId()));
    requestFinalization();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getUpgrade().getStage()).isEqualTo(UpgradeStatus.Stage.FINALIZING);
    assertThat(getUpgrade().getBlockersList()).extracting(Blocker::getHost).contains("partitioned");

    simulation.setClusterVersions(PREVIOUS);
    startApplication("reverted", OLD_BUILD).stop();
    simulation.getNetwork().healPartitions();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getClusterVersion()).isEqualTo(PREVIOUS.getMaxVersion());
    assertThat(
            simulation
                .awaitResult(cluster.getAdmin().getHistory(HistoryRequest.getDefaultInstance()))
                .getEntriesList())
        .extracting(AuditEntry::getDescription)
        .anyMatch(description -> description.startsWith("withdrew the finalization"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesWritesOfApplicationThatWasPausedAcrossFinalization(boolean isCoordinatorDown) {
    Application<AccountV1> paused = startApplication("paused", OLD_BUILD);
    paused.put("key", VALUE).getOrThrow();
    paused.process.pause();
    replaceAllNodes(NEXT);
    Application<AccountV1> upgraded = startApplication("upgraded", OLD_BUILD);
    simulation.runFor(Duration.ofSeconds(30));
    finalizeUpgrade();
    if (isCoordinatorDown) {
      cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    }

    paused.process.resume();

    AccountV1 staleValue = new AccountV1(2, "stale");
    assertRefused(paused.put("key", staleValue), ErrorCode.NOT_ADMITTED);
    assertRefused(
        simulation.awaitResult(paused.client.getCache(OLD_BUILD).setAsync("key", staleValue)),
        ErrorCode.NOT_ADMITTED);
    assertThat(upgraded.get("key")).contains(VALUE);
    simulation.setClusterVersions(PREVIOUS);
    assertThatThrownBy(() -> startApplication("new", OLD_BUILD))
        .hasMessageContaining(UNSUPPORTED_VERSION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-2", "table-2", "cache-2", "cache-4"})
  void terminatesNodeThatIsDowngradedAfterFinalization(String nodeId) {
    replaceAllNodes(NEXT);
    finalizeUpgrade();
    SimulatedNode node = cluster.getNode(nodeId);
    node.installBuild(PREVIOUS);

    try {
      node.restart();
    } catch (PhasegateException e) {
      // A node whose stored state has the version ends before it has joined any group.
      assertThat(e).isSameAs(node.findTerminationReason().orElseThrow());
    }

    simulation.runUntil(node.getProcess()::isKilled, TIMEOUT);
    assertThat(node.findTerminationReason().orElseThrow())
        .hasMessageContaining(UNSUPPORTED_VERSION);
    replaceNode(node, NEXT);
  }

  @Test
  void refusesDeploymentOfPreviousLibraryAfterFinalization() {
    replaceAllNodes(NEXT);
    finalizeUpgrade();
    ServiceBuild build = describeBuild(OLD_BUILD).toBuilder().setClusterVersions(PREVIOUS).build();

    CanDeployResponse response = simulation.awaitResult(cluster.getAdmin().checkDeployment(build));

    assertThat(response.getDeployable()).isFalse();
    assertThat(response.getTemporary()).isFalse();
    assertThatThrownBy(() -> applyBuild(build)).hasMessageContaining(UNSUPPORTED_VERSION);
  }

  private void assertHeldBy(String expectedReason) {
    assertThat(getUpgrade().getBlockersList())
        .singleElement()
        .extracting(Blocker::getReason)
        .asString()
        .startsWith(expectedReason);
    assertThatThrownBy(this::requestFinalization).hasMessageContaining(expectedReason);
  }

  private void applyBuild(ServiceBuild build) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(build)
                    .setRevertWindowMillis(Duration.ofMinutes(3).toMillis())));
  }

  /** Also selects the build of later applications. */
  private void replaceAllNodes(ClusterVersionRange build) {
    simulation.setClusterVersions(build);
    cluster.getNodes().forEach(node -> replaceNode(node, build));
  }

  private void replaceNode(SimulatedNode node, ClusterVersionRange build) {
    node.stopCleanly();
    node.installBuild(build);
    node.restart();
    simulation.runUntil(node::isReady, TIMEOUT);
    // Readiness does not include the registration.
    simulation.runFor(Duration.ofSeconds(2));
  }

  private AdminResult requestFinalization() {
    return cluster.executeCommand(
        AdminCommand.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()));
  }

  private void finalizeUpgrade() {
    assertThat(requestFinalization().getChanged()).isTrue();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getUpgrade().getStage()).isEqualTo(UpgradeStatus.Stage.FINALIZED);
    assertThat(getClusterVersion()).isEqualTo(NEXT.getMaxVersion());
  }

  private UpgradeStatus getUpgrade() {
    return cluster.getStatus().getUpgrade();
  }

  private int getClusterVersion() {
    return cluster.getStatus().getCommittedState().getClusterVersion();
  }
}
