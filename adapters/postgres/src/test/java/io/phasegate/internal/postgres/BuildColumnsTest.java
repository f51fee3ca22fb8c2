package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.postgres.column.ColumnReadiness;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.statement.BuildStatements;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.core.BaseConnection;

/** What a build sees while its process's knowledge of the columns differs from a server's. */
class BuildColumnsTest extends SqlTableFixture {
  private FleetState state = FleetState.getDefaultInstance();
  private long nowNanos;
  private final BuildStatements statements = new BuildStatements(() -> state, () -> nowNanos);
  @AutoClose private BaseConnection connection;

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text, stock int);
        INSERT INTO items VALUES (1, 'lamp', 7);
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items'
        """);
    connection = openConnection(POSTGRES.database.server);
  }

  /** With this fetch size, a query outside a transaction would lose its second row. */
  private static BaseConnection openConnection(PostgresServer server) throws SQLException {
    Connection opened = DriverManager.getConnection(server.getUri() + "&defaultRowFetchSize=1");
    opened.setAutoCommit(false);
    return opened.unwrap(BaseConnection.class);
  }

  private void adoptState() throws SQLException {
    try (Connection other = POSTGRES.database.openConnection()) {
      state = Catalog.load(new Pipeline(other, List.of()), StoreKind.TABLE).getFence();
    }
  }

  private void renameTitle() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    adoptState();
  }

  /** Returns the visible values of the first row, as the wrapper does. */
  private String readRow(BaseConnection source, int version, String sql) throws SQLException {
    Map<String, Integer> versions = Map.of("items", version);
    List<String> values = new ArrayList<>();
    try (Statement statement = source.createStatement();
        ResultSet row =
            statement.executeQuery(statements.tagStatements(sql, "", source, versions).text())) {
      ResultSetMetaData metadata = row.getMetaData();
      BitSet hiddenColumns = statements.findHiddenColumns(metadata, source, versions);
      row.next();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        if (!hiddenColumns.get(column)) {
          values.add(row.getString(column));
        }
      }
    }
    source.commit();
    return String.join("|", values);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM items", "SELECT (list_items()).*"})
  void hidesColumnOfSecondChangeDirectlyAfterContractOfFirst(String sql) throws Exception {
    renameTitle();
    applyChange(columns -> columns.addColumn("currency", "text", "'USD'"));
    fenceOldestVersion();
    adoptState();
    assertThat(readRow(connection, 2, sql)).isEqualTo("1|7|lamp");

    advanceUntilIdle();

    assertThat(readRow(connection, 2, sql)).isEqualTo("1|7|lamp");
  }

  @Test
  void hidesColumnThatOnlyPrimaryHasDropped(@TempDir Path standbyDirectory) throws Exception {
    renameTitle();
    try (PostgresServer server =
            POSTGRES.database.server.startStandby(
                standbyDirectory, List.of("recovery_min_apply_delay=1h"));
        BaseConnection standby = openConnection(server)) {
      contractOldestVersion();
      adoptState();

      for (BaseConnection source : List.of(connection, standby)) {
        assertThat(readRow(source, 2, "SELECT * FROM items")).isEqualTo("1|7|lamp");
        assertThat(readRow(source, 2, "SELECT i::text FROM items i")).isEqualTo("(1,7,lamp)");
      }
    }
  }

  @Test
  void listsOnlyColumnsOfBuildInCatalog() throws Exception {
    executeSql("CREATE TABLE items2 (title text, name text)");
    renameTitle();

    assertThat(listCatalogColumns(1))
        .containsExactly("1 id", "2 title", "3 stock", "1 title", "2 name");
    assertThat(listCatalogColumns(2))
        .containsExactly("1 id", "2 stock", "3 name", "1 title", "2 name");
  }

  private List<String> listCatalogColumns(int version) throws SQLException {
    List<String> columns = new ArrayList<>();
    try (ResultSet row =
        statements.filterCatalogColumns(
            connection.getMetaData().getColumns(null, "public", "items%", null),
            connection,
            Map.of("items", version))) {
      while (row.next()) {
        if (!row.getString("TABLE_NAME").equals("items_pkey")) {
          columns.add(row.getInt("ORDINAL_POSITION") + " " + row.getString("COLUMN_NAME"));
        }
      }
    }
    return columns;
  }

  @Test
  void loadsMorePartitionsThanFetchSize() throws Exception {
    executeSql(
        """
        DROP TABLE items CASCADE; CREATE TABLE items (id int, title text) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF items FOR VALUES IN (1); CREATE TABLE rest PARTITION OF items DEFAULT
        """);
    renameTitle();

    statements.tagStatements("SELECT title FROM rest", "", connection, Map.of());

    assertThat(statements.undeclaredTables.listTables()).containsExactly("items");
  }

  private Optional<String> findNewerTable(FleetState known, int version) throws SQLException {
    return statements.newerColumns.findTable(connection, known, Map.of("items", version));
  }

  @Test
  void findsColumnsThatWereAddedAfterSnapshotAndEpoch() throws Exception {
    startChange(columns -> columns.renameColumn("title", "name"));
    rollBackAllChanges();
    adoptState();
    FleetState outdated = state;
    TestDatabase.executeSql(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    assertThat(findNewerTable(outdated, 1)).isEmpty();

    renameTitle();
    nowNanos += ColumnReadiness.LEASE_DURATION.toNanos();

    assertThat(findNewerTable(state, 1)).isEmpty();
    // Another thread has renewed the lease, with the later state.
    assertThat(findNewerTable(outdated, 1)).contains("items");
  }

  @Test
  void findsContractOfVersionOfBuild() throws Exception {
    renameTitle();
    assertThat(findNewerTable(state, 1)).isEmpty();

    contractOldestVersion();
    nowNanos += ColumnReadiness.LEASE_DURATION.toNanos();

    assertThat(findNewerTable(state, 1)).contains("items");
    assertThat(findNewerTable(state, 2)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a query passes no fence, so only the end of the lease shows the contract",
      withExceptions = AssertionError.class)
  void findsContractDuringLease() throws Exception {
    renameTitle();
    findNewerTable(state, 1);

    contractOldestVersion();

    assertThat(findNewerTable(state, 1)).contains("items");
  }

  @Test
  void adaptsStatementToStateThatOnlyFenceHasReported() throws Exception {
    renameTitle();
    FleetState fence = state;
    state = FleetState.newBuilder().setEpoch(1).build();
    TestDatabase.executeSql(connection, "SELECT 1");

    statements.adoptState(fence);

    assertThat(readRow(connection, 1, "SELECT i::text FROM items i")).isEqualTo("(1,lamp,7)");
  }

  /** A command has no state. A copy of the plan gives a second table the same change. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesCommandThatMovesRowsToOtherSchemaWithoutAddedValue(boolean isRename)
      throws Exception {
    applyChange(
        columns ->
            isRename
                ? columns.renameColumn("stock", "count")
                : columns.addColumn("currency", "text", "'USD'"));
    executeSql(
        """
        DROP SCHEMA IF EXISTS archive CASCADE; CREATE SCHEMA archive; CREATE TABLE archive.items (LIKE items);
        CREATE TEMP TABLE copied AS TABLE phasegate.column_changes; UPDATE copied SET format = 'archive.items';
        INSERT INTO phasegate.column_changes TABLE copied
        """);
    Map<String, Integer> versions = Map.of("items", 1, "archive.items", 1);
    String sql = "INSERT INTO archive.items SELECT * FROM items";

    if (isRename) {
      assertThat(statements.tagStatements(sql, "", connection, versions).text())
          .contains("\"stock\"")
          .doesNotContain("\"count\"");
    } else {
      assertThatThrownBy(() -> statements.tagStatements(sql, "", connection, versions))
          .hasMessageContainingAll("columns=[currency]", "after the contract");
    }
  }
}
