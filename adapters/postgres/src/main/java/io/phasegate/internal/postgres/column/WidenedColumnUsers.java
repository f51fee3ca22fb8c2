package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The PL/pgSQL functions that use a widened column. A session that has run one keeps the column's
 * old limit in its compiled form, until the function's row in the catalog changes.
 */
final class WidenedColumnUsers {
  private WidenedColumnUsers() {}

  static List<String> listRefusals(Pipeline pipeline, TableName table, Collection<String> columns)
      throws SQLException {
    return queryFunctions(
        pipeline,
        table,
        columns,
        "SELECT 'function=' || oid::regprocedure || ' uses a widened column, and is not owned by role=' || current_user FROM $1 AND NOT pg_has_role(proowner, 'USAGE')");
  }

  /** Returns statements that change no property of the functions. */
  static List<String> listRecompilations(
      Pipeline pipeline, TableName table, Collection<String> columns) throws SQLException {
    return queryFunctions(
        pipeline,
        table,
        columns,
        "SELECT format('ALTER ROUTINE %s SECURITY %s', oid::regprocedure, CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END) FROM $1");
  }

  private static List<String> queryFunctions(
      Pipeline pipeline, TableName table, Collection<String> columns, String query)
      throws SQLException {
    List<String> results = new ArrayList<>();
    for (String column : columns) {
      Sql functions =
          Sql.of(
              """
              pg_proc WHERE prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql') AND prosrc ~* $1
                AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
                AND (oid IN $2 OR prosrc ~* $3)
              """,
              ColumnDependent.createWordPattern(column),
              RowTypeUsers.selectRowFunctions(table),
              ColumnDependent.createWordPattern(table.table()));
      results.addAll(pipeline.commitTextQuery(Sql.of(query, functions)));
    }
    return results;
  }
}
