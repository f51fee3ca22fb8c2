package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.statement.BuildStatements;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;

/** A build's SQL has the same result while a table also has the columns of another version. */
class BuildStatementsTest extends SqlTableFixture {
  private FleetState state = FleetState.getDefaultInstance();
  private long nowNanos;
  private final BuildStatements statements = new BuildStatements(() -> state, () -> nowNanos);

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        """
        DROP SCHEMA IF EXISTS other CASCADE;
        CREATE TABLE items (id int PRIMARY KEY, title text NOT NULL CHECK (title <> ''), brand text);
        INSERT INTO items VALUES (1, 'a', 'Ann'), (2, 'b', 'Bob');
        CREATE TABLE sellers AS SELECT 1 id, 'Ann' AS name
        """);
  }

  private void adoptState() throws SQLException {
    try (Connection connection = POSTGRES.database.openConnection()) {
      state = Catalog.load(new Pipeline(connection, List.of()), StoreKind.TABLE).getFence();
    }
  }

  private void renameTitle() throws Exception {
    applyChange(columns -> columns.renameColumn("title", "name"));
    adoptState();
  }

  private String adaptSql(Connection connection, int version, String sql) throws SQLException {
    return statements
        .tagStatements(
            sql,
            tagStatement(version, ""),
            connection.unwrap(BaseConnection.class),
            Map.of("items", version))
        .text();
  }

  /** Runs each string on one connection, and returns the result of the last. */
  private List<String> runAs(int version, String... sqlStrings) throws SQLException {
    List<String> result = List.of();
    try (Connection connection = POSTGRES.database.openConnection()) {
      for (String sql : sqlStrings) {
        result = TestDatabase.executeSql(connection, adaptSql(connection, version, sql));
      }
    }
    return result;
  }

  @Test
  void keepsStatementsThatItCannotAdapt() throws Exception {
    renameTitle();
    assertThat(
            runAs(
                2,
                "CREATE TEMP TABLE staged (LIKE items)",
                "ALTER TABLE staged ALTER title SET NOT NULL",
                "CREATE TEMP TABLE IF NOT EXISTS staged (LIKE items)",
                "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'staged'::regclass AND attname = 'title'"))
        .containsExactly("t");
    try (Connection connection = POSTGRES.database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.executeSql(connection, "SET LOCAL statement_timeout = '1min'");
      TestDatabase.executeSql(
          connection,
          adaptSql(
              connection,
              2,
              "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO sellers VALUES (2)"));
      assertThat(TestDatabase.executeSql(connection, "SHOW transaction_isolation"))
          .containsExactly("serializable");
      String escaped = "CREATE TEMP TABLE checked (LIKE items, data jsonb CHECK (data ?? 'a'))";
      assertThat(adaptSql(connection, 2, escaped)).endsWith(escaped);
    }
  }

  @Test
  void loadsRowsOfEachBuildThroughTemporaryCopy() throws Exception {
    renameTitle();
    String copy = "INSERT INTO items SELECT * FROM \"it's\"";
    runAs(
        1,
        "CREATE TEMP TABLE \"it's\" (LIKE items)",
        "INSERT INTO \"it's\" (id, title) VALUES (3, 'c')",
        copy);
    runAs(
        2,
        "create temporary table if not exists \"it's\" (like public.items including all);",
        "INSERT INTO \"it's\" (id, name) VALUES (4, 'd')",
        copy);
    assertThat(executeSql("SELECT title || name FROM items WHERE id > 2 ORDER BY id"))
        .containsExactly("cc", "dd");
    assertThatThrownBy(
            () -> runAs(1, "CREATE TEMP TABLE t (LIKE items)", "INSERT INTO t (id) VALUES (5)"))
        .hasMessageContaining("column \"title\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP TABLE staged (a, b, c) AS SELECT * FROM items",
        "CREATE TEMP TABLE staged AS SELECT * FROM items ORDER BY 2",
        "CREATE TEMP TABLE staged AS SELECT DISTINCT *, 0 line FROM items",
        "SELECT * INTO TEMP staged FROM items UNION SELECT 1, 'Ann', 'a'"
      })
  void refusesNarrowedCopyThatFunctionCanAssignToRowType(String creation) throws Exception {
    renameTitle();
    // The function does not exist yet.
    assertThatThrownBy(() -> runAs(2, creation))
        .hasMessageContainingAll("table=staged", "create it with LIKE")
        .hasFieldOrPropertyWithValue("SQLState", "PG011");

    executeSql(
        "CREATE OR REPLACE FUNCTION read_brand() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r"
            + " items%ROWTYPE; BEGIN SELECT * INTO r FROM staged ORDER BY 1; RETURN r.brand; END $$");
    assertThat(
            runAs(
                2,
                "CREATE TEMP TABLE staged (LIKE items)",
                "INSERT INTO staged (id, brand, name) SELECT id, brand, name FROM items",
                "SELECT read_brand()"))
        .containsExactly("Ann");
  }

  @Test
  void keepsNarrowedCopyThatLacksOnlyTrailingColumns() throws Exception {
    renameTitle();
    executeSql(
        "CREATE OR REPLACE FUNCTION read_brand() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r"
            + " items%ROWTYPE; BEGIN SELECT * INTO r FROM staged ORDER BY 1; RETURN r.brand; END $$");
    assertThat(runAs(1, "CREATE TEMP TABLE staged (a, b, c) AS TABLE items", "SELECT read_brand()"))
        .containsExactly("Ann");
  }

  private void dropTitle() throws Exception {
    executeSql("DELETE FROM items; ALTER TABLE items ADD color text");
    applyChange(columns -> columns.dropColumnAcceptingLoss("title", "'none'"));
    adoptState();
  }

  @Test
  void insertsByPositionAsAfterContract() throws Exception {
    dropTitle();
    for (int stage = 0; stage < 3; stage++) {
      for (String insert :
          List.of(
              "INSERT INTO items VALUES (1, NULL, 'red')",
              "INSERT INTO public.items AS i OVERRIDING USER VALUE VALUES (1 * 1, DEFAULT, concat('r', 'ed')) ON CONFLICT DO NOTHING",
              "INSERT INTO items (SELECT DISTINCT ON (id, name) id, NULL, (ARRAY['red', ''])[1] FROM sellers)",
              "INSERT INTO items WITH s (a) AS (VALUES (1)) SELECT count(*), NULL, 'red' FROM s",
              "INSERT INTO items WITH values (a, b) AS (SELECT 1, 2) VALUES (1, NULL, 'red')",
              "MERGE INTO ONLY items USING sellers merge ON false WHEN NOT MATCHED THEN INSERT VALUES (1, NULL, 'red')",
              "INSERT INTO items VALUES (1, NULL); UPDATE items SET color = 'red'",
              "MERGE INTO items USING sellers ON false WHEN NOT MATCHED THEN INSERT VALUES (1, NULL, 'red')")) {
        runAs(2, insert);
        assertThat(executeSql("DELETE FROM items RETURNING (id, brand, color)"))
            .as(insert)
            .containsExactly("(1,,red)");
      }
      if (stage == 0) {
        fenceOldestVersion();
        adoptState();
      } else {
        advanceUntilIdle();
      }
    }
  }

  @Test
  void insertsNumberThatEndsWithDecimalPoint() throws Exception {
    dropTitle();

    runAs(2, "INSERT INTO items SELECT 1. FROM (VALUES (1)) a, (VALUES (1)) b");
    runAs(2, "INSERT INTO items SELECT 2 AS distinct FROM (VALUES (1)) a, (VALUES (1)) b");

    assertThat(executeSql("SELECT id FROM items ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void keepsPositionsOfAsteriskInStatementWithHiddenName() throws Exception {
    executeSql("CREATE TABLE posts AS SELECT 1 id, 'post' title");
    renameTitle();
    for (String list : List.of("*", "items.*", "DISTINCT ON (id) *")) {
      assertThat(
              runAs(
                  2,
                  "CREATE TEMP TABLE staged (LIKE items)",
                  "INSERT INTO staged SELECT "
                      + list
                      + " FROM items WHERE id IN (SELECT id FROM posts WHERE title = 'post')",
                  "SELECT (brand, name) FROM staged"))
          .containsExactly("(Ann,a)");
    }
  }

  @Test
  void insertsByPositionOfVersionThatSettingNames() throws Exception {
    dropTitle();
    String setting = "SET phasegate.versions = 'items=1'";
    runAs(2, setting, "INSERT INTO items VALUES (1, 'a', 'Ann')");
    runAs(2, setting + "; INSERT INTO items VALUES (2, 'b', 'Bob')");
    assertThat(executeSql("SELECT brand FROM items ORDER BY id")).containsExactly("Ann", "Bob");
  }

  /** Runs the strings between the bars of each script as version 2, in each way of sending them. */
  private void runScripts(String scripts, ThrowingConsumer<ThrowingCallable> assertResult)
      throws SQLException {
    for (String script : scripts.lines().toList()) {
      for (String mode : List.of("extended", "extendedForPrepared")) {
        for (boolean isAutoCommit : List.of(true, false)) {
          try (Connection connection = openConnection(mode)) {
            connection.setAutoCommit(isAutoCommit);
            assertThatCode(() -> assertResult.accept(() -> runScript(connection, script)))
                .as("%s, mode=%s, autoCommit=%s", script, mode, isAutoCommit)
                .doesNotThrowAnyException();
          }
        }
      }
    }
  }

  private static Connection openConnection(String queryMode) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", queryMode);
    return DriverManager.getConnection(POSTGRES.database.server.getUri(), properties);
  }

  private void runScript(Connection connection, String script) throws SQLException {
    TestDatabase.executeSql(connection, "SET LOCAL lock_timeout = '1min'");
    for (String sql : script.split(" \\| ", -1)) {
      TestDatabase.executeSql(connection, adaptSql(connection, 2, sql));
    }
    connection.setAutoCommit(true);
  }

  @Test
  void insertsByPositionInEachForm() throws Exception {
    dropTitle();
    executeSql("CREATE TABLE source AS SELECT 1 id, NULL brand, 'red' color");
    runScripts(
        """
        DO $$ BEGIN INSERT INTO items VALUES (1, NULL, 'red'); END $$
        DO 'BEGIN PERFORM ''a''; IF true THEN INSERT INTO items VALUES (1, NULL, ''red''); END IF; END'
        DO $a$ BEGIN EXECUTE format('INSERT INTO items VALUES (1, NULL, %L)', 'red'); END $a$
        DO $$ DECLARE r source%ROWTYPE; BEGIN FOR r IN TABLE source LOOP INSERT INTO items VALUES (r.*); END LOOP; END $$
        CREATE TEMP TABLE other (); INSERT INTO items VALUES (1, NULL, 'red')
        CREATE TEMP TABLE other AS TABLE source | INSERT INTO items SELECT * FROM other o WHERE true
        SET phasegate.versions = 'items=2'; INSERT INTO items VALUES (1, NULL, 'red')
        INSERT INTO items VALUES (1, NULL, 'red') -- phasegate.versions
        INSERT INTO items WITH s AS (SELECT 1 id) (SELECT id, NULL, 'red' FROM s)
        INSERT INTO items TABLE source
        INSERT INTO items SELECT * FROM (VALUES (1, NULL, 'red')) source
        CREATE TEMP TABLE other AS TABLE source; INSERT INTO items SELECT * FROM (TABLE other) o
        MERGE INTO items USING source s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.*)
        CREATE TEMP TABLE staged (LIKE items) | INSERT INTO staged VALUES (1, NULL, 'red') | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged AS SELECT * FROM items | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged (LIKE items); INSERT INTO staged VALUES (1, NULL, 'red') | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged AS (SELECT * FROM items) | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged AS (TABLE items) | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged AS SELECT i.* FROM items AS i | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        SELECT * INTO TEMP staged FROM items | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        SELECT items.* INTO TEMPORARY TABLE staged FROM items | INSERT INTO staged TABLE source | INSERT INTO items TABLE staged
        CREATE TEMP TABLE s AS TABLE source | WITH moved AS (DELETE FROM s RETURNING *) INSERT INTO items SELECT * FROM moved
        CREATE TEMP TABLE staged AS SELECT *, 0 line FROM items | INSERT INTO staged VALUES (1, NULL, 'red') | INSERT INTO items (id, color) SELECT id, color FROM staged
        CREATE TEMP TABLE staged AS SELECT DISTINCT * FROM ONLY items | INSERT INTO staged VALUES (1, NULL, 'red') | INSERT INTO items TABLE staged
        CREATE TEMP TABLE staged AS SELECT i.* FROM sellers JOIN items i USING (id) | INSERT INTO staged VALUES (1, NULL, 'red') | INSERT INTO items TABLE staged
        """,
        script -> {
          assertThatCode(script).doesNotThrowAnyException();
          assertThat(executeSql("DELETE FROM items RETURNING (id, brand, color)"))
              .containsExactly("(1,,red)");
        });
  }

  @Test
  void refusesInsertWhoseValuesWouldShift() throws Exception {
    dropTitle();
    executeSql(
        """
        CREATE TABLE source AS SELECT 1 id, NULL brand, 'red' color;
        CREATE TABLE other_process_copy AS TABLE items;
        CREATE FUNCTION add_item(text) RETURNS void LANGUAGE sql AS $$
          SELECT set_config('phasegate.versions', 'items=2', true); INSERT INTO items VALUES (1, NULL, $1) $$;
        CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'
        """);
    runScripts(
        """
        SET search_path = pg_catalog | SET search_path = public; INSERT INTO items VALUES (1, NULL, 'red')
        CREATE TEMP TABLE other AS TABLE source; INSERT INTO items SELECT * FROM other o WHERE true
        DO $$ BEGIN EXECUTE format('INSERT INTO %I VALUES (1, NULL, %L)', 'items', 'red'); END $$
        DO $$ BEGIN EXECUTE 'INSERT INTO items VALUES (' || '1, NULL, ''red'')'; END $$
        SELECT run_sql('INSERT INTO items SELECT id, NULL, concat(''r'', ''ed'') FROM sellers')
        SELECT run_sql('INSERT INTO items (id) VALUES (2)'), run_sql('insert into items as i values (1, NULL, ''red'')')
        SELECT run_sql('CREATE TEMP TABLE staged AS TABLE items') | INSERT INTO staged VALUES (1, NULL, 'red')
        SELECT add_item('red')
        INSERT INTO other_process_copy VALUES (1, NULL, 'red')
        """,
        script ->
            assertThatThrownBy(script)
                .hasMessageContaining("needs a column list")
                .hasFieldOrPropertyWithValue("SQLState", "PG011"));
    assertThat(executeSql("TABLE items")).isEmpty();
  }

  @Test
  void runsInsertWhoseValuesKeepTheirColumns() throws Exception {
    executeSql(
        """
        CREATE TABLE source AS SELECT 1 id, 'none' title, 'Ann' brand, NULL color;
        CREATE SCHEMA other; CREATE TABLE other.items (LIKE source);
        CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'
        """);
    dropTitle();
    executeSql(
        """
        CREATE FUNCTION add_item(text) RETURNS void LANGUAGE sql AS $$ -- not INSERT INTO items VALUES (1, 2)
          INSERT INTO sellers VALUES (2, 'a; insert into items values (1, 2)'); INSERT INTO items (id, brand) VALUES (1, $1) $$
        """);
    runScripts(
        """
        INSERT INTO items TABLE source
        INSERT INTO items SELECT * FROM source WHERE id = 1 ORDER BY id + 1 ON CONFLICT DO NOTHING
        INSERT INTO items (SELECT s.* FROM source s JOIN sellers USING (id) ORDER BY name FOR UPDATE)
        INSERT INTO items SELECT *, NULL, 'Ann', NULL FROM (SELECT 1) numbers RETURNING id
        INSERT INTO items SELECT * FROM json_populate_record(NULL::items, '{"id": 1, "brand": "Ann"}')
        INSERT INTO items SELECT * FROM (SELECT 1) numbers; UPDATE items SET brand = 'Ann'
        CREATE TEMP TABLE s AS TABLE source | WITH moved AS (DELETE FROM s RETURNING *) INSERT INTO items TABLE moved
        WITH s AS (TABLE source), added AS (INSERT INTO items SELECT * FROM s RETURNING id) TABLE added
        MERGE INTO items USING source s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.*)
        CREATE TEMP TABLE staged (LIKE items); INSERT INTO staged VALUES (1, 'Ann'); INSERT INTO items SELECT * FROM staged
        CREATE TEMP TABLE staged (LIKE items, line int) | INSERT INTO staged VALUES (1, 'Ann', NULL, 1) | INSERT INTO items (id, brand) SELECT id, brand FROM staged
        CREATE TEMP TABLE staged (id int, title text, brand text, color text) | INSERT INTO staged VALUES (1, NULL, 'Ann') | INSERT INTO items TABLE staged
        CREATE TEMP TABLE items (LIKE source); INSERT INTO items VALUES (1, NULL, 'Ann'); INSERT INTO public.items TABLE items
        SET search_path = other; INSERT INTO items VALUES (1, NULL, 'Ann'); INSERT INTO public.items (id, brand) VALUES (1, 'Ann')
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO items SELECT * FROM source
        CREATE TEMP TABLE staged AS SELECT s.* FROM items, source s | INSERT INTO staged VALUES (1, NULL, 'Ann') | INSERT INTO items TABLE staged
        SELECT * INTO TEMP staged FROM items | INSERT INTO staged VALUES (1, 'Ann') | INSERT INTO items TABLE staged
        CREATE TEMP TABLE r AS WITH a AS (SELECT * FROM items) SELECT id, brand FROM a; INSERT INTO r VALUES (1, 'Ann'); INSERT INTO items (id, brand) TABLE r
        CREATE TEMP TABLE r AS SELECT "s".* FROM items "i", sellers "s"; INSERT INTO r VALUES (1, 'Ann'); INSERT INTO items (id, brand) TABLE r
        SELECT * INTO TEMP r FROM items | DROP TABLE r | SELECT id, brand INTO TEMP r FROM items; INSERT INTO r VALUES (1, 'Ann'); INSERT INTO items (id, brand) TABLE r
        DO $$ DECLARE sellers record; BEGIN PERFORM 1; SELECT * INTO sellers FROM items; END $$ | DO $$ BEGIN INSERT INTO sellers VALUES (2, 'Bob'); END $$ | INSERT INTO items TABLE source
        SET phasegate.versions = 'items=1'; INSERT INTO items VALUES (1, 'a', 'Ann')
        DO $$ DECLARE r items%ROWTYPE; BEGIN r.id := 1; r.brand := 'Ann'; INSERT INTO items VALUES (r.*); END $$
        DO $$ DECLARE n int := 1; BEGIN INSERT INTO items SELECT * FROM source JOIN (SELECT) s ON true WHERE id = n; END $$
        DO $$ DECLARE j json := '{"id": 1, "brand": "Ann"}'; BEGIN INSERT INTO items SELECT * FROM json_populate_record(NULL::items, j); END $$
        DO $$ DECLARE r items; BEGIN r.id := 1; r.brand := 'Ann'; INSERT INTO items SELECT (r).*; END $$
        SELECT run_sql('INSERT INTO items (id, brand) SELECT 1, left(''Ann insert into items values (1, 2)'', 3)')
        SELECT run_sql('INSERT INTO items VALUES (1, NULL, ''Ann'', NULL)')
        SELECT run_sql('INSERT INTO items SELECT * FROM source')
        SELECT add_item('Ann')
        INSERT INTO items (id, brand) VALUES (1, 'Ann') | CREATE TEMP TABLE archive (LIKE source) | WITH moved AS (DELETE FROM items RETURNING *) INSERT INTO archive TABLE moved | INSERT INTO items TABLE archive
        DO $$ BEGIN INSERT INTO sellers VALUES (2, 'Bob'); INSERT INTO items (id, brand) VALUES (1, 'Ann'); END $$
        """,
        script -> {
          assertThatCode(script).doesNotThrowAnyException();
          assertThat(executeSql("DELETE FROM items RETURNING (id, brand, color)"))
              .containsExactly("(1,Ann,)");
        });
  }

  @Test
  void takesNoSnapshotBeforeLockInSameString() throws Exception {
    dropTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.executeSql(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      String sql =
          adaptSql(
              connection, 2, "LOCK sellers; INSERT INTO sellers SELECT max(id) + 1 FROM sellers");
      executeSql("INSERT INTO sellers VALUES (7)");
      TestDatabase.executeSql(connection, sql);
      connection.commit();
    }
    assertThat(executeSql("SELECT max(id) FROM sellers")).containsExactly("8");
  }

  @Test
  void insertsByPositionInProcessWithoutState() throws Exception {
    dropTitle();
    state = FleetState.getDefaultInstance();
    runAs(2, "INSERT INTO items VALUES (1, NULL, 'red')");
    assertThat(executeSql("SELECT color FROM items")).containsExactly("red");
  }

  @Test
  void refusesOnlyShiftingValuesOfClientWithoutLibrary() throws Exception {
    dropTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(connection, "SET phasegate.versions = 'items=2'");
      for (String rows :
          List.of(
              "VALUES (1, NULL, 'it''s, (a)')",
              "VALUES (1, NULL, concat('a', 'b')), (2, NULL, '')",
              "SELECT 1, NULL, 'red'",
              "(SELECT s.id, NULL, lower(upper(s.name)) FROM sellers s, sellers t)")) {
        assertThatThrownBy(() -> TestDatabase.executeSql(connection, "INSERT INTO items " + rows))
            .hasMessageContaining("needs a column list");
      }
      for (String rest :
          List.of(
              "VALUES (1)",
              "VALUES (coalesce(NULL, 2))",
              "VALUES ((ARRAY[3, 0])[1])",
              "VALUES (4 /* a, b */)",
              "VALUES (5, NULL, E'\\'', 'red')",
              "VALUES (6, NULL, $$)$$, 'red')",
              "VALUES (7, NULL, ')', 'red')",
              "SELECT 10 FROM sellers a, sellers b",
              "SELECT 11, NULL, (1 IS DISTINCT FROM 2)::text, 'red'",
              "(id, color) VALUES (8, 'red')")) {
        TestDatabase.executeSql(connection, "INSERT INTO items " + rest);
      }
      TestDatabase.executeSql(connection, "SET phasegate.versions = 'items=1'");
      TestDatabase.executeSql(connection, "INSERT INTO items VALUES (9, 'a', 'Ann')");
    }
    assertThat(executeSql("SELECT count(*) FROM items")).containsExactly("11");
  }

  @Test
  void countsColumnsOfSourceWithParameters() throws Exception {
    dropTitle();
    try (Connection connection = POSTGRES.database.openConnection();
        PreparedStatement insert =
            connection.prepareStatement(
                adaptSql(
                    connection,
                    2,
                    "INSERT INTO items SELECT * FROM jsonb_populate_recordset(NULL::items, ?::jsonb) WHERE '{}'::jsonb ?? 'a' IS NOT NULL"))) {
      insert.setString(1, "[{\"id\": 1, \"color\": \"red\"}]");
      insert.execute();
    }
    assertThat(executeSql("SELECT color FROM items")).containsExactly("red");
  }

  @Test
  void refusesInsertThatWasPreparedForOtherVersion() throws Exception {
    dropTitle();
    for (int version : List.of(1, 2)) {
      try (Connection connection = POSTGRES.database.openConnection()) {
        TestDatabase.executeSql(connection, "SET phasegate.versions = 'items=" + version + "'");
        String insert = adaptSql(connection, 2, "INSERT INTO items VALUES (1, NULL, 'a')");
        TestDatabase.executeSql(
            connection, "SET phasegate.versions = 'items=" + (3 - version) + "'");
        assertThatThrownBy(() -> TestDatabase.executeSql(connection, insert))
            .hasMessageContaining("needs a column list");
      }
    }
  }

  @Test
  void keepsPositionsOfOldBuildAndOfWholeRow() throws Exception {
    dropTitle();
    runAs(1, "INSERT INTO items VALUES (1, 'a', 'Ann')");
    runAs(2, "INSERT INTO items VALUES (2, NULL, 'Bob', NULL)");
    runAs(2, "INSERT INTO items SELECT * FROM (VALUES (3, NULL, 'Cy', NULL)) source");
    assertThat(executeSql("SELECT brand FROM items ORDER BY id"))
        .containsExactly("Ann", "Bob", "Cy");
  }

  @Test
  void refusesPositionOfRenamedColumnUnlessItIsLast() throws Exception {
    applyChange(columns -> columns.renameColumn("brand", "maker"));
    adoptState();
    assertThat(runAs(2, "INSERT INTO items VALUES (3, 'c', 'Cy') RETURNING brand"))
        .containsExactly("Cy");
    renameTitle();
    assertThatThrownBy(() -> runAs(3, "INSERT INTO items VALUES (4, NULL, 'Di')"))
        .hasMessageContaining("needs a column list");
  }

  @Test
  void reportsUndeclaredTableWhosePartitionStatementNames() throws Exception {
    executeSql(
        """
        DROP TABLE items CASCADE; CREATE TABLE items (id int, title text) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF items DEFAULT PARTITION BY LIST (id)
        """);
    renameTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      BaseConnection driverConnection = connection.unwrap(BaseConnection.class);
      statements.tagStatements("SELECT name FROM sellers", "", driverConnection, Map.of());
      assertThat(statements.undeclaredTables.listTables()).isEmpty();

      executeSql("CREATE TABLE leaf PARTITION OF rest DEFAULT");
      adaptSql(connection, 2, "SELECT id FROM leaf");
      assertThat(statements.undeclaredTables.listTables()).isEmpty();
      statements.tagStatements("SELECT title FROM public.leaf", "", driverConnection, Map.of());
      assertThat(statements.undeclaredTables.listTables()).containsExactly("items");
    }
  }

  @Test
  void copiesColumnsOfBuildIntoPartition() throws Exception {
    executeSql(
        """
        DROP TABLE items CASCADE; CREATE TABLE items (id int, title text) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF items DEFAULT
        """);
    renameTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(adaptSql(connection, 1, "COPY rest FROM STDIN"))
          .endsWith("COPY rest (\"id\", \"title\")  FROM STDIN");
      assertThat(adaptSql(connection, 2, "INSERT INTO rest VALUES (1, 'a')"))
          .contains("(\"id\", \"name\")");
    }
  }

  @Test
  void joinsTableThatHasNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(runAs(1, "SELECT name FROM items JOIN sellers USING (id)")).containsExactly("Ann");
  }

  @Test
  void readsOuterColumnWhoseNameColumnOfOtherVersionWouldCapture() throws Exception {
    executeSql("ALTER TABLE sellers ADD title text DEFAULT 'Ann'");
    renameTitle();
    for (int version : List.of(1, 2)) {
      for (String template :
          List.of(
              "SELECT name FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = %s)",
              "SELECT (SELECT %s FROM public.items i LIMIT 1) FROM sellers",
              "SELECT (SELECT DISTINCT %s FROM items) FROM sellers",
              "SELECT (SELECT max(CASE %s WHEN brand THEN brand END) FROM items) FROM sellers",
              "SELECT (SELECT brand FROM items WHERE brand IS NOT DISTINCT FROM %s) FROM sellers",
              "UPDATE sellers s SET id = 1 WHERE id IN (SELECT i.id FROM items i WHERE (\"%s\" = brand)) RETURNING name",
              "SELECT brand FROM sellers, LATERAL (SELECT brand FROM items WHERE brand = %s) found")) {
        String sql = template.replace("%s", version == 1 ? "name" : "title");
        assertThat(runAs(version, sql)).as(sql).containsExactly("Ann");
      }
    }
    contractOldestVersion();
    adoptState();
    assertThat(
            runAs(2, "SELECT id FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = title)"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUPERUSER", "NOSUPERUSER"})
  void runsSubqueryOnColumnThatIsAddedAgainAfterContract(String attribute) throws Exception {
    String role = "reader_" + attribute;
    executeSql("ALTER TABLE sellers ADD title text");
    renameTitle();
    contractOldestVersion();
    adoptState();
    executeSql("ALTER TABLE items ADD title text DEFAULT 'new'");
    executeSql(
        "CREATE ROLE %1$s; GRANT USAGE ON SCHEMA public TO %1$s; GRANT SELECT ON items, sellers TO %1$s; ALTER ROLE %1$s %2$s"
            .formatted(role, attribute));
    assertThat(
            runAs(
                2,
                "SET ROLE " + role,
                "SELECT id FROM sellers WHERE EXISTS (SELECT FROM items WHERE title = 'new')"))
        .containsExactly("1");
  }

  @Test
  void runsSubqueryWithLiteralWhoseTypeHasNameOfDroppedColumn() throws Exception {
    executeSql("ALTER TABLE items ADD timestamp date; ALTER TABLE sellers ADD timestamp date");
    applyChange(columns -> columns.renameColumn("timestamp", "created"));
    adoptState();
    assertThat(
            runAs(
                2,
                "SELECT id FROM sellers WHERE EXISTS (SELECT FROM items WHERE now() > timestamp with time zone 'epoch')"))
        .containsExactly("1");
  }

  @Test
  void runsSubqueryWhoseNameIsNotCaptured() throws Exception {
    renameTitle();
    for (String condition :
        List.of(
            "name IN (SELECT brand FROM items)",
            "EXISTS (SELECT FROM items WHERE brand = sellers.name)",
            "EXISTS (SELECT count(*) name, count(i.*) FROM items i)",
            "EXISTS (SELECT i.* name FROM items i)",
            "name IN (SELECT brand AS name FROM items ORDER BY id, name)",
            "name IN (SELECT DISTINCT ON (name) brand name FROM items)",
            "EXISTS (SELECT FROM items WHERE brand::name = name 'Ann' AND brand = name(brand))",
            "EXISTS (SELECT FROM items WHERE brand IN (SELECT name FROM sellers))",
            "name IN (SELECT brand FROM items UNION SELECT name FROM sellers)",
            "name IN (SELECT name FROM sellers UNION SELECT brand FROM items)",
            "EXISTS (SELECT FROM sellers s JOIN (SELECT) o ON name = 'Ann' JOIN items ON true)",
            "EXISTS (WITH items AS (SELECT 'Ann' brand) SELECT FROM items WHERE brand = name)",
            "EXISTS (SELECT FROM items i (a, b, c) WHERE c = name)")) {
      assertThat(runAs(1, "SELECT id FROM sellers WHERE " + condition))
          .as(condition)
          .containsExactly("1");
    }
    String sql = "SELECT id FROM sellers WHERE EXISTS (SELECT FROM items WHERE name = 'a')";
    assertThat(runAs(2, sql)).containsExactly("1");
    assertThat(runAs(1, "SET phasegate.versions = 'items=2'", sql)).containsExactly("1");
    assertThat(runAs(1, "CREATE TEMP TABLE items AS SELECT 'a' AS name", sql)).containsExactly("1");
  }

  @Test
  void readsOuterColumnThatHasNameOfAddedColumn() throws Exception {
    renameTitle();
    assertThat(
            runAs(
                1,
                "SELECT name FROM (TABLE sellers) s WHERE EXISTS (SELECT FROM items WHERE brand = name)"))
        .containsExactly("Ann");
  }

  @Test
  void keepsConstraintOfCopiedColumnWhoseNameWasDroppedBefore() throws Exception {
    dropTitle();
    contractOldestVersion();
    applyChange(columns -> columns.addColumn("title", "text NOT NULL", "'new'"));
    adoptState();
    assertThatThrownBy(
            () -> runAs(3, "CREATE TEMP TABLE t (LIKE items)", "INSERT INTO t (id) VALUES (5)"))
        .hasMessageContaining("column \"title\"");
    runAs(2, "CREATE TEMP TABLE t (LIKE items)", "INSERT INTO t (id) VALUES (5)");
  }

  @Test
  void sendsNothingToAdaptRepeatedStatement() throws Exception {
    renameTitle();
    List<String> sqlStrings =
        List.of(
            "SELECT name FROM sellers WHERE EXISTS (SELECT FROM items WHERE brand = name)",
            "SELECT to_json(i) FROM items i",
            "SELECT count(*) FROM (SELECT * FROM sellers) s",
            "INSERT INTO items SELECT * FROM (VALUES (3, 'c', 'Cy')) v");
    try (Connection connection = POSTGRES.database.openConnection()) {
      String activityQuery =
          "SELECT state_change FROM pg_stat_activity WHERE pid = "
              + connection.unwrap(BaseConnection.class).getBackendPID();
      for (String sql : sqlStrings) {
        String adapted = adaptSql(connection, 1, sql);
        List<String> lastActivity = executeSql(activityQuery);

        assertThat(adaptSql(connection, 1, sql)).isEqualTo(adapted);

        assertThat(executeSql(activityQuery)).as(sql).isEqualTo(lastActivity);
      }
    }
  }

  @Test
  void readsColumnThatOtherProcessHasAddedAfterLease() throws Exception {
    renameTitle();
    String sql = "SELECT to_json(i) FROM items i WHERE id = 1";
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(adaptSql(connection, 1, sql)).doesNotContain("note");
      executeSql("ALTER TABLE items ADD note text");
      nowNanos += Duration.ofSeconds(1).toNanos();

      assertThat(TestDatabase.executeSql(connection, adaptSql(connection, 1, sql)))
          .containsExactly("{\"id\":1,\"title\":\"a\",\"brand\":\"Ann\",\"note\":null}");
    }
  }

  @Test
  void followsSearchPathThatPoolSetsWithoutWrapper() throws Exception {
    executeSql("CREATE SCHEMA other; CREATE TABLE other.items AS SELECT 1 id, 'x' AS name");
    renameTitle();
    String sql = "SELECT i::text FROM items i WHERE id = 1";
    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(TestDatabase.executeSql(connection, adaptSql(connection, 1, sql)))
          .containsExactly("(1,a,Ann)");
      connection.setSchema("other");
      assertThat(TestDatabase.executeSql(connection, adaptSql(connection, 1, sql)))
          .containsExactly("(1,x)");
    }
  }

  @Test
  void hidesColumnUntilRollbackHasDroppedIt() throws Exception {
    renameTitle();
    state =
        FleetState.newBuilder()
            .setEpoch(state.getEpoch() + 1)
            .putFormats("items", FormatState.newBuilder().addLiveVersions(1).build())
            .build();
    String sql = "SELECT i::text FROM items i WHERE id = 1";
    assertThat(runAs(1, sql)).containsExactly("(1,a,Ann)");

    rollBackAllChanges();
    nowNanos += Duration.ofSeconds(1).toNanos();

    try (Connection connection = POSTGRES.database.openConnection()) {
      assertThat(adaptSql(connection, 1, sql)).endsWith(sql);
    }
  }

  @Test
  void runsStatementThatNamesHiddenColumnOnWholeTable() throws Exception {
    renameTitle();
    assertThat(runAs(2, "SELECT title FROM (SELECT * FROM items WHERE id = 1) i"))
        .containsExactly("a");
    assertThat(runAs(2, "SELECT title || ctid FROM items WHERE id = 1").get(0)).startsWith("a(");
  }

  @Test
  void hidesColumnInCopyOfQuery() throws Exception {
    renameTitle();
    try (Connection connection = POSTGRES.database.openConnection()) {
      StringWriter output = new StringWriter();
      connection
          .unwrap(BaseConnection.class)
          .getCopyAPI()
          .copyOut(
              adaptSql(
                  connection, 2, "COPY (SELECT * FROM items WHERE id = 1) TO STDOUT (FORMAT csv)"),
              output);
      assertThat(output).hasToString("1,Ann,a\n");
    }
  }
}
