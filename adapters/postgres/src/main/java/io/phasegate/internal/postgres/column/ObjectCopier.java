package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Translates the indexes and constraints of a change's dropped columns to the new version's.
 *
 * @param substitutes one for each dropped column
 * @param notNullColumns of both versions
 * @param supportsEqualNulls whether the server has NULLS NOT DISTINCT
 */
record ObjectCopier(
    ColumnPlan plan,
    List<ColumnSubstitute> substitutes,
    Set<String> notNullColumns,
    boolean supportsEqualNulls) {
  private static final String EQUAL_NULLS = " NULLS NOT DISTINCT";

  /** Returns whether the new version has the value of each dropped column of {@code object}. */
  boolean canCopy(TableObject object) {
    return streamSubstitutes(object.listColumns())
        .allMatch(
            found ->
                plan.keepsValue(found.column())
                    && found.preservesResult(object.definition())
                    && found.preservesResult(object.predicate()));
  }

  /** Returns whether {@code object} concerns only values that the contract discards. */
  boolean isObsolete(TableObject object) {
    return object.listColumns().stream()
        .allMatch(
            name ->
                ColumnPlan.findColumn(plan.dropped(), name)
                    .filter(
                        column ->
                            column.value().listColumns().isEmpty()
                                || (object.kind() == TableObject.Kind.INDEX
                                    && !plan.keepsValue(column)))
                    .isPresent());
  }

  /** Returns whether each dropped column of {@code object} is only renamed or cast. */
  boolean keepsValues(TableObject object) {
    return streamSubstitutes(object.listColumns())
        .map(ColumnSubstitute::column)
        .allMatch(
            column ->
                findSoleSuccessor(column)
                    .filter(
                        successor ->
                            successor
                                .value()
                                .text()
                                .matches(
                                    "\\(?"
                                        + RowExpression.ofColumn(column.name()).text()
                                        + "(\\)::[\\w ]+)?"))
                    .isPresent());
  }

  /** Returns the copy, followed by an index that only serves the new build's queries, if any. */
  List<TableObject> copyObject(TableObject source) {
    RowExpression predicate = translateExpression(source.predicate());
    return switch (source.kind()) {
      case CHECK, NOT_NULL ->
          List.of(createCopy(source, translateExpression(source.definition()), predicate));
      case FOREIGN_KEY -> List.of(createCopy(source, translateForeignKey(source), predicate));
      case INDEX -> List.of(createCopy(source, translateIndex(source, substitutes), predicate));
      case UNIQUE_INDEX, UNIQUE_CONSTRAINT -> copyUniqueIndex(source, predicate);
    };
  }

  /** A key with a NULL equals no other, so the copy's key must have one for the same rows. */
  private List<TableObject> copyUniqueIndex(TableObject source, RowExpression predicate) {
    List<String> keyColumns =
        source.uniqueKeys().stream()
            .map(TableObject.UniqueKey::expression)
            .filter(RowExpression::isColumn)
            .flatMap(key -> key.listColumns().stream())
            .toList();
    List<ColumnSubstitute> expanded =
        streamSubstitutes(keyColumns)
            .filter(found -> areInputsDeterminedBy(found.column(), keyColumns))
            .toList();
    RowExpression onInputs = translateIndex(source, expanded);
    if (source.definition().text().contains(EQUAL_NULLS)) {
      return List.of(createCopy(source, onInputs, predicate));
    }
    List<ColumnSubstitute> nullable =
        expanded.stream().filter(ColumnSubstitute::isNullForValues).toList();
    if (expanded.stream().noneMatch(ColumnSubstitute::hasValueForNull)) {
      return List.of(createCopy(source, onInputs, excludeNulls(predicate, nullable)));
    }
    if (supportsEqualNulls
        && keyColumns.size() == source.uniqueKeys().size()
        && notNullColumns.containsAll(keyColumns)) {
      return List.of(
          createCopy(source, new RowExpression(addEqualNulls(onInputs.text())), predicate));
    }
    String lookupName = SqlNames.appendSuffix(source.finalName(), "_lookup");
    return List.of(
        createCopy(source, translateIndex(source, List.of()), predicate),
        createCopy(
            source.withIdentity(
                nullable.isEmpty() ? TableObject.Kind.UNIQUE_INDEX : TableObject.Kind.INDEX,
                source.table(),
                lookupName,
                lookupName),
            onInputs,
            predicate));
  }

  /** The clause follows the keys and INCLUDE. */
  private static String addEqualNulls(String definition) {
    int end = Sql.maskQuotedText(definition).split(" WITH \\(| TABLESPACE ", -1)[0].length();
    return definition.substring(0, end) + EQUAL_NULLS + definition.substring(end);
  }

  private static RowExpression excludeNulls(
      RowExpression predicate, List<ColumnSubstitute> nullable) {
    return new RowExpression(
        Stream.concat(
                Stream.of(predicate.text()).filter(text -> !text.isEmpty()),
                nullable.stream().map(found -> "(" + found.value().text() + " IS NOT NULL)"))
            .collect(Collectors.joining(" AND ")));
  }

  private TableObject createCopy(
      TableObject source, RowExpression definition, RowExpression predicate) {
    // A constraint cannot have an expression as a key, or a predicate.
    TableObject.Kind kind =
        source.kind() == TableObject.Kind.UNIQUE_CONSTRAINT
                && (definition.text().contains("(CAST(") || !predicate.text().isEmpty())
            ? TableObject.Kind.UNIQUE_INDEX
            : source.kind();
    return new TableObject(
        kind,
        source.table(),
        plan.createTemporaryName(source.finalName()),
        source.finalName(),
        definition,
        predicate,
        List.of());
  }

  private RowExpression translateForeignKey(TableObject source) {
    return source
        .definition()
        .replaceColumns(
            name ->
                RowExpression.ofColumn(
                    ColumnPlan.findColumn(plan.dropped(), name)
                        .flatMap(this::findSoleSuccessor)
                        .map(ColumnPlan.Column::name)
                        .orElse(name)));
  }

  private RowExpression translateExpression(RowExpression expression) {
    RowExpression result = expression;
    for (ColumnSubstitute substitute : substitutes) {
      result = substitute.substituteInto(result);
    }
    return result;
  }

  /**
   * Translates each element of the parenthesized lists: the keys, INCLUDE and WITH.
   *
   * @param expandedKeys the columns that, as keys, are replaced by their inputs
   */
  private RowExpression translateIndex(TableObject index, List<ColumnSubstitute> expandedKeys) {
    String text = index.definition().text();
    String unquoted = Sql.maskQuotedText(text);
    StringBuilder result = new StringBuilder();
    List<RowExpression> elements = new ArrayList<>();
    int depth = 0;
    int start = 0;
    boolean isKeyList = true;
    for (int position = 0; position < text.length(); position++) {
      char character = unquoted.charAt(position);
      if (character == '(' && ++depth == 1) {
        result.append(text, start, position + 1);
        start = position + 1;
      } else if (character == ',' && depth == 1) {
        elements.add(new RowExpression(text.substring(start, position).strip()));
        start = position + 1;
      } else if (character == ')' && --depth == 0) {
        elements.add(new RowExpression(text.substring(start, position).strip()));
        result.append(translateElements(elements, isKeyList ? expandedKeys : substitutes));
        elements.clear();
        isKeyList = false;
        start = position;
      }
    }
    return new RowExpression(result.append(text, start, text.length()).toString());
  }

  /** Replaces a plain column by the inputs of its value, which the new build's queries name. */
  private String translateElements(List<RowExpression> elements, List<ColumnSubstitute> expanded) {
    Set<String> translated = new LinkedHashSet<>();
    for (RowExpression element : elements) {
      Optional<ColumnPlan.Column> column =
          element
              .findLeadingColumn()
              .flatMap(
                  name ->
                      ColumnPlan.findColumn(
                          expanded.stream().map(ColumnSubstitute::column).toList(), name));
      if (column.isPresent()) {
        column
            .get()
            .value()
            .listColumns()
            .forEach(
                input ->
                    translated.add(
                        element.replaceColumns(unused -> RowExpression.ofColumn(input)).text()));
      } else {
        translated.add(translateExpression(element).text());
      }
    }
    return String.join(", ", translated);
  }

  /** Otherwise a unique index on the inputs would permit duplicates of {@code keyColumns}. */
  private boolean areInputsDeterminedBy(ColumnPlan.Column column, List<String> keyColumns) {
    return !plan.listInputs(column).isEmpty()
        && keyColumns.containsAll(
            ColumnPlan.substituteValues(column.value(), plan.added()).listColumns());
  }

  private Optional<ColumnPlan.Column> findSoleSuccessor(ColumnPlan.Column column) {
    List<String> inputs = column.value().listColumns();
    return inputs.size() == 1
        ? ColumnPlan.findColumn(plan.added(), inputs.get(0))
        : Optional.empty();
  }

  private Stream<ColumnSubstitute> streamSubstitutes(List<String> columns) {
    return substitutes.stream().filter(found -> columns.contains(found.column().name()));
  }
}
