package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds what a migration has altered in the definition of a dropped column since the plan, and not
 * in the columns that replace it. The contract would undo such an alteration.
 *
 * @param scratch a copy of the table
 * @param columns the current definitions
 */
record AlteredColumns(
    ScratchTable scratch, ColumnPlan plan, Map<String, ColumnDefinition> columns) {

  List<String> listBlockers() throws SQLException {
    List<String> blockers = new ArrayList<>();
    for (ColumnPlan.Column column : plan.dropped()) {
      if (!column.definition().notNull()
          && isNotNull(column.name())
          && !column.value().listColumns().stream().allMatch(this::isNotNull)) {
        blockers.add(
            "NOT NULL of column=%s has no copy; set it for columns=%s, or drop it"
                .formatted(column.name(), column.value().listColumns()));
      }
      List<ColumnPlan.Column> inputs = plan.listInputs(column);
      if (!inputs.isEmpty()
          && columns.containsKey(column.name())
          && columns.keySet().containsAll(ColumnPlan.listNames(inputs))) {
        for (String property : listUncopiedAlterations(column, inputs)) {
          blockers.add(
              "%s of column=%s was altered after the change began; alter it for columns=%s too, or restore it"
                  .formatted(property, column.name(), ColumnPlan.listNames(inputs)));
        }
      }
    }
    return blockers;
  }

  private List<String> listUncopiedAlterations(
      ColumnPlan.Column column, List<ColumnPlan.Column> inputs) throws SQLException {
    List<String> properties = new ArrayList<>();
    if (column.definition().notNull()
        && !isNotNull(column.name())
        && ColumnPlan.listNames(inputs).stream().allMatch(this::isNotNull)) {
      properties.add("NOT NULL");
    }
    if (isTypeAltered(column) && inputs.stream().noneMatch(this::isTypeAltered)) {
      properties.add("the type or the collation");
    }
    if (isDefaultAltered(column) && !isAnyDefaultAltered(inputs)) {
      properties.add("the default");
    }
    return properties;
  }

  private boolean isTypeAltered(ColumnPlan.Column column) {
    ColumnDefinition current = getDefinition(columns, column);
    return !current.type().equals(column.definition().type())
        || !current.collateClause().equals(column.definition().collateClause());
  }

  private boolean isAnyDefaultAltered(List<ColumnPlan.Column> inputs) throws SQLException {
    for (ColumnPlan.Column input : inputs) {
      if (isDefaultAltered(input)) {
        return true;
      }
    }
    return false;
  }

  private boolean isDefaultAltered(ColumnPlan.Column column) throws SQLException {
    ColumnDefinition current = getDefinition(columns, column);
    if (!current.hasDefault() || !column.definition().hasDefault()) {
      return current.hasDefault() != column.definition().hasDefault();
    }
    try {
      // The server prints some casts differently once it has parsed its own text.
      return !current.defaultValue().equals(column.definition().defaultValue())
          && !parseDefault(column, current.defaultValue())
              .equals(
                  parseDefault(column, parseDefault(column, column.definition().defaultValue())));
    } catch (SQLException e) {
      if (SqlErrors.createRefusal(e).isRetryable()) {
        throw e;
      }
      // A function of the planned default no longer exists.
      return true;
    }
  }

  private String parseDefault(ColumnPlan.Column column, String expression) throws SQLException {
    return scratch.rollBackAfter(
        () -> {
          scratch.alterTable(
              "ALTER " + SqlNames.quoteName(column.name()) + " SET DEFAULT " + expression);
          return getDefinition(scratch.readColumns(), column).defaultValue();
        });
  }

  private static ColumnDefinition getDefinition(
      Map<String, ColumnDefinition> definitions, ColumnPlan.Column column) {
    return Objects.requireNonNull(definitions.get(column.name()));
  }

  private boolean isNotNull(String name) {
    return Optional.ofNullable(columns.get(name)).filter(ColumnDefinition::notNull).isPresent();
  }
}
