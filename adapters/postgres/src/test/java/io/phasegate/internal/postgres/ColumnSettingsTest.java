package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's settings of replaced columns, and of their indexes and constraints. */
class ColumnSettingsTest extends SqlTableFixture {
  private static final String SETTINGS =
      """
      ALTER TABLE leaf ALTER title SET STATISTICS 4000, ALTER title SET (n_distinct = -0.2),
        ALTER title SET STORAGE MAIN, ALTER title SET COMPRESSION pglz;
      COMMENT ON COLUMN leaf.title IS 'it''s a \\ title?';
      GRANT SELECT (title), UPDATE (title) ON leaf TO pg_monitor WITH GRANT OPTION;
      GRANT INSERT (title) ON items TO PUBLIC;
      CREATE INDEX "By lower" ON leaf (lower(title));
      ALTER INDEX "By lower" ALTER 1 SET STATISTICS 300; COMMENT ON INDEX "By lower" IS 'search';
      ALTER INDEX leaf_title_id_key SET (fillfactor = 70);
      ALTER TABLE leaf CLUSTER ON leaf_title_id_key, REPLICA IDENTITY USING INDEX leaf_title_id_key;
      COMMENT ON CONSTRAINT items_title_id_key ON items IS 'one each';
      COMMENT ON CONSTRAINT items_title_check ON items IS 'not empty'
      """;
  private static final String TABLE =
      "CREATE TABLE items (id int NOT NULL, title text NOT NULL CHECK (title <> ''), UNIQUE (title, id))";

  private static ColumnChanges renameTitle(ColumnChanges columns) {
    return columns.renameColumn("title", "name");
  }

  private static List<String> describeSettings() throws SQLException {
    return executeSql(
        """
        SELECT concat_ws(' ', relname, relreplident, reloptions, obj_description(c.oid, 'pg_class'), indisclustered,
            indisreplident, attstattarget, attoptions, attstorage, attcompression,
            ARRAY(SELECT unnest(attacl)::text ORDER BY 1), col_description(c.oid, attnum))
          FROM pg_class c JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_index ON indexrelid = c.oid
          WHERE relnamespace = 'public'::regnamespace AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT conname || obj_description(oid, 'pg_constraint') FROM pg_constraint
          WHERE obj_description(oid, 'pg_constraint') IS NOT NULL
        ORDER BY 1
        """);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEverySettingThroughTwoRenames(boolean isPartitioned) throws Exception {
    executeSql(
        isPartitioned
            ? TABLE
                + " PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF items DEFAULT;"
                + "CREATE TABLE other PARTITION OF items FOR VALUES IN (0);"
                + SETTINGS
            : TABLE + ";" + SETTINGS.replace("leaf", "items"));
    List<String> expected = describeSettings();

    applyChange(ColumnSettingsTest::renameTitle);
    applyChange(columns -> columns.renameColumn("name", "label"));
    contractOldestVersion();
    contractOldestVersion();

    assertThat(describeSettings()).isEqualTo(expected);
  }

  @Test
  void copiesLaterSettingsUnlessNewColumnHasItsOwn() throws Exception {
    executeSql(TABLE);
    applyChange(ColumnSettingsTest::renameTitle);
    executeSql(
        "ALTER TABLE items ALTER title SET STATISTICS 1, ALTER title SET STORAGE MAIN, ALTER name SET STATISTICS 2");
    contractOldestVersion();
    assertThat(
            executeSql(
                "SELECT concat(attstattarget, attstorage) FROM pg_attribute WHERE attrelid = 'items'::regclass AND attname = 'name'"))
        .containsExactly("2m");
  }

  @Test
  void copiesReplacedSettingsUnlessNewColumnWasAlteredToo() throws Exception {
    executeSql(TABLE + ";" + SETTINGS.replace("leaf", "items"));
    applyChange(ColumnSettingsTest::renameTitle);
    executeSql(
        """
        ALTER TABLE items ALTER title SET STATISTICS 900, ALTER title SET STORAGE EXTERNAL,
          ALTER name SET STORAGE PLAIN, ALTER name RESET (n_distinct);
        COMMENT ON COLUMN items.title IS 'later'
        """);
    contractOldestVersion();
    assertThat(
            executeSql(
                "SELECT (attstattarget, attstorage, attoptions, col_description(attrelid, attnum)) FROM pg_attribute WHERE attrelid = 'items'::regclass AND attname = 'name'"))
        .containsExactly("(900,p,,later)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET DEFAULT 'b'",
        "DROP DEFAULT",
        "DROP NOT NULL",
        "TYPE varchar(50)",
        "TYPE varchar(20) COLLATE \"C\"",
        "SET STATISTICS -1"
      })
  void holdsContractWhileOnlyOldColumnIsAltered(String action) throws Exception {
    executeSql(
        "CREATE TABLE items (title varchar(20) NOT NULL DEFAULT 'a'); ALTER TABLE items ALTER title SET STATISTICS 500");
    applyChange(ColumnSettingsTest::renameTitle);
    executeSql("ALTER TABLE items ALTER title " + action);
    assertThatThrownBy(this::fenceOldestVersion).hasMessageContaining("after the change began");
    executeSql("ALTER TABLE items ALTER name " + action);
    contractOldestVersion();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("title"));
  }

  @Test
  void holdsContractUntilConvertedDefaultIsRestored() throws Exception {
    executeSql("CREATE TABLE items (code varchar(9) DEFAULT '1' || '0')");
    applyChange(ColumnSettingsTest::convertCode);
    executeSql("ALTER TABLE items ALTER code SET DEFAULT '20'");
    assertThatThrownBy(this::fenceOldestVersion).hasMessageContaining("the default of column=code");
    executeSql("ALTER TABLE items ALTER code SET DEFAULT '1' || '0'");
    contractOldestVersion();
    assertThat(executeAs(2, "INSERT INTO items DEFAULT VALUES RETURNING number"))
        .containsExactly("10");
  }

  @Test
  void copiesSettingsThatFitNewTypeAndNamesOthers() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, code text COMPRESSION pglz);
        ALTER TABLE items ALTER code SET STATISTICS 500; GRANT SELECT (code) ON items TO pg_monitor
        """);
    assertThat(planChanges(ITEMS.addVersion(2, ColumnSettingsTest::convertCode)).get(0).objects())
        .containsExactly("setting=COMPRESSION of column=code is dropped");
    applyChange(ColumnSettingsTest::convertCode);
    assertThat(
            executeSql(
                """
                SELECT concat(attstattarget, has_column_privilege('pg_monitor', attrelid, attnum, 'SELECT'))
                FROM pg_attribute WHERE attrelid = 'items'::regclass AND attname = 'number'
                """))
        .containsExactly("500t");
  }

  private static ColumnChanges convertCode(ColumnChanges columns) {
    return columns.addColumn("number", "int", "code::int").dropColumn("code", "number::text");
  }

  @Test
  void holdsContractWhilePrivilegeIsRevokedOnOneColumn() throws Exception {
    executeSql(TABLE + "; GRANT SELECT (title) ON items TO pg_monitor");
    applyChange(ColumnSettingsTest::renameTitle);
    executeSql("REVOKE SELECT (title) ON items FROM pg_monitor");
    assertThatThrownBy(this::fenceOldestVersion).hasMessageContaining("other column privileges");
    executeSql("REVOKE SELECT (name) ON items FROM pg_monitor");
    contractOldestVersion();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("title"));
  }

  @Test
  void refusesMergeOfColumnWithPrivileges() throws Exception {
    executeSql("CREATE TABLE items (a text, b text); GRANT SELECT (a) ON items TO pg_monitor");
    assertRefused(
        columns ->
            columns
                .addColumn("pair", "text[]", "ARRAY[a, b]")
                .dropColumn("a", "pair[1]")
                .dropColumn("b", "pair[2]"),
        "column=a has column privileges");
  }

  @Test
  void refusesConversionOfReplicaIdentity() throws Exception {
    executeSql(
        "CREATE TABLE items (code text NOT NULL UNIQUE); ALTER TABLE items REPLICA IDENTITY USING INDEX items_code_key");
    assertRefused(ColumnSettingsTest::convertCode, "column=code is in the replica identity");
  }
}
