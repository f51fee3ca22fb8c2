package io.phasegate.internal.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.Empty;
import org.junit.jupiter.api.Test;

class ClusterBindingTest extends StateFixture {
  @Test
  void correctsFirstLayoutOfExistingDataUntilStoresHaveAcceptedIt() {
    applyCommand(LogCommand.newBuilder().setBeginTerm(Empty.getDefaultInstance()));
    runReadySteps();

    beginTerm("table.shards", "4");
    beginTerm("table.shards", "2");
    runReadySteps();
    beginTerm("table.shards", "8");

    assertThat(steps.getCommittedState().getCluster().getLayoutMap())
        .containsEntry("table.shards", "2");
  }

  @Test
  void dropsPublishedAndPendingReplacementsWhenCacheChanges() {
    beginTerm("cache.nodes", "[a, b, c]");
    runReadySteps();
    replaceReplica("a");
    runReadySteps();
    replaceReplica("b");

    beginTerm("cache.nodes", "[a, b, c, d, e, f]");
    runReadySteps();

    assertThat(steps.getCommittedState().getCacheReplicaMap())
        .isEqualTo(
            CacheReplicaMap.newBuilder().setGeneration(2).putAddressGenerations("a", 2).build());
  }

  private void replaceReplica(String nodeId) {
    executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder().setNodeId(nodeId).setAddress(nodeId + ":7000")));
  }

  private void beginTerm(String setting, String value) {
    applyCommand(
        LogCommand.newBuilder()
            .setBeginTerm(Empty.getDefaultInstance())
            .setCluster(ClusterIdentity.newBuilder().setId(1).putLayout(setting, value)));
  }
}
