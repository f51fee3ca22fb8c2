package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.core.BaseConnection;

/** A build's SQL has the same result while a table also has the columns of another version. */
class BuildStatementsTest extends SqlTableFixture {
  private FleetState state = FleetState.getDefaultInstance();
  private final BuildStatements statements = new BuildStatements(() -> state);

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text NOT NULL CHECK (title <> ''), brand text);
        INSERT INTO items VALUES (1, 'a', 'Ann'), (2, 'b', 'Bob');
        CREATE TABLE sellers AS SELECT 1 id, 'Ann' AS name
        """);
  }

  private void adoptState() throws SQLException {
    try (Connection connection = POSTGRES.database.openConnection()) {
      state = Catalog.load(new Pipeline(connection, List.of()), StoreKind.TABLE).getFence();
    }
  }

  private void renameTitle() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    adoptState();
  }

  private String adaptSql(Connection connection, int version, String sql) throws SQLException {
    return statements
        .tagStatements(
            sql,
            tagStatement(version, ""),
            connection.unwrap(BaseConnection.class),
            Map.of("items", version))
        .text();
  }

  /** Runs each string on one connection, and returns the result of the last. */
  private List<String> runAs(int version, String... sqlStrings) throws SQLException {
    List<String> result = List.of();
    try (Connection connection = POSTGRES.database.openConnection()) {
      for (String sql : sqlStrings) {
        result = TestDatabase.executeSql(connection, adaptSql(connection, version, sql));
      }
    }
    return result;
  }

  @Test
  void keepsStatementsThatItCannotAdapt() throws Exception {
    renameTitle();
    assertThat(
            runAs(
                2,
                "CREATE TEMP TABLE staged (LIKE items)",
                "ALTER TABLE staged ALTER title SET NOT NULL",
                "CREATE TEMP TABLE IF NOT EXISTS staged (LIKE items)",
                "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'staged'::regclass AND attname = 'title'"))
        .containsExactly("t");
    try (Connection connection = POSTGRES.database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.executeSql(connection, "SET LOCAL statement_timeout = '1min'");
      TestDatabase.executeSql(
          connection,
          adaptSql(
              connection,
              2,
              "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO sellers VALUES (2)"));
      assertThat(TestDatabase.executeSql(connection, "SHOW transaction_isolation"))
          .containsExactly("serializable");
      String escaped = "CREATE TEMP TABLE checked (LIKE items, data jsonb CHECK (data ?? 'a'))";
      assertThat(adaptSql(connection, 2, escaped)).endsWith(escaped);
    }
  }

  @Test
  void loadsRowsOfEachBuildThroughTemporaryCopy() throws Exception {
    renameTitle();
    String copy = "INSERT INTO items SELECT * FROM \"it's\"";
    runAs(
        1,
        "CREATE TEMP TABLE \"it's\" (LIKE items)",
        "INSERT INTO \"it's\" (id, title) VALUES (3, 'c')",
        copy);
    runAs(
        2,
        "create temporary table if not exists \"it's\" (like public.items including all);",
        "INSERT INTO \"it's\" (id, name) VALUES (4, 'd')",
        copy);
    assertThat(executeSql("SELECT title || name FROM items WHERE id > 2 ORDER BY id"))
        .containsExactly("cc", "dd");
    assertThatThrownBy(
            () -> runAs(1, "CREATE TEMP TABLE t (LIKE items)", "INSERT INTO t (id) VALUES (5)"))
        .hasMessageContaining("column \"title\"");
  }

  private void dropTitle() throws Exception {
    executeSql("DELETE FROM items; ALTER TABLE items ADD color text");
    applyChange(columns -> columns.dropColumnAcceptingLoss("title", "'none'"));
    adoptState();
  }

  @Test
  void insertsByPositionAsAfterContract() throws Exception {
    dropTitle();
    for (int stage = 0; stage < 3; stage++) {
      for (String insert :
          List.of(
              "INSERT INTO items VALUES (1, NULL, 'red')",
              "INSERT INTO public.items AS i OVERRIDING USER VALUE VALUES (1 * 1, DEFAULT, concat('r', 'ed')) ON CONFLICT DO NOTHING",
              "INSERT INTO items (SELECT DISTINCT ON (id, name) id, NULL, (ARRAY['red', ''])[1] FROM sellers)",
              "INSERT INTO items WITH s (a) AS (VALUES (1)) SELECT count(*), NULL, 'red' FROM s",
              "INSERT INTO items VALUES (1, NULL); UPDATE items SET color = 'red'",
              "MERGE INTO items USING sellers ON false WHEN NOT MATCHED THEN INSERT VALUES (1, NULL, 'red')")) {
        runAs(2, insert);
        assertThat(executeSql("DELETE FROM items RETURNING (id, brand, color)"))
            .as(insert)
            .containsExactly("(1,,red)");
      }
      if (stage == 0) {
        fenceOldestVersion();
        adoptState();
      } else {
        advanceUntilIdle();
      }
    }
  }

  @Test
  void insertsNumberThatEndsWithDecimalPoint() throws Exception {
    dropTitle();

    runAs(2, "INSERT INTO items SELECT 1. FROM (VALUES (1)) a, (VALUES (1)) b");

    assertThat(executeSql("SELECT id FROM items")).containsExactly("1");
  }

  @Test
  void keepsPositionsOfAsteriskInStatementWithHiddenName() throws Exception {
    executeSql("CREATE TABLE posts AS SELECT 1 id, 'post' title");
    renameTitle();
    for (String list : List.of("*", "items.*", "DISTINCT ON (id) *")) {
      assertThat(
              runAs(
                  2,
                  "CREATE TEMP TABLE staged (LIKE items)",
                  "INSERT INTO staged SELECT "
                      + list
                      + " FROM items WHERE id IN (SELECT id FROM posts WHERE title = 'post')",
                  "SELECT (brand, name) FROM staged"))
          .containsExactly("(Ann,a)");
    }
  }

  @Test
  void insertsByPositionOfVersionThatSettingNames() throws Exception {
    dropTitle();
    String setting = "SET phasegate.versions = 'items=1'";
    runAs(2, setting, "INSERT INTO items VALUES (1, 'a', 'Ann')");
    runAs(2, setting + "; INSERT INTO items VALUES (2, 'b', 'Bob')");
    assertThat(executeSql("SELECT brand FROM items ORDER BY id")).containsExactly("Ann", "Bob");
  }

  @Test
  @ExpectedToFail(value = "it gets no column list", withExceptions = AssertionError.class)
  void insertsByPositionInBlock() throws Exception {
    assertColorIsInserted("DO $$ BEGIN INSERT INTO items VALUES (1, NULL, 'red'); END $$");
  }

  @Test
  @ExpectedToFail(value = "it gets no column list", withExceptions = AssertionError.class)
  void insertsByPositionAfterDdl() throws Exception {
    assertColorIsInserted("CREATE TEMP TABLE other (); INSERT INTO items VALUES (1, NULL, 'red')");
  }

  @Test
  @ExpectedToFail(value = "it gets no column list", withExceptions = AssertionError.class)
  void insertsByPositionIntoTemporaryCopy() throws Exception {
    assertColorIsInserted(
        "CREATE TEMP TABLE staged (LIKE items)",
        "INSERT INTO staged VALUES (1, NULL, 'red')",
        "INSERT INTO items TABLE staged");
  }

  private void assertColorIsInserted(String... sqlStrings) throws Exception {
    dropTitle();
    runAs(2, sqlStrings);
    assertThat(executeSql("SELECT color FROM items")).containsExactly("red");
  }

  @Test
  void keepsPositionsOfOldBuildAndOfWholeRow() throws Exception {
    dropTitle();
    runAs(1, "INSERT INTO items VALUES (1, 'a', 'Ann')");
    runAs(2, "INSERT INTO items VALUES (2, NULL, 'Bob', NULL)");
    runAs(2, "INSERT INTO items SELECT * FROM (VALUES (3, NULL, 'Cy', NULL)) source");
    assertThat(executeSql("SELECT brand FROM items ORDER BY id"))
        .containsExactly("Ann", "Bob", "Cy");
  }

  @Test
  void refusesPositionOfRenamedColumnUnlessItIsLast() throws Exception {
    applyChange(columns -> columns.renameColumn("brand", "maker"));
    adoptState();
    assertThat(runAs(2, "INSERT INTO items VALUES (3, 'c', 'Cy') RETURNING brand"))
        .containsExactly("Cy");
    renameTitle();
    assertThatThrownBy(() -> runAs(3, "INSERT INTO items VALUES (4, NULL, 'Di')"))
        .hasMessageContaining("needs a column list");
  }

  @Test
  void copiesColumnsOfBuildIntoPartition() throws Exception {
    executeSql(
        """
        DROP TABLE items CASCADE; CREATE TABLE items (id int, title text) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF items DEFAULT
        """);
    renameTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(adaptSql(connection, 1, "COPY rest FROM STDIN"))
          .endsWith("COPY rest (id, title) FROM STDIN");
      assertThat(adaptSql(connection, 2, "INSERT INTO rest VALUES (1, 'a')"))
          .contains("(\"id\", \"name\")");
    }
  }

  @Test
  @ExpectedToFail(value = "the text does not show the count", withExceptions = AssertionError.class)
  void insertsAllColumnsOfOtherTableAsAfterContract() throws Exception {
    dropTitle();
    runAs(2, "INSERT INTO items SELECT * FROM (VALUES (1, NULL, 'red')) source");
    assertThat(executeSql("SELECT color FROM items")).containsExactly("red");
  }

  @Test
  @ExpectedToFail(value = "every build sees the added column", withExceptions = SQLException.class)
  void joinsTableThatHasNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(runAs(1, "SELECT name FROM items JOIN sellers USING (id)")).containsExactly("Ann");
  }

  @Test
  @ExpectedToFail(
      value = "every build sees the added column",
      withExceptions = AssertionError.class)
  void readsOuterColumnThatHasNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(
            runAs(
                1, "SELECT name FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = name)"))
        .containsExactly("Ann");
  }
}
