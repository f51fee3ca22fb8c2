package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A column change that release 0.2.0 has left unfinished. */
class PlanUpgradeTest extends SqlTableFixture {
  private static ColumnChanges convertToText(ColumnChanges columns) {
    return columns.addColumn("address", "text", "url").dropColumn("url", "address");
  }

  /** Gives the plan that release's fields and cast, and the function other settings and text. */
  private static void downgradeChange() throws SQLException {
    executeSql(
        """
        UPDATE phasegate.column_changes SET plan = replace((plan::jsonb - 'revision' - 'rebuild')::text,
          '_)::character varying)', '_)::character varying(3))');
        UPDATE pg_proc SET proconfig = NULL, prosrc = prosrc || '-- 0.2.0' WHERE proname = 'convert_public.items'
        """);
  }

  @Test
  void replacesFunctionAndCopyOfReadyChangeWhileBuildsUseIt() throws Exception {
    executeSql(
        "CREATE TABLE items (url varchar(3)); CREATE UNIQUE INDEX by_url ON items (lower(url))");
    applyChange(PlanUpgradeTest::convertToText);
    downgradeChange();
    executeSql(
        "DROP INDEX by_url_phasegate_v2; CREATE UNIQUE INDEX by_url_phasegate_v2 ON items (lower(address::varchar(3)))");

    advanceUntil(
        activity -> {
          assertThat(
                  TestDatabase.awaitResult(
                          POSTGRES.table.advanceColumns(
                              createRequest().setReportOnly(true).build()))
                      .getLiveVersionsReady())
              .isTrue();
          return activity.isEmpty();
        });
    assertThat(
            executeSql("SELECT proconfig[1] FROM pg_proc WHERE proname = 'convert_public.items'"))
        .containsExactly("extra_float_digits=3");
    contractOldestVersion();
    executeSql("INSERT INTO items VALUES ('abcd'), ('abce')");
    assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES ('ABCD')"))
        .hasMessageContaining("\"by_url\"");
    assertThat(describeTable()).hasSize(2);
  }

  @Test
  void refusesUpgradeWhileBuildsUseConversionThatDependsOnTimeZone() throws Exception {
    executeSql("CREATE TABLE items (local_time timestamp)");
    applyChange(
        columns -> columns.addColumn("instant", "timestamptz", "local_time AT TIME ZONE 'UTC'"));
    downgradeChange();
    executeSql("UPDATE phasegate.schema_version SET version = 10");
    POSTGRES.database.checkUpgrade();
    executeSql(
        "UPDATE phasegate.column_changes SET plan = replace(plan, ' AT TIME ZONE ''UTC''::text', '')");

    assertThatThrownBy(POSTGRES.database::checkUpgrade)
        .hasMessageContainingAll("version=2 of table=items", "TimeZone", "phasegate rollback");

    executeSql("UPDATE phasegate.column_changes SET stage = 'BUILD_INDEXES'");
    POSTGRES.database.checkUpgrade();
  }

  @Test
  @ExpectedToFail(
      value = "nothing records the time zone of the converted rows",
      withExceptions = AssertionError.class)
  void convertsAlikeInEachTimeZoneIfRelease030HasContinuedChange() throws Exception {
    executeSql("CREATE TABLE items (local_time timestamp)");
    applyChange(
        columns -> columns.addColumn("instant", "timestamptz", "local_time AT TIME ZONE 'UTC'"));
    downgradeChange();
    executeSql(
        "UPDATE phasegate.column_changes SET plan = replace(plan, ' AT TIME ZONE ''UTC''::text', '')");
    advanceUntilIdle();
    for (String zone : List.of("UTC", "Asia/Tokyo")) {
      executeSql(
          "SET TimeZone = '%s'; SET phasegate.versions = 'items=1'; INSERT INTO items VALUES ('2020-01-01')"
              .formatted(zone));
    }
    assertThat(executeSql("SELECT count(DISTINCT instant) FROM items")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"checking rows", "adding columns", "converting rows", "building indexes"})
  void restartsChangeWithFaultyCopyThatNoBuildUses(String activity) throws Exception {
    executeSql(
        "CREATE TABLE items (url varchar(3) CHECK (url <> '')); CREATE UNIQUE INDEX by_url ON items (lower(url)); INSERT INTO items VALUES ('a')");
    startChange(PlanUpgradeTest::convertToText);
    advanceUntil(activity::equals);
    downgradeChange();

    finishChange();
    contractOldestVersion();
    executeSql("INSERT INTO items VALUES ('abcd'), ('abce')");
    assertThat(executeSql("SELECT address FROM items"))
        .containsExactlyInAnyOrder("a", "abcd", "abce");
  }

  @Test
  void continuesBackfillOfCorrectPlan() throws Exception {
    executeSql("CREATE TABLE items (url text NOT NULL UNIQUE); INSERT INTO items VALUES ('a')");
    startChange(PlanUpgradeTest::convertToText);
    advanceUntil(activity -> activity.startsWith("converting rows, "));
    String rowVersionQuery = "SELECT xmin FROM items WHERE address = 'a'";
    List<String> rowVersion = executeSql(rowVersionQuery);
    downgradeChange();

    finishChange();
    assertThat(executeSql(rowVersionQuery)).hasSize(1).isEqualTo(rowVersion);
  }

  @Test
  void defersCopyOfForeignKey() throws Exception {
    executeSql(
        "CREATE TABLE urls (url text PRIMARY KEY); CREATE TABLE items (url text CONSTRAINT known REFERENCES urls DEFERRABLE)");
    applyChange(PlanUpgradeTest::convertToText);
    downgradeChange();
    executeSql(
        "ALTER TABLE items ALTER CONSTRAINT known_phasegate_v2 DEFERRABLE INITIALLY IMMEDIATE");

    advanceUntilIdle();
    assertThat(executeSql("SELECT conname FROM pg_constraint WHERE contype = 'f' AND condeferred"))
        .containsExactly("known_phasegate_v2");
  }
}
