package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.statement.SqlLexer;
import io.phasegate.internal.postgres.statement.TableReferences;
import io.phasegate.internal.postgres.statement.UndeclaredTables;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndeclaredTablesTest {
  private static final FleetState STATE =
      FleetState.newBuilder()
          .putFormats("items", FormatState.newBuilder().setSqlTable(true).build())
          .putFormats("carts", FormatState.getDefaultInstance())
          .build();

  private FleetState state = STATE;
  private final UndeclaredTables tables = new UndeclaredTables(() -> state);

  private void recordSql(String sql, String... declaredFormats) {
    for (SqlLexer.LexedStatement statement : SqlLexer.splitStatements(sql, true)) {
      tables.recordReferences(
          TableReferences.listReferences(sql, statement.tokens()), Set.of(declaredFormats));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT title FROM Items",
        "SELECT 1; SELECT * FROM a JOIN b ON a.x = ARRAY[1, 2], ONLY public.\"items\" i",
        "SELECT FROM a LEFT JOIN (items CROSS JOIN b) ON true",
        "SELECT FROM unnest(?) WITH ORDINALITY, items",
        "WITH x AS (DELETE FROM items RETURNING id) SELECT FROM x",
        "INSERT INTO items (id) VALUES (1)",
        "UPDATE ONLY items SET id = 1",
        "UPDATE a SET x = 1 FROM items",
        "DELETE FROM a USING items",
        "MERGE INTO a USING items ON true WHEN MATCHED THEN DELETE",
        "COPY items (id) TO STDOUT",
        "TABLE items"
      })
  void findsTableThatStatementUses(String sql) {
    recordSql(sql, "items");
    assertThat(tables.listTables()).isEmpty();
    recordSql(sql, "orders");
    assertThat(tables.listTables()).containsExactly("items");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, items FROM carts items ORDER BY id, items -- FROM items",
        "SELECT 'FROM items', substring(a FROM items), a IS DISTINCT FROM items FROM archive.items",
        "SELECT FROM items(1) JOIN \"Items\" USING (id, items) FOR UPDATE OF items",
        "INSERT INTO a (id, items) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET id = 1, items = 2",
        "ALTER TABLE items ADD note text",
        "SELECT ) FROM \""
      })
  void ignoresOtherUseOfName(String sql) {
    recordSql(sql);
    assertThat(tables.listTables()).isEmpty();
  }

  @Test
  void findsTableThatIsRegisteredAfterItsUse() {
    state = FleetState.getDefaultInstance();
    recordSql("SELECT FROM items");
    state = STATE;
    assertThat(tables.listTables()).containsExactly("items");
  }

  @Test
  void findsRegisteredTableBeyondLimitOfNames() {
    for (int index = 0; index < UndeclaredTables.MAX_NAME_COUNT; index++) {
      recordSql("SELECT FROM staging_" + index);
    }
    recordSql("SELECT FROM items");
    assertThat(tables.listTables()).containsExactly("items");
  }
}
