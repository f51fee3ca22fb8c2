package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * An index or a constraint of a table, or of one of its partitions.
 *
 * @param finalName its name once every change that has copied it is contracted
 * @param definition of an index: what follows USING, without the predicate. Of a check: its
 *     condition. Of a foreign key: its clause. Of NOT NULL: its column.
 * @param predicate of a partial index; otherwise empty
 * @param uniqueKeys of a unique index
 */
record TableObject(
    Kind kind,
    TableName table,
    String name,
    String finalName,
    RowExpression definition,
    RowExpression predicate,
    List<UniqueKey> uniqueKeys) {

  enum Kind {
    INDEX,
    UNIQUE_INDEX,
    UNIQUE_CONSTRAINT,
    CHECK,
    NOT_NULL,
    FOREIGN_KEY
  }

  /**
   * @param comparison the key's collation and equality operator, with which a query can use the
   *     index
   */
  record UniqueKey(RowExpression expression, String comparison) {}

  static TableObject createConstraint(
      Kind kind, TableName table, String name, RowExpression definition) {
    return new TableObject(kind, table, name, name, definition, new RowExpression(""), List.of());
  }

  boolean hasIndex() {
    return kind == Kind.INDEX || kind == Kind.UNIQUE_INDEX || kind == Kind.UNIQUE_CONSTRAINT;
  }

  boolean isConstraint() {
    return kind != Kind.INDEX && kind != Kind.UNIQUE_INDEX;
  }

  List<String> listColumns() {
    return new RowExpression(definition.text() + " " + predicate.text()).listColumns();
  }

  boolean usesAny(Collection<String> columns) {
    return !Collections.disjoint(listColumns(), columns);
  }

  TableObject withIdentity(Kind newKind, TableName newTable, String newName, String newFinalName) {
    return new TableObject(
        newKind, newTable, newName, newFinalName, definition, predicate, uniqueKeys);
  }

  boolean hasSameFinalName(TableObject other) {
    return table.equals(other.table) && finalName.equals(other.finalName);
  }

  /**
   * SET CONSTRAINTS names the original, so the copy of such a key is deferred until the contract.
   */
  boolean isDeferredOnRequest() {
    return kind == Kind.FOREIGN_KEY && definition.text().endsWith(" DEFERRABLE");
  }

  /** Returns the name of the part of this object that {@code leaf} has. */
  String getNameOn(TableName leaf) {
    return leaf.equals(table)
        ? name
        : SqlNames.appendSuffix(name, "_" + SqlNames.hashName(leaf.toString()));
  }

  /** Returns the condition of a CHECK or NOT_NULL. */
  RowExpression createCondition() {
    // IS NOT NULL would test each field of a composite value.
    return kind == Kind.NOT_NULL
        ? new RowExpression(definition.text() + " IS DISTINCT FROM NULL")
        : definition;
  }

  /** {@code option} is CONCURRENTLY or empty. */
  String formatIndexCreation(TableName target, String option) {
    return "CREATE %sINDEX %s%s ON %s USING %s%s"
        .formatted(
            kind == Kind.INDEX ? "" : "UNIQUE ",
            option.isEmpty() ? "" : option + " ",
            SqlNames.quoteName(getNameOn(target)),
            target,
            definition.toSql(),
            predicate.text().isEmpty() ? "" : " WHERE " + predicate.toSql());
  }

  String formatConstraintAddition(TableName target) {
    String clause =
        switch (kind) {
          case FOREIGN_KEY ->
              definition.toSql() + (isDeferredOnRequest() ? " INITIALLY DEFERRED" : "");
          case UNIQUE_CONSTRAINT ->
              "UNIQUE"
                  + (definition.text().contains(" NULLS NOT DISTINCT") ? " NULLS NOT DISTINCT" : "")
                  + new RowExpression(
                          definition
                              .text()
                              .replaceAll("^btree| NULLS NOT DISTINCT| TABLESPACE .*", ""))
                      .toSql();
          default -> "CHECK (" + createCondition().toSql() + ")";
        };
    return "ALTER TABLE %s ADD CONSTRAINT %s %s"
        .formatted(target, SqlNames.quoteName(getNameOn(target)), clause);
  }

  String describeObject() {
    return switch (kind) {
      case NOT_NULL -> "NOT NULL of column=" + listColumns().get(0);
      case INDEX, UNIQUE_INDEX -> "index=" + finalName;
      default -> "constraint=" + finalName;
    };
  }
}
