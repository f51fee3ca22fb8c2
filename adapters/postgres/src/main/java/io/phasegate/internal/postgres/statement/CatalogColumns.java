package io.phasegate.internal.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.postgres.statement.RelationCache.Name;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.Field;
import org.postgresql.core.Tuple;

/**
 * Removes the columns of other versions from the result of {@code DatabaseMetaData.getColumns}.
 * Frameworks keep that list, and name each of its columns in an INSERT.
 */
final class CatalogColumns {
  private CatalogColumns() {}

  /** Consumes {@code columns}, and returns a result that supports the same calls. */
  static ResultSet filterRows(ResultSet columns, BaseConnection connection, NameResolver resolver)
      throws SQLException {
    try (columns) {
      ResultSetMetaData metadata = columns.getMetaData();
      Field[] fields = new Field[metadata.getColumnCount()];
      for (int index = 0; index < fields.length; index++) {
        fields[index] =
            new Field(
                metadata.getColumnLabel(index + 1),
                connection.getTypeInfo().getPGType(metadata.getColumnTypeName(index + 1)));
      }
      List<Tuple> rows = new ArrayList<>();
      Name previousTable = null;
      int hiddenCount = 0;
      while (columns.next()) {
        Name table =
            new Name(columns.getString("TABLE_SCHEM"), columns.getString("TABLE_NAME"), false);
        String column = columns.getString("COLUMN_NAME");
        // The rows are ordered by table and position.
        if (!table.equals(previousTable)) {
          previousTable = table;
          hiddenCount = 0;
        }
        if (resolver.tables.changedNames().contains(column)
            && findInvisibleNames(table, resolver).contains(column)) {
          hiddenCount++;
          continue;
        }
        Tuple row = new Tuple(fields.length);
        for (int index = 0; index < fields.length; index++) {
          String value =
              fields[index].getColumnLabel().equals("ORDINAL_POSITION")
                  ? Integer.toString(columns.getInt(index + 1) - hiddenCount)
                  : columns.getString(index + 1);
          if (value != null) {
            row.set(index, value.getBytes(UTF_8));
          }
        }
        rows.add(row);
      }
      return connection
          .createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY)
          .unwrap(BaseStatement.class)
          .createDriverResultSet(fields, rows);
    }
  }

  private static Set<String> findInvisibleNames(Name table, NameResolver resolver)
      throws SQLException {
    return resolver.findRelation(table).map(Relation::getInvisibleNames).orElse(Set.of());
  }
}
