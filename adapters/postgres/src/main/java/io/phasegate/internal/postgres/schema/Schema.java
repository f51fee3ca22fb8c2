package io.phasegate.internal.postgres.schema;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.List;

/** Checks the server, and creates or upgrades the schema {@code phasegate} if the caller may. */
public final class Schema {
  /** The first release with TID range scans and multiranges. */
  private static final int MIN_SERVER_VERSION = 140_000;

  public static final Sql IS_RESTORE_RUNNING =
      Sql.of(
          "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')");

  /** An operator's comment on an empty schema, which lets a cluster use an empty database. */
  private static final String ACCEPTANCE_COMMENT = "accept_data_loss";

  /** The first version with the table {@code heartbeats}. */
  private static final int HEARTBEAT_VERSION = 8;

  private static final String NEW_TABLES_COMMENT = "phasegate: subscribers accept new tables";

  private Schema() {}

  /**
   * Fails unless the schema has, or can be given, a version on which this build runs. It leaves a
   * schema that the previous release can use as it is.
   *
   * @param mayCreate false if the cluster's database has the schema, so that one without it is the
   *     wrong one, or the target of a restore
   * @param isCoordinator false in any other process, which can run beside a cluster of an earlier
   *     release
   */
  public static void prepareDatabase(Pipeline pipeline, boolean mayCreate, boolean isCoordinator)
      throws SQLException {
    prepareDatabase(pipeline, SchemaMigrator.CURRENT, mayCreate, isCoordinator);
  }

  static void prepareDatabase(
      Pipeline pipeline, SchemaMigrator migrator, boolean mayCreate, boolean isCoordinator)
      throws SQLException {
    checkServer(pipeline);
    int version = SchemaMigrator.readVersion(pipeline);
    if (version == 0 && isCoordinator && isAccepted(pipeline)) {
      migrator.migrateSchema(
          pipeline,
          Sql.of("COMMENT ON SCHEMA phasegate IS NULL; SELECT phasegate.accept_data_loss()"));
      return;
    }
    if (version == 0 && !mayCreate) {
      throw SqlErrors.createMissingSchemaError(
          "the database has no schema phasegate; restore it, or to start empty run CREATE SCHEMA phasegate; COMMENT ON SCHEMA phasegate IS '%s'"
              .formatted(ACCEPTANCE_COMMENT));
    }
    int currentVersion = migrator.scripts().size();
    if (version >= migrator.getRequiredVersion(ClusterVersions.SUPPORTED.getMinVersion())
        && version <= currentVersion) {
      return;
    }
    if (version == 0 || version > currentVersion) {
      migrator.migrateSchema(pipeline);
    } else if (isCoordinator) {
      upgradeSchema(pipeline, migrator, version);
    } else {
      throw SqlErrors.createOutdatedSchemaError(
          "schema=phasegate has version=%d, but this build needs version=%d; upgrade and start the coordinator first"
              .formatted(version, currentVersion));
    }
  }

  /** Applies the migrations that have waited for {@code clusterVersion}. Idempotent. */
  public static void prepareClusterVersion(Pipeline pipeline, int clusterVersion)
      throws SQLException {
    prepareClusterVersion(pipeline, SchemaMigrator.CURRENT, clusterVersion);
  }

  static void prepareClusterVersion(Pipeline pipeline, SchemaMigrator migrator, int clusterVersion)
      throws SQLException {
    int version = SchemaMigrator.readVersion(pipeline);
    if (version < migrator.getRequiredVersion(clusterVersion)) {
      upgradeSchema(pipeline, migrator, version);
    }
  }

  private static void upgradeSchema(Pipeline pipeline, SchemaMigrator migrator, int version)
      throws SQLException {
    checkRestoreComplete(pipeline);
    try {
      migrator.migrateSchema(pipeline);
    } catch (SQLException e) {
      if (SqlErrors.isConnectionLoss(e)
          || SqlErrors.isLockTimeout(e)
          || !isRestoredDump(pipeline, version)) {
        throw e;
      }
      throw SqlErrors.createPartialRestoreError(
          "the upgrade of a restored dump with version=%d fails: %s; after pg_restore --clean, restore the dump again into an empty database"
              .formatted(version, SqlErrors.getMessage(e)));
    }
  }

  /** A restore with {@code --clean} recreates the tables that the dump has, and keeps the rest. */
  private static boolean isRestoredDump(Pipeline pipeline, int version) throws SQLException {
    Sql query =
        Sql.of(
            version < HEARTBEAT_VERSION
                ? "SELECT to_regclass('phasegate.heartbeats') IS NOT NULL"
                : "SELECT EXISTS (SELECT FROM phasegate.heartbeats WHERE heartbeat_count > 0 AND database_id NOT LIKE '%/' || phasegate.get_copy_id())");
    return pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0);
  }

  private static boolean isAccepted(Pipeline pipeline) throws SQLException {
    return pipeline
        .commitTextQuery(
            Sql.of("SELECT obj_description(to_regnamespace('phasegate'), 'pg_namespace')"))
        .contains(ACCEPTANCE_COMMENT);
  }

  /** A dump creates the primary keys after the rows of all tables. */
  private static void checkRestoreComplete(Pipeline pipeline) throws SQLException {
    Sql query =
        Sql.of(
            "SELECT to_regclass('phasegate.schema_version_pkey') IS NULL OR $1",
            IS_RESTORE_RUNNING);
    if (pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "the upgrade of schema=phasegate waits for a restore to end");
    }
  }

  private static void checkServer(Pipeline pipeline) throws SQLException {
    List<Boolean> isStandby =
        pipeline.addQuery(Sql.of("SELECT pg_is_in_recovery()"), row -> row.getBoolean(1));
    List<String> problems =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT 'publication=' || pubname || ' would include the new schema phasegate, whose tables stop '
            || 'a subscriber that lacks them; make it list its tables, or put `' || $2 || '` in its comment'
          FROM pg_publication WHERE puballtables AND to_regnamespace('phasegate') IS NULL
            AND strpos(coalesce(obj_description(oid, 'pg_publication'), ''), $2) = 0
        UNION ALL SELECT 'table=' || attrelid::regclass || ' was baselined, but the schema phasegate '
            || 'was not copied with it'
          FROM pg_attribute WHERE to_regnamespace('phasegate') IS NULL AND attname = 'phasegate_version'
        UNION ALL SELECT 'server_version_num=' || version || ' is below ' || $1
          FROM current_setting('server_version_num') version WHERE version::integer < $1
        """,
                MIN_SERVER_VERSION,
                NEW_TABLES_COMMENT),
            row -> row.getString(1));
    if (isStandby.get(0)) {
      throw SqlErrors.createWrongServerError("the server is a standby, whose reads can be stale");
    }
    if (!problems.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the PostgreSQL server is not supported: " + String.join("; ", problems));
    }
  }
}
