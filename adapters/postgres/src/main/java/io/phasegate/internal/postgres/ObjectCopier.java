package io.phasegate.internal.postgres;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Translates the indexes and constraints of a change's dropped columns to its added columns. */
record ObjectCopier(int version, List<ColumnPlan.Column> added, List<ColumnPlan.Column> dropped) {

  /** Returns whether each dropped column of {@code object} is computed from an added one. */
  boolean canCopy(TableObject object) {
    return streamDroppedColumns(object)
        .allMatch(column -> column.value().usesAny(ColumnPlan.listNames(added)));
  }

  /** Returns whether each dropped column of {@code object} is only renamed or cast. */
  boolean keepsValues(TableObject object) {
    return streamDroppedColumns(object)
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

  TableObject copyObject(TableObject source) {
    RowExpression definition =
        switch (source.kind()) {
          case CHECK, NOT_NULL -> translateExpression(source.definition());
          case FOREIGN_KEY ->
              source
                  .definition()
                  .replaceColumns(
                      name ->
                          RowExpression.ofColumn(
                              ColumnPlan.findColumn(dropped, name)
                                  .flatMap(this::findSoleSuccessor)
                                  .map(ColumnPlan.Column::name)
                                  .orElse(name)));
          default -> translateIndex(source);
        };
    // A constraint cannot have an expression as a key.
    TableObject.Kind kind =
        source.kind() == TableObject.Kind.UNIQUE_CONSTRAINT && definition.text().contains("(CAST(")
            ? TableObject.Kind.UNIQUE_INDEX
            : source.kind();
    return new TableObject(
        kind,
        source.table(),
        createTemporaryName(source.finalName()),
        source.finalName(),
        definition,
        translateExpression(source.predicate()),
        List.of());
  }

  /** The name sorts after the original one, so a violation of both names the original. */
  String createTemporaryName(String finalName) {
    return SqlNames.appendSuffix(finalName, "_phasegate_v" + version);
  }

  private RowExpression translateExpression(RowExpression expression) {
    return expression.replaceColumns(
        name ->
            ColumnPlan.findColumn(dropped, name)
                .map(column -> isRenamed(column) ? column.value() : column.castValue())
                .orElseGet(() -> RowExpression.ofColumn(name)));
  }

  /** Translates each element of the parenthesized lists: the keys, INCLUDE and WITH. */
  private RowExpression translateIndex(TableObject index) {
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
        result.append(
            translateElements(elements, isKeyList && index.kind() != TableObject.Kind.INDEX));
        elements.clear();
        isKeyList = false;
        start = position;
      }
    }
    return new RowExpression(result.append(text, start, text.length()).toString());
  }

  /** Replaces a plain column by the inputs of its value, which the new build's queries name. */
  private String translateElements(List<RowExpression> elements, boolean isUniqueKey) {
    List<String> plainColumns =
        elements.stream().flatMap(element -> element.findLeadingColumn().stream()).toList();
    Set<String> translated = new LinkedHashSet<>();
    for (RowExpression element : elements) {
      Optional<ColumnPlan.Column> column =
          element
              .findLeadingColumn()
              .flatMap(name -> ColumnPlan.findColumn(dropped, name))
              .filter(candidate -> !isUniqueKey || areInputsDeterminedBy(candidate, plainColumns));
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
    return keyColumns.containsAll(ColumnPlan.substituteValues(column.value(), added).listColumns());
  }

  private boolean isRenamed(ColumnPlan.Column column) {
    return findSoleSuccessor(column)
        .filter(
            successor ->
                column.value().equals(RowExpression.ofColumn(successor.name()))
                    && successor.definition().type().equals(column.definition().type()))
        .isPresent();
  }

  private Optional<ColumnPlan.Column> findSoleSuccessor(ColumnPlan.Column column) {
    List<String> inputs = column.value().listColumns();
    return inputs.size() == 1 ? ColumnPlan.findColumn(added, inputs.get(0)) : Optional.empty();
  }

  private Stream<ColumnPlan.Column> streamDroppedColumns(TableObject object) {
    return object.listColumns().stream()
        .flatMap(name -> ColumnPlan.findColumn(dropped, name).stream());
  }
}
