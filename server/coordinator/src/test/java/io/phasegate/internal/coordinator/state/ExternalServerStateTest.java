package io.phasegate.internal.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.GrantChange;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.ReplacedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the log remembers of PostgreSQL and Redis servers. */
class ExternalServerStateTest extends StateFixture {
  @Test
  void emptiesCacheWhoseServersChangeBehindSecretReference() {
    assertThat(List.of(beginTerm(""), beginTerm("first"), beginTerm("first"), beginTerm("second")))
        .containsExactly(0L, 0L, 0L, 1L);
  }

  @Test
  void keepsOldestReplacedServerInBoundedList() {
    beginTerm("");
    for (int count = 1; count <= 20; count++) {
      LogCommand.Builder command = LogCommand.newBuilder();
      command
          .getNewGenerationBuilder()
          .addReplacedServersBuilder()
          .setStore("TABLE")
          .setHeartbeatCount(count);
      applyCommand(command);
      completeStep(/* includesForward= */ true);
    }

    assertThat(steps.getCommittedState().getReplacedServersList())
        .hasSize(16)
        .first()
        .extracting(ReplacedServer::getHeartbeatCount, ReplacedServer::getGeneration)
        .containsExactly(1L, 5L);
  }

  @Test
  void ignoresGrantChangeThatAnotherHasOvertaken() {
    beginTerm("");
    PrimaryGrant active = changeGrant(PrimaryGrant.newBuilder().setMode(PrimaryGrant.Mode.ACTIVE));
    PrimaryGrant sealed = changeGrant(active.toBuilder().setMode(PrimaryGrant.Mode.SEALED));
    PrimaryGrant vacant = changeGrant(sealed.toBuilder().setMode(PrimaryGrant.Mode.VACANT));

    assertThat(changeGrant(sealed.toBuilder().setMode(PrimaryGrant.Mode.ACTIVE))).isEqualTo(vacant);
  }

  @Test
  void dropsEntriesOfPrimaryAfterRecovery() {
    beginTerm("");
    changeGrant(PrimaryGrant.newBuilder().setMode(PrimaryGrant.Mode.ACTIVE));

    applyCommand(
        LogCommand.newBuilder()
            .setRecovery(CoordinatorRecovery.newBuilder().setFence(steps.getFence())));

    assertThat(PrimaryLease.getGrant(steps.getCommittedState(), 0))
        .extracting(
            PrimaryGrant::getMode, PrimaryGrant::getDiscardsEntries, PrimaryGrant::getChangeEpoch)
        .containsExactly(PrimaryGrant.Mode.SEALED, true, steps.getCommittedEpoch());
  }

  /** Returns the committed grant. */
  private PrimaryGrant changeGrant(PrimaryGrant.Builder grant) {
    applyCommand(LogCommand.newBuilder().setGrantChange(GrantChange.newBuilder().setGrant(grant)));
    return PrimaryLease.getGrant(steps.getCommittedState(), 0);
  }

  /** Returns the generation of the cache. */
  private long beginTerm(String cacheServersDigest) {
    applyCommand(
        LogCommand.newBuilder()
            .setBeginTerm(Empty.getDefaultInstance())
            .setCluster(
                ClusterIdentity.newBuilder().setId(1).setCacheServersDigest(cacheServersDigest)));
    return steps.getCommittedState().getCacheReplicaMap().getGeneration();
  }
}
