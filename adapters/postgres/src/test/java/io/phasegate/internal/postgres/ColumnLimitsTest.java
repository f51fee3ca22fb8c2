package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** The stated limits of a column change, and the healthy SQL that it still fails. */
class ColumnLimitsTest extends SqlTableFixture {
  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text); INSERT INTO items VALUES (1, 'a')");
  }

  @Test
  void treatsRowThatLaterTransactionInsertsAsNew() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "'none'"));
    executeAs(2, "UPDATE items SET note = 'gift'");
    executeAs(1, "DELETE FROM items");
    executeAs(1, "INSERT INTO items VALUES (1, 'a')");
    assertThat(executeSql("SELECT note FROM items")).containsExactly("none");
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
  void convertsNullThatInsertGivesToColumnOfOtherVersion() throws Exception {
    applyChange(columns -> columns.addColumn("currency", "text", "'USD'"));
    assertThat(
            executeAs(
                1,
                "INSERT INTO items (id, title, currency) VALUES (2, 'b', NULL) RETURNING currency"))
        .containsExactly("USD");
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
  void dropsColumnThatFunctionReadsWithComputedNames() throws Exception {
    executeSql(
        """
        CREATE FUNCTION read_value(source text, field text, OUT result text) LANGUAGE plpgsql
          AS $$ BEGIN EXECUTE format('SELECT %I FROM %I', field, source) INTO result; END $$
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    contractOldestVersion();
    assertThatThrownBy(() -> executeSql("SELECT read_value('items', 'title')"))
        .hasMessageContaining("\"title\" does not exist");
  }

  @Test
  void dropsColumnThatClientWithoutLibraryReads() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThat(executeSql("SELECT title FROM items")).containsExactly("a");
    contractOldestVersion();
    assertThatThrownBy(() -> executeSql("SELECT title FROM items"))
        .hasMessageContaining("\"title\" does not exist");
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

  @Test
  @ExpectedToFail(
      value = "an ORM sends the same statements for an entity that it keeps",
      withExceptions = AssertionError.class)
  void givesNoHiddenValueToOtherEntityThatReusesKey() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "'none'"));
    executeAs(2, "UPDATE items SET note = 'private'");
    executeSql(
        tagStatement(1, "DELETE FROM items;")
            + tagStatement(1, "INSERT INTO items VALUES (1, 'other entity')"));
    assertThat(executeSql("SELECT note FROM items")).containsExactly("none");
  }

  @Test
  @ExpectedToFail(
      value = "the wrapper does not send the SQL of a function, and plan has not seen this one",
      withExceptions = AssertionError.class)
  void hidesColumnInFunctionThatIsCreatedDuringChange() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "'none'"));
    executeSql(
        "CREATE FUNCTION format_item() RETURNS text LANGUAGE sql AS 'SELECT i::text FROM items i'");
    assertThat(executeAs(1, "SELECT format_item()")).containsExactly("(1,a)");
  }

  @Test
  @ExpectedToFail(
      value = "the trigger cannot count the columns of an asterisk",
      withExceptions = AssertionError.class)
  void refusesShiftedAsteriskInFunctionThatIsCreatedDuringChange() throws Exception {
    executeSql("ALTER TABLE items ADD brand text, ADD color text");
    applyChange(columns -> columns.dropColumnAcceptingLoss("title", "'none'"));
    executeSql(
        """
        CREATE TABLE source AS SELECT 2 id, NULL brand, 'red' color;
        CREATE FUNCTION import_items() RETURNS void LANGUAGE plpgsql AS
          'BEGIN INSERT INTO items SELECT * FROM source; END'
        """);
    assertThatThrownBy(() -> executeAs(2, "SELECT import_items()"))
        .hasMessageContaining("needs a column list");
  }
}
