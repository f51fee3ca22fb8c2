package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;
import static io.phasegate.internal.postgres.SqlLexer.skipGroup;

import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.postgresql.core.BaseConnection;

/**
 * An INSERT without a column list assigns by position, and the table still has the columns that the
 * build's version has dropped. This names the columns that those positions have after the contract.
 */
final class InsertColumnList {
  static final String WRONG_VERSION = "PG011";
  private static final Set<String> QUERY_NAME_STARTS = Set.of("WITH", "RECURSIVE", ",");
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
      FROM pg_attribute WHERE attrelid = coalesce(to_regclass(%3$s), to_regclass(%2$s))
        AND attnum > 0 AND NOT attisdropped ORDER BY attnum
      """;

  /**
   * An INSERT whose column list belongs before the token at {@code listIndex}.
   *
   * @param valueCount empty if the text does not show it
   */
  record Insert(Reference target, int listIndex, Optional<Integer> valueCount) {}

  /** {@code isReplaced} if the change that drops the column also adds one. */
  record Column(String name, boolean isHidden, boolean isReplaced) {}

  private InsertColumnList() {}

  /** Returns the INSERTs without a column list of the statement that has {@code tokens}. */
  static List<Insert> listInserts(String sql, List<Token> tokens) {
    List<Insert> inserts = new ArrayList<>();
    if (tokens.stream().noneMatch(token -> token.text().equals("INSERT"))) {
      return inserts;
    }
    for (Reference target : TableReferences.listReferences(sql, tokens)) {
      int intoIndex =
          target.firstIndex() - (getText(tokens, target.firstIndex() - 1).equals("ONLY") ? 2 : 1);
      if (!getText(tokens, intoIndex).equals("INTO")) {
        continue;
      }
      int next = target.lastIndex() + 1;
      if (getText(tokens, intoIndex - 1).equals("INSERT")) {
        addInsert(tokens, target, getText(tokens, next).equals("AS") ? next + 2 : next, inserts);
        continue;
      }
      for (; next < tokens.size() && !startsMerge(tokens, next); next++) {
        if (getText(tokens, next).equals("INSERT") && getText(tokens, next - 1).equals("THEN")) {
          addInsert(tokens, target, next + 1, inserts);
        }
      }
    }
    return inserts;
  }

  private static boolean startsMerge(List<Token> tokens, int index) {
    return getText(tokens, index).equals("MERGE") && getText(tokens, index + 1).equals("INTO");
  }

  /** Returns the index of the first token of the query that supplies the values. */
  static int findSourceIndex(List<Token> tokens, int listIndex) {
    return getText(tokens, listIndex).equals("OVERRIDING") ? listIndex + 3 : listIndex;
  }

  private static void addInsert(
      List<Token> tokens, Reference target, int listIndex, List<Insert> inserts) {
    int index = findSourceIndex(tokens, listIndex);
    while (getText(tokens, index).equals("(")) {
      index++;
    }
    boolean isPositional = Set.of("WITH", "TABLE", "SELECT").contains(getText(tokens, index));
    if (getText(tokens, index).equals("WITH")) {
      while (index < tokens.size()
          && (!Set.of("SELECT", "VALUES", ")").contains(getText(tokens, index))
              || QUERY_NAME_STARTS.contains(getText(tokens, index - 1)))) {
        index = skipGroup(tokens, index);
      }
    }
    if (getText(tokens, index).equals("VALUES") && getText(tokens, index + 1).equals("(")) {
      inserts.add(new Insert(target, listIndex, countValues(tokens, index + 2)));
    } else if (getText(tokens, index).equals("SELECT")) {
      inserts.add(new Insert(target, listIndex, countValues(tokens, index + 1)));
    } else if (isPositional) {
      inserts.add(new Insert(target, listIndex, Optional.empty()));
    }
  }

  /** Returns nothing if an asterisk stands for columns. */
  private static Optional<Integer> countValues(List<Token> tokens, int firstIndex) {
    int count = 1;
    for (int index = firstIndex; index < tokens.size(); index = skipGroup(tokens, index)) {
      String text = getText(tokens, index);
      // A decimal point qualifies no name, and an alias is no keyword.
      boolean followsNumber =
          getText(tokens, index - 1).equals(".") && getText(tokens, index - 2).matches("[0-9]+");
      boolean followsAlias = getText(tokens, index - 2).equals("AS");
      String previous = followsNumber || followsAlias ? "" : getText(tokens, index - 1);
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

  /** Returns the list for {@code valueCount} values, or none if they reach no hidden column. */
  static List<String> listColumnNames(List<Column> columns, int valueCount) {
    List<Column> visible = columns.stream().filter(column -> !column.isHidden()).toList();
    // More values than the build has columns are meant for those of the table.
    return valueCount <= visible.size()
            && columns.stream().limit(valueCount).anyMatch(Column::isHidden)
        ? visible.stream().limit(valueCount).map(Column::name).toList()
        : List.of();
  }

  /** The statement may expect a new column in the position of the one that it replaces. */
  static void checkOrderIsUnambiguous(Reference target, List<Column> columns, int valueCount)
      throws SQLException {
    for (int index = 0; index < valueCount; index++) {
      if (columns.get(index).isReplaced()
          && columns.stream().skip(index + 1L).filter(later -> !later.isHidden()).count() > 1) {
        throw new SQLException(
            "WRONG_VERSION: an INSERT into table=%s needs a column list, because it reaches the dropped column=%s, and the added columns come last"
                .formatted(target.table(), columns.get(index).name()),
            WRONG_VERSION);
      }
    }
  }

  /**
   * Returns the columns of {@code target}, which is {@code table} or a copy of it. A copy that does
   * not exist yet has those of {@code table}.
   */
  static List<Column> loadColumns(
      BaseConnection connection, Reference table, Reference target, Map<String, Integer> versions)
      throws SQLException {
    List<Column> columns = new ArrayList<>();
    // Unlike a statement, this begins no transaction.
    try (ResultSet row =
        connection.execSQLQuery(
            COLUMNS_QUERY.formatted(
                CopyColumnList.formatVersionRows(versions),
                table.formatNameLiteral(),
                target.formatNameLiteral()))) {
      while (row.next()) {
        columns.add(new Column(row.getString(1), row.getBoolean(2), row.getBoolean(3)));
      }
    }
    return columns;
  }
}
