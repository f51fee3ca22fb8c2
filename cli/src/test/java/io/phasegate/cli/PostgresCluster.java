package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.ServiceBuild;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** A coordinator in this JVM, with its table and queue on PostgreSQL and a built-in cache. */
final class PostgresCluster implements AutoCloseable {
  final PostgresServer server;
  final TestCluster nodes;
  private final Path directory;

  PostgresCluster(Path directory) throws IOException, InterruptedException {
    this(directory, /* queueServer= */ null);
  }

  /** Keeps the queue on {@code queueServer}, or beside the table if that is null. */
  PostgresCluster(Path directory, @Nullable PostgresServer queueServer)
      throws IOException, InterruptedException {
    this(directory, queueServer, /* coordinatorCount= */ 1);
  }

  PostgresCluster(Path directory, @Nullable PostgresServer queueServer, int coordinatorCount)
      throws IOException, InterruptedException {
    this(directory, queueServer, coordinatorCount, formatCacheSettings());
  }

  PostgresCluster(
      Path directory,
      @Nullable PostgresServer queueServer,
      int coordinatorCount,
      String cacheSettings)
      throws IOException, InterruptedException {
    this(directory, queueServer, coordinatorCount, cacheSettings, /* acceptsDataLoss= */ true);
  }

  /** With {@code acceptsDataLoss}, a restored or promoted database needs no operator. */
  PostgresCluster(
      Path directory,
      @Nullable PostgresServer queueServer,
      int coordinatorCount,
      String cacheSettings,
      boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    ServerAssumptions.assumeServersInstalled();
    this.directory = directory;
    server = PostgresServer.start(directory, ProcessBuilder::start, List.of("search_path=public"));
    String settings =
        """
        coordinator: {nodes: %1$s}
        cache: %2$s
        table: {type: postgres, options: {url: '%3$s', acceptDataLoss: %5$s}}
        queue: {type: postgres, options: {url: '%4$s', acceptDataLoss: %5$s}}
        """
            .formatted(
                TestCluster.formatNodes("coordinator", coordinatorCount),
                cacheSettings,
                server.getUri(),
                Objects.requireNonNullElse(queueServer, server).getUri(),
                acceptsDataLoss);
    nodes =
        new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings))
            .startAllNodes();
  }

  static String formatCacheSettings() throws IOException {
    return "{replicas: 1, nodes: %s}".formatted(TestCluster.formatNodes("cache", 1));
  }

  /** Runs baseline and enforce for a format whose table has its name and the key column id. */
  void baselineAndEnforceTable(String format, String columnSettings) throws IOException {
    nodes.runSuccessfully(
        "baseline "
            + writeFile(
                "format: %1$s\ntable: %1$s\nkeyColumns: [id]\nbaselineVersion: 1\n%2$s"
                    .formatted(format, columnSettings)));
    nodes.runSuccessfully("enforce " + format);
  }

  Path writeManifest(SqlTable... tables) throws IOException {
    ServiceBuild build =
        ServiceBuild.newBuilder()
            .setClusterVersions(ClusterVersions.SUPPORTED)
            .setService("shop")
            .setBuild("v" + tables[0].getVersion())
            .addAllCapabilities(Stream.of(tables).map(SqlTable::getCapability).toList())
            .build();
    return Files.writeString(directory.resolve("build.json"), AdminJson.toJson(build).toString());
  }

  /** Connects a build whose DataSource opens a new connection for each call. */
  Phasegate connectSqlBuild(SqlTable table) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(server.getUri());
    return createBuilder("v" + table.getVersion()).sqlTable(table).dataSource(dataSource).connect();
  }

  Path writeFile(String text) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ".yaml"), text);
  }

  Phasegate.Builder createBuilder(String buildName) {
    return Phasegate.builder()
        .clusterFile(nodes.clusterFile)
        .service("shop")
        .buildName(buildName)
        .backfill(true);
  }

  /** Runs {@code sql} without the library, and returns the first column of its first result. */
  List<String> executeSql(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(server.getUri())) {
      return executeSql(connection, sql);
    }
  }

  static List<String> executeSql(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }

  @Override
  public void close() {
    nodes.close();
    server.close();
  }
}
