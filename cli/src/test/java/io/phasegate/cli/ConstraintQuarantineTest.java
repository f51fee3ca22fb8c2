package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConstraintQuarantineTest {
  @Test
  void quarantinesOnlyRowsWhoseConversionViolatesConstraint(@TempDir Path directory)
      throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (PostgresServer postgres =
            PostgresServer.start(directory, ProcessBuilder::start, List.of());
        Connection connection = DriverManager.getConnection(postgres.getUri());
        Statement sql = connection.createStatement();
        TestCluster cluster =
            new TestCluster(
                Files.writeString(
                    directory.resolve("cluster.yaml"),
                    "{coordinator: {nodes: %s}, table: {type: postgres, options: {url: '%s'}}}"
                        .formatted(
                            TestCluster.formatNodes("coordinator", 1), postgres.getUri())))) {
      Ratings.writeOldRows(cluster.startAllNodes(), "1", "-2", "3", "4", "-5", "6");
      sql.execute(
          """
          ALTER TABLE phasegate.rows_rating ADD CONSTRAINT positive_stars
          CHECK (phasegate_version = 1 OR position('-' IN payload) = 0)
          """);
      cluster.runSuccessfully("start rating --to 2");

      try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(
                            cluster
                                .runCommand("quarantine list rating --json")
                                .parseJson()
                                .findValuesAsText("reason"))
                        .hasSize(2)
                        .allMatch(reason -> reason.contains("positive_stars")));
        try (ResultSet oldKeys =
            sql.executeQuery(
                "SELECT array_agg(key) FROM phasegate.rows_rating WHERE phasegate_version = 1")) {
          oldKeys.next();
          assertThat((String[]) oldKeys.getArray(1).getArray())
              .containsExactlyInAnyOrder("key--2", "key--5");
        }

        sql.execute("ALTER TABLE phasegate.rows_rating DROP CONSTRAINT positive_stars");
        cluster.runSuccessfully("quarantine retry rating");
        cluster.runSuccessfully("wait rating --until migrated");
        assertThat(client.getTable(Ratings.NEW_FORMAT).get("key--2").getOrThrow())
            .contains(new Ratings.NumericRating(-2));
      }
    }
  }
}
