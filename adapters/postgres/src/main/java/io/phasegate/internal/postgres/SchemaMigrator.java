package io.phasegate.internal.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Creates or upgrades the schema {@code phasegate}.
 *
 * @param scripts SQL scripts in order. The schema's version is the number of applied scripts.
 */
record SchemaMigrator(List<String> scripts) {
  /** Append new scripts. Never edit or reorder a released one. */
  static final SchemaMigrator CURRENT =
      new SchemaMigrator(
          Stream.of(
                  // Release 0.1.0
                  "initial.sql",
                  // Release 0.2.0
                  "server-check.sql",
                  "row-triggers.sql",
                  "column-types.sql",
                  "announced-sessions.sql",
                  "deliveries.sql",
                  "removed-queues.sql",
                  "recovery.sql",
                  "sql-commits.sql",
                  "column-changes.sql",
                  // Unreleased
                  "column-conversion.sql",
                  "database-checks.sql",
                  "early-recording.sql",
                  "retained-markers.sql")
              .map(SchemaMigrator::readScript)
              .toList());

  /** Applies the missing scripts in one transaction. Concurrent calls apply each script once. */
  void migrateSchema(Pipeline pipeline, Sql... finalStatements) throws SQLException {
    int version = readVersion(pipeline);
    if (version < scripts.size()) {
      try {
        applyScripts(pipeline, version, finalStatements);
      } catch (SQLException e) {
        // The transaction fails if another process held the lock before this one.
        if (readVersion(pipeline) == version) {
          throw e;
        }
      }
      version = readVersion(pipeline);
    }
    if (version != scripts.size()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "schema=phasegate has version=%d, but this build supports version=%d"
              .formatted(version, scripts.size()));
    }
  }

  private void applyScripts(Pipeline pipeline, int version, Sql[] finalStatements)
      throws SQLException {
    pipeline.addStatement(Sql.of("SELECT pg_advisory_xact_lock(hashtext('phasegate.schema'))"));
    if (version > 0) {
      pipeline.addCondition(
          "the schema version changed",
          Sql.of("(SELECT version = $1 FROM phasegate.schema_version)", version));
      pipeline.addStatement(SchemaPrivileges.RECORD_EXISTING_OBJECTS);
    }
    for (String script : scripts.subList(version, scripts.size())) {
      pipeline.addStatement(new Sql(script, List.of()));
    }
    if (version > 0) {
      pipeline.addStatement(SchemaPrivileges.GRANT_ON_NEW_OBJECTS);
    }
    pipeline.addStatement(
        Sql.of("UPDATE phasegate.schema_version SET version = $1", scripts.size()));
    Stream.of(finalStatements).forEach(pipeline::addStatement);
    pipeline.commit();
  }

  /** Returns 0 if the database lacks the schema. */
  static int readVersion(Pipeline pipeline) throws SQLException {
    Sql tableQuery =
        Sql.of(
            """
            SELECT tablename FROM pg_tables
            WHERE schemaname = 'phasegate' AND tablename = 'schema_version'
            """);
    if (pipeline.commitQuery(tableQuery, row -> row.getString(1)).isEmpty()) {
      return 0;
    }
    Sql versionQuery = Sql.of("SELECT version FROM phasegate.schema_version");
    return pipeline.commitQuery(versionQuery, row -> row.getInt(1)).stream()
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "schema=phasegate was copied without the rows of its tables"));
  }

  private static String readScript(String name) {
    try (InputStream script =
        requireNonNull(SchemaMigrator.class.getResourceAsStream("migrations/" + name), name)) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
