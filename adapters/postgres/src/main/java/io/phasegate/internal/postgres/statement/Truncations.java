package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.jdbc.SessionQueries;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses TRUNCATE of a partition of an enforced table. A partition inherits only row triggers, so
 * the server does not refuse it for one that was added after {@code enforce}.
 */
final class Truncations {
  /** The SQLSTATE with which the trigger refuses TRUNCATE. */
  private static final String RAISE_EXCEPTION = "P0001";

  private Truncations() {}

  static void checkStatement(QueryTree tree, ServerProbe probe) throws SQLException {
    if (tree.getText(0).equals("DO")) {
      new CodeBlocks(
              probe.connection.getStandardConformingStrings(),
              (nested, context) -> {
                checkTables(listTables(nested), probe);
                return nested.formatStatement();
              })
          .adaptLiterals(tree.formatStatement(), CodeBlocks.Context.TOP_LEVEL);
    } else if (tree.getText(0).equals("TRUNCATE")) {
      checkTables(listTables(tree), probe);
    }
  }

  private static List<String> listTables(QueryTree tree) {
    List<String> literals = new ArrayList<>();
    boolean isInList = false;
    for (int index = 0; index < tree.tokens().size(); index++) {
      if (isInList
          && tree.isName(index)
          && !tree.getText(index).matches("TABLE|ONLY")
          && tree.getText(index - 1).matches("TRUNCATE|TABLE|ONLY|[,(]")) {
        Reference table = TableReferences.readReference(tree.sql(), tree.tokens(), index);
        literals.add(SqlNames.quoteLiteral(table.formatName()));
      }
      isInList |=
          tree.getText(index).equals("TRUNCATE")
              && tree.getText(index - 1).matches("|BEGIN|THEN|ELSE|LOOP");
    }
    return literals;
  }

  /** Unlike a statement, the query begins no transaction. */
  private static void checkTables(List<String> literals, ServerProbe probe) throws SQLException {
    if (literals.isEmpty() || !probe.canQuery()) {
      return;
    }
    try (ResultSet row =
        SessionQueries.executeQuery(
            probe.connection,
            """
            SELECT relname FROM unnest(ARRAY[%s]) name JOIN pg_class c ON c.oid = to_regclass(name)
              JOIN pg_trigger ON tgrelid = pg_partition_root(c.oid) AND tgname = 'phasegate_fence'
            WHERE relispartition
            """
                .formatted(String.join(", ", literals)))) {
      if (row.next()) {
        throw new SQLException(
            "TRUNCATE of table="
                + row.getString(1)
                + " would invalidate no cache entry; use DELETE",
            RAISE_EXCEPTION);
      }
    }
  }
}
