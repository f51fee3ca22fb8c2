package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;

import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;

/**
 * An INSERT without a column list assigns by position, and the table still has the columns that the
 * build's version has dropped. This names the columns that those positions have after the contract.
 */
final class InsertColumnList {
  private static final String WRONG_VERSION = "PG011";
  private static final Set<String> SCHEMA_COMMANDS = Set.of("CREATE", "ALTER", "DROP");
  private static final Set<String> ENDING_SETTINGS =
      Set.of("SEARCH_PATH", "TRANSACTION", "TRANSACTION_ISOLATION");
  private static final Set<String> SELECT_LIST_ENDS =
      Set.of(
          "FROM WHERE GROUP HAVING WINDOW ORDER LIMIT OFFSET FETCH UNION INTERSECT EXCEPT ON RETURNING"
              .split(" "));

  /** Returns the components of each {@link Column}. */
  private static final String COLUMNS_QUERY =
      """
      WITH changed AS (SELECT part, entry ->> 'name' AS name, stored.version <= build.version AS is_applied,
          json_array_length(plan::json -> 'added') > 0 AS has_additions
        FROM (VALUES %1$s) build(format, version) JOIN phasegate.column_changes stored USING (format),
          unnest(ARRAY['added', 'dropped']) part, json_array_elements(plan::json -> part) entry
        WHERE stage <> 'CONTRACTED' AND phasegate.find_sql_table(format) IN (to_regclass(%2$s), pg_partition_root(to_regclass(%2$s))))
      SELECT attname, EXISTS (SELECT FROM changed WHERE name = attname AND (part = 'dropped') = is_applied),
        EXISTS (SELECT FROM changed WHERE name = attname AND part = 'dropped' AND is_applied AND has_additions)
      FROM pg_attribute WHERE attrelid = to_regclass(%2$s) AND attnum > 0 AND NOT attisdropped ORDER BY attnum
      """;

  /** An INSERT of {@code valueCount} values, whose column list belongs at {@code offset}. */
  record Insert(Reference target, int offset, int valueCount) {}

  /** {@code isReplaced} if the change that drops the column also adds one. */
  private record Column(String name, boolean isHidden, boolean isReplaced) {}

  private InsertColumnList() {}

  /** Returns the INSERTs without a column list whose number of values the text shows. */
  static List<Insert> listInserts(String sql, List<LexedStatement> statements) {
    List<Insert> inserts = new ArrayList<>();
    for (LexedStatement statement : statements) {
      List<Token> tokens = statement.tokens();
      // The names of the later statements may denote other tables than they do now, and no query
      // may precede SET TRANSACTION.
      String command = tokens.get(0).text();
      if (SCHEMA_COMMANDS.contains(command)
          || (command.equals("SET")
              && tokens.stream().anyMatch(token -> ENDING_SETTINGS.contains(token.text())))) {
        break;
      }
      if (tokens.stream().noneMatch(token -> token.text().equals("INSERT"))) {
        continue;
      }
      for (Reference target : TableReferences.listReferences(sql, tokens)) {
        if (!getText(tokens, target.firstIndex() - 1).equals("INTO")) {
          continue;
        }
        int next = target.lastIndex() + 1;
        if (getText(tokens, target.firstIndex() - 2).equals("INSERT")) {
          addInsert(tokens, target, getText(tokens, next).equals("AS") ? next + 2 : next, inserts);
          continue;
        }
        for (; next < tokens.size() && !getText(tokens, next).equals("MERGE"); next++) {
          if (getText(tokens, next).equals("INSERT") && getText(tokens, next - 1).equals("THEN")) {
            addInsert(tokens, target, next + 1, inserts);
          }
        }
      }
    }
    return inserts;
  }

  private static void addInsert(
      List<Token> tokens, Reference target, int listIndex, List<Insert> inserts) {
    int index = getText(tokens, listIndex).equals("OVERRIDING") ? listIndex + 3 : listIndex;
    while (getText(tokens, index).equals("(")) {
      index++;
    }
    if (getText(tokens, index).equals("WITH")) {
      while (index < tokens.size()
          && !Set.of("SELECT", "VALUES").contains(getText(tokens, index))) {
        index = skipGroup(tokens, index);
      }
    }
    Optional<Integer> valueCount = Optional.empty();
    if (getText(tokens, index).equals("VALUES") && getText(tokens, index + 1).equals("(")) {
      valueCount = countValues(tokens, index + 2);
    } else if (getText(tokens, index).equals("SELECT")) {
      valueCount = countValues(tokens, index + 1);
    }
    valueCount.ifPresent(
        count -> inserts.add(new Insert(target, tokens.get(listIndex).offset(), count)));
  }

  /** Returns nothing if an asterisk stands for columns. */
  private static Optional<Integer> countValues(List<Token> tokens, int firstIndex) {
    int count = 1;
    for (int index = firstIndex; index < tokens.size(); index = skipGroup(tokens, index)) {
      String text = getText(tokens, index);
      // A decimal point qualifies no name.
      boolean followsNumber =
          getText(tokens, index - 1).equals(".") && getText(tokens, index - 2).matches("[0-9]+");
      String previous = followsNumber ? "" : getText(tokens, index - 1);
      if (text.equals(")") || isListEnd(text, previous)) {
        break;
      } else if (text.equals(",")) {
        count++;
      } else if (text.equals("*")
          && (index + 1 == tokens.size()
              || Set.of(",", ")").contains(getText(tokens, index + 1))
              || SELECT_LIST_ENDS.contains(getText(tokens, index + 1))
              || previous.equals("."))) {
        return Optional.empty();
      }
    }
    return Optional.of(count);
  }

  private static boolean isListEnd(String text, String previous) {
    return SELECT_LIST_ENDS.contains(text)
        && !Set.of(".", "AS", "DISTINCT", "WITHIN").contains(previous);
  }

  /** Returns the index after the token at {@code index}, or after the brackets that it opens. */
  private static int skipGroup(List<Token> tokens, int index) {
    int depth = 0;
    int next = index;
    do {
      switch (getText(tokens, next++)) {
        case "(", "[" -> depth++;
        case ")", "]" -> depth--;
        default -> {}
      }
    } while (depth > 0 && next < tokens.size());
    return next;
  }

  /** Adds a column list to those of {@code inserts} whose values would reach a hidden column. */
  static String addColumnLists(
      String sql, List<Insert> inserts, BaseConnection connection, Map<String, Integer> versions)
      throws SQLException {
    StringBuilder text = new StringBuilder(sql);
    for (Insert insert :
        inserts.stream().sorted(Comparator.comparingInt(Insert::offset).reversed()).toList()) {
      List<Column> columns = loadColumns(connection, insert.target(), versions);
      List<Column> visible = columns.stream().filter(column -> !column.isHidden()).toList();
      // More values than the build has columns are meant for those of the table.
      if (insert.valueCount() <= visible.size()
          && columns.stream().limit(insert.valueCount()).anyMatch(Column::isHidden)) {
        checkOrderIsUnambiguous(insert, columns);
        text.insert(
            insert.offset(),
            visible.stream()
                .limit(insert.valueCount())
                .map(column -> SqlNames.quoteName(column.name()))
                .collect(Collectors.joining(", ", " (", ") ")));
      }
    }
    return text.toString();
  }

  /** The statement may expect a new column in the position of the one that it replaces. */
  private static void checkOrderIsUnambiguous(Insert insert, List<Column> columns)
      throws SQLException {
    for (int index = 0; index < insert.valueCount(); index++) {
      if (columns.get(index).isReplaced()
          && columns.stream().skip(index + 1L).filter(later -> !later.isHidden()).count() > 1) {
        throw new SQLException(
            "WRONG_VERSION: an INSERT into table=%s needs a column list, because it reaches the dropped column=%s, and the added columns come last"
                .formatted(insert.target().table(), columns.get(index).name()),
            WRONG_VERSION);
      }
    }
  }

  private static List<Column> loadColumns(
      BaseConnection connection, Reference target, Map<String, Integer> versions)
      throws SQLException {
    List<Column> columns = new ArrayList<>();
    // Unlike a statement, this begins no transaction.
    try (ResultSet row =
        connection.execSQLQuery(
            COLUMNS_QUERY.formatted(
                CopyColumnList.formatVersionRows(versions), target.formatNameLiteral()))) {
      while (row.next()) {
        columns.add(new Column(row.getString(1), row.getBoolean(2), row.getBoolean(3)));
      }
    }
    return columns;
  }
}
