package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan that scans a function of the row type does not depend on the table. */
class CachedPlanTest extends SqlTableFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replansFunctionsOfOpenConnectionAfterEachAlteration(boolean isContract) throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text, stock int);
        INSERT INTO items VALUES (1, 'lamp', 7);
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM items; END';
        CREATE FUNCTION get_item() RETURNS items LANGUAGE plpgsql AS
          'DECLARE item items; BEGIN SELECT * INTO item FROM list_items(); RETURN item; END'
        """);
    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(
          connection, "PREPARE count_items AS SELECT count(*) FROM list_items()");
      assertReadsItem(connection, "title");

      applyChange(columns -> columns.renameColumn("title", "name"));
      assertReadsItem(connection, "name");

      if (isContract) {
        contractOldestVersion();
      } else {
        rollBackAllChanges();
      }
      assertReadsItem(connection, isContract ? "name" : "title");
    }
  }

  private static void assertReadsItem(Connection connection, String column) throws SQLException {
    assertThat(
            TestDatabase.executeSql(connection, "SELECT " + column + " || stock FROM get_item()"))
        .containsExactly("lamp7");
    assertThat(TestDatabase.executeSql(connection, "EXECUTE count_items")).containsExactly("1");
  }
}
