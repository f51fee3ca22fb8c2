package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** The SQL of an old build that a column change still fails, or that still loses a value. */
class ColumnLimitsTest extends SqlTableFixture {
  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text); INSERT INTO items VALUES (1, 'a')");
  }

  @Test
  @ExpectedToFail(value = "the row may be a new one", withExceptions = AssertionError.class)
  void keepsHiddenValueOfRowThatLaterTransactionInserts() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "UPDATE items SET note = 'gift'");
    executeAs(1, "DELETE FROM items");
    executeAs(1, "INSERT INTO items VALUES (1, 'a')");
    assertThat(executeSql("SELECT note FROM items")).containsExactly("gift");
  }

  @Test
  @ExpectedToFail(value = "the row may be a new one", withExceptions = AssertionError.class)
  void keepsHiddenValueOfRowThatIsInsertedWithOtherValues() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "UPDATE items SET note = 'gift'");
    executeSql(
        "SET phasegate.versions = 'items=1'; DELETE FROM items; INSERT INTO items VALUES (1, 'b')");
    assertThat(executeSql("SELECT note FROM items")).containsExactly("gift");
  }

  @Test
  @ExpectedToFail(value = "the backfill is a concurrent write", withExceptions = SQLException.class)
  void updatesRowUnderSnapshotFromBeforeItsConversion() throws Exception {
    startChange(columns -> columns.renameColumn("title", "name"));
    advanceUntil("converting rows"::equals);
    try (Connection connection =
        POSTGRES.database.beginTransaction("REPEATABLE READ", "SELECT 1")) {
      advanceOnce();
      assertThat(TestDatabase.executeSql(connection, "UPDATE items SET title = 'b' RETURNING name"))
          .containsExactly("b");
    }
  }

  @Test
  @ExpectedToFail(value = "the NULL may stand for no value", withExceptions = AssertionError.class)
  void keepsNullThatInsertGivesToColumnOfOtherVersion() throws Exception {
    applyChange(columns -> columns.addColumn("currency", "text", "'USD'"));
    assertThat(
            executeAs(
                1,
                "INSERT INTO items (id, title, currency) VALUES (2, 'b', NULL) RETURNING currency IS NULL"))
        .containsExactly("t");
  }

  @Test
  @ExpectedToFail(value = "the row may be a new one", withExceptions = AssertionError.class)
  void keepsHiddenValueOfRowWithoutPrimaryKey() throws Exception {
    executeSql("ALTER TABLE items DROP CONSTRAINT items_pkey");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "UPDATE items SET note = 'gift'");
    executeSql(
        "SET phasegate.versions = 'items=1'; DELETE FROM items; INSERT INTO items VALUES (1, 'a')");
    assertThat(executeSql("SELECT note FROM items")).containsExactly("gift");
  }

  @Test
  @ExpectedToFail(
      value = "its value looks like a supplied one",
      withExceptions = SQLException.class)
  void insertsInFunctionWhileOtherVersionHasVolatileDefault() throws Exception {
    applyChange(columns -> columns.addColumn("token", "float8", "NULL"));
    executeSql(
        """
        ALTER TABLE items ALTER token SET DEFAULT random();
        CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO items (id) VALUES (2) RETURNING id'
        """);
    assertThat(executeAs(1, "SELECT add_item()")).containsExactly("2");
  }

  @Test
  @ExpectedToFail(
      value = "the server parses the row before any trigger runs",
      withExceptions = SQLException.class)
  void copiesRowsOfClientWithoutLibrary() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(connection, "SET phasegate.versions = 'items=1'");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY items FROM STDIN", new StringReader("2\tb\n"));
    }
    assertThat(executeSql("SELECT title FROM items WHERE id = 2")).containsExactly("b");
  }

  @Test
  @ExpectedToFail(value = "no text names the table", withExceptions = SQLException.class)
  void keepsColumnThatFunctionReadsWithComputedNames() throws Exception {
    executeSql(
        """
        CREATE FUNCTION read_value(source text, field text, OUT result text) LANGUAGE plpgsql
          AS $$ BEGIN EXECUTE format('SELECT %I FROM %I', field, source) INTO result; END $$
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    contractOldestVersion();
    assertThat(executeSql("SELECT read_value('items', 'title')")).containsExactly("a");
  }

  @Test
  @ExpectedToFail(value = "nothing records a query", withExceptions = SQLException.class)
  void keepsColumnThatClientWithoutLibraryReads() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThat(executeSql("SELECT title FROM items")).containsExactly("a");
    contractOldestVersion();
    assertThat(executeSql("SELECT title FROM items")).containsExactly("a");
  }

  @Test
  @ExpectedToFail(
      value = "a BEFORE UPDATE trigger makes the server choose the row lock from the SET list",
      withExceptions = SQLException.class)
  void updatesUnchangedUniqueColumnOfReferencedRow() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    try (Connection unused =
        POSTGRES.database.beginTransaction("READ COMMITTED", "SELECT FROM items FOR KEY SHARE")) {
      assertThat(executeSql("SET lock_timeout = 100; UPDATE items SET id = 1")).isEmpty();
    }
  }
}
