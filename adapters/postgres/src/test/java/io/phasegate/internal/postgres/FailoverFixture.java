package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;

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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A primary of its own for each test, its standbys, and the coordinator's stores. */
abstract class FailoverFixture extends TableFixture {
  private final List<AutoCloseable> resources = new ArrayList<>();
  boolean acceptsDataLoss;
  PostgresServer primary;

  FailoverFixture(boolean acceptsDataLoss) {
    this.acceptsDataLoss = acceptsDataLoss;
  }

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

  PostgresServer startStandby(PostgresServer source, String name) throws Exception {
    PostgresServer standby =
        addResource(
            source.startStandby(
                directory,
                name.isEmpty() ? List.of() : List.of(formatStandbySetting(source, name))));
    TestDatabase.waitUntil(
        () -> !queryServer(source, "SELECT pid FROM pg_stat_replication").isEmpty());
    return standby;
  }

  void changeSetting(String name, String value) throws Exception {
    queryServer(primary, "ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    queryServer(primary, "SELECT pg_reload_conf()");
    TestDatabase.waitUntil(() -> queryServer(primary, "SHOW " + name).contains(value));
  }

  void pollUntilStandbyIsRecorded(FencedStore coordinator, PostgresServer standby)
      throws Exception {
    String query = "SELECT heartbeat_count FROM phasegate.heartbeats WHERE standbys <> '[]'";
    TestDatabase.waitUntil(
        () -> {
          awaitResult(coordinator.getRecoveryState(0));
          return !queryServer(primary, query).isEmpty();
        });
    waitForReplay(standby);
  }

  void waitForReplay(PostgresServer standby) throws Exception {
    String position = queryServer(primary, "SELECT pg_current_wal_flush_lsn()").get(0);
    TestDatabase.waitUntil(
        () ->
            queryServer(standby, "SELECT pg_last_wal_replay_lsn() >= '" + position + "'")
                .contains("t"));
  }

  RecoveryState promoteAndPoll(PostgresServer standby) throws Exception {
    queryServer(standby, "SELECT pg_promote()");
    return pollUntil(openStore(standby), state -> true);
  }

  long pollUntilDeparture(FencedStore coordinator) throws Exception {
    TestDatabase.waitUntil(
        () -> queryServer(primary, "SELECT pid FROM pg_stat_replication").isEmpty());
    queryServer(
        primary,
        "UPDATE phasegate.known_standbys SET standby_time = now() - interval '11 seconds'");
    return pollUntil(coordinator, state -> state.getStandbyDepartureCount() > 0)
        .getStandbyDepartureCount();
  }

  static RecoveryState pollUntil(FencedStore store, Predicate<RecoveryState> condition)
      throws Exception {
    AtomicReference<RecoveryState> latest = new AtomicReference<>();
    TestDatabase.waitUntil(
        () -> {
          latest.set(store.getRecoveryState(0).exceptionally(error -> null).join());
          return latest.get() != null && condition.test(latest.get());
        });
    return latest.get();
  }

  FencedStore openCoordinator(PostgresServer... servers) {
    FencedStore store = openStore(servers);
    raiseFirstFence(store);
    return store;
  }

  void raiseFirstFence(FencedStore store) {
    awaitResult(
        store.raiseFence(RaiseFenceRequest.newBuilder().setState(createState(1, 1, 1)).build()));
  }

  FencedStore openStore(PostgresServer... servers) {
    return openUrl(
        Stream.of(servers)
            .map(server -> parseUri(server).getAuthority())
            .collect(Collectors.joining(",", "jdbc:postgresql://", "/postgres?user=phasegate")));
  }

  FencedStore openUrl(String url) {
    return addResource(
        POSTGRES.database.openStore(
            StoreKind.TABLE,
            JsonNodeFactory.instance
                .objectNode()
                .put("url", url)
                .put("acceptDataLoss", acceptsDataLoss)));
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.add(0, resource);
    return resource;
  }

  static URI parseUri(PostgresServer server) {
    return URI.create(server.getUri().substring("jdbc:".length()));
  }

  static List<String> queryServer(PostgresServer server, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(server.getUri())) {
      return TestDatabase.executeSql(connection, sql);
    }
  }
}
