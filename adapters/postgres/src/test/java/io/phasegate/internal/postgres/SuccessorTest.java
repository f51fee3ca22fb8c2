package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.RecoveryState;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which servers are resumed without the operator, under the default options. */
class SuccessorTest extends FailoverFixture {
  SuccessorTest() {
    super(/* acceptsDataLoss= */ false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          east, west         | true  | false
          ANY 1 (east, west) | false | false
          ANY 2 (east, west) | true  | true
          """)
  void resumesOnlyStandbyForWhichEachCommitWaited(
      String names, boolean resumesEast, boolean resumesWest) throws Exception {
    PostgresServer east = startStandby(primary, "east");
    PostgresServer west = startStandby(primary, "west");
    FencedStore coordinator = openCoordinator(primary);
    changeSetting("synchronous_standby_names", names);
    pollUntilSettingIsReplicated(coordinator, 2, east, west);

    assertThat(promoteAndCheck(east)).isEqualTo(resumesEast);
    assertThat(promoteAndCheck(west)).isEqualTo(resumesWest);
  }

  @Test
  void refusesCascadedStandbyOfSynchronousOne() throws Exception {
    PostgresServer direct =
        addResource(primary.startStandby(directory, List.of("cluster_name=direct")));
    PostgresServer cascaded = startStandby(direct, "");
    FencedStore coordinator = openCoordinator(primary);
    changeSetting("synchronous_standby_names", "*");
    pollUntilSettingIsReplicated(coordinator, 1, cascaded);

    assertThat(promoteAndCheck(cascaded)).isFalse();
    assertThat(promoteAndCheck(direct)).isTrue();
  }

  @Test
  void servesNothingOfAsynchronousStandbyUntilOperatorAcceptsLoss() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary, standby);
    pollUntilStandbyIsRecorded(coordinator, standby);
    primary.kill();
    queryServer(standby, "SELECT pg_promote()");

    assertRefused(coordinator, standby);

    queryServer(standby, "SELECT phasegate.accept_data_loss()");
    assertThat(pollUntil(coordinator, RecoveryState::getSuspended).getFormerServerMayServe())
        .isFalse();
    assertThat(awaitResult(coordinator.getRecoveryState(0)).getSuspended()).isTrue();
  }

  @Test
  void returnsToCrashedPrimaryAfterRefusingItsStandby() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary, standby);
    pollUntilStandbyIsRecorded(coordinator, standby);
    primary.kill();
    queryServer(standby, "SELECT pg_promote()");
    assertRefused(coordinator, standby);

    primary.restart();

    assertThat(pollUntil(coordinator, RecoveryState::getSuspended).getFormerServerMayRun())
        .isFalse();
  }

  @Test
  void newLeaderRefusesStandbyThatCeasedToBeSynchronous() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary);
    changeSetting("synchronous_standby_names", "direct");
    pollUntilSettingIsReplicated(coordinator, 1, standby);
    queryServer(standby, "SELECT pg_promote()");
    changeSetting("synchronous_standby_names", "");

    FencedStore newLeader = openStore(standby);
    newLeader.recordLoggedDeparture(
        0, awaitResult(coordinator.getRecoveryState(0)).getStandbyDepartureCount());

    assertRefused(newLeader, standby);
  }

  @Test
  @ExpectedToFail(
      value = "only a heartbeat tells the coordinator that a standby is no longer synchronous",
      withExceptions = AssertionError.class)
  void refusesStandbyThatCeasedToBeSynchronousAfterLastHeartbeat() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary);
    changeSetting("synchronous_standby_names", "direct");
    pollUntilSettingIsReplicated(coordinator, 1, standby);
    queryServer(standby, "SELECT pg_promote()");
    changeSetting("synchronous_standby_names", "");
    queryServer(primary, "CREATE TABLE acknowledged ()");
    primary.kill();

    assertThat(isResumed(openStore(standby))).isFalse();
  }

  @Test
  void refusesBackupAlsoAfterChangeOfLeader() throws Exception {
    FencedStore coordinator = openCoordinator(primary);
    awaitResult(coordinator.getRecoveryState(0));
    Path backup = primary.createBackup(directory);
    awaitResult(coordinator.getRecoveryState(0));
    // A slow restore must not look like a time in which another leader has polled.
    coordinator.recordLoggedDeparture(0, 2);

    primary.restoreBackup(backup);

    assertRefused(coordinator, primary);
    assertRefused(openStore(primary), primary);
    queryServer(primary, "SELECT phasegate.accept_data_loss()");
    assertThat(isResumed(coordinator)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the coordinator logs a heartbeat only once a minute",
      withExceptions = AssertionError.class)
  void newLeaderRefusesRecentBackup() throws Exception {
    FencedStore coordinator = openCoordinator(primary);
    awaitResult(coordinator.getRecoveryState(0));
    Path backup = primary.createBackup(directory);
    awaitResult(coordinator.getRecoveryState(0));

    primary.restoreBackup(backup);

    assertThat(isResumed(openStore(primary))).isFalse();
  }

  @Test
  void refusesLogicalCopyAndEndsItsLease() throws Exception {
    FencedStore coordinator = openCoordinator(primary);
    awaitResult(coordinator.getRecoveryState(0));

    queryServer(
        primary, "UPDATE phasegate.heartbeats SET run_id = 'source', database_id = 'source'");

    assertRefused(coordinator, primary);
  }

  private void pollUntilSettingIsReplicated(
      FencedStore coordinator, int standbyCount, PostgresServer... standbys) throws Exception {
    TestDatabase.waitUntil(
        () ->
            queryServer(
                        primary,
                        "SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async' AND state = 'streaming'")
                    .size()
                == standbyCount);
    TestDatabase.waitUntil(
        () -> {
          awaitResult(coordinator.getRecoveryState(0));
          return queryServer(
                  primary, "SELECT jsonb_array_length(standbys) FROM phasegate.heartbeats")
              .contains(Integer.toString(standbyCount));
        });
    for (PostgresServer standby : standbys) {
      waitForReplay(standby);
    }
  }

  private boolean promoteAndCheck(PostgresServer standby) throws Exception {
    queryServer(standby, "SELECT pg_promote()");
    return isResumed(openStore(standby));
  }

  /** Returns whether the coordinator gets a state, with which it begins a generation. */
  private static boolean isResumed(FencedStore coordinator) throws Exception {
    for (int pollCount = 1; ; pollCount++) {
      Throwable error = coordinator.getRecoveryState(0).handle((state, failure) -> failure).join();
      if (error == null || error.getMessage().contains("can lack acknowledged commits")) {
        return error == null;
      }
      // A poll can first use a broken connection.
      if (pollCount == 10) {
        throw new IllegalStateException(error);
      }
    }
  }

  private static void assertRefused(FencedStore coordinator, PostgresServer server)
      throws Exception {
    assertThat(isResumed(coordinator)).isFalse();
    assertThatThrownBy(() -> queryServer(server, "SELECT phasegate.check_epoch(1, 0)"))
        .hasMessageContaining("waits for the coordinator");
    assertThat(queryServer(server, "SELECT phasegate.get_lease_millis()")).containsExactly("0");
  }
}
