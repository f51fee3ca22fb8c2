package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table, a view or the result of a function, as one build sees it.
 *
 * @param format that of the changing table whose columns it has, or empty
 * @param columns in the order of the catalog
 * @param hiddenNames the columns of other versions of the changing table, which may not exist yet
 * @param replacedNames the hidden columns that a change drops while it adds others
 */
record Relation(
    Kind kind,
    String format,
    List<String> columns,
    Set<String> generatedNames,
    Set<String> hiddenNames,
    Set<String> replacedNames) {
  enum Kind {
    /** A changing table, one of its partitions, or a function that returns its row type. */
    CHANGING,
    /** A copy of a changing table that this process has made, and in which it hides columns. */
    OWN_COPY,
    /** It has every column of a changing table, in order, and was created during the change. */
    COPY,
    /** It has every column of a changing table, in order, but is not known to be a copy. */
    SUPERSET,
    UNRELATED,
    /** It may be a changing table, whose columns will be known only when the statement runs. */
    UNKNOWN
  }

  static Relation createUnrelated(List<String> columns) {
    return new Relation(Kind.UNRELATED, "", columns, Set.of(), Set.of(), Set.of());
  }

  Relation withKind(Kind newKind) {
    return new Relation(newKind, format, columns, generatedNames, hiddenNames, replacedNames);
  }

  /** No contract shifts the positions of a copy, so it has no replaced column. */
  Relation createOwnCopy(List<String> copyColumns) {
    return new Relation(Kind.OWN_COPY, format, copyColumns, Set.of(), hiddenNames, Set.of());
  }

  boolean hidesColumns() {
    return kind == Kind.CHANGING || kind == Kind.OWN_COPY;
  }

  boolean hasAllColumnsOfChangingTable() {
    return kind == Kind.COPY || kind == Kind.SUPERSET;
  }

  /** Returns the names that a statement must not see. */
  Set<String> getInvisibleNames() {
    return hidesColumns() || kind == Kind.UNKNOWN ? hiddenNames : Set.of();
  }

  List<String> listVisibleColumns() {
    return columns.stream().filter(column -> !hiddenNames.contains(column)).toList();
  }

  /** Returns whether one of the first {@code columnCount} columns is hidden. */
  boolean reachesHiddenColumn(int columnCount) {
    return columns.stream().limit(columnCount).anyMatch(hiddenNames::contains);
  }

  /** {@code prefix} precedes each name. */
  static String formatNames(String prefix, List<String> names) {
    return names.stream()
        .map(name -> prefix + SqlNames.quoteName(name))
        .collect(Collectors.joining(", "));
  }
}
