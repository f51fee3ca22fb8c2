package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;

import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Remembers the tables that a process creates with all columns of a SQL table. Thread-safe. */
final class TableCopies {
  /** Beyond this, the oldest name is removed. */
  private static final int MAX_COPY_COUNT = 10_000;

  private static final Set<String> MODIFIERS =
      Set.of("GLOBAL", "LOCAL", "TEMP", "TEMPORARY", "UNLOGGED");

  private final Map<String, Reference> originalsByName = new LinkedHashMap<>();

  static boolean mayDenoteFormat(Reference reference, Set<String> formats) {
    return formats.stream()
        .anyMatch(
            format ->
                reference.table().equals(SqlTableRules.getTableName(format))
                    && (reference.schema().isEmpty()
                        || reference.schema().equals(SqlTableRules.getSchema(format))));
  }

  /** Does nothing unless {@code tokens} are those of a CREATE TABLE. */
  void recordCreation(String sql, List<Token> tokens, Set<String> formats) {
    int index = 0;
    while (index < tokens.size() && !getText(tokens, index).equals("CREATE")) {
      index++;
    }
    do {
      index++;
    } while (MODIFIERS.contains(getText(tokens, index)));
    int nameIndex = getText(tokens, index + 2).equals("NOT") ? index + 4 : index + 1;
    if (!getText(tokens, index).equals("TABLE") || nameIndex >= tokens.size()) {
      return;
    }
    Reference copy = TableReferences.readReference(sql, tokens, nameIndex);
    int queryIndex = findKeyword(tokens, copy.lastIndex() + 1, "AS") + 1;
    queryIndex += getText(tokens, queryIndex).equals("(") ? 1 : 0;
    Optional<Reference> original = Optional.empty();
    for (index = copy.lastIndex() + 2; index + 1 < tokens.size() && original.isEmpty(); index++) {
      String previous = getText(tokens, index - 1);
      boolean startsQuery = index == queryIndex;
      if ((getText(tokens, index).equals("LIKE") && Set.of("(", ",").contains(previous))
          || (getText(tokens, index).equals("TABLE") && startsQuery)) {
        original = Optional.of(TableReferences.readReference(sql, tokens, index + 1));
      } else if (getText(tokens, index).equals("SELECT") && startsQuery) {
        original = findExpandedTable(sql, tokens, index, skipAsterisk(tokens, index));
      }
      original = original.filter(table -> mayDenoteFormat(table, formats));
    }
    setOriginal(copy, original.filter(unused -> !mayDenoteFormat(copy, formats)));
  }

  /** Does nothing unless {@code tokens} are those of a SELECT INTO. */
  void recordSelectInto(String sql, List<Token> tokens, Set<String> formats) {
    if (!getText(tokens, 0).equals("SELECT")) {
      return;
    }
    int index = findKeyword(tokens, 0, "INTO");
    boolean selectsAllColumns = index == skipAsterisk(tokens, 0);
    do {
      index++;
    } while (MODIFIERS.contains(getText(tokens, index)) || getText(tokens, index).equals("TABLE"));
    if (index < tokens.size()) {
      Reference copy = TableReferences.readReference(sql, tokens, index);
      setOriginal(
          copy,
          findExpandedTable(sql, tokens, 0, selectsAllColumns ? copy.lastIndex() + 1 : -1)
              .filter(table -> mayDenoteFormat(table, formats) && !mayDenoteFormat(copy, formats)));
    }
  }

  /** Returns the index of the next {@code keyword} outside brackets, or else the token count. */
  private static int findKeyword(List<Token> tokens, int firstIndex, String keyword) {
    int index = firstIndex;
    while (index < tokens.size() && !getText(tokens, index).equals(keyword)) {
      index = SqlLexer.skipGroup(tokens, index);
    }
    return index;
  }

  /** Returns the index after a select list of {@code *} or {@code name.*}, or else -1. */
  private static int skipAsterisk(List<Token> tokens, int selectIndex) {
    int index = selectIndex + (getText(tokens, selectIndex + 2).equals(".") ? 3 : 1);
    return getText(tokens, index).equals("*") ? index + 1 : -1;
  }

  /** Returns the first table after {@code fromIndex}, unless the asterisk names another. */
  private static Optional<Reference> findExpandedTable(
      String sql, List<Token> tokens, int selectIndex, int fromIndex) {
    if (!getText(tokens, fromIndex).equals("FROM") || fromIndex + 1 >= tokens.size()) {
      return Optional.empty();
    }
    Reference table = TableReferences.readReference(sql, tokens, fromIndex + 1);
    String qualifier = SqlLexer.readName(sql, tokens.get(selectIndex + 1));
    int aliasIndex =
        table.lastIndex() + (getText(tokens, table.lastIndex() + 1).equals("AS") ? 2 : 1);
    return qualifier.equals("*")
            || qualifier.equals(table.table())
            || (aliasIndex < tokens.size()
                && qualifier.equals(SqlLexer.readName(sql, tokens.get(aliasIndex))))
        ? Optional.of(table)
        : Optional.empty();
  }

  private synchronized void setOriginal(Reference copy, Optional<Reference> original) {
    originalsByName.remove(formatKey(copy));
    original.ifPresent(table -> originalsByName.put(formatKey(copy), table));
    if (originalsByName.size() > MAX_COPY_COUNT) {
      originalsByName.remove(originalsByName.keySet().iterator().next());
    }
  }

  synchronized Optional<Reference> findOriginal(Reference copy) {
    return Optional.ofNullable(originalsByName.get(formatKey(copy)));
  }

  private static String formatKey(Reference copy) {
    return copy.schema().equals("pg_temp") ? SqlNames.quoteName(copy.table()) : copy.formatName();
  }
}
