package io.phasegate.internal.postgres.jdbc;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.column.ColumnDdl;
import io.phasegate.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import org.postgresql.PGConnection;

/** Builds indexes concurrently, and replaces the invalid one that an interrupted build leaves. */
public record IndexBuilder(Connection connection, Pipeline pipeline) {
  private static final String DUPLICATE_RELATION = "42P07";

  /** Returns those of {@code indexes} that are absent or invalid. */
  public List<ColumnDdl.LeafObject> listUnbuiltIndexes(List<ColumnDdl.LeafObject> indexes)
      throws SQLException {
    Set<String> validNames =
        Set.copyOf(
            pipeline.commitTextQuery(
                Sql.of(
                    "SELECT name FROM unnest($1) name JOIN pg_index ON indexrelid = to_regclass(name) AND indisvalid",
                    Sql.bindTexts(indexes.stream().map(IndexBuilder::qualifyName).toList()))));
    return indexes.stream().filter(index -> !validNames.contains(qualifyName(index))).toList();
  }

  public void buildIndex(ColumnDdl.LeafObject index) throws SQLException {
    try {
      replaceIndex(index);
    } catch (SQLException e) {
      // A build releases its lock just before the commit that makes the index valid.
      if (DUPLICATE_RELATION.equals(e.getSQLState())
          || SqlErrors.getMessage(e).startsWith("tuple concurrently")) {
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE, "another process has built index=" + index.getName());
      }
      throw e;
    }
  }

  private void replaceIndex(ColumnDdl.LeafObject index) throws SQLException {
    dropInvalidIndex(index);
    try {
      executeWithoutTimeouts(ColumnDdl.formatIndexBuild(index));
    } catch (SQLException e) {
      if (!SqlErrors.isConnectionLoss(e)) {
        // An invalid unique index can still refuse the application's writes.
        dropInvalidIndex(index);
      }
      throw e;
    }
  }

  private void dropInvalidIndex(ColumnDdl.LeafObject index) throws SQLException {
    Sql isInvalid =
        Sql.of(
            "EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass($1) AND NOT indisvalid)",
            qualifyName(index));
    // The server continues the build of a leader that has crashed.
    pipeline.addCondition(
        "an index of the table is being built",
        Sql.of(
            "NOT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE relid = $1 AND datname = current_database())",
            index.leaf().getTableId()));
    if (pipeline.commitQuery(Sql.of("SELECT $1", isInvalid), row -> row.getBoolean(1)).get(0)) {
      TableDdl.addTableLocks(pipeline, List.of(index.leaf()));
      pipeline.addCondition("the index changed", isInvalid);
      pipeline.addStatement(Sql.ofVerbatim("DROP INDEX " + qualifyName(index)));
      pipeline.commit();
    }
  }

  /**
   * The statement cannot be in a transaction, so it needs settings of the session. Behind a pooler,
   * which reports its own process ID, those would reach other clients.
   */
  private void executeWithoutTimeouts(String sql) throws SQLException {
    boolean ownsSession =
        pipeline.commitQuery(Sql.of("SELECT pg_backend_pid()"), row -> row.getInt(1)).get(0)
            == connection.unwrap(PGConnection.class).getBackendPID();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (ownsSession) {
        statement.execute(
            "SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout')");
      }
      statement.execute(sql);
    }
  }

  private static String qualifyName(ColumnDdl.LeafObject index) {
    return index.leaf().qualifyName(index.getName());
  }
}
