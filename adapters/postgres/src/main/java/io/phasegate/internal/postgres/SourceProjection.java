package io.phasegate.internal.postgres;

import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replaces a table in a FROM clause by a subquery of some of its columns. The server merges such a
 * subquery into its query, so the plan and the row locks stay the same. Does no I/O.
 */
record SourceProjection(String sql, List<Token> tokens, Reference source) {
  /** The reserved words that can follow an item of a FROM clause. */
  private static final Set<String> ITEM_ENDS =
      Set.of(
          ("WHERE GROUP HAVING WINDOW ORDER LIMIT OFFSET FETCH FOR UNION INTERSECT EXCEPT RETURNING"
                  + " ON USING JOIN INNER LEFT RIGHT FULL CROSS NATURAL TABLESAMPLE WITH")
              .split(" "));

  private static final Set<String> TABLE_ONLY_WORDS =
      Set.of("CTID", "XMIN", "XMAX", "CMIN", "CMAX", "TABLEOID", "TABLESAMPLE");

  int getStartOffset() {
    boolean hasOnly = getText(source.firstIndex() - 1).equals("ONLY");
    return tokens.get(source.firstIndex() - (hasOnly ? 1 : 0)).offset();
  }

  int getEndOffset() {
    return tokens.get(source.lastIndex()).endOffset();
  }

  /** Returns the text that replaces the range of the two offsets. */
  String formatSubquery(List<String> columns) {
    return "(SELECT %s FROM %s) %s"
        .formatted(
            columns.stream()
                .filter(this::mayUseColumn)
                .map(SqlNames::quoteName)
                .collect(Collectors.joining(", ")),
            sql.substring(getStartOffset(), getEndOffset()),
            findAliasIndex() == source.lastIndex()
                ? sql.substring(tokens.get(source.lastIndex()).offset(), getEndOffset()) + " "
                : "");
  }

  /** A prepared statement must outlast a migration that drops a column which it does not use. */
  private boolean mayUseColumn(String column) {
    return column.contains("\"")
        || IntStream.range(0, tokens.size())
            .anyMatch(
                index -> readName(index).startsWith(column) || getText(index).equals("NATURAL"));
  }

  /**
   * Returns false if the statement may need what only a table has: all of its columns, its row
   * type, a system column, or the key that determines the other columns of a group.
   */
  boolean keepsMeaning(List<String> columns, List<String> keyColumns, List<Reference> references) {
    int aliasIndex = findAliasIndex();
    if (aliasIndex >= tokens.size()
        || Set.of("(", "*").contains(getText(aliasIndex + 1))
        || (getText(source.firstIndex() - 1).equals("(")
            && getText(source.firstIndex() - 2).equals("ONLY"))
        || tokens.stream().anyMatch(token -> TABLE_ONLY_WORDS.contains(token.text()))) {
      return false;
    }
    String alias = readName(aliasIndex);
    Set<Integer> definitionIndexes =
        references.stream()
            .flatMap(
                reference ->
                    IntStream.of(
                            reference.lastIndex(),
                            new SourceProjection(sql, tokens, reference).findAliasIndex())
                        .boxed())
            .collect(Collectors.toSet());
    Set<String> keyOutputs = listKeyOutputs(keyColumns);
    boolean isAfterGroupBy = false;
    for (int index = 0; index < tokens.size(); index++) {
      if (isColumnAsterisk(index)) {
        return false;
      }
      String name = readName(index);
      if (name.equals(alias)
          && !definitionIndexes.contains(index)
          && !isColumnQualifier(index, columns)) {
        return false;
      }
      isAfterGroupBy |= getText(index).equals("GROUP");
      if (isAfterGroupBy
          && !keyColumns.isEmpty()
          && mayBeKeyColumn(index, alias, keyColumns, keyOutputs)) {
        return false;
      }
      // The table's name can be that of a WITH query.
      if (source.schema().isEmpty() && name.equals(source.table()) && isQueryName(index)) {
        return false;
      }
    }
    return true;
  }

  private boolean isColumnQualifier(int index, List<String> columns) {
    String previous = getText(index - 1);
    if (!getText(index + 1).equals(".")) {
      return previous.equals("OF");
    }
    return !previous.equals(".") && columns.contains(readName(index + 2));
  }

  /** Its columns can be matched by position with those of a copy, or of the table itself. */
  private boolean isColumnAsterisk(int index) {
    return getText(index).equals("*")
        && !getText(index - 1).equals("(")
        && Set.of("", ",", ")", "FROM", "INTO").contains(getText(index + 1))
        && !(getText(index - 1).equals("SELECT") && getText(index - 3).equals("EXISTS"));
  }

  /** GROUP BY can also name an output column by its number or its alias. */
  private boolean mayBeKeyColumn(
      int index, String alias, List<String> keyColumns, Set<String> keyOutputs) {
    if (getText(index - 1).equals(".")) {
      return readName(index - 2).equals(alias) && keyColumns.contains(readName(index));
    }
    return keyColumns.contains(readName(index))
        || (Set.of("BY", ",", "(", "DISTINCT", "ALL").contains(getText(index - 1))
            && (Character.isDigit(getText(index).charAt(0))
                ? !keyOutputs.isEmpty()
                : keyOutputs.contains(readName(index))));
  }

  /** Returns the key columns that the statement names, and the names that can be their aliases. */
  private Set<String> listKeyOutputs(List<String> keyColumns) {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (keyColumns.contains(readName(index))) {
        int aliasIndex = index + 1;
        while (getText(aliasIndex).equals(")") || getText(aliasIndex).equals("AS")) {
          aliasIndex++;
        }
        names.add(readName(index));
        names.add(readName(aliasIndex));
      }
    }
    names.remove("");
    return names;
  }

  private boolean isQueryName(int index) {
    return Set.of("WITH", "RECURSIVE", ",").contains(getText(index - 1))
        && (getText(index + 1).equals("(")
            || (getText(index + 1).equals("AS")
                && Set.of("(", "NOT", "MATERIALIZED").contains(getText(index + 2))));
  }

  /** Returns the index of the token by which the statement refers to the table. */
  private int findAliasIndex() {
    int next = source.lastIndex() + 1;
    if (getText(next).equals("AS")) {
      return next + 1;
    }
    return readName(next).isEmpty() || ITEM_ENDS.contains(getText(next))
        ? source.lastIndex()
        : next;
  }

  private String getText(int index) {
    return SqlLexer.getText(tokens, index);
  }

  /** Returns the empty string unless the token at {@code index} is a name. */
  private String readName(int index) {
    return index >= 0 && index < tokens.size() && SqlLexer.isName(tokens.get(index))
        ? SqlLexer.readName(sql, tokens.get(index))
        : "";
  }
}
