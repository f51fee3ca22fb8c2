package io.phasegate.internal.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.postgres.statement.InsertColumnList.Insert;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.Relation.Kind;
import io.phasegate.internal.postgres.statement.RelationCache.Name;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives each INSERT and COPY without a column list the columns that its positions have in the
 * build's version. It also describes each such INSERT to phasegate.check_positional_inserts, which
 * knows the names and the version at the time of execution, and refuses one that would shift.
 *
 * @param variableTypes the declared type of each variable of the enclosing DO block
 */
record PositionalInserts(
    NameResolver resolver, ServerProbe probe, Map<String, Name> variableTypes) {
  /**
   * @param entries for the comment that the trigger reads
   * @param refusals the reasons why {@code sql} must not run
   */
  record Result(String sql, List<String> entries, List<String> refusals) {}

  static boolean hasPositionalWrite(QueryTree tree) {
    return findPositionalCopy(tree).isPresent() || !InsertColumnList.listInserts(tree).isEmpty();
  }

  private static Optional<Source> findPositionalCopy(QueryTree tree) {
    return tree.sources().stream()
        .findFirst()
        .filter(source -> source.kind == SourceKind.TARGET && source.block.command.equals("COPY"))
        .filter(source -> !tree.getText(source.lastIndex + 1).equals("("));
  }

  /** Without {@code canEdit}, the result has the same text as the statement {@code sql}. */
  Result addColumnLists(String sql, boolean canEdit) throws SQLException {
    QueryTree tree = probe.parseStatement(sql);
    TextEdits edits = new TextEdits(sql);
    Result result = new Result(sql, new ArrayList<>(), new ArrayList<>());
    Optional<Source> copy = findPositionalCopy(tree);
    Optional<Relation> copyTarget =
        copy.isPresent() && canEdit ? findTarget(copy.get()) : Optional.empty();
    if (copy.isPresent() && copyTarget.filter(Relation::hidesColumns).isPresent()) {
      List<String> names = new ArrayList<>(copyTarget.get().listVisibleColumns());
      names.removeAll(copyTarget.get().generatedNames());
      edits.insertAfter(tree.tokens().get(copy.get().lastIndex), formatList(names));
    }
    for (Insert insert : InsertColumnList.listInserts(tree)) {
      List<String> names =
          adaptInsert(new InsertSource(tree, insert, variableTypes), canEdit, result);
      if (!names.isEmpty()) {
        edits.insertBefore(tree.tokens().get(insert.listIndex()), formatList(names));
      }
    }
    return new Result(edits.formatAll(), result.entries(), result.refusals());
  }

  private Optional<Relation> findTarget(Source target) throws SQLException {
    return resolver.findRelation(Name.of(target.reference));
  }

  private static String formatList(List<String> names) {
    return "(" + Relation.formatNames("", names) + ")";
  }

  /** Returns the column list to add, and puts the entry or a refusal into {@code result}. */
  private List<String> adaptInsert(InsertSource source, boolean canEdit, Result result)
      throws SQLException {
    Insert insert = source.insert();
    Relation target = findTarget(insert.target()).orElse(Relation.createUnrelated(List.of()));
    Optional<Integer> valueCount = insert.valueCount();
    Optional<Name> sourceTable =
        valueCount.isEmpty() ? source.findExpandedTable() : Optional.empty();
    List<String> names = List.of();
    int visibleCount = target.listVisibleColumns().size();
    if ((target.hidesColumns() || target.kind() == Kind.COPY)
        && !InsertColumnList.listColumnNames(target, valueCount.orElse(visibleCount)).isEmpty()) {
      boolean needsLabels =
          valueCount.isEmpty()
              || target.kind() == Kind.COPY
              || InsertColumnList.findAmbiguousPosition(target, valueCount.get()).isPresent();
      Optional<List<String>> labels =
          needsLabels ? loadLabels(source, sourceTable) : Optional.empty();
      valueCount = valueCount.or(() -> labels.map(List::size));
      // With an unknown count, the server accepts the full list only if it is the right one.
      if ((valueCount.isPresent() || sourceTable.isEmpty())
          && !fillsCopyWithWholeRows(insert, target, labels.orElse(List.of()))) {
        names = InsertColumnList.listColumnNames(target, valueCount.orElse(visibleCount));
      }
      if (!names.isEmpty()) {
        findRefusal(insert, target, names, labels.orElse(List.of()))
            .ifPresent(result.refusals()::add);
      }
      names = canEdit && target.hidesColumns() ? names : List.of();
    }
    result
        .entries()
        .add(
            String.join(
                ":",
                encodeHex(insert.target().reference.formatName()),
                names.isEmpty() ? valueCount.map(String::valueOf).orElse("") : "" + names.size(),
                encodeHex(sourceTable.map(Name::formatQuotedName).orElse("")),
                encodeHex(String.join(", ", names))));
    return names;
  }

  /** A copy can have further columns, so the count of the values does not show this. */
  private static boolean fillsCopyWithWholeRows(
      Insert insert, Relation target, List<String> labels) {
    return target.kind() == Kind.OWN_COPY
        && insert.valueCount().isEmpty()
        && target.hiddenNames().stream()
            .allMatch(name -> labels.indexOf(name) == target.columns().indexOf(name));
  }

  private Optional<List<String>> loadLabels(InsertSource source, Optional<Name> sourceTable)
      throws SQLException {
    if (sourceTable.isEmpty()) {
      return source.loadLabels(probe).or(source::listLabelsOfText);
    }
    return resolver
        .findRelation(sourceTable.get())
        .map(Relation::columns)
        .filter(columns -> !columns.isEmpty());
  }

  private static Optional<String> findRefusal(
      Insert insert, Relation target, List<String> names, List<String> labels) {
    String prefix =
        "WRONG_VERSION: an INSERT into table=%s needs a column list, because "
            .formatted(insert.target().reference.table());
    List<String> hiddenNames = target.hiddenNames().stream().sorted().toList();
    if (target.kind() == Kind.COPY) {
      // A copy has no trigger, and may also be meant to have these columns.
      return !labels.isEmpty() && Collections.indexOfSubList(target.columns(), labels) == 0
          ? Optional.empty()
          : Optional.of(prefix + "it has columns=" + hiddenNames + " of another version");
    }
    if (labels.equals(names)) {
      return Optional.empty();
    }
    if (insert.valueCount().isEmpty() && !Collections.disjoint(labels, hiddenNames)) {
      return Optional.of(prefix + "its source has one of the dropped columns=" + hiddenNames);
    }
    return InsertColumnList.findAmbiguousPosition(target, names.size())
        .map(
            column ->
                prefix
                    + "it reaches the dropped column="
                    + column
                    + ", and the added columns come last");
  }

  private static String encodeHex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }
}
