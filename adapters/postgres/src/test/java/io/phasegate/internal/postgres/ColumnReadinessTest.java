package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.internal.postgres.column.ColumnReadiness;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;

/** What a connection learns about its columns while its process has an outdated state. */
class ColumnReadinessTest extends SqlTableFixture {
  private long clockOffsetNanos;
  private final ColumnReadiness readiness =
      new ColumnReadiness(() -> System.nanoTime() + clockOffsetNanos);

  private boolean isReady(Connection connection, FleetState state, int version)
      throws SQLException {
    return readiness
        .findUnfilledTable(connection.unwrap(BaseConnection.class), state, Map.of("items", version))
        .isEmpty();
  }

  private static FleetState loadState(Connection connection) throws SQLException {
    return Catalog.load(new Pipeline(connection, List.of()), StoreKind.TABLE).getFence();
  }

  @Test
  void refusesColumnsOfLaterAttempt() throws Exception {
    executeSql("CREATE TABLE items (title text); INSERT INTO items VALUES ('a')");
    applyChange(columns -> columns.renameColumn("title", "name"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState outdated = loadState(connection);
      assertThat(isReady(connection, outdated, 2)).isTrue();

      rollBackAllChanges();
      startChange(columns -> columns.renameColumn("title", "name"));
      advanceUntil("converting rows"::equals);
      assertThat(isReady(connection, outdated, 2)).isFalse();
      assertThat(isReady(connection, loadState(connection), 2)).isFalse();
      assertThat(isReady(connection, outdated, 1)).isTrue();

      finishChange();
      assertThat(isReady(connection, outdated, 2)).isFalse();
      assertThat(isReady(connection, loadState(connection), 2)).isTrue();
    }
  }

  @Test
  void acceptsChangeThatLaterContractHasRemoved() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    applyChange(columns -> columns.renameColumn("name", "label"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState outdated = loadState(connection);
      contractOldestVersion();
      contractOldestVersion();
      assertThat(isReady(connection, outdated, 3)).isTrue();
    }
  }

  @Test
  void refusesUnfilledColumnsForRoleThatCannotReadSchema() throws Exception {
    executeSql("CREATE TABLE items (title text); INSERT INTO items VALUES ('a')");
    startChange(columns -> columns.renameColumn("title", "name"));
    advanceUntil("converting rows"::equals);
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState state = loadState(connection);
      TestDatabase.executeSql(connection, "SET ROLE pg_monitor");
      assertThat(isReady(connection, state, 2)).isFalse();

      finishChange();
      assertThat(isReady(connection, state, 2)).isTrue();
      rollBackAllChanges();
      assertThat(isReady(connection, state, 2)).isFalse();
    }
  }

  /** A pooler keeps the client's connection open while its server is replaced. */
  @Test
  void refusesRestoredColumnsOnConnectionThatStaysOpenAfterContract() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    contractOldestVersion();
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState state = loadState(connection);
      assertThat(isReady(connection, state, 2)).isTrue();

      executeSql("UPDATE phasegate.column_changes SET stage = 'BACKFILL'");
      clockOffsetNanos = ColumnReadiness.LEASE_DURATION.toNanos();
      assertThat(isReady(connection, state, 2)).isFalse();
    }
  }

  @Test
  void refusesResultOfPoolerWhoseServerIsRestoredDuringLease() throws Exception {
    assumeTrue(
        PgBouncer.findExecutable().isPresent() || "true".equals(System.getenv("CI")),
        PgBouncer.INSTALL_HINT);
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    ColumnReadiness stopped = new ColumnReadiness(() -> 0);
    try (Connection direct = POSTGRES.database.openConnection();
        PgBouncer pooler = new PgBouncer(directory, POSTGRES.database.server);
        Connection connection = DriverManager.getConnection(pooler.getUri())) {
      FleetState state = loadState(direct);
      BaseConnection pooled = connection.unwrap(BaseConnection.class);
      Map<String, Integer> versions = Map.of("items", 2);
      assertThat(stopped.findUnfilledTable(pooled, state, versions)).isEmpty();
      assertThat(stopped.findUnfilledTableAfterQuery(pooled, state, versions)).isEmpty();

      executeSql("UPDATE phasegate.column_changes SET stage = 'BACKFILL'");
      assertThat(stopped.findUnfilledTableAfterQuery(pooled, state, versions)).contains("items");
      assertThat(stopped.findUnfilledTable(pooled, state, versions)).contains("items");
    }
  }

  /** Like pg_restore, it loads the rows while no trigger exists. */
  private static Connection beginRestoreOfBackfill() throws SQLException {
    return POSTGRES.database.beginTransaction(
        "READ COMMITTED",
        """
        DROP TRIGGER phasegate_publish ON phasegate.column_changes;
        UPDATE phasegate.column_changes SET stage = 'BACKFILL'; SELECT phasegate.publish_column_changes();
        UPDATE phasegate.schema_version SET version = version
        """);
  }

  @Test
  void refusesColumnsThatAreRestoredDuringLease() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState state = loadState(connection);
      assertThat(isReady(connection, state, 2)).isTrue();

      try (Connection restore = beginRestoreOfBackfill()) {
        TestDatabase.executeSql(restore, "COMMIT");
      }
      assertThat(isReady(connection, state, 2)).isFalse();
    }
  }

  @Test
  void takesNoLeaseWhileRestoreAwaitsItsCommit() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      FleetState state = loadState(connection);
      TestDatabase.executeSql(connection, "SET ROLE pg_monitor");

      try (Connection restore = beginRestoreOfBackfill()) {
        assertThat(isReady(connection, state, 2)).isTrue();
        TestDatabase.executeSql(restore, "COMMIT");
      }
      assertThat(isReady(connection, state, 2)).isFalse();
    }
  }
}
