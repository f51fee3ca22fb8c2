package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** During a change of the primary key, currval and lastval return the row's key, or fail. */
class SequenceValueTest extends SqlTableFixture {
  private static final List<String> FUNCTION_CALLS = List.of("currval('ids')", "lastval()");

  private Connection connection;

  @BeforeEach
  void replaceKey() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id serial PRIMARY KEY, title text); CREATE SEQUENCE ids START 5000;
        CREATE FUNCTION draw_id() RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''ids'')'
        """);
    applyChange(
        columns -> columns.addColumn("item_id", "bigint", "id").dropColumn("id", "item_id"));
    connection = POSTGRES.database.openConnection();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  private List<String> executeInSession(int version, String sql) throws SQLException {
    return TestDatabase.executeSql(connection, tagStatement(version, sql));
  }

  private static void setDefaults(String columns, String expression) throws SQLException {
    for (String column : columns.split(" ", -1)) {
      executeSql("ALTER TABLE items ALTER %s SET DEFAULT %s".formatted(column, expression));
    }
  }

  /** A commit that records its rows draws from the sequence of revisions. */
  private String insertRow(int version, String values) throws SQLException {
    executeInSession(version, "INSERT INTO items " + values);
    assertThat(executeSql("SELECT count(*) FROM phasegate.changed_rows")).containsExactly("1");
    return executeSql("SELECT id FROM items WHERE id = item_id").get(0);
  }

  @Test
  void keepsLastvalThroughRecordingOfRow() throws Exception {
    String key = insertRow(1, "(title) VALUES ('a')");
    assertThat(executeInSession(1, "SELECT lastval()")).containsExactly(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id         | 1 | (title) VALUES ('a')
          id         | 2 | (title) VALUES ('a')
          id         | 2 | (item_id) VALUES (nextval('ids'))
          item_id    | 1 | (title) VALUES ('a')
          item_id    | 2 | (title) VALUES ('a')
          id item_id | 2 | (title) VALUES ('a')
          id item_id | 2 | (item_id) VALUES (nextval('ids'))
          """)
  void returnsKeyOfRowAfterMigrationHasSetDefault(String columns, int version, String values)
      throws Exception {
    setDefaults(columns, "nextval('ids')");

    String key = insertRow(version, values);

    for (String call : FUNCTION_CALLS) {
      assertThat(executeInSession(version, "SELECT " + call)).as(call).containsExactly(key);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id         | nextval('ids') | 2 | (item_id) VALUES (7)              | 7
          id         | draw_id()      | 2 | (item_id) VALUES (7)              | 7
          item_id    | nextval('ids') | 1 | (id) VALUES (7)                   | 7
          id item_id | nextval('ids') | 1 | (id) VALUES (nextval('ids'))      | 5000
          id item_id | nextval('ids') | 1 | (title) VALUES ('a')              | 5000
          id item_id | nextval('ids') | 1 | (/* a) from b */ id) VALUES (7)   | 7
          """)
  void storesExplicitKeyAndReturnsNoUnusedValue(
      String columns, String expression, int version, String values, String expectedKey)
      throws Exception {
    setDefaults(columns, expression);

    assertThat(insertRow(version, values)).isEqualTo(expectedKey);

    for (String call : FUNCTION_CALLS) {
      assertThatThrownBy(() -> executeInSession(version, "SELECT " + call), call)
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  @Test
  void keepsExplicitKeyOfFunctionThatInsertCalls() throws Exception {
    setDefaults("id item_id", "nextval('ids')");
    executeSql(
        "CREATE FUNCTION add_item() RETURNS text LANGUAGE sql AS 'INSERT INTO items (id) VALUES (7) RETURNING id::text'");
    assertThat(executeInSession(1, "INSERT INTO items (title) VALUES (add_item()) RETURNING title"))
        .containsExactly("7");
  }

  @Test
  void keepsSessionValuesIfUnusedDefaultDrawsFromNoSequence() throws Exception {
    setDefaults("id", "1000 + 1000 * random()");
    insertRow(2, "(item_id) VALUES (nextval('ids'))");
    assertThat(executeInSession(2, "SELECT currval('ids')")).containsExactly("5000");
  }
}
