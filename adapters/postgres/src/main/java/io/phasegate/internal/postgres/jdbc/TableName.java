package io.phasegate.internal.postgres.jdbc;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.phasegate.internal.spi.SqlTableRules;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The schema-qualified name of a table. */
public record TableName(String schema, String table) {

  public static TableName ofSqlTable(String format) {
    return new TableName(SqlTableRules.getSchema(format), SqlTableRules.getTableName(format));
  }

  /** The inverse of {@link #ofSqlTable}. */
  public String toSqlTableName() {
    return equals(ofSqlTable(table)) ? table : schema + "." + table;
  }

  /** Reads the schema and the name, starting at {@code firstColumn}. */
  public static TableName read(ResultSet row, int firstColumn) throws SQLException {
    return new TableName(row.getString(firstColumn), row.getString(firstColumn + 1));
  }

  public Sql quoteTableName() {
    return Sql.of("$1.$2", Sql.quoteIdentifier(schema), Sql.quoteIdentifier(table));
  }

  /** Returns the table's regclass, which is NULL if the table does not exist. */
  @JsonIgnore // Stored plans contain this record.
  public Sql getTableId() {
    return Sql.of("to_regclass($1)", toString());
  }

  /** Returns a subquery of the regclass of the table and of all its partitions. */
  public Sql selectTree() {
    return Sql.of("(SELECT $1 UNION SELECT relid FROM pg_partition_tree($1))", getTableId());
  }

  /** Returns the tables that store the rows: this one, or its leaf partitions. */
  public List<TableName> listLeaves(Pipeline pipeline) throws SQLException {
    return pipeline.commitQuery(
        Sql.of(
            """
        SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE c.oid IN $1 AND relkind = 'r' ORDER BY c.oid
        """,
            selectTree()),
        row -> read(row, 1));
  }

  /** Returns the qualified name of another object of the table's schema. */
  public String qualifyName(String name) {
    return new TableName(schema, name).toString();
  }

  @Override
  public String toString() {
    return quoteTableName().text();
  }
}
