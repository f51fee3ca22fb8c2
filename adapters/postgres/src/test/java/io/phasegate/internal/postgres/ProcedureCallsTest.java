package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.internal.postgres.statement.ProcedureCalls;
import io.phasegate.internal.postgres.statement.StatementTagger;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;

/** Which calls count as DDL. */
class ProcedureCallsTest extends SqlTableFixture {
  private static boolean mayChangeSchema(Connection connection, String sql) throws SQLException {
    return ProcedureCalls.addSchemaProperty(
            StatementTagger.tagStatements(sql, "/*phasegate items=1 */", true),
            connection.unwrap(BaseConnection.class))
        .properties()
        .contains(Property.MAY_CHANGE_SCHEMA);
  }

  @Test
  void findsDdlOnlyInCalledProcedureAndForRoleWithAccess() throws Exception {
    executeSql("CREATE TABLE items (id int)");
    startChange(columns -> columns.renameColumn("id", "number"));
    executeSql(
        """
        CREATE PROCEDURE migrate() LANGUAGE plpgsql AS 'BEGIN CREATE UNIQUE INDEX ON items (id); END';
        CREATE PROCEDURE "Migrate-all"() LANGUAGE plpgsql AS 'BEGIN CALL migrate(); END';
        CREATE PROCEDURE visit() LANGUAGE plpgsql AS 'BEGIN /* The index page. */ END'
        """);
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(mayChangeSchema(connection, "CALL public.MIGRATE ()")).isTrue();
      assertThat(mayChangeSchema(connection, "CALL \"public\".\"Migrate-all\"()")).isTrue();
      assertThat(mayChangeSchema(connection, "CALL visit()")).isFalse();
      TestDatabase.executeSql(connection, "SET ROLE pg_monitor");
      assertThat(mayChangeSchema(connection, "CALL migrate()")).isFalse();
    }
  }
}
