package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition that is created after {@code enforce}. */
class LaterPartitionTest extends SqlTableFixture {
  @BeforeEach
  void createPartition() throws SQLException {
    executeSql("CREATE TABLE items (id bigint PRIMARY KEY, title text) PARTITION BY LIST (id)");
    startChange(columns -> columns.renameColumn("title", "name"));
    executeSql("CREATE TABLE later_items PARTITION OF items DEFAULT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE later_items",
        "SELECT 1; truncate table notes, only public.\"later_items\" restart identity",
        "DO $$ BEGIN IF true THEN TRUNCATE later_items; END IF; END $$",
        "DO $$ BEGIN EXECUTE 'TRUNCATE later_items'; END $$"
      })
  void wrapperRefusesTruncate(String sql) throws SQLException {
    executeSql(
        "CREATE TABLE logs (id int) PARTITION BY LIST (id); CREATE TABLE notes PARTITION OF logs DEFAULT");
    try (Connection connection = POSTGRES.database.openConnection()) {
      SqlSession session = POSTGRES.table.openSqlSession(connection, new TreeMap<>());
      assertThatThrownBy(() -> session.tagStatements(sql, null)).hasMessageContaining("use DELETE");
      assertThat(session.tagStatements("TRUNCATE notes", null).text()).endsWith("TRUNCATE notes");
    }
  }

  /** A partition inherits only row triggers. */
  @Test
  @ExpectedToFail(
      value = "only a superuser's event trigger could act before the coordinator's next poll",
      withExceptions = AssertionError.class)
  void refusesTruncateBeforeNextPoll() {
    assertThatThrownBy(() -> executeSql("TRUNCATE later_items")).hasMessageContaining("use DELETE");
  }

  @Test
  void refusesTruncateOfNestedPartitionAfterPolls() throws Exception {
    executeSql(
        """
        CREATE TABLE "Outer?" PARTITION OF items FOR VALUES IN (1) PARTITION BY LIST (id);
        CREATE TABLE nested_items PARTITION OF "Outer?" DEFAULT
        """);

    TestDatabase.waitUntil(
        () -> {
          POSTGRES.table.repairTriggers();
          return executeSql("SELECT oid FROM pg_trigger WHERE tgname = 'phasegate_fence'").size()
              == 4;
        });

    executeAs(1, "INSERT INTO nested_items (id) VALUES (1)");
    for (String partition : List.of("later_items", "nested_items")) {
      assertThatThrownBy(
              () -> executeSql("SET session_replication_role = replica; TRUNCATE " + partition))
          .hasMessageContaining("use DELETE");
    }
  }

  @Test
  void refusesTruncateAfterRepeatedEnforce() throws SQLException {
    executeSql("SELECT phasegate.enforce_sql_table('items')");

    assertThatThrownBy(() -> executeSql("TRUNCATE later_items")).hasMessageContaining("use DELETE");
  }
}
