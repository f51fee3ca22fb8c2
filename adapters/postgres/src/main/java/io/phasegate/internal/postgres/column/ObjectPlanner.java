package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what becomes of the indexes and constraints of the columns that {@code plan} drops.
 *
 * @param scratch has the columns of the new version
 */
record ObjectPlanner(ScratchTable scratch, TableName table, ColumnPlan plan) {
  private static final String UNDEFINED_FUNCTION = "42883";

  /** An object that is not {@code replaced} holds the contract. */
  record Result(List<TableObject> created, List<TableObject> replaced) {}

  /**
   * Returns the copies of {@code originals}, followed by the constraints that carry NOT NULL. Sets
   * NOT NULL in the scratch table too.
   */
  Result planObjects(List<TableObject> originals) throws SQLException {
    List<TableObject> requirements = new ArrayList<>();
    Set<String> notNullColumns = new HashSet<>();
    List<ColumnPlan.Column> requiredColumns =
        plan.dropped().stream().filter(column -> column.definition().notNull()).toList();
    for (ColumnPlan.Column column : plan.added()) {
      if (column.definition().notNull() || isRequiredBy(column, requiredColumns)) {
        scratch.alterTable("ALTER " + SqlNames.quoteName(column.name()) + " SET NOT NULL");
        requirements.add(
            createRequirement(
                TableObject.Kind.NOT_NULL,
                SqlNames.appendSuffix(column.name(), "_not_null"),
                RowExpression.ofColumn(column.name())));
      }
    }
    scratch
        .readColumns()
        .forEach(
            (name, definition) -> {
              if (definition.notNull()) {
                notNullColumns.add(name);
              }
            });
    notNullColumns.addAll(ColumnPlan.listNames(requiredColumns));

    List<ColumnSubstitute> substitutes = new ArrayList<>();
    for (ColumnPlan.Column column : plan.dropped()) {
      ColumnSubstitute substitute = ColumnSubstitute.create(scratch, plan, column, notNullColumns);
      substitutes.add(substitute);
      if (column.definition().notNull() && plan.keepsValue(column) && !isCarried(column)) {
        requirements.add(
            createRequirement(
                TableObject.Kind.CHECK,
                SqlNames.appendSuffix(table.table() + "_" + column.name(), "_required"),
                new RowExpression(substitute.value().text() + " IS DISTINCT FROM NULL")));
      }
    }
    ObjectCopier copier =
        new ObjectCopier(plan, substitutes, notNullColumns, scratch.supportsEqualNulls());
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (TableObject original : originals) {
      Optional<List<TableObject>> copies =
          copier.canCopy(original)
              ? findCopies(copier, original)
              : Optional.<List<TableObject>>of(List.of())
                  .filter(none -> copier.isObsolete(original));
      copies.ifPresent(
          found -> {
            result.created().addAll(found);
            result.replaced().add(original);
          });
    }
    result.created().addAll(requirements);
    return result;
  }

  /** Returns nothing if a function or an operator of {@code original} needs the old type. */
  private Optional<List<TableObject>> findCopies(ObjectCopier copier, TableObject original)
      throws SQLException {
    if (original.kind() == TableObject.Kind.FOREIGN_KEY && !copier.keepsValues(original)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          original.describeObject()
              + " is a foreign key, whose columns can only be renamed or cast");
    }
    List<TableObject> copies = new ArrayList<>();
    for (TableObject copy : copier.copyObject(original)) {
      try {
        copies.add(scratch.parseObject(copy));
      } catch (SQLException e) {
        if (UNDEFINED_FUNCTION.equals(e.getSQLState())) {
          return Optional.empty();
        }
        throw ColumnPlanner.createRefusal(original.describeObject(), e);
      }
    }
    return Optional.of(copies);
  }

  /** Returns whether a NULL in {@code input} would make one of {@code columns} NULL. */
  private boolean isRequiredBy(ColumnPlan.Column input, List<ColumnPlan.Column> columns)
      throws SQLException {
    for (ColumnPlan.Column column : columns) {
      if (plan.listInputs(column).contains(input)
          && scratch.isAlwaysNull(input.substituteNull(column.value()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether NOT NULL of an added column stands for that of {@code dropped}. */
  private boolean isCarried(ColumnPlan.Column dropped) throws SQLException {
    for (ColumnPlan.Column input : plan.added()) {
      if (isRequiredBy(input, List.of(dropped))) {
        return true;
      }
    }
    return false;
  }

  private TableObject createRequirement(
      TableObject.Kind kind, String name, RowExpression definition) {
    return TableObject.createConstraint(kind, table, name, definition)
        .withIdentity(kind, table, plan.createTemporaryName(name), name);
  }
}
