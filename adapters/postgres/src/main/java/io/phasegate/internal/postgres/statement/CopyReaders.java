package io.phasegate.internal.postgres.statement;

import static io.phasegate.internal.postgres.jdbc.SqlNames.quoteLiteral;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.RelationCache.Name;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.stream.Collectors;

/**
 * Protects the functions that can assign the rows of a copy to a changing table's row type. They do
 * so by position, so the values of a copy that lacks a hidden column would shift.
 */
final class CopyReaders {
  /** A function that runs computed SQL can get the name of the copy as an argument. */
  private static final String QUERY =
      """
      SELECT oid::regprocedure FROM pg_proc, regexp_split_to_array(
          lower(concat_ws(' ', prosrc, pg_get_function_arguments(oid), pg_get_function_result(oid))), '[^[:alnum:]_]+') words
      WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
        AND (array_remove(regexp_split_to_array(lower(%s), '[^[:alnum:]_]+'), '') <@ words OR 'execute' = ANY (words))
        AND EXISTS (SELECT FROM unnest(ARRAY[%s]) table_name WHERE lower(table_name) = ANY (words))
      ORDER BY oid LIMIT 1
      """;

  private CopyReaders() {}

  /** Throws {@code PG011} if a function can read {@code copy} and names one of the tables. */
  static void refuseIfPresent(ServerProbe probe, Name copy, Collection<String> tableNames)
      throws SQLException {
    if (!probe.canQuery()) {
      throw createRefusal(copy, "a function");
    }
    String literals =
        tableNames.stream().map(SqlNames::quoteLiteral).collect(Collectors.joining(", "));
    try (ResultSet row =
        probe.connection.execSQLQuery(QUERY.formatted(quoteLiteral(copy.name()), literals))) {
      if (row.next()) {
        throw createRefusal(copy, "function=" + row.getString(1));
      }
    }
  }

  private static SQLException createRefusal(Name copy, String reader) {
    return new SQLException(
        ("WRONG_VERSION: table=%s would lack the columns of another version, so its values would"
                + " shift if %s assigns them to the row type; create it with LIKE, and fill it with"
                + " INSERT and a column list")
            .formatted(copy.name(), reader),
        InsertColumnList.WRONG_VERSION);
  }
}
