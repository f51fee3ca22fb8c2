package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the coordinator finds out about a former primary that still runs. */
class FailoverTest extends TableFixture {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private PostgresServer primary;

  static String formatStandbySetting(PostgresServer source, String applicationName) {
    URI uri = parseUri(source);
    return "primary_conninfo=host=%s port=%d user=phasegate application_name=%s"
        .formatted(uri.getHost(), uri.getPort(), applicationName);
  }

  @BeforeEach
  void startPrimary() throws Exception {
    primary = addResource(PostgresServer.start(directory, ProcessBuilder::start, List.of()));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsLeaseOnlyForDirectStandby(boolean hasNames) throws Exception {
    PostgresServer direct = startStandby(primary, hasNames ? "direct" : "");
    PostgresServer cascaded = startStandby(direct, hasNames ? "cascaded" : "");
    pollUntilStandbyIsRecorded(openCoordinator(primary), cascaded);

    assertThat(promoteAndPoll(cascaded).getFormerServerMayServe()).isTrue();
    assertThat(promoteAndPoll(direct).getFormerServerMayServe()).isFalse();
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
  void trustsLeaseForStandbyWithClearedConninfoAtOtherAddress() throws Exception {
    PostgresServer standby =
        addResource(
            primary.startStandby(directory, List.of("listen_addresses=127.0.0.1,127.0.0.2")));
    pollUntilStandbyIsRecorded(openCoordinator(primary), standby);
    queryServer(standby, "ALTER SYSTEM RESET primary_conninfo");
    queryServer(standby, "SELECT pg_reload_conf()");
    queryServer(standby, "SELECT pg_promote()");

    FencedStore newLeader = openUrl(standby.getUri().replace("127.0.0.1", "127.0.0.2"));

    assertThat(pollUntil(newLeader, state -> true).getFormerServerMayServe()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "direct"})
  void trustsLeaseForStandbyThatRestartedAfterItsPromotion(String name) throws Exception {
    PostgresServer standby = startStandby(primary, name);
    pollUntilStandbyIsRecorded(openCoordinator(primary), standby);
    queryServer(standby, "SELECT pg_promote()");
    standby.restart();

    assertThat(pollUntil(openStore(standby), state -> true).getFormerServerMayServe()).isFalse();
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

  private PostgresServer startStandby(PostgresServer source, String name) throws Exception {
    PostgresServer standby =
        addResource(
            source.startStandby(
                directory,
                name.isEmpty() ? List.of() : List.of(formatStandbySetting(source, name))));
    TestDatabase.waitUntil(
        () -> !queryServer(source, "SELECT pid FROM pg_stat_replication").isEmpty());
    return standby;
  }

  private void changeSetting(String name, String value) throws Exception {
    queryServer(primary, "ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    queryServer(primary, "SELECT pg_reload_conf()");
    TestDatabase.waitUntil(() -> queryServer(primary, "SHOW " + name).contains(value));
  }

  private void pollUntilStandbyIsRecorded(FencedStore coordinator, PostgresServer standby)
      throws Exception {
    String query = "SELECT heartbeat_count FROM phasegate.heartbeats WHERE standbys <> '[]'";
    TestDatabase.waitUntil(
        () -> {
          awaitResult(coordinator.getRecoveryState(0));
          return !queryServer(primary, query).isEmpty();
        });
    String position = queryServer(primary, "SELECT pg_current_wal_flush_lsn()").get(0);
    TestDatabase.waitUntil(
        () ->
            queryServer(standby, "SELECT pg_last_wal_replay_lsn() >= '" + position + "'")
                .contains("t"));
  }

  private RecoveryState promoteAndPoll(PostgresServer standby) throws Exception {
    queryServer(standby, "SELECT pg_promote()");
    return pollUntil(openStore(standby), state -> true);
  }

  private long pollUntilDeparture(FencedStore coordinator) throws Exception {
    TestDatabase.waitUntil(
        () -> queryServer(primary, "SELECT pid FROM pg_stat_replication").isEmpty());
    queryServer(
        primary,
        "UPDATE phasegate.known_standbys SET standby_time = now() - interval '11 seconds'");
    return pollUntil(coordinator, state -> state.getStandbyDepartureCount() > 0)
        .getStandbyDepartureCount();
  }

  private static RecoveryState pollUntil(FencedStore store, Predicate<RecoveryState> condition)
      throws Exception {
    AtomicReference<RecoveryState> latest = new AtomicReference<>();
    TestDatabase.waitUntil(
        () -> {
          latest.set(store.getRecoveryState(0).exceptionally(error -> null).join());
          return latest.get() != null && condition.test(latest.get());
        });
    return latest.get();
  }

  private FencedStore openCoordinator(PostgresServer... servers) {
    FencedStore store = openStore(servers);
    raiseFirstFence(store);
    return store;
  }

  private void raiseFirstFence(FencedStore store) {
    awaitResult(
        store.raiseFence(RaiseFenceRequest.newBuilder().setState(createState(1, 1, 1)).build()));
  }

  private FencedStore openStore(PostgresServer... servers) {
    return openUrl(
        Stream.of(servers)
            .map(server -> parseUri(server).getAuthority())
            .collect(Collectors.joining(",", "jdbc:postgresql://", "/postgres?user=phasegate")));
  }

  private FencedStore openUrl(String url) {
    return addResource(
        POSTGRES.database.openStore(
            StoreKind.TABLE, JsonNodeFactory.instance.objectNode().put("url", url)));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(0, resource);
    return resource;
  }

  private static URI parseUri(PostgresServer server) {
    return URI.create(server.getUri().substring("jdbc:".length()));
  }

  private static List<String> queryServer(PostgresServer server, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(server.getUri())) {
      return TestDatabase.executeSql(connection, sql);
    }
  }
}
