package io.phasegate.postgres;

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
    List<String> problems =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT name || '=off can lose acknowledged writes' FROM pg_settings
          WHERE name IN ('fsync', 'synchronous_commit') AND setting = 'off'
        UNION ALL SELECT 'it is a standby, whose reads can be stale' WHERE pg_is_in_recovery()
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
