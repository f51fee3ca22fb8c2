package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientOutageTest extends AccountFixture {
  private static final AccountV2 ACCOUNT = new AccountV2(5, "a@example.com");
  private final Application<AccountV2> running = startApplication("running", DUAL_BUILD);

  @Test
  void trafficContinuesAndProcessStartsWhileCoordinatorIsDown() {
    killCoordinator();
    simulation.runFor(Duration.ofMinutes(1));

    running.put("key", ACCOUNT).getOrThrow();
    Application<AccountV2> started = startApplication("started", DUAL_BUILD);
    assertThat(started.get("key")).contains(ACCOUNT);
    assertThat(running.client.findUnreadyReason()).isEmpty();

    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    runUpgrade();
    assertThat(cluster.getStatus().getSessionCount()).isEqualTo(2);
    assertThat(started.get("key")).contains(ACCOUNT);
  }

  @Test
  void shardRefusesIncapableBuild() {
    killCoordinator();

    assertThatThrownBy(() -> startApplication("started", NEW_BUILD))
        .hasMessageStartingWith("NOT_ADMITTED");
  }

  @Test
  void connectTimesOutIfNoShardKnowsTheFormat() {
    killCoordinator();

    assertThatThrownBy(
            () ->
                startApplication(
                    "started", Format.define("other", 1, JsonCodec.of(AccountV1.class))))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasMessageContaining("connectTimeout");
  }

  @Test
  void processStartedFromUnfencedShardSeesNoErrorFromFencedShard() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    killCoordinator();
    Application<AccountV2> started = startApplication("started", DUAL_BUILD);
    FleetState expanded = started.client.getState();
    FleetState switched =
        expanded.toBuilder()
            .setEpoch(expanded.getEpoch() + 1)
            .putFormats(
                FORMAT, expanded.getFormatsOrThrow(FORMAT).toBuilder().setWriteVersion(2).build())
            .build();
    simulation.awaitResult(
        cluster
            .getStores()
            .getTable()
            .raiseFence(RaiseFenceRequest.newBuilder().setShard(0).setState(switched).build()));

    for (String key : List.of(findKeyInShard(0), findKeyInShard(1))) {
      WriteResult result = started.put(key, ACCOUNT);
      assertThat(result)
          .isEqualTo(new WriteResult.Acknowledged(result.getOrThrow(), switched.getEpoch(), 2));
      assertThat(running.get(key)).contains(ACCOUNT);
    }
  }

  @Test
  void sessionFollowsNewLeaderAfterLeaderPauses() {
    cluster.getNode(cluster.getStatus().getLeaderNodeId()).getProcess().pause();

    runUpgrade();

    assertThat(running.client.getState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(2);
  }

  @Test
  void partitionOfLinkInUseBlocksStep() {
    running.put("key", ACCOUNT).getOrThrow();
    simulation
        .getNetwork()
        .partitionHosts(List.of("running"), List.of("table-1", "table-2", "table-3"));

    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    simulation.getNetwork().healPartitions();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }

  /** Kills every replica, once the shards have the fence of the latest registration. */
  private void killCoordinator() {
    simulation.runFor(Duration.ofSeconds(3));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
  }
}
