package io.phasegate.internal.postgres.statement;

import static java.util.Objects.requireNonNull;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.Exposures.Exposure;
import io.phasegate.internal.postgres.statement.Exposures.Kind;
import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes the texts of a statement that close its {@code exposures}. Each method returns nothing if
 * its way cannot close all of them.
 *
 * @param relations of the sources that have hidden columns
 */
record Rewrites(QueryTree tree, Map<Source, Relation> relations, List<Exposure> exposures) {
  private static final Map<String, String> SYSTEM_COLUMN_TYPES =
      Map.of(
          "ctid",
          "tid",
          "xmin",
          "xid",
          "xmax",
          "xid",
          "cmin",
          "cid",
          "cmax",
          "cid",
          "tableoid",
          "oid");

  /**
   * Lists the visible columns in place of each asterisk and whole row. The statement still reads
   * the tables, with their keys, system columns and privileges. A name can still be captured.
   */
  Optional<String> formatColumnLists() {
    TextEdits edits = new TextEdits(tree.sql());
    return addColumnLists(edits, Set.of()) ? Optional.of(format(edits)) : Optional.empty();
  }

  /**
   * Like {@link #formatColumnLists}, but joins each table to a row that has each hidden name twice.
   * The server therefore rejects this text if a hidden column could capture a name.
   */
  Optional<String> formatCaptureTest() {
    TextEdits edits = new TextEdits(tree.sql());
    if (!addColumnLists(edits, Set.of())) {
      return Optional.empty();
    }
    for (Source source : listSources(Set.of(Kind.NAME))) {
      if (source.isWritten()) {
        return Optional.empty();
      }
      // A join hides the system columns of its tables from unqualified names.
      List<String> names = new ArrayList<>();
      listSystemColumnIndexes(source).stream().map(tree::readName).distinct().forEach(names::add);
      names.addAll(getRelation(source).hiddenNames());
      names.addAll(getRelation(source).hiddenNames());
      edits.insertBefore(getToken(source.firstIndex - countLateral(source)), "(");
      edits.insertAfter(
          getToken(source.lastSuffixIndex),
          "CROSS JOIN (SELECT %s) phasegate_%d)".formatted(formatNulls(names), source.firstIndex));
    }
    return Optional.of(format(edits));
  }

  /**
   * Returns whether, without a verdict, that text is more likely to run than a derived table, which
   * has no key for GROUP BY. A name in a subquery usually belongs to that subquery. The text would
   * give NULL for a system column.
   */
  boolean prefersCaptureTest() {
    List<Exposure> names = exposures.stream().filter(other -> other.kind() == Kind.NAME).toList();
    return names.stream()
            .noneMatch(
                name ->
                    name.source().block.equals(tree.positions().get(name.firstIndex()).block())
                        || !listSystemColumnIndexes(name.source()).isEmpty())
        && names.stream().anyMatch(name -> name.source().block.hasGroupBy);
  }

  private static String formatNulls(List<String> names) {
    return names.stream()
        .map(
            name ->
                "NULL::%s AS %s"
                    .formatted(
                        SYSTEM_COLUMN_TYPES.getOrDefault(name, "text"), SqlNames.quoteName(name)))
        .collect(Collectors.joining(", "));
  }

  /** Replaces each exposed source that is not written by a subquery of its visible columns. */
  Optional<String> formatDerivedTables() {
    Set<Source> derived = listDerivedSources();
    TextEdits edits = new TextEdits(tree.sql());
    if (derived.isEmpty()
        || !addColumnLists(edits, derived)
        || !removeSchemas(edits, derived)
        || listSources(Set.of(Kind.NAME)).stream().anyMatch(Source::isWritten)) {
      return Optional.empty();
    }
    for (Source source : derived) {
      List<String> columns = new ArrayList<>(getRelation(source).listVisibleColumns());
      boolean isFunction = source.kind == SourceKind.FUNCTION;
      listSystemColumnIndexes(source).stream().map(tree::readName).distinct().forEach(columns::add);
      columns.addAll(source.hasOrdinality ? List.of("ordinality") : List.of());
      if (source.block.command.equals("TABLE")) {
        replace(edits, source.block.firstIndex, source.block.firstIndex, "SELECT * FROM");
      }
      edits.insertBefore(
          getToken(source.firstIndex),
          "%s(SELECT %s FROM"
              .formatted(
                  isFunction && countLateral(source) == 0 ? "LATERAL " : "",
                  Relation.formatNames("", columns)));
      edits.insertAfter(
          getToken(source.lastIndex),
          source.hasAlias ? ")" : ") " + SqlNames.quoteName(source.name));
    }
    return Optional.of(format(edits));
  }

  /**
   * A derived table lists the system columns that the statement may use, or such a name would
   * resolve to an outer table. They are then ordinary columns, which an asterisk or a join would
   * expose. In that case, its text only tells whether the other names exist.
   */
  boolean canRunDerivedTables() {
    for (Source source : listDerivedSources()) {
      for (int index : listSystemColumnIndexes(source)) {
        if (listSources(
                    EnumSet.complementOf(EnumSet.of(Kind.NAME, Kind.GROUPING_LABEL, Kind.ALIASES)))
                .contains(source)
            || source.block.hasNaturalJoin
            || (source.block.sources.size() > 1 && !tree.getText(index - 1).equals("."))) {
          return false;
        }
      }
    }
    return true;
  }

  boolean hasExposure(Kind kind) {
    return !listSources(Set.of(kind)).isEmpty();
  }

  Set<Source> listDerivedSources() {
    Set<Source> sources = listSources(Set.of(Kind.values()));
    sources.removeIf(Source::isWritten);
    return sources;
  }

  private Set<Source> listSources(Set<Kind> kinds) {
    Set<Source> sources = new LinkedHashSet<>();
    exposures.stream()
        .filter(exposure -> kinds.contains(exposure.kind()))
        .forEach(exposure -> sources.add(exposure.source()));
    return sources;
  }

  /** Returns the tokens that can denote a system column of {@code source}. */
  private List<Integer> listSystemColumnIndexes(Source source) {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < tree.tokens().size(); index++) {
      if (source.kind == SourceKind.TABLE
          && tree.isName(index)
          && SYSTEM_COLUMN_TYPES.containsKey(tree.readName(index))
          && (!tree.getText(index - 1).equals(".")
              || !tree.isName(index - 2)
              || tree.readName(index - 2).equals(source.name))
          && tree.listScopes(index).stream()
              .anyMatch(scope -> source.block.equals(scope.block()))) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private int countLateral(Source source) {
    return tree.getText(source.firstIndex - 1).equals("LATERAL") ? 1 : 0;
  }

  /** A derived table has no schema, so {@code schema.table.column} could denote an outer table. */
  private boolean removeSchemas(TextEdits edits, Set<Source> derived) {
    for (int index = 2; index < tree.tokens().size(); index++) {
      if (!tree.isName(index)
          || !tree.getText(index - 1).equals(".")
          || !tree.getText(index + 1).equals(".")) {
        continue;
      }
      List<Source> candidates = tree.resolveName(tree.readName(index), index);
      String name = tree.readName(index);
      if (derived.stream().noneMatch(source -> !source.hasAlias && source.name.equals(name))) {
        continue;
      }
      if (candidates.size() != 1
          || candidates.get(0).hasAlias
          || !relations.containsKey(candidates.get(0))
          || tree.getText(index - 3).equals(".")) {
        return false;
      }
      if (derived.contains(candidates.get(0))) {
        replace(edits, index - 2, index - 1, "");
      }
    }
    return true;
  }

  /** Closes the exposures, other than names, of the sources that are not in {@code derived}. */
  private boolean addColumnLists(TextEdits edits, Set<Source> derived) {
    Set<Integer> editedIndexes = new HashSet<>();
    for (Exposure exposure : exposures) {
      if (exposure.kind() == Kind.NAME
          || (derived.contains(exposure.source()) && !isRowWithColumnAliases(exposure))) {
        continue;
      }
      Optional<String> text = formatReplacement(exposure, derived);
      if (text.isEmpty()) {
        return false;
      }
      if (editedIndexes.add(exposure.firstIndex())) {
        replace(edits, exposure.firstIndex(), exposure.lastIndex(), text.get());
      }
    }
    return true;
  }

  /** The fields of a table's row keep their names, but those of a subquery's row do not. */
  private static boolean isRowWithColumnAliases(Exposure exposure) {
    return !exposure.source().columnAliases.isEmpty()
        && (exposure.kind() == Kind.WHOLE_ROW
            || (exposure.kind() == Kind.POSITION && !exposure.isAtSource()));
  }

  private Optional<String> formatReplacement(Exposure exposure, Set<Source> derived) {
    Source source = exposure.source();
    return switch (exposure.kind()) {
      case ASTERISK -> formatAsterisk(source.block, derived);
      case GROUPING_LABEL ->
          Optional.of(
              String.valueOf(
                  new NameLookup(tree, relations)
                      .findLabelPosition(exposure.firstIndex())
                      .orElseThrow()));
      case EXPANSION, ROW_FIELDS ->
          isNamedUniquely(exposure) ? Optional.of(formatColumns(source)) : Optional.empty();
      case WHOLE_ROW ->
          isNamedUniquely(exposure) ? Optional.of(formatWholeRow(exposure)) : Optional.empty();
      case NAME, ALIASES, POSITION -> Optional.empty();
    };
  }

  /** A qualified {@code schema.table.*} can denote another table than its last name does. */
  private boolean isNamedUniquely(Exposure exposure) {
    Source source = exposure.source();
    return !tree.getText(exposure.firstIndex() + 3).equals(".")
        || exposure.lastIndex() < exposure.firstIndex() + 4
        || tree.sources().stream()
            .noneMatch(
                other ->
                    other.name.equals(source.name)
                        && (other.hasAlias || !relations.containsKey(other)));
  }

  private Optional<String> formatAsterisk(Block block, Set<Source> derived) {
    if (block.hasNaturalJoin || block.hasUsingJoin) {
      return Optional.empty();
    }
    List<String> lists = new ArrayList<>();
    for (Source source : block.sources) {
      if (source.name.isEmpty() || source.isInAliasedJoin) {
        return Optional.empty();
      }
      if (source.kind != SourceKind.TARGET_ROW) {
        lists.add(
            derived.contains(source)
                ? SqlNames.quoteName(source.name) + ".*"
                : formatColumns(source));
      }
    }
    if (block.command.equals("MERGE")) {
      // Its RETURNING has the target last.
      Collections.rotate(lists, -1);
    }
    String list = String.join(", ", lists);
    return Optional.of(block.command.equals("TABLE") ? "SELECT " + list + " FROM" : list);
  }

  private String formatColumns(Source source) {
    String prefix = SqlNames.quoteName(source.name) + ".";
    return relations.containsKey(source)
        ? Relation.formatNames(prefix, listAliasedColumns(source))
            + (source.hasOrdinality ? ", " + prefix + "ordinality" : "")
        : prefix + "*";
  }

  /**
   * The subquery keeps the names of the fields, and is NULL for the missing row of an outer join.
   * The server rejects it if the name denotes a scalar column.
   */
  private String formatWholeRow(Exposure exposure) {
    String row = "(" + tree.formatRange(exposure.firstIndex(), exposure.lastIndex()) + ")";
    Source source = exposure.source();
    List<String> fields = new ArrayList<>();
    List<String> names = listAliasedColumns(source);
    for (String column : getRelation(source).listVisibleColumns()) {
      fields.add(
          row
              + "."
              + SqlNames.quoteName(names.get(fields.size()))
              + " AS "
              + SqlNames.quoteName(column));
    }
    return "(SELECT phasegate_row AS %s FROM (SELECT %s WHERE %s IS DISTINCT FROM NULL) phasegate_row)"
        .formatted(SqlNames.quoteName(source.name), String.join(", ", fields), row);
  }

  /** Returns the names by which the statement knows the visible columns. */
  private List<String> listAliasedColumns(Source source) {
    List<String> names = new ArrayList<>(getRelation(source).listVisibleColumns());
    for (int index = 0; index < Math.min(names.size(), source.columnAliases.size()); index++) {
      names.set(index, source.columnAliases.get(index));
    }
    return names;
  }

  private Relation getRelation(Source source) {
    return requireNonNull(relations.get(source));
  }

  private Token getToken(int index) {
    return tree.tokens().get(index);
  }

  private void replace(TextEdits edits, int firstIndex, int lastIndex, String text) {
    edits.replace(getToken(firstIndex), getToken(lastIndex), text);
  }

  private String format(TextEdits edits) {
    return edits.formatRange(getToken(0), getToken(tree.tokens().size() - 1));
  }
}
