package io.phasegate.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;

/** Checks the server, and creates the schema {@code phasegate} if the database lacks it. */
final class Schema {
  private static final int VERSION = 1;

  /** The first release with TID range scans and multiranges. */
  private static final int MIN_SERVER_VERSION = 140_000;

  private static final Sql IS_ABSENT =
      Sql.of(
          """
      NOT EXISTS (SELECT FROM pg_tables
        WHERE schemaname = 'phasegate' AND tablename = 'schema_version')
      """);

  private Schema() {}

  static void prepareDatabase(Pipeline pipeline) throws SQLException {
    checkServer(pipeline);
    if (pipeline.commitQuery(Sql.of("SELECT $1", IS_ABSENT), row -> row.getBoolean(1)).get(0)) {
      createSchema(pipeline);
    }
    List<Integer> versions =
        pipeline.commitQuery(
            Sql.of("SELECT version FROM phasegate.schema_version"), row -> row.getInt(1));
    if (!versions.equals(List.of(VERSION))) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "schema=phasegate has version="
              + versions
              + ", but this build supports version="
              + VERSION);
    }
  }

  private static void createSchema(Pipeline pipeline) throws SQLException {
    pipeline.addStatement(Sql.of("SELECT pg_advisory_xact_lock(hashtext('phasegate.schema'))"));
    pipeline.addStatement(new Sql(readScript(), List.of()));
    try {
      pipeline.commit();
    } catch (SQLException e) {
      // The first table exists if another process held the lock before this one.
      if (!SqlErrors.isDuplicateTable(e)) {
        throw e;
      }
    }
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

  private static String readScript() {
    try (InputStream script = requireNonNull(Schema.class.getResourceAsStream("schema.sql"))) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
