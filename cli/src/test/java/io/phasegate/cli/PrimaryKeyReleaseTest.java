package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** Ships a bigint primary key with {@code apply}, to builds that cache the table's rows. */
class PrimaryKeyReleaseTest {
  record Order(String status) {}

  private static final Format<Order> ORDER = Format.define("order", 1, JsonCodec.of(Order.class));
  private static final SqlTable ORIGINAL = SqlTable.of("orders");
  private static final SqlTable WIDENED =
      ORIGINAL.addVersion(
          2, columns -> columns.addColumn("order_id", "bigint", "id").dropColumn("id", "order_id"));

  @Test
  void generatesKeysAndInvalidatesRowsInEachStage(@TempDir Path directory) throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      cluster.executeSql(
          """
          CREATE TABLE orders (id serial PRIMARY KEY, status text DEFAULT 'open');
          CREATE TABLE refunds (order_id bigint REFERENCES orders);
          SELECT setval('orders_id_seq', 2147483645)
          """);
      cluster.nodes.runSuccessfully("enforce orders");
      try (Phasegate oldBuild = connectBuild(cluster, ORIGINAL)) {
        cluster.nodes.runSuccessfully("apply " + cluster.writeManifest(WIDENED));
        assertThat(insertOrder(oldBuild, "id")).isEqualTo(2147483646L);
      }
      try (Phasegate newBuild = connectBuild(cluster, WIDENED)) {
        assertThat(insertOrder(newBuild, "order_id")).isEqualTo(2147483647L);
        assertUpdateInvalidates(newBuild, 2147483647L, "open", "paid");

        cluster.nodes.runSuccessfully("contract orders");
        waitUntil(
            () ->
                cluster
                    .executeSql(
                        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'refunds'::regclass")
                    .equals(List.of("FOREIGN KEY (order_id) REFERENCES orders(order_id)")));

        assertUpdateInvalidates(newBuild, 2147483647L, "paid", "sent");
        assertThat(insertOrder(newBuild, "order_id")).isEqualTo(2147483648L);
        assertUpdateInvalidates(newBuild, 2147483648L, "open", "paid");
      }
    }
  }

  private static Phasegate connectBuild(PostgresCluster cluster, SqlTable table) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(cluster.server.getUri());
    return cluster
        .createBuilder("v" + table.getVersion())
        .dataSource(dataSource)
        .cacheBinding(table, ORDER, "order:")
        .connect();
  }

  private static long insertOrder(Phasegate client, String keyColumn) throws SQLException {
    try (Connection connection = client.getDataSource().getConnection();
        PreparedStatement insertion =
            connection.prepareStatement(
                "INSERT INTO orders DEFAULT VALUES", Statement.RETURN_GENERATED_KEYS)) {
      insertion.execute();
      ResultSet keys = insertion.getGeneratedKeys();
      assertThat(keys.next()).isTrue();
      assertThat(keys.getMetaData().getColumnCount()).isEqualTo(2);
      return keys.getLong(keyColumn);
    }
  }

  private static void assertUpdateInvalidates(
      Phasegate client, long key, String oldStatus, String newStatus) throws Exception {
    // A fill is asynchronous, and the cache may refuse it.
    waitUntil(
        () -> {
          assertThat(getCachedStatus(client, key, oldStatus)).isEqualTo(oldStatus);
          return client
              .getSqlCache(WIDENED, ORDER, "order:")
              .getIfPresent(Long.toString(key))
              .equals(Optional.of(new Order(oldStatus)));
        });
    try (Connection connection = client.getDataSource().getConnection()) {
      executeSql(
          connection,
          "UPDATE orders SET status = '%s' WHERE order_id = %d".formatted(newStatus, key));
    }
    assertThat(getCachedStatus(client, key, newStatus)).isEqualTo(newStatus);
  }

  private static String getCachedStatus(Phasegate client, long key, String loadedStatus) {
    return client
        .getSqlCache(WIDENED, ORDER, "order:")
        .get(Long.toString(key), () -> Optional.of(new Order(loadedStatus)))
        .orElseThrow()
        .status();
  }
}
