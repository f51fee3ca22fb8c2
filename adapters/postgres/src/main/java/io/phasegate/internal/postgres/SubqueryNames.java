package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;
import static io.phasegate.internal.postgres.SqlLexer.skipGroup;

import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;

/**
 * Finds an unqualified name in a subquery that the server takes for a column of another version,
 * although an outer query's table has such a column. It reads only the select list and the WHERE
 * clause, in which a name cannot denote an output column, and every table of the subquery is in
 * scope.
 */
record SubqueryNames(String sql, List<Token> tokens, List<Reference> references) {
  private static final String AMBIGUOUS_COLUMN = "42702";

  /** A name after one of these is not an alias, a type or a field. */
  private static final Set<String> OPERAND_STARTS =
      Set.of(
          "( [ , = < > + - * / % ^ | & # @ ~ SELECT DISTINCT ALL FROM IN WHERE AND OR NOT CASE WHEN THEN ELSE LIKE ILIKE BETWEEN"
              .split(" "));

  private static final Set<String> WHERE_CLAUSE_ENDS =
      Set.of("GROUP HAVING WINDOW ORDER LIMIT OFFSET FETCH FOR UNION INTERSECT EXCEPT".split(" "));

  /** Parentheses after one of these have a query that cannot refer to the enclosing one. */
  private static final Set<String> UNCORRELATED_STARTS =
      Set.of("", "AS", "MATERIALIZED", "FROM", "JOIN", "USING");

  /** The token at {@code index} is in a subquery of {@code table}. */
  record Candidate(Reference table, int index, List<Reference> outerTables) {}

  /** Returns the uses of {@code hiddenNames} in the subquery that reads {@code table}. */
  List<Candidate> listCandidates(Reference table, Set<String> hiddenNames) {
    if (hiddenNames.isEmpty()) {
      return List.of();
    }
    int openIndex = findOpenIndex(table.firstIndex());
    if (UNCORRELATED_STARTS.contains(getText(tokens, openIndex - 1))) {
      return List.of();
    }
    int closeIndex = skipGroup(tokens, openIndex) - 1;
    int selectIndex = -1;
    for (int index = openIndex + 1; index < table.firstIndex(); index = skipGroup(tokens, index)) {
      selectIndex = getText(tokens, index).equals("SELECT") ? index : selectIndex;
    }
    if (selectIndex < 0 || getText(tokens, selectIndex + 2).equals("ON")) {
      return List.of();
    }
    List<Integer> indexes = new ArrayList<>();
    boolean isInExpression = true;
    for (int index = selectIndex + 1;
        index < closeIndex && !WHERE_CLAUSE_ENDS.contains(getText(tokens, index));
        index = skipGroup(tokens, index)) {
      if (startsFromClause(index) && index < table.firstIndex()) {
        isInExpression = false;
      } else if (getText(tokens, index).equals("WHERE")) {
        isInExpression = true;
      } else if (isInExpression) {
        addOperands(index, hiddenNames, indexes);
      }
    }
    if (indexes.isEmpty() || isRedefined(table)) {
      return List.of();
    }
    List<Reference> outerTables =
        references.stream().filter(outer -> encloses(outer, openIndex)).toList();
    return outerTables.isEmpty()
        ? List.of()
        : indexes.stream().map(index -> new Candidate(table, index, outerTables)).toList();
  }

  private boolean startsFromClause(int index) {
    return getText(tokens, index).equals("FROM")
        && !(getText(tokens, index - 1).equals("DISTINCT")
            && Set.of("IS", "NOT").contains(getText(tokens, index - 2)));
  }

  /** Returns the index of the parenthesis around the token at {@code innerIndex}, or -1. */
  private int findOpenIndex(int innerIndex) {
    int depth = 0;
    for (int index = innerIndex - 1; index >= 0; index--) {
      if (getText(tokens, index).equals(")")) {
        depth++;
      } else if (getText(tokens, index).equals("(") && depth-- == 0) {
        return index;
      }
    }
    return -1;
  }

  private boolean encloses(Reference outer, int subqueryIndex) {
    int openIndex = findOpenIndex(outer.firstIndex());
    return !getText(tokens, outer.firstIndex() - 2).equals("INSERT")
        && (openIndex < 0
            || (openIndex < subqueryIndex && subqueryIndex < skipGroup(tokens, openIndex)));
  }

  /** Returns whether a WITH query may have the table's name, or an alias renames its columns. */
  private boolean isRedefined(Reference table) {
    for (int index = 1; index < table.firstIndex(); index++) {
      if (Set.of("WITH", "RECURSIVE", ",").contains(getText(tokens, index - 1))
          && Set.of("AS", "(").contains(getText(tokens, index + 1))
          && SqlLexer.readName(sql, tokens.get(index)).equals(table.table())) {
        return true;
      }
    }
    int aliasIndex =
        table.lastIndex() + (getText(tokens, table.lastIndex() + 1).equals("AS") ? 2 : 1);
    return !Set.of("WHERE", "ON", "JOIN", ",").contains(getText(tokens, aliasIndex))
        && getText(tokens, aliasIndex + 1).equals("(");
  }

  /** Searches one token or one pair of brackets, without the subqueries in it. */
  private void addOperands(int firstIndex, Set<String> names, List<Integer> result) {
    int endIndex = skipGroup(tokens, firstIndex);
    for (int index = firstIndex; index < endIndex; index++) {
      if (index > firstIndex && Set.of("SELECT", "WITH").contains(getText(tokens, index))) {
        while (index < endIndex && !getText(tokens, index).equals(")")) {
          index = skipGroup(tokens, index);
        }
      } else if (SqlLexer.isName(tokens.get(index))
          && names.contains(SqlLexer.readName(sql, tokens.get(index)))
          && isOperand(index)) {
        result.add(index);
      }
    }
  }

  /** It is none if it names a function, a table, a literal's type, an argument or a window. */
  private boolean isOperand(int index) {
    String next = getText(tokens, index + 1) + getText(tokens, index + 2);
    return OPERAND_STARTS.contains(getText(tokens, index - 1))
        && !next.matches("(E?'|[(.]|WITH|VARYING|PRECISION).*|=>|:=")
        && !getText(tokens, index - 2).matches("IS|EXTRACT|OVER|XML.*|AS|\\.");
  }

  /** Throws if the catalog confirms {@code candidate} for a build of {@code version}. */
  void checkCandidate(BaseConnection connection, Candidate candidate, String format, int version)
      throws SQLException {
    Token token = tokens.get(candidate.index());
    String name = SqlLexer.readName(sql, token);
    String query =
        """
        SELECT outer_column.attrelid::regclass FROM pg_attribute inner_column JOIN pg_attribute outer_column USING (attname)
          JOIN pg_class c ON c.oid = inner_column.attrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE attname = %s AND c.oid = to_regclass(%s) AND nspname = %s AND %s = %d
          AND outer_column.attrelid <> c.oid AND outer_column.attrelid IN (%s)
          AND NOT EXISTS (SELECT FROM pg_get_keywords() WHERE upper(word) = %s AND catcode IN ('R', 'T'))
        """
            .formatted(
                SqlNames.quoteLiteral(name),
                candidate.table().formatNameLiteral(),
                SqlNames.quoteLiteral(SqlTableRules.getSchema(format)),
                CopyColumnList.formatVersion(format, version),
                version,
                candidate.outerTables().stream()
                    .map(outer -> "to_regclass(" + outer.formatNameLiteral() + ")")
                    .collect(Collectors.joining(", ")),
                SqlNames.quoteLiteral(token.text()));
    try (ResultSet row = connection.execSQLQuery(query)) {
      if (row.next()) {
        throw new SQLException(
            "column=%s in a subquery is ambiguous: table=%s has it, and so has another version than version=%d of table=%s; qualify the name"
                .formatted(name, row.getString(1), version, format),
            AMBIGUOUS_COLUMN);
      }
    }
  }
}
