package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.cli.Ratings.TextRating;
import io.phasegate.client.Phasegate;
import io.phasegate.client.result.WriteResult;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** A process that a new cluster admits before its first fence has created the database's schema. */
class FirstFenceTest {
  @Test
  void callsAndSqlWaitForSchema(@TempDir Path directory) throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (PostgresServer server = PostgresServer.start(directory, ProcessBuilder::start, List.of());
        Connection lockHolder = DriverManager.getConnection(server.getUri());
        TestCluster cluster = createCluster(directory, server)) {
      executeSql(lockHolder, "SELECT pg_advisory_lock(hashtext('phasegate.schema'))");
      cluster.startNode("coordinator-1");
      try (Phasegate client = connectClient(cluster, server)) {
        CompletableFuture<WriteResult> write =
            client.getTable(Ratings.OLD_FORMAT).putAsync("key", new TextRating("1"));
        FutureTask<List<String>> query = new FutureTask<>(() -> listStores(client));
        new Thread(query).start();
        TestCluster.waitUntil(
            () -> Files.readString(server.getLogFile()).contains("find_identity_mismatch"));
        assertThat(executeSql(lockHolder, "SELECT nspname FROM pg_namespace"))
            .doesNotContain("phasegate");

        executeSql(lockHolder, "SELECT pg_advisory_unlock_all()");

        assertThat(write.join()).isInstanceOf(WriteResult.Acknowledged.class);
        assertThat(query.get()).contains("TABLE");
      }
    }
  }

  private static TestCluster createCluster(Path directory, PostgresServer server) throws Exception {
    String settings =
        "{coordinator: {nodes: %s}, table: {type: postgres, options: {url: '%s'}}}"
            .formatted(TestCluster.formatNodes("coordinator", 1), server.getUri());
    return new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings));
  }

  private static Phasegate connectClient(TestCluster cluster, PostgresServer server) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(server.getUri());
    return Phasegate.builder()
        .clusterFile(cluster.clusterFile)
        .service("shop")
        .buildName("1")
        .format(Ratings.OLD_FORMAT)
        .dataSource(dataSource)
        .connect();
  }

  private static List<String> listStores(Phasegate client) throws SQLException {
    try (Connection connection = client.getDataSource().getConnection()) {
      return executeSql(connection, "SELECT store FROM phasegate.heartbeats");
    }
  }
}
