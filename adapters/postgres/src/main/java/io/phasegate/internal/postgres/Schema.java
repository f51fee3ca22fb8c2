package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.List;

/** Checks the server, and creates the schema {@code phasegate} if the database lacks it. */
final class Schema {
  /** The first release with TID range scans and multiranges. */
  private static final int MIN_SERVER_VERSION = 140_000;

  private Schema() {}

  static void prepareDatabase(Pipeline pipeline) throws SQLException {
    checkServer(pipeline);
    SchemaMigrator.CURRENT.migrateSchema(pipeline);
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
