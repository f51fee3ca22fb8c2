package io.phasegate.internal.postgres.schema;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.phasegate.internal.postgres.TableFixture;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades from the schemas of earlier releases, whose scripts are in {@code released/}. */
class SchemaMigratorTest extends TableFixture {
  private static final String INITIAL_SCRIPT = readReleasedScripts(1)[0];
  private static final String VERSION_QUERY = "SELECT version FROM phasegate.schema_version";

  private static String[] readReleasedScripts(int schemaVersion) {
    return IntStream.rangeClosed(1, schemaVersion)
        .mapToObj(
            number ->
                contentOf(
                    SchemaMigratorTest.class.getResource("released/" + number + ".sql"), UTF_8))
        .toArray(String[]::new);
  }

  private static void migrateSchema(String... scripts) throws SQLException {
    migrateSchema(new SchemaMigrator(List.of(scripts), List.of()));
  }

  private static void migrateSchema(SchemaMigrator migrator) throws SQLException {
    try (Connection connection = POSTGRES.database.openConnection()) {
      migrator.migrateSchema(Pipeline.createUnchecked(connection));
    }
  }

  @Test
  void upgradesOnceForConcurrentFirstCallsAndKeepsData() throws SQLException {
    migrateSchema(INITIAL_SCRIPT);
    executeSql("INSERT INTO phasegate.producers DEFAULT VALUES");

    POSTGRES.queue.getRecoveryState(0);
    List<CompletableFuture<ProducerId>> producers =
        Stream.generate(() -> POSTGRES.queue.openProducer(OpenProducerRequest.getDefaultInstance()))
            .limit(8)
            .toList();

    assertThat(awaitResult(Futures.collectResults(producers))).doesNotHaveDuplicates();
    assertThat(executeSql("SELECT count(*) FROM phasegate.producers")).containsExactly("9");
    assertThat(executeSql(VERSION_QUERY))
        .containsExactly(Integer.toString(SchemaMigrator.CURRENT.scripts().size()));
  }

  @Test
  void leavesUpgradeToCoordinator() throws SQLException {
    migrateSchema(INITIAL_SCRIPT);

    assertThatThrownBy(() -> awaitResult(getStore().checkHealth(0)))
        .hasMessageContaining("start the coordinator first");
    assertThat(executeSql(VERSION_QUERY)).containsExactly("1");

    raiseFence(1, 1, 1);
    assertThat(getRow(1, "a").hasEnvelope()).isFalse();
  }

  @Test
  void recordsManualEditsOfTableThatWasEnforcedBeforeUpgrade() throws SQLException {
    migrateSchema(INITIAL_SCRIPT);
    executeSql(
        """
        CREATE TABLE public.carts (shop text, id integer, body jsonb, PRIMARY KEY (shop, id),
          phasegate_version integer DEFAULT 1, phasegate_revision bigint DEFAULT 1,
          phasegate_residuals bytea, phasegate_residual_versions integer[]);
        INSERT INTO carts VALUES ('a:b', 7, '1');
        CREATE TRIGGER phasegate_fence BEFORE UPDATE ON carts EXECUTE FUNCTION phasegate.check_writer();
        INSERT INTO phasegate.formats VALUES ('cart', '{"mapping": {"format": "cart",
          "schema": "public", "table": "carts", "keyColumns": ["shop", "id"], "baselineVersion": 1,
          "payloadColumn": "body", "versions": {}}, "keyTypes": ["TEXT", "BIGINT"],
          "payloadType": "JSONB", "enforced": true}')
        """);
    raiseFence(1, 1, 1);
    assertThat(getRow(1, "a%3Ab:7").getEnvelope()).isEqualTo(OLD_RECORD);

    executeSql("SET phasegate.epoch = 1; DELETE FROM carts");

    assertThat(executeSql("SELECT key FROM phasegate.changed_rows")).containsExactly("a%3Ab:7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # type     | stored         | JSON in 0.1.0    | JSON of a column that is mapped now
      interval   | 1 day 02:00:00 | "1 day 02:00:00" | "P1DT2H"
      interval[] | {90 minutes}   | ["01:30:00"]     | ["PT1H30M"]
      bytea      | abc            | "\\\\x616263"    | "YWJj"
      """)
  void keepsNotationOfColumnThatWasMappedBeforeUpgrade(
      String type, String stored, String oldJson, String newJson) throws SQLException {
    migrateSchema(INITIAL_SCRIPT);
    executeSql(
        """
        CREATE TABLE public.carts (id text PRIMARY KEY, value %1$s,
          phasegate_version integer DEFAULT 1, phasegate_revision bigint DEFAULT 1,
          phasegate_residuals bytea, phasegate_residual_versions integer[]);
        INSERT INTO carts VALUES ('a', '%2$s');
        CREATE TRIGGER phasegate_fence BEFORE UPDATE ON carts EXECUTE FUNCTION phasegate.check_writer();
        INSERT INTO phasegate.formats VALUES ('cart', '{"mapping": {"format": "cart",
          "schema": "public", "table": "carts", "keyColumns": ["id"], "baselineVersion": 1,
          "versions": {"1": {"v": {"column": "value", "type": "%1$s"}}}}, "keyTypes": ["TEXT"],
          "payloadType": "JSONB", "enforced": true}')
        """
            .formatted(type, stored));
    raiseFence(1, 1, 1);
    baselineAndEnforceTable("cart", "carts", Map.of("v", new TableMapping.Column("value", type)));
    Envelope expected = createEnvelope(1, "{\"v\":" + oldJson + "}");

    awaitResult(sendWrite(1, createPut("b", expected)));
    assertFailure(
        sendWrite(1, createPut("c", createEnvelope(1, "{\"v\":" + newJson + "}"))),
        ErrorCode.INVALID_ARGUMENT);

    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(expected);
    assertThat(getRow(1, "b").getEnvelope()).isEqualTo(expected);
    assertThat(executeSql("SELECT count(DISTINCT value) FROM carts")).containsExactly("1");
  }

  @Test
  void convertsWatermarksToSettledRanges() throws SQLException {
    migrateSchema(INITIAL_SCRIPT);
    executeSql(
        "INSERT INTO phasegate.watermarks VALUES ('a', 9, '{3,4,8}'), ('b', 2, '{}'), ('c', 0, '{}')");

    raiseFence(1, 1, 1);

    assertThat(
            executeSql(
                "SELECT source || int8range(start_sequence, end_sequence) FROM phasegate.settled_ranges ORDER BY 1"))
        .containsExactly("a[0,3)", "a[5,8)", "b[0,2)");
  }

  @ParameterizedTest
  @CsvSource({"1, first", "10, second"})
  void extendsPrivilegesOfEarlierReleaseToNewObjects(int scriptCount, String role)
      throws SQLException {
    executeSql("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC");
    try {
      migrateSchema(readReleasedScripts(scriptCount));
      executeSql(
          """
          CREATE ROLE "%1$s writer"; CREATE ROLE %1$s_reader; CREATE ROLE %1$s_other;
          GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA phasegate TO "%1$s writer";
          GRANT ALL ON ALL SEQUENCES IN SCHEMA phasegate TO "%1$s writer";
          GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA phasegate TO "%1$s writer";
          GRANT SELECT ON ALL TABLES IN SCHEMA phasegate TO %1$s_reader;
          REVOKE SELECT ON phasegate.messages FROM %1$s_reader
          """
              .formatted(role));

      migrateSchema(SchemaMigrator.CURRENT);
    } finally {
      executeSql("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO PUBLIC");
    }

    assertThat(listPrivileges(role + " writer", false)).isEmpty();
    assertThat(listPrivileges(role + "_other", true)).isEmpty();
    assertThat(listPrivileges(role + "_reader", true))
        .allMatch(privilege -> privilege.startsWith("SELECT "))
        .contains("SELECT key_reservations")
        .doesNotContain("SELECT messages");
  }

  private static List<String> listPrivileges(String role, boolean isGranted) throws SQLException {
    return executeSql(
        """
        SELECT privilege || ' ' || relname FROM pg_class, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege
          WHERE relnamespace = 'phasegate'::regnamespace AND relkind = 'r'
            AND has_table_privilege('%1$s', oid, privilege) = %2$s
        UNION ALL SELECT 'USAGE ' || seqrelid::regclass FROM pg_sequence
          WHERE has_sequence_privilege('%1$s', seqrelid, 'USAGE') = %2$s
        UNION ALL SELECT 'EXECUTE ' || proname FROM pg_proc
          WHERE pronamespace = 'phasegate'::regnamespace AND has_function_privilege('%1$s', oid, 'EXECUTE') = %2$s
        """
            .formatted(role, isGranted));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 14})
  void givesUpgradedSchemaSameObjectsAsNewSchema(int releasedVersion) throws SQLException {
    migrateSchema(SchemaMigrator.CURRENT);
    List<String> expected = describeSchema();
    executeSql("DROP SCHEMA phasegate CASCADE");
    migrateSchema(readReleasedScripts(releasedVersion));

    migrateSchema(SchemaMigrator.CURRENT);

    assertThat(describeSchema()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void appliesGatedScriptOnlyForItsClusterVersion() throws SQLException {
    int nextVersion = ClusterVersions.SUPPORTED.getMaxVersion() + 1;
    SchemaMigrator previous = SchemaMigrator.CURRENT;
    SchemaMigrator next = previous.addGatedScript(nextVersion, "CREATE TABLE phasegate.added ()");
    migrateSchema(previous);
    try (Connection connection = POSTGRES.database.openConnection()) {
      Pipeline pipeline = Pipeline.createUnchecked(connection);

      Schema.prepareDatabase(pipeline, next, /* mayCreate= */ false, /* isCoordinator= */ false);
      Schema.prepareDatabase(pipeline, next, /* mayCreate= */ false, /* isCoordinator= */ true);
      Schema.prepareClusterVersion(pipeline, next, nextVersion - 1);
      assertThat(SchemaMigrator.readVersion(pipeline)).isEqualTo(previous.scripts().size());

      Schema.prepareClusterVersion(pipeline, next, nextVersion);
      assertThat(executeSql("SELECT count(*) FROM phasegate.added")).containsExactly("0");
      assertThatThrownBy(
              () ->
                  Schema.prepareDatabase(
                      pipeline, previous, /* mayCreate= */ false, /* isCoordinator= */ false))
          .hasMessageContainingAll(
              "NOT_ADMITTED", "this build supports version=" + previous.scripts().size());
    }
  }

  @Test
  void appliesGatedScriptsWhileTransactionWritesEveryTable() throws SQLException {
    SchemaMigrator current = SchemaMigrator.CURRENT;
    int ungatedCount = current.getRequiredVersion(ClusterVersions.SUPPORTED.getMinVersion());
    migrateSchema(
        new SchemaMigrator(current.scripts().subList(0, ungatedCount), current.functionScripts()));
    String tableNames =
        executeSql(
                "SELECT string_agg('phasegate.' || tablename, ', ') FROM pg_tables WHERE schemaname = 'phasegate'")
            .get(0);
    try (Connection writer = POSTGRES.database.openConnection();
        Statement statement = writer.createStatement()) {
      statement.execute("BEGIN; LOCK " + tableNames + " IN ROW EXCLUSIVE MODE");

      migrateSchema(current);
    }

    assertThat(executeSql(VERSION_QUERY))
        .containsExactly(Integer.toString(current.scripts().size()));
  }

  /** An upgrade does not check the bodies, because it creates the functions in any order. */
  @Test
  void hasValidFunctionBodies() throws SQLException {
    migrateSchema(SchemaMigrator.CURRENT);
    List<String> definitions =
        executeSql(
            "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'phasegate'::regnamespace");

    assertThat(definitions)
        .isNotEmpty()
        .allSatisfy(
            definition -> assertThatCode(() -> executeSql(definition)).doesNotThrowAnyException());
  }

  private static List<String> describeSchema() throws SQLException {
    return executeSql(
        """
        WITH relations AS (SELECT oid FROM pg_class WHERE relnamespace = 'phasegate'::regnamespace)
        SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'phasegate'::regnamespace
        UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype, attnotnull, pg_get_expr(adbin, adrelid))
          FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
          WHERE attrelid IN (TABLE relations) AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT concat(pg_get_triggerdef(oid), tgenabled) FROM pg_trigger WHERE tgrelid IN (TABLE relations)
        """);
  }

  @Test
  void changesNothingIfOneScriptFails() throws SQLException {
    migrateSchema(INITIAL_SCRIPT);
    String creation = "CREATE TABLE phasegate.added ()";

    assertThatThrownBy(() -> migrateSchema(INITIAL_SCRIPT, creation, "SELECT 1 / 0"))
        .hasMessageContaining("division by zero");
    assertThat(executeSql(VERSION_QUERY)).containsExactly("1");

    migrateSchema(INITIAL_SCRIPT, creation);
    assertThat(executeSql(VERSION_QUERY)).containsExactly("2");
  }
}
