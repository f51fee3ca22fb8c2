package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.List;

/** Checks the server, and creates the schema {@code phasegate} if the database lacks it. */
final class Schema {
  /** The first release with TID range scans and multiranges. */
  private static final int MIN_SERVER_VERSION = 140_000;

  static final Sql IS_RESTORE_RUNNING =
      Sql.of(
          "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')");

  /** An operator's comment on an empty schema, which lets a cluster use an empty database. */
  private static final String ACCEPTANCE_COMMENT = "accept_data_loss";

  private Schema() {}

  /**
   * Upgrades the schema.
   *
   * @param mayCreate false if the cluster's database has the schema, so that one without it is the
   *     wrong one, or the target of a restore
   */
  static void prepareDatabase(Pipeline pipeline, boolean mayCreate) throws SQLException {
    checkServer(pipeline);
    int version = SchemaMigrator.readVersion(pipeline);
    if (version == 0 && isAccepted(pipeline)) {
      SchemaMigrator.CURRENT.migrateSchema(
          pipeline,
          Sql.of("COMMENT ON SCHEMA phasegate IS NULL; SELECT phasegate.accept_data_loss()"));
      return;
    }
    if (version == 0 && !mayCreate) {
      throw SqlErrors.createMissingSchemaError(
          "the database has no schema phasegate; restore it, or to start empty run CREATE SCHEMA phasegate; COMMENT ON SCHEMA phasegate IS '%s'"
              .formatted(ACCEPTANCE_COMMENT));
    }
    if (version > 0 && version < SchemaMigrator.CURRENT.scripts().size()) {
      checkRestoreComplete(pipeline);
    }
    SchemaMigrator.CURRENT.migrateSchema(pipeline);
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
    if (pipeline
        .commitQuery(Sql.of("SELECT pg_is_in_recovery()"), row -> row.getBoolean(1))
        .get(0)) {
      throw SqlErrors.createWrongServerError("the server is a standby, whose reads can be stale");
    }
    List<String> problems =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT 'publication=' || pubname || ' would include the new schema phasegate, whose tables '
            || 'its subscribers lack; make it list its tables'
          FROM pg_publication WHERE puballtables AND to_regnamespace('phasegate') IS NULL
        UNION ALL SELECT 'table=' || attrelid::regclass || ' was baselined, but the schema phasegate '
            || 'was not copied with it'
          FROM pg_attribute WHERE to_regnamespace('phasegate') IS NULL AND attname = 'phasegate_version'
        UNION ALL SELECT 'server_version_num=' || version || ' is below ' || $1
          FROM current_setting('server_version_num') version WHERE version::integer < $1
        """,
                MIN_SERVER_VERSION),
            row -> row.getString(1));
    if (!problems.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the PostgreSQL server is not supported: " + String.join("; ", problems));
    }
  }
}
