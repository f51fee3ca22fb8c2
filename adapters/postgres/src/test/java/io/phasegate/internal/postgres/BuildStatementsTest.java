package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.core.BaseConnection;

/** A build's SQL has the same result while a table also has the columns of another version. */
class BuildStatementsTest extends SqlTableFixture {
  private static final String JOIN = "SELECT name FROM items JOIN sellers USING (id)";

  private static final List<String> OLD_STATEMENTS =
      List.of(
          JOIN,
          "SELECT name FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = name)",
          "SELECT (SELECT count(*) FROM public.items AS i WHERE i.brand = \"name\") FROM sellers",
          "SELECT NAME || items.title FROM sellers, ONLY \"items\" WHERE items.id = sellers.id",
          "SELECT name FROM (items i LEFT JOIN sellers s ON s.id = i.id) ORDER BY i.id",
          "SELECT name FROM sellers s JOIN items a ON a.id = s.id JOIN items b ON b.id <> a.id",
          "SELECT title FROM items NATURAL JOIN sellers",
          "SELECT length(title) AS name FROM items GROUP BY name",
          "SELECT name || count(*) FROM items i JOIN sellers s ON s.id = i.id GROUP BY name",
          "SELECT name FROM items, (VALUES ('x')) AS names (name)",
          "WITH s AS (SELECT id, name FROM sellers) SELECT name FROM s JOIN items USING (id)",
          "SELECT name, items.title FROM items JOIN sellers USING (id) FOR UPDATE OF items",
          "UPDATE sellers SET id = id WHERE name IN (SELECT brand FROM items WHERE brand = name) RETURNING name",
          "UPDATE sellers s SET id = i.id FROM items i WHERE i.id = s.id RETURNING name",
          "DELETE FROM sellers USING items WHERE brand = name AND false RETURNING name",
          JOIN + "; " + JOIN,
          "SELECT name FROM sellers WHERE EXISTS (SELECT * FROM items WHERE brand = name AND id * 2 = 2)",
          // A subquery cannot replace the table in these, and their name is not captured.
          "SELECT title AS name FROM items GROUP BY id ORDER BY name",
          "SELECT title AS name, id FROM items GROUP BY 2 ORDER BY name",
          "SELECT title AS name, id AS k FROM items GROUP BY k ORDER BY name",
          "SELECT title AS name, (id) k FROM items GROUP BY (k, brand) ORDER BY name",
          "SELECT title AS name, id FROM items GROUP BY DISTINCT 2 ORDER BY name",
          "WITH changed AS (UPDATE items SET id = id RETURNING *) SELECT * FROM changed UNION ALL SELECT * FROM items WHERE id IN (SELECT id FROM sellers WHERE name = 'Ann') ORDER BY 1",
          "SELECT count(ctid) AS name FROM items ORDER BY name",
          "SELECT describe(i) AS name FROM items i ORDER BY name",
          "SELECT describe(i.*) AS name FROM items i ORDER BY name",
          "SELECT i.describe AS name FROM items i ORDER BY name",
          "SELECT public.items.title AS name FROM public.items ORDER BY name",
          "SELECT b AS name FROM items i (a, b) ORDER BY name",
          "SELECT title AS name FROM ONLY (items) ORDER BY name",
          "SELECT title AS name FROM items TABLESAMPLE SYSTEM (100) ORDER BY name",
          "WITH items AS (SELECT * FROM sellers) SELECT name FROM items",
          "SELECT name FROM sellers, extract(year FROM now()) items WHERE 1 IS DISTINCT FROM items");

  private FleetState state = FleetState.getDefaultInstance();
  private final BuildStatements statements = new BuildStatements(() -> state);

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text NOT NULL CHECK (title <> ''), brand text);
        INSERT INTO items VALUES (1, 'a', 'Ann'), (2, 'b', 'Bob');
        CREATE TABLE sellers AS SELECT 1 id, 'Ann' AS name;
        CREATE FUNCTION describe(item items) RETURNS text LANGUAGE sql AS 'SELECT item.brand'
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

  private List<String> runOldStatements() throws SQLException {
    List<String> results = new ArrayList<>();
    for (String sql : OLD_STATEMENTS) {
      results.add(sql + " returns " + runAs(1, sql));
    }
    return results;
  }

  @Test
  void keepsResultsOfOldBuildInEachStage() throws Exception {
    List<String> expected = runOldStatements();
    startChange(columns -> columns.renameColumn("title", "name"));
    adoptState();
    assertThat(runOldStatements()).isEqualTo(expected);
    advanceUntil("converting rows"::equals);
    assertThat(runOldStatements()).isEqualTo(expected);
    finishChange();
    adoptState();
    assertThat(runOldStatements()).isEqualTo(expected);
    rollBackAllChanges();
    assertThat(runOldStatements()).isEqualTo(expected);
  }

  @Test
  void hidesDroppedColumnFromNewBuildUntilItIsGone() throws Exception {
    executeSql("CREATE TABLE posts AS SELECT 1 id, 'post' title");
    renameTitle();
    String query = "SELECT title || name FROM items JOIN posts USING (id)";
    assertThat(runAs(2, query)).containsExactly("posta");
    fenceOldestVersion();
    adoptState();
    assertThat(runAs(2, query)).containsExactly("posta");
    advanceUntilIdle();
    assertThat(runAs(2, query)).containsExactly("posta");
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(adaptSql(connection, 2, query)).endsWith(query);
    }
  }

  @Test
  void keepsExistingColumnThatRefusedChangeWouldAdd() throws Exception {
    executeSql("ALTER TABLE sellers ADD brand text");
    startChange(columns -> columns.addColumn("brand", "text", "title"));
    adoptState();
    assertThat(runAs(1, "SELECT (SELECT brand FROM items WHERE id = 2) FROM sellers"))
        .containsExactly("Bob");
  }

  @Test
  void readsOtherVersionsColumnIfNothingElseHasItsName() throws Exception {
    executeSql("CREATE TABLE offers AS SELECT 1 id");
    renameTitle();
    assertThat(runAs(1, "SELECT name FROM items JOIN offers USING (id)")).containsExactly("a");
  }

  @Test
  void locksRowsOfProjectedTable() throws Exception {
    renameTitle();
    try (Connection connection = POSTGRES.database.beginTransaction("READ COMMITTED", "SELECT 1")) {
      TestDatabase.executeSql(connection, adaptSql(connection, 1, JOIN + " FOR UPDATE"));
      assertThatThrownBy(() -> executeSql("SELECT FROM items WHERE id = 1 FOR UPDATE NOWAIT"))
          .hasMessageContaining("could not obtain lock");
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
  @ExpectedToFail(value = "a subquery would narrow it", withExceptions = SQLException.class)
  void selectsAsteriskInJoinWithNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(runAs(1, "SELECT name, items.* FROM items JOIN sellers USING (id)"))
        .containsExactly("Ann");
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
  @ExpectedToFail(value = "no subquery can replace a target", withExceptions = SQLException.class)
  void updatesTableFromOneThatHasNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(runAs(1, "UPDATE items SET brand = name FROM sellers RETURNING brand"))
        .containsExactly("Ann", "Ann");
  }

  @Test
  @ExpectedToFail(value = "a subquery has no primary key", withExceptions = SQLException.class)
  void groupsByKeyInJoinWithNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(runAs(1, JOIN + " GROUP BY items.id, name")).containsExactly("Ann");
  }

  @Test
  @ExpectedToFail(value = "its text is fixed", withExceptions = AssertionError.class)
  void keepsResultOfSubqueryThatWasPreparedBeforeChange() throws Exception {
    try (Connection connection = POSTGRES.database.openConnection()) {
      String text = adaptSql(connection, 1, OLD_STATEMENTS.get(1));
      renameTitle();
      assertThat(TestDatabase.executeSql(connection, text)).containsExactly("Ann");
    }
  }
}
