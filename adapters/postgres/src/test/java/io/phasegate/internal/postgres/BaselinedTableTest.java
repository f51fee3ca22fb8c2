package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;

import io.phasegate.internal.postgres.table.TableMapping;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** The table's contract on a user's jsonb table, whose identifiers need quoting. */
class BaselinedTableTest extends PostgresTableTest {
  @BeforeEach
  void baselineAndEnforceTable() throws SQLException {
    POSTGRES.database.executeSql(
        """
        CREATE TABLE "Shop's ""carts""; $1?" (
          "Cart ID" varchar(2000) PRIMARY KEY, "select" jsonb NOT NULL, created date DEFAULT now())
        """);
    awaitResult(
        getStore()
            .baselineTable(
                new TableMapping(
                    FORMAT,
                    "public",
                    "Shop's \"carts\"; $1?",
                    List.of("Cart ID"),
                    1,
                    "select",
                    Map.of())));
    awaitResult(getStore().enforceTable(FORMAT));
  }
}
