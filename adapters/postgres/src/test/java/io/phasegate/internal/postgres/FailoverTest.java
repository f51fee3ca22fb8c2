package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.RecoveryState;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the coordinator finds out about a former primary that still runs. */
class FailoverTest extends FailoverFixture {
  FailoverTest() {
    super(/* acceptsDataLoss= */ true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsLeaseOnlyForNamedDirectStandby(boolean hasNames) throws Exception {
    PostgresServer direct = startStandby(primary, hasNames ? "direct" : "");
    PostgresServer cascaded = startStandby(direct, hasNames ? "cascaded" : "");
    pollUntilStandbyIsRecorded(openCoordinator(primary), cascaded);

    assertThat(promoteAndPoll(cascaded).getFormerServerMayServe()).isTrue();
    assertThat(promoteAndPoll(direct).getFormerServerMayServe()).isEqualTo(!hasNames);
  }

  @Test
  void distrustsLeaseForStandbyThatFormerPrimaryMayHaveForgotten() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary);
    pollUntilStandbyIsRecorded(coordinator, standby);
    queryServer(standby, "SELECT pg_promote()");
    long departureCount = pollUntilDeparture(coordinator);

    FencedStore newLeader = openStore(standby);
    assertThat(pollUntil(newLeader, state -> true).getFormerServerMayServe()).isFalse();
    newLeader.recordLoggedDeparture(0, departureCount);
    assertThat(pollUntil(newLeader, state -> true).getFormerServerMayServe()).isTrue();
  }

  @Test
  void trustsLeaseForStandbyThatOutlastedAnother() throws Exception {
    PostgresServer removed = startStandby(primary, "removed");
    FencedStore coordinator = openCoordinator(primary);
    pollUntilStandbyIsRecorded(coordinator, removed);
    removed.kill();
    long departureCount = pollUntilDeparture(coordinator);
    coordinator.recordLoggedDeparture(0, departureCount);
    pollUntil(coordinator, state -> state.getStandbyDepartureCount() == 0);
    PostgresServer standby = startStandby(primary, "direct");
    pollUntilStandbyIsRecorded(coordinator, standby);
    queryServer(standby, "SELECT pg_promote()");

    FencedStore newLeader = openStore(standby);
    newLeader.recordLoggedDeparture(0, departureCount);

    assertThat(pollUntil(newLeader, state -> true).getFormerServerMayServe()).isFalse();
  }

  @Test
  void distrustsLeaseForStandbyWithClearedConninfo() throws Exception {
    PostgresServer standby = addResource(primary.startStandby(directory, List.of()));
    // A setting of the command line would outlast the RESET.
    queryServer(
        standby,
        "ALTER SYSTEM SET "
            + formatStandbySetting(primary, "direct").replaceFirst("=", "='")
            + "'");
    queryServer(standby, "SELECT pg_reload_conf()");
    TestDatabase.waitUntil(
        () ->
            queryServer(primary, "SELECT application_name FROM pg_stat_replication")
                .equals(List.of("direct")));
    pollUntilStandbyIsRecorded(openCoordinator(primary), standby);
    queryServer(standby, "ALTER SYSTEM RESET primary_conninfo");
    queryServer(standby, "SELECT pg_reload_conf()");

    assertThat(promoteAndPoll(standby).getFormerServerMayServe()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "direct"})
  void trustsLeaseForNamedStandbyThatRestartedAfterItsPromotion(String name) throws Exception {
    PostgresServer standby = startStandby(primary, name);
    pollUntilStandbyIsRecorded(openCoordinator(primary), standby);
    queryServer(standby, "SELECT pg_promote()");
    standby.restart();

    assertThat(pollUntil(openStore(standby), state -> true).getFormerServerMayServe())
        .isEqualTo(name.isEmpty());
  }

  @Test
  void recognizesPromotionOnServerThatRefusesTimeline() throws Exception {
    queryServer(
        primary,
        "CREATE ROLE managed LOGIN; GRANT CREATE ON DATABASE postgres TO managed; REVOKE EXECUTE ON FUNCTION pg_walfile_name FROM PUBLIC");
    FencedStore coordinator = openUrl(primary.getUri().replace("user=phasegate", "user=managed"));
    raiseFirstFence(coordinator);
    pollUntil(coordinator, state -> true);
    PostgresServer standby = startStandby(primary, "direct");
    queryServer(standby, "SELECT pg_promote()");

    FencedStore newLeader = openUrl(standby.getUri().replace("user=phasegate", "user=managed"));

    assertThat(pollUntil(newLeader, state -> true).getFormerServerMayServe()).isTrue();
  }

  @Test
  void leavesReachablePrimaryWhoseSynchronousStandbyWasPromoted() throws Exception {
    acceptsDataLoss = false;
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary, standby);
    changeSetting("synchronous_standby_names", "direct");
    pollUntilStandbyIsRecorded(coordinator, standby);
    queryServer(standby, "SELECT pg_promote()");
    CompletableFuture<Object> commit = new CompletableFuture<>();
    new Thread(
            () -> {
              try {
                commit.complete(queryServer(primary, "CREATE TABLE unconfirmed ()"));
              } catch (SQLException e) {
                commit.complete(e);
              }
            })
        .start();

    assertThat(pollUntil(coordinator, RecoveryState::getSuspended).getFormerServerMayRun())
        .isTrue();

    assertThat(commit.join()).isInstanceOf(SQLException.class);
    assertFenced(primary);
    assertThat(
            queryServer(
                primary,
                "SELECT store FROM phasegate.known_standbys WHERE standby_name = 'successor' AND standby_time < now() - interval '3 seconds'"))
        .as("the stores whose leases had expired when the commit became visible")
        .containsExactlyInAnyOrder("TABLE", "QUEUE");
  }

  @Test
  void fencesReachablePrimaryThatHadNoKnownStandby() throws Exception {
    PostgresServer direct = startStandby(primary, "direct");
    PostgresServer cascaded = startStandby(direct, "cascaded");
    FencedStore coordinator = openCoordinator(primary, cascaded);
    pollUntilStandbyIsRecorded(coordinator, cascaded);
    changeSetting("default_transaction_read_only", "on");
    queryServer(cascaded, "SELECT pg_promote()");

    assertThat(pollUntil(coordinator, RecoveryState::getSuspended).getFormerServerMayServe())
        .isTrue();
    pollUntil(coordinator, state -> !state.getFormerServerMayServe());

    assertFenced(primary);
  }

  @Test
  void staysOnStalledPrimaryIfPromotedStandbyLacksHeartbeats() throws Exception {
    PostgresServer standby = startStandby(primary, "direct");
    FencedStore coordinator = openCoordinator(primary, standby);
    pollUntilStandbyIsRecorded(coordinator, standby);
    queryServer(standby, "SELECT pg_promote()");
    for (int pollCount = 0; pollCount < 3; pollCount++) {
      awaitResult(coordinator.getRecoveryState(0));
    }
    changeSetting("default_transaction_read_only", "on");

    String sessionQuery =
        "SELECT sessions FROM pg_stat_database WHERE datname = current_database()";
    try (Connection connection = DriverManager.getConnection(standby.getUri())) {
      long sessionCount = Long.parseLong(TestDatabase.executeSql(connection, sessionQuery).get(0));
      TestDatabase.waitUntil(
          () -> {
            coordinator.getRecoveryState(0).exceptionally(error -> null).join();
            return Long.parseLong(TestDatabase.executeSql(connection, sessionQuery).get(0))
                > sessionCount + 3;
          });
    }

    changeSetting("default_transaction_read_only", "off");
    assertThat(pollUntil(coordinator, state -> true).getSuspended()).isFalse();
  }

  private static void assertFenced(PostgresServer server) throws SQLException {
    queryServer(server, "SET transaction_read_only = off; SELECT phasegate.probe_standbys()");
    assertThat(Long.parseLong(queryServer(server, "SELECT phasegate.get_lease_millis()").get(0)))
        .isNotPositive();
    assertThatThrownBy(() -> queryServer(server, "SELECT phasegate.confirm_primary('TABLE')"))
        .hasMessageContaining("confirm that the server is the primary");
  }
}
