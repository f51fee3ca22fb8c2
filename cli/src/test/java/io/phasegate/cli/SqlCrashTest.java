package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.SqlTable;
import io.phasegate.internal.spi.Generations;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An application's SQL after the database has crashed during a column change. */
class SqlCrashTest {
  private static final SqlTable PRODUCTS = SqlTable.of("products");

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void statementWaitsUntilColumnsAreVerified(@TempDir Path directory) throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      cluster.executeSql("CREATE TABLE products (id bigint PRIMARY KEY, title text)");
      cluster.nodes.runSuccessfully("enforce products");
      cluster.nodes.runSuccessfully("apply " + cluster.writeManifest(PRODUCTS));
      SqlTable renamed = PRODUCTS.addVersion(2, columns -> columns.renameColumn("title", "name"));
      cluster.nodes.runSuccessfully("apply " + cluster.writeManifest(renamed));
      try (Phasegate client = cluster.connectSqlBuild(renamed);
          Connection connection = client.getDataSource().getConnection()) {
        cluster.server.restoreBackup(cluster.server.createBackup(directory));

        // Creating a statement needs the admission, but not the connection's former server.
        while (Generations.getGeneration(client.getState().getEpoch()) == 0) {
          Thread.sleep(1);
        }

        assertThatCode(() -> connection.createStatement().close()).doesNotThrowAnyException();
      }
    }
  }
}
