package io.phasegate.internal.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.protocol.ClusterVersion;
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
 * @param scripts the migrations of the tables, in order. The schema's version is their number.
 * @param functionScripts follow the migrations of each upgrade, and replace every function. The
 *     build joins the files of {@code functions/} into {@code functions.sql}.
 * @param clusterVersions for each of the last scripts, the cluster version for which it waits
 */
public record SchemaMigrator(
    List<String> scripts, List<String> functionScripts, List<Integer> clusterVersions) {
  /**
   * Append new scripts with {@link #addGatedScript}, and never reorder released ones. A release
   * that changes a function needs a new version too, and one that removes a function or changes its
   * signature drops it in a migration.
   */
  static final SchemaMigrator CURRENT =
      new SchemaMigrator(
              Stream.of(
                      // Release 0.1.0
                      "initial.sql",
                      // Release 0.2.0
                      "functions-only.sql",
                      "row-triggers.sql",
                      "functions-only.sql",
                      "announced-sessions.sql",
                      "deliveries.sql",
                      "removed-queues.sql",
                      "recovery.sql",
                      "sql-commits.sql",
                      "column-changes.sql",
                      // Release 0.3.0
                      "column-conversion.sql",
                      "database-checks.sql",
                      "early-recording.sql",
                      "retained-markers.sql",
                      // Release 0.4.0
                      "functions-only.sql",
                      "failover.sql",
                      "keyless-rows.sql",
                      "removed-columns.sql",
                      "outbox-writers.sql")
                  .map(name -> readScript("migrations/" + name))
                  .toList(),
              List.of(
                  "SET LOCAL check_function_bodies = off",
                  readScript("functions.sql"),
                  readScript("function-users.sql")))
          .addGatedScript(
              ClusterVersion.POSTGRES_KEY_FUNCTIONS.getNumber(),
              readScript("migrations/last-values.sql"))
          .addGatedScript(
              ClusterVersion.POSTGRES_STANDBY_WAITS.getNumber(),
              readScript("migrations/standby-names.sql"));

  SchemaMigrator(List<String> scripts, List<String> functionScripts) {
    this(scripts, functionScripts, List.of());
  }

  /**
   * Appends a script that runs just before the store's fence gets {@code clusterVersion}. Until
   * {@code Catalog.getFence()} has it, use only the earlier schema. The script must keep the
   * earlier statements working, because some are still in progress.
   */
  SchemaMigrator addGatedScript(int clusterVersion, String script) {
    return new SchemaMigrator(
        Stream.concat(scripts.stream(), Stream.of(script)).toList(),
        functionScripts,
        Stream.concat(clusterVersions.stream(), Stream.of(clusterVersion)).toList());
  }

  /** Returns the lowest schema version on which this build runs in {@code clusterVersion}. */
  int getRequiredVersion(int clusterVersion) {
    return scripts.size()
        - (int) clusterVersions.stream().filter(version -> version > clusterVersion).count();
  }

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
          ErrorCode.NOT_ADMITTED,
          "schema=phasegate has version=%d, but this build supports version=%d; use the later release"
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
    Stream.concat(scripts.stream().skip(version), functionScripts.stream())
        .forEach(script -> pipeline.addStatement(new Sql(script, List.of())));
    if (version > 0) {
      pipeline.addStatement(SchemaPrivileges.GRANT_ON_NEW_OBJECTS);
    }
    pipeline.addStatement(
        Sql.of("UPDATE phasegate.schema_version SET version = $1", scripts.size()));
    Stream.of(finalStatements).forEach(pipeline::addStatement);
    pipeline.commit();
  }

  /** Returns 0 if the database lacks the schema. */
  public static int readVersion(Pipeline pipeline) throws SQLException {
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
        requireNonNull(SchemaMigrator.class.getResourceAsStream(name), name)) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
