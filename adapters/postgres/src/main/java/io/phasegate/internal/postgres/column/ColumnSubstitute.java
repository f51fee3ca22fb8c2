package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What replaces a dropped column in the copy of an index or a constraint. A copy outlives the
 * column, so it must not keep the length or the range of the column's type.
 *
 * @param value the column's value, in a type that behaves like the column's
 * @param operand the number column that replaces it in a comparison, where any number type will do
 * @param gainsFraction whether {@code value} can have a fraction, and the column could not
 * @param hasValueForNull whether an input can be NULL while the column is not
 * @param isNullForValues whether the column can be NULL while no input is
 */
record ColumnSubstitute(
    ColumnPlan.Column column,
    RowExpression value,
    Optional<RowExpression> operand,
    boolean gainsFraction,
    boolean hasValueForNull,
    boolean isNullForValues) {
  /** Ascending by range. */
  private static final List<String> EXACT_TYPES =
      List.of("smallint", "integer", "bigint", "numeric");

  private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");
  private static final Set<String> FRACTIONAL_TYPES = Set.of("numeric", "real", "double precision");
  private static final Set<String> STRING_TYPES = Set.of("text", "character varying", "bpchar");
  private static final Pattern OUTER_CAST =
      Pattern.compile("(?s)\\((.*)\\)::[\\w ]+(\\([\\d,]+\\))?");
  private static final Pattern INNERMOST_GROUP =
      Pattern.compile("\\(([^()]*)\\)(::text|::character|::bpchar)?");
  private static final Pattern NUMERIC_SCALE = Pattern.compile("numeric\\(\\d+,(-?\\d+)\\)");
  private static final int MAX_NUMERIC_PRECISION = 1000;

  /** {@code scratch} must have the columns of the new version. */
  static ColumnSubstitute create(
      ScratchTable scratch, ColumnPlan plan, ColumnPlan.Column column, Set<String> notNullColumns)
      throws SQLException {
    ScratchTable.BaseType oldType = scratch.readBaseType(column.definition().type());
    RowExpression down = removeOuterCast(scratch, column.value(), oldType.name());
    String downType = scratch.readBaseType(scratch.readType(down)).name();
    boolean isColumn = down.isColumn();
    boolean isRenamed =
        isColumn
            && ColumnPlan.findColumn(plan.added(), down.listColumns().get(0))
                .filter(added -> added.definition().type().equals(column.definition().type()))
                .isPresent();
    boolean gainsFraction =
        isColumn && INTEGER_TYPES.contains(oldType.name()) && FRACTIONAL_TYPES.contains(downType);
    RowExpression value =
        isRenamed
            ? down
            : new RowExpression(
                "(CAST(%s AS %s)%s)"
                    .formatted(
                        down.text(),
                        gainsFraction ? downType : selectType(oldType, downType, isColumn),
                        column.definition().collateClause()));
    boolean isNumberColumn =
        isColumn
            && (EXACT_TYPES.containsAll(List.of(oldType.name(), downType))
                || (oldType.name().equals("real") && downType.equals("double precision")));

    boolean hasValueForNull = false;
    boolean keepsNull = false;
    for (ColumnPlan.Column input : plan.listInputs(column)) {
      hasValueForNull |=
          !notNullColumns.contains(input.name())
              && !scratch.isAlwaysNull(input.substituteNull(column.value()));
      keepsNull |=
          scratch.isAlwaysNull(
              ColumnPlan.substituteValues(column.substituteNull(input.value()), plan.dropped()));
    }
    return new ColumnSubstitute(
        column,
        value,
        isNumberColumn ? Optional.of(down) : Optional.empty(),
        gainsFraction,
        hasValueForNull,
        !column.definition().notNull()
            && (!keepsNull || Sql.maskQuotedText(down.text()).contains("NULLIF(")));
  }

  /** An explicit cast to the old type has the same effect as the assignment's. */
  private static RowExpression removeOuterCast(
      ScratchTable scratch, RowExpression down, String oldType) throws SQLException {
    Matcher cast = OUTER_CAST.matcher(Sql.maskQuotedText(down.text()));
    if (!cast.matches() || !scratch.readBaseType(scratch.readType(down)).name().equals(oldType)) {
      return down;
    }
    // The server parenthesizes every operator, so these parentheses belong together.
    RowExpression inner = new RowExpression(down.text().substring(cast.start(1), cast.end(1)));
    List<String> types = List.of(oldType, scratch.readBaseType(scratch.readType(inner)).name());
    return EXACT_TYPES.containsAll(types) || STRING_TYPES.containsAll(types) ? inner : down;
  }

  /** A computed value is still rounded, because {@code down} may restore the old one only so. */
  private static String selectType(
      ScratchTable.BaseType oldType, String downType, boolean isColumn) {
    String name = oldType.name();
    if (name.equals("smallint") || name.equals("integer")) {
      return downType.equals(name) || downType.equals("smallint")
          ? name
          : downType.equals("integer") ? downType : "bigint";
    }
    Matcher scale = NUMERIC_SCALE.matcher(oldType.nameWithModifier());
    if (!isColumn && scale.matches()) {
      return "numeric(%d,%s)".formatted(MAX_NUMERIC_PRECISION, scale.group(1));
    }
    boolean rounds = name.startsWith("time") || name.startsWith("interval");
    return rounds && !isColumn ? oldType.nameWithModifier() : name;
  }

  /**
   * Returns false if {@code expression} divides or prints an integer that now has a fraction. Its
   * result would change for the old values, unless the copy rounded the new ones.
   */
  boolean preservesResult(RowExpression expression) {
    if (!gainsFraction) {
      return true;
    }
    String marker = RowExpression.ofColumn(column.name()).text();
    String text = Sql.maskQuotedText(expression.text());
    // Reduces the innermost parentheses, which the server prints around each operator.
    for (Matcher group = INNERMOST_GROUP.matcher(text);
        group.find();
        group = INNERMOST_GROUP.matcher(text)) {
      boolean hasColumn = group.group(1).contains(marker);
      if (hasColumn && (group.group(2) != null || group.group(1).matches("(?s).* (/|\\|\\|) .*"))) {
        return false;
      }
      text =
          text.substring(0, group.start())
              + (hasColumn ? marker : "")
              + text.substring(group.end());
    }
    return true;
  }

  /** Replaces the column in {@code expression}, which the server has printed. */
  RowExpression substituteInto(RowExpression expression) {
    String marker = RowExpression.ofColumn(column.name()).text();
    String text = expression.text();
    if (operand.isPresent()) {
      text =
          text.replaceAll(
              "(?<=\\()%1$s(?= (?:[<>]=?|=|<>) )|(?<= (?:[<>]=?|=|<>) )%1$s(?=\\))"
                  .formatted(marker),
              operand.get().text());
    }
    return new RowExpression(text.replace(marker, value.text()));
  }
}
