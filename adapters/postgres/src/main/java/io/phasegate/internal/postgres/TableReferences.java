package io.phasegate.internal.postgres;

import io.phasegate.internal.postgres.SqlLexer.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Finds the relations that a query or a write names. A name can also be that of a WITH query. */
final class TableReferences {
  private static final Set<String> FROM_CLAUSE_ENDS =
      Set.of(
          ("WHERE GROUP HAVING WINDOW ORDER LIMIT OFFSET FETCH FOR UNION INTERSECT EXCEPT"
                  + " RETURNING SET CONFLICT VALUES WITH")
              .split(" "));

  /** An UPDATE after one of these has no table's name. */
  private static final Set<String> UPDATE_CLAUSE_STARTS = Set.of("FOR", "KEY", "DO", "THEN", "ON");

  /**
   * The name that the tokens from {@code firstIndex} to {@code lastIndex} form.
   *
   * @param schema empty if the name is not qualified
   */
  record Reference(String schema, String table, int firstIndex, int lastIndex) {
    /** Returns the argument of to_regclass. */
    String formatNameLiteral() {
      return SqlNames.quoteLiteral(formatName());
    }

    String formatName() {
      return (schema.isEmpty() ? "" : SqlNames.quoteName(schema) + ".") + SqlNames.quoteName(table);
    }
  }

  /** The state of one level of parentheses. */
  private static final class Scope {
    String command = "";
    boolean isInFromClause;
  }

  private TableReferences() {}

  static List<Reference> listReferences(String sql, List<Token> tokens) {
    List<Reference> references = new ArrayList<>();
    Deque<Scope> outerScopes = new ArrayDeque<>();
    Scope scope = new Scope();
    boolean expectsName = false;
    for (int index = 0; index < tokens.size(); index++) {
      String text = tokens.get(index).text();
      String previous = SqlLexer.getText(tokens, index - 1);
      boolean wasNameExpected = expectsName;
      expectsName = false;
      if (previous.equals(".") || (previous.equals("AS") && text.equals("FROM"))) {
        continue;
      }
      switch (text) {
        case "(", "[" -> {
          outerScopes.push(scope);
          scope = new Scope();
          // A join can be in parentheses.
          scope.isInFromClause = wasNameExpected;
          expectsName = wasNameExpected;
        }
        case ")", "]" -> scope = outerScopes.isEmpty() ? scope : outerScopes.pop();
        case "SELECT", "DELETE", "MERGE", "INSERT" -> {
          scope.command = text;
          scope.isInFromClause = false;
        }
        case "UPDATE" -> {
          scope.command = text;
          scope.isInFromClause = false;
          expectsName = !UPDATE_CLAUSE_STARTS.contains(previous);
        }
        case "FROM" -> {
          if (!scope.command.isEmpty() && !previous.equals("DISTINCT")) {
            scope.isInFromClause = !previous.equals("DELETE");
            expectsName = true;
          }
        }
        case "USING" -> {
          if (!scope.isInFromClause
              && (scope.command.equals("DELETE") || scope.command.equals("MERGE"))) {
            scope.isInFromClause = true;
            expectsName = true;
          }
        }
        case "JOIN", "," -> expectsName = scope.isInFromClause;
        case "INTO" -> expectsName = previous.equals("INSERT") || previous.equals("MERGE");
        case "COPY", "TABLE" -> {
          expectsName = index == 0 || previous.equals("(");
          scope.isInFromClause &= !expectsName;
        }
        case "ONLY", "LATERAL" -> expectsName = wasNameExpected;
        default -> {
          if (FROM_CLAUSE_ENDS.contains(text)
              && !(text.equals("WITH") && isInTypeOrFunction(tokens, index))) {
            scope.isInFromClause = false;
          } else if (wasNameExpected && SqlLexer.isName(tokens.get(index))) {
            addReference(sql, tokens, index, scope.isInFromClause, references);
          }
        }
      }
    }
    return references;
  }

  /** Returns whether the WITH at {@code index} begins no query. */
  private static boolean isInTypeOrFunction(List<Token> tokens, int index) {
    String next = SqlLexer.getText(tokens, index + 1);
    return next.equals("ORDINALITY") || next.equals("TIME");
  }

  private static void addReference(
      String sql, List<Token> tokens, int firstIndex, boolean isSource, List<Reference> result) {
    Reference reference = readReference(sql, tokens, firstIndex);
    boolean isFunction =
        isSource && SqlLexer.getText(tokens, reference.lastIndex() + 1).equals("(");
    if (!isFunction) {
      result.add(reference);
    }
  }

  /** Reads the name that begins with the token at {@code firstIndex}. */
  static Reference readReference(String sql, List<Token> tokens, int firstIndex) {
    int lastIndex = firstIndex;
    while (SqlLexer.getText(tokens, lastIndex + 1).equals(".")
        && lastIndex + 2 < tokens.size()
        && SqlLexer.isName(tokens.get(lastIndex + 2))) {
      lastIndex += 2;
    }
    return new Reference(
        lastIndex == firstIndex ? "" : SqlLexer.readName(sql, tokens.get(lastIndex - 2)),
        SqlLexer.readName(sql, tokens.get(lastIndex)),
        firstIndex,
        lastIndex);
  }
}
