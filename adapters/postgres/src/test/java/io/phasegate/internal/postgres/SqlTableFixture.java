package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.ColumnChanges;
import io.phasegate.core.format.SqlTable;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import io.phasegate.protocol.AdvanceColumnsRequest;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RaiseFenceRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Takes a SQL table through its changes as the coordinator would. */
abstract class SqlTableFixture {
  static final SqlTable ITEMS = SqlTable.of("items");

  @TempDir static Path directory;

  @RegisterExtension
  static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  private final FormatState.Builder state =
      FormatState.newBuilder().setSqlTable(true).addLiveVersions(1).setWriteVersion(1);
  private SqlTable declared = ITEMS;
  private long epoch;

  static List<String> executeSql(String sql) throws SQLException {
    return POSTGRES.database.executeSql(sql);
  }

  /**
   * The role's name is that of the schema phasegate, which would otherwise receive new objects. The
   * epoch lets the SQL of a test pass the fence.
   */
  @BeforeEach
  final void setRoleDefaults() throws SQLException {
    executeSql(
        "ALTER ROLE phasegate SET search_path = public; ALTER ROLE phasegate SET phasegate.epoch = 999");
  }

  /** Runs one statement as a build of {@code version} would. */
  static List<String> executeAs(int version, String sql) throws SQLException {
    return executeSql(tagStatement(version, sql));
  }

  static String tagStatement(int version, String sql) {
    return "/*phasegate other_items=7 items=" + version + " */" + sql;
  }

  final void startChange(UnaryOperator<ColumnChanges> declaration) throws SQLException {
    declared = declared.addVersion(declared.getVersion() + 1, declaration);
    state.addColumnChanges(
        declared
            .getCapability()
            .getVersions(declared.getVersion() - 1)
            .getColumnChange()
            .toBuilder()
            .setStartEpoch(epoch + 1));
    raiseFence();
    executeSql("SELECT phasegate.enforce_sql_table('items')");
  }

  /** Makes a further version live. */
  final void applyChange(UnaryOperator<ColumnChanges> declaration) throws Exception {
    startChange(declaration);
    finishChange();
  }

  final void finishChange() throws Exception {
    advanceUntilIdle();
    assertThat(advanceOnce().getReadyChangesList()).isEqualTo(state.getColumnChangesList());
    state.addLiveVersions(declared.getVersion()).setWriteVersion(declared.getVersion());
    raiseFence();
  }

  final void contractOldestVersion() throws Exception {
    fenceOldestVersion();
    advanceUntilIdle();
  }

  final void fenceOldestVersion() {
    List<Integer> remaining = state.getLiveVersionsList().stream().skip(1).toList();
    TestDatabase.awaitResult(POSTGRES.table.prepareVersions("items", remaining));
    state.clearLiveVersions().addAllLiveVersions(remaining);
    raiseFence();
  }

  final void rollBackAllChanges() throws Exception {
    declared = ITEMS;
    state.clearColumnChanges().clearLiveVersions().addLiveVersions(1).setWriteVersion(1);
    raiseFence();
    advanceUntilIdle();
  }

  final void advanceUntilIdle() throws Exception {
    advanceUntil(String::isEmpty);
  }

  final void advanceUntil(Predicate<String> isExpectedActivity) throws Exception {
    TestDatabase.waitUntil(
        () -> {
          try {
            return isExpectedActivity.test(advanceOnce().getActivity());
          } catch (PhasegateException e) {
            if (!e.isRetryable()) {
              throw e;
            }
            return false;
          }
        });
  }

  final AdvanceColumnsResponse advanceOnce() {
    return TestDatabase.awaitResult(POSTGRES.table.advanceColumns(createRequest().build()));
  }

  static AdvanceColumnsRequest.Builder createRequest() {
    return AdvanceColumnsRequest.newBuilder()
        .setFormat("items")
        .setConcurrency(2)
        .setMaxVersion(Integer.MAX_VALUE);
  }

  static List<ColumnChangeReport> planChanges(SqlTable table) {
    return TestDatabase.awaitResult(
        POSTGRES.table.planColumnChanges(table.getCapability(), Long.MAX_VALUE));
  }

  /** Describes the columns, indexes, constraints and triggers of items, without its partitions. */
  static List<String> describeTable() throws SQLException {
    return executeSql(
        """
        SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod),
            CASE WHEN attnotnull THEN 'NOT NULL' END, 'DEFAULT ' || pg_get_expr(adbin, adrelid))
          FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
          WHERE attrelid = 'items'::regclass AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT conname || ' ' || pg_get_constraintdef(oid, true)
          FROM pg_constraint WHERE conrelid = 'items'::regclass AND contype NOT IN ('n', 't')
        UNION ALL SELECT pg_get_indexdef(indexrelid, 0, true) || CASE WHEN indisvalid THEN '' ELSE ' INVALID' END
          FROM pg_index WHERE indrelid = 'items'::regclass
            AND indexrelid NOT IN (SELECT conindid FROM pg_constraint)
        UNION ALL SELECT 'trigger ' || tgname FROM pg_trigger WHERE tgrelid = 'items'::regclass AND NOT tgisinternal
          AND tgname !~ '^phasegate_'
        ORDER BY 1
        """);
  }

  final void assertRefused(UnaryOperator<ColumnChanges> declaration, String expectedMessage)
      throws SQLException {
    List<String> original = describeTable();
    assertThatThrownBy(() -> planChanges(ITEMS.addVersion(2, declaration)))
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(() -> applyChange(declaration)).hasMessageContaining(expectedMessage);
    assertThat(describeTable()).isEqualTo(original);
  }

  private void raiseFence() {
    TestDatabase.awaitResult(
        POSTGRES.table.raiseFence(
            RaiseFenceRequest.newBuilder()
                .setState(
                    FleetState.newBuilder().setEpoch(++epoch).putFormats("items", state.build()))
                .build()));
  }
}
