package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.TestDatabase.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.store.conformance.StoreFixtures;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who owns the objects that a member of another role creates. */
class SharedRoleTest {
  @TempDir static Path directory;

  @RegisterExtension
  static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      rotated   | ALTER ROLE rotated LOGIN                    | rotated
      grouped   | SELECT                                      | grouped
      owning    | ALTER TABLE products OWNER TO owning_login  | owning_login
      monitored | GRANT pg_monitor TO monitored_login         | monitored_login
      """)
  void givesObjectsToParentRoleUnlessLoginHasMore(String role, String setUp, String expectedOwner)
      throws SQLException {
    TestDatabase database = POSTGRES.database;
    database.executeSql(
        """
        CREATE ROLE %1$s; CREATE ROLE %1$s_login LOGIN IN ROLE %1$s;
        GRANT CREATE ON DATABASE postgres TO %1$s; GRANT ALL ON SCHEMA public TO %1$s;
        CREATE TABLE products (id integer PRIMARY KEY); ALTER TABLE products OWNER TO %1$s; %2$s
        """
            .formatted(role, setUp));
    String url = database.server.getUri().replace("user=phasegate", "user=" + role + "_login");

    try (PostgresTable table =
        (PostgresTable)
            database.openStore(
                StoreKind.TABLE, JsonNodeFactory.instance.objectNode().put("url", url))) {
      awaitResult(table.enforceTable("products"));
      assertThat(listOwners()).containsExactly(expectedOwner);

      awaitResult(
          table.raiseFence(
              RaiseFenceRequest.newBuilder().setState(StoreFixtures.createState(1, 1, 1)).build()));
      assertThat(listOwners()).containsExactly(expectedOwner);
    }
  }

  private static List<String> listOwners() throws SQLException {
    return POSTGRES.database.executeSql(
        """
        SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'phasegate'
        UNION SELECT relowner::regrole FROM pg_class WHERE relnamespace = 'phasegate'::regnamespace
        UNION SELECT proowner::regrole FROM pg_proc WHERE pronamespace = 'phasegate'::regnamespace
        """);
  }
}
