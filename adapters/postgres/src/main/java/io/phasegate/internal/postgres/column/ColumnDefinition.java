package io.phasegate.internal.postgres.column;

/**
 * A column as the catalog describes it.
 *
 * @param collateClause empty for the type's own collation
 * @param defaultValue empty if the column has no default
 */
record ColumnDefinition(
    String type,
    String collateClause,
    boolean notNull,
    String defaultValue,
    boolean volatileDefault,
    String comment) {

  /** Release 0.2.0 left a default such as NULL::numeric on the columns that it added. */
  boolean hasDefault() {
    return !defaultValue.matches("(NULL::[^:]*)?");
  }

  /** Returns what an INSERT without the column stores in it. */
  String castDefault() {
    return "CAST(%s AS %s)".formatted(defaultValue.isEmpty() ? "NULL" : defaultValue, type);
  }
}
