package io.phasegate.internal.postgres.statement;

import static io.phasegate.internal.postgres.statement.SqlLexer.getText;
import static io.phasegate.internal.postgres.statement.SqlLexer.skipGroup;

import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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

  /**
   * An INSERT whose column list belongs before the token at {@code listIndex}.
   *
   * @param valueCount empty if the text does not show it
   */
  record Insert(Source target, int listIndex, Optional<Integer> valueCount) {}

  private InsertColumnList() {}

  /** Returns the INSERTs without a column list, also those of a MERGE. */
  static List<Insert> listInserts(QueryTree tree) {
    List<Insert> inserts = new ArrayList<>();
    for (Source target : tree.sources()) {
      if (target.kind != SourceKind.TARGET) {
        continue;
      }
      int next = target.lastSuffixIndex + 1;
      if (target.block.command.equals("INSERT")) {
        addInsert(tree.tokens(), target, next, inserts);
      } else if (target.block.command.equals("MERGE")) {
        for (; next < tree.tokens().size(); next++) {
          if (tree.getText(next).equals("INSERT")
              && tree.getText(next - 1).equals("THEN")
              && target.block.equals(tree.positions().get(next).block())) {
            addInsert(tree.tokens(), target, next + 1, inserts);
          }
        }
      }
    }
    return inserts;
  }

  /** Returns the index of the first token of the query that supplies the values. */
  static int findSourceIndex(List<Token> tokens, int listIndex) {
    return getText(tokens, listIndex).equals("OVERRIDING") ? listIndex + 3 : listIndex;
  }

  private static void addInsert(
      List<Token> tokens, Source target, int listIndex, List<Insert> inserts) {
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
  static List<String> listColumnNames(Relation target, int valueCount) {
    List<String> visible = target.listVisibleColumns();
    // More values than the build has columns are meant for those of the table.
    return valueCount <= visible.size() && target.reachesHiddenColumn(valueCount)
        ? visible.subList(0, valueCount)
        : List.of();
  }

  /**
   * Returns a reached column in whose position the statement may expect the one that replaces it.
   */
  static Optional<String> findAmbiguousPosition(Relation target, int valueCount) {
    List<String> columns = target.columns();
    for (int index = 0; index < valueCount; index++) {
      if (target.replacedNames().contains(columns.get(index))
          && columns.stream()
                  .skip(index)
                  .filter(name -> !target.hiddenNames().contains(name))
                  .count()
              > 1) {
        return Optional.of(columns.get(index));
      }
    }
    return Optional.empty();
  }
}
