package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The SQL of an old build that a column change still fails, or that still loses a value. */
class ColumnLimitsTest extends SqlTableFixture {
  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text); INSERT INTO items VALUES (1, 'a')");
  }

  @Test
  @ExpectedToFail(value = "an INSERT makes a new row", withExceptions = AssertionError.class)
  void keepsHiddenValueThroughDeleteAndInsert() throws Exception {
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "UPDATE items SET note = 'gift'");
    executeSql(
        "SET phasegate.versions = 'items=1'; DELETE FROM items; INSERT INTO items VALUES (1, 'a')");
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
  @ExpectedToFail(
      value = "a view inserts with its caller's version",
      withExceptions = SQLException.class)
  void insertsThroughViewOfOtherVersion() throws Exception {
    executeSql("CREATE VIEW titles AS SELECT id, title FROM items");
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThat(executeAs(2, "INSERT INTO titles VALUES (2, 'b') RETURNING title"))
        .containsExactly("b");
  }

  @Test
  @ExpectedToFail(
      value = "a volatile default looks like an inserted value",
      withExceptions = SQLException.class)
  void insertsBesideVolatileDefaultOfOtherVersion() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql("ALTER TABLE items ALTER name SET DEFAULT gen_random_uuid()");
    assertThat(executeAs(1, "INSERT INTO items VALUES (2, 'b') RETURNING name"))
        .containsExactly("b");
  }
}
