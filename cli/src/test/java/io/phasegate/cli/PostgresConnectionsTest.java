package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.internal.postgres.PostgresProvider;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connections that an application holds. */
class PostgresConnectionsTest {
  record Note(String text) {}

  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir Path directory;

  @Test
  void usesOneConnectionForTableAndQueue() throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      Map<String, Object> options =
          Map.of("url", cluster.server.getUri() + "&ApplicationName=shop");
      ClusterConfig config =
          new ClusterConfig(
              "shop",
              directory,
              null,
              cluster.nodes.config.coordinator(),
              Map.of(
                  StoreKind.TABLE, createConfig(options), StoreKind.QUEUE, createConfig(options)));
      cluster.createBuilder("1").format(NOTE).connect().close();

      try (SystemEnvironment environment = new SystemEnvironment();
          NettyTransport transport = NettyTransport.create(config, Role.APPLICATION, 1);
          Stores stores =
              StoreConnector.openStores(config, environment, new ChannelPool(transport), null)) {
        stores.getAll().values().forEach(store -> store.checkLink(0).join());

        assertThat(
                cluster.executeSql(
                    "SELECT pid FROM pg_stat_activity WHERE application_name = 'shop'"))
            .hasSize(1);
        assertThat(ExternalServer.listServers(config, stores))
            .extracting(ExternalServer::linkId)
            .containsExactly("table-server-1", "table-server-1");
      }
    }
  }

  @Test
  void sendsOneStatementThroughPoolerForLinkCheckOfIdleProcess() throws Exception {
    ServerAssumptions.assumePgBouncerInstalled();
    try (PostgresCluster cluster = new PostgresCluster(directory);
        PgBouncer pooler = new PgBouncer(directory, cluster.server);
        SystemEnvironment environment = new SystemEnvironment()) {
      cluster.createBuilder("1").format(NOTE).connect().close();
      cluster.executeSql("ALTER ROLE phasegate SET log_statement = 'all'");
      cluster.executeSql("ALTER SYSTEM SET log_line_prefix = '%a: '");
      cluster.executeSql("SELECT pg_reload_conf()");
      StoreConfig config = createConfig(Map.of("url", pooler.getUri() + "&ApplicationName=idle"));
      try (FencedStore store =
          new PostgresProvider().openStore(StoreKind.TABLE, config, environment)) {
        store.checkLink(0).join();
        int startCount = listIdleProcessStatements(cluster).size();
        // Longer than the time after which the pool validates a connection for other calls.
        Thread.sleep(600);

        store.checkLink(0).join();

        assertThat(listIdleProcessStatements(cluster).stream().skip(startCount))
            .singleElement(STRING)
            .contains("check_serving");
      }
    }
  }

  private static List<String> listIdleProcessStatements(PostgresCluster cluster)
      throws IOException {
    return Files.readAllLines(cluster.server.getLogFile()).stream()
        .filter(line -> line.startsWith("idle: LOG:"))
        .toList();
  }

  private static StoreConfig createConfig(Map<String, Object> options) {
    return new StoreConfig("postgres", 1, 1, List.of(), new ObjectMapper().valueToTree(options));
  }

  @Test
  void holdsNoConnectionOfPoolerWhileServerAwaitsCoordinator() throws Exception {
    ServerAssumptions.assumePgBouncerInstalled();
    try (PostgresCluster cluster = new PostgresCluster(directory);
        PgBouncer pooler = new PgBouncer(directory, cluster.server);
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(pooler.getUri());
      cluster.executeSql("CREATE TABLE notes (id integer)");
      try (Phasegate client = cluster.createBuilder("1").format(NOTE).dataSource(pool).connect()) {
        cluster.nodes.waitUntilStepsAreComplete();
        cluster.nodes.stopNode("coordinator-1");
        try (Connection connection = client.getDataSource().getConnection()) {
          connection.setAutoCommit(false);
          executeSql(connection, "INSERT INTO notes VALUES (1)");
          cluster.executeSql("UPDATE phasegate.heartbeats SET run_id = 'before the restart'");
          assertThatThrownBy(connection::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
        }

        // New connections have no lease yet.
        pool.getHikariPoolMXBean().softEvictConnections();
        assertThatThrownBy(client.getDataSource()::getConnection)
            .hasFieldOrPropertyWithValue("SQLState", "55000");
        cluster.executeSql("UPDATE phasegate.heartbeats SET run_id = phasegate.get_run_id()");

        assertThat(insertNote(client)).containsExactly("2");
        assertThat(cluster.executeSql("TABLE notes")).containsExactly("2");
      }
    }
  }

  private static List<String> insertNote(Phasegate client) throws SQLException {
    try (Connection connection = client.getDataSource().getConnection()) {
      return executeSql(connection, "INSERT INTO notes VALUES (2) RETURNING id");
    }
  }
}
