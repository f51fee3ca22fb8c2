package io.phasegate.cli;

import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.SqlTable;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The statements and results of JDBC keep to their build's columns while a change begins. */
class PreparedStatementChangeTest {
  private static final SqlTable ORIGINAL = SqlTable.of("items");
  private static final SqlTable RENAMED =
      ORIGINAL.addVersion(2, columns -> columns.renameColumn("title", "name"));
  private static final String CAPTURING_UPDATE =
      "UPDATE sellers SET seen = ?, note = ? WHERE id = ? AND EXISTS (SELECT FROM items WHERE brand = name)";

  @TempDir private Path directory;
  @AutoClose private PostgresCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new PostgresCluster(directory);
    cluster.executeSql(
        """
        CREATE TABLE items (id serial PRIMARY KEY, title text, brand text);
        INSERT INTO items (title, brand) VALUES ('a', 'Ann');
        CREATE TABLE sellers (id int, name text, seen timestamp, note text);
        INSERT INTO sellers VALUES (1, 'Ann'), (2, 'Ann'), (3, 'Bob')
        """);
    cluster.nodes.runSuccessfully("enforce items");
    applyBuild(ORIGINAL);
  }

  private void applyBuild(SqlTable table) throws Exception {
    cluster.nodes.runSuccessfully("apply " + cluster.writeManifest(table));
  }

  private static List<String> readRow(ResultSet rows) throws SQLException {
    assertThat(rows.next()).isTrue();
    List<String> values = new ArrayList<>();
    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
      values.add(rows.getMetaData().getColumnName(column) + "=" + rows.getString(column));
    }
    return values;
  }

  @Test
  void replaysBatchThatWasFilledBeforeChange() throws Exception {
    try (Phasegate build = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = build.getDataSource().getConnection();
        PreparedStatement update = connection.prepareStatement(CAPTURING_UPDATE);
        PreparedStatement query = connection.prepareStatement("SELECT * FROM items")) {
      update.setQueryTimeout(77);
      update.setString(2, "once");
      Timestamp reused = Timestamp.valueOf("2020-01-01 00:00:00");
      for (int id = 1; id <= 3; id++) {
        reused.setNanos(id * 100_000_000);
        update.setTimestamp(1, reused);
        update.setInt(3, id);
        update.addBatch();
      }

      applyBuild(RENAMED);

      assertThat(update.executeBatch()).containsExactly(1, 1, 0);
      assertThat(update.getQueryTimeout()).isEqualTo(77);
      assertThat(query.getMetaData().getColumnCount()).isEqualTo(3);
      assertThat(readRow(query.executeQuery())).containsExactly("id=1", "title=a", "brand=Ann");
    }
    assertThat(cluster.executeSql("SELECT note || to_char(seen, 'MS') FROM sellers ORDER BY id"))
        .containsExactly("once100", "once200", null);
  }

  @Test
  void adaptsBatchOfStringsThatWasFilledBeforeChange() throws Exception {
    try (Phasegate build = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = build.getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      statement.addBatch("DELETE FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = name)");

      applyBuild(RENAMED);

      assertThat(statement.executeBatch()).containsExactly(2);
      statement.addBatch("ALTER TABLE items ADD note text");
      statement.addBatch("UPDATE items SET note = 'x'");
      assertThatThrownBy(() -> statement.addBatch("CREATE TABLE backup AS TABLE items"))
          .hasFieldOrPropertyWithValue("SQLState", "PG011");
      assertThat(statement.executeBatch()).containsExactly(0, 1);
    }
  }

  @Test
  void listsOnlyColumnsOfBuildInMetadata() throws Exception {
    try (Phasegate build = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = build.getDataSource().getConnection()) {
      applyBuild(RENAMED);

      List<String> names = new ArrayList<>();
      for (ResultSet rows = connection.getMetaData().getColumns(null, null, "items", null);
          rows.next(); ) {
        names.add(rows.getString("COLUMN_NAME"));
      }
      assertThat(names).containsExactly("id", "title", "brand");
    }
  }

  @Test
  void returnsResultOfOtherTableFromQueryThatSpansChange() throws Exception {
    try (Phasegate build = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = build.getDataSource().getConnection();
        Connection blocker = DriverManager.getConnection(cluster.server.getUri())) {
      blocker.setAutoCommit(false);
      PostgresCluster.executeSql(blocker, "LOCK sellers");
      FutureTask<List<String>> query =
          new FutureTask<>(() -> PostgresCluster.executeSql(connection, "TABLE sellers"));
      new Thread(query).start();
      waitUntil(() -> !cluster.executeSql("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());

      applyBuild(RENAMED);
      blocker.commit();

      assertThat(query.get()).containsExactly("1", "2", "3");
    }
  }

  @Test
  void refusesOnceIfStreamWasSetBeforeChange() throws Exception {
    try (Phasegate build = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = build.getDataSource().getConnection();
        PreparedStatement update = connection.prepareStatement(CAPTURING_UPDATE)) {
      setStreamParameters(update);

      applyBuild(RENAMED);

      assertThatThrownBy(update::executeUpdate)
          .hasMessageContaining("set them again")
          .hasFieldOrPropertyWithValue("SQLState", "55000");
      setStreamParameters(update);
      assertThat(update.executeUpdate()).isEqualTo(1);
    }
  }

  private static void setStreamParameters(PreparedStatement update) throws SQLException {
    update.setTimestamp(1, null);
    update.setCharacterStream(2, new StringReader("streamed"), 8);
    update.setInt(3, 1);
  }

  @Test
  void insertsByPositionOfVersionThatIsSetAfterPreparation() throws Exception {
    SqlTable dropped =
        ORIGINAL.addVersion(2, columns -> columns.dropColumnAcceptingLoss("title", "'none'"));
    try (Phasegate unused = cluster.connectSqlBuild(ORIGINAL)) {
      applyBuild(dropped);
      try (Phasegate build = cluster.connectSqlBuild(dropped);
          Connection connection = build.getDataSource().getConnection();
          PreparedStatement insert =
              connection.prepareStatement("INSERT INTO items VALUES (?, 'x')")) {
        for (int version : List.of(1, 2)) {
          PostgresCluster.executeSql(
              connection, "SET phasegate.versions = 'items=" + version + "'");
          insert.setInt(1, 10 + version);
          insert.executeUpdate();
        }
      }
    }
    assertThat(cluster.executeSql("SELECT (title, brand) FROM items WHERE id > 10 ORDER BY id"))
        .containsExactly("(x,)", "(none,x)");
  }

  @Test
  void omitsHiddenColumnFromGeneratedKeysAndRows() throws Exception {
    applyBuild(RENAMED);
    String sql = "INSERT INTO items (name, brand) VALUES ('b', 'Bob')";
    try (Phasegate build = cluster.connectSqlBuild(RENAMED);
        Connection connection = build.getDataSource().getConnection();
        Statement statement = connection.createStatement();
        PreparedStatement insert =
            connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
      insert.executeUpdate();
      assertThat(readRow(insert.getGeneratedKeys())).containsExactly("id=2", "brand=Bob", "name=b");
      statement.executeUpdate(sql, Statement.RETURN_GENERATED_KEYS);
      assertThat(readRow(statement.getGeneratedKeys()))
          .containsExactly("id=3", "brand=Bob", "name=b");
      statement.executeUpdate(sql + " RETURNING title", Statement.RETURN_GENERATED_KEYS);
      assertThat(readRow(statement.getGeneratedKeys())).containsExactly("title=b");

      ResultSet rows = statement.executeQuery("SELECT * FROM items WHERE id = 1");
      assertThat(readRow(rows)).containsExactly("id=1", "brand=Ann", "name=a");
      assertThat(rows.findColumn("NAME")).isEqualTo(3);
      assertThat(rows.getObject("brand", String.class)).isEqualTo("Ann");
      assertThat(rows.getString("title")).isEqualTo("a");
      assertThat(rows.getStatement()).isSameAs(statement);
      assertThatThrownBy(() -> rows.getString(4)).hasMessageContaining("columnCount=3");

      statement.execute(
          "CREATE FUNCTION get_item() RETURNS items LANGUAGE sql AS 'TABLE items ORDER BY id'");
      try (PreparedStatement call = connection.prepareCall("{call get_item()}")) {
        assertThat(readRow(call.executeQuery())).containsExactly("id=1", "brand=Ann", "name=a");
      }
    }
  }
}
