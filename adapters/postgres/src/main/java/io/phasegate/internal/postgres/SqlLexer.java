package io.phasegate.internal.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.postgresql.core.Parser;

/** Splits SQL into statements and tokens, by the driver's rules for quotes and comments. */
final class SqlLexer {
  /** A word in upper case, or the first character of anything else, and its offset in the SQL. */
  record Token(String text, int offset) {}

  /** A statement that starts at {@code offset}, directly after the previous semicolon. */
  record LexedStatement(int offset, List<Token> tokens) {}

  private SqlLexer() {}

  /** Returns the statements that have a token. */
  static List<LexedStatement> splitStatements(String sql, boolean standardConformingStrings) {
    List<LexedStatement> statements = new ArrayList<>();
    LexedStatement statement = new LexedStatement(0, new ArrayList<>());
    int depth = 0;
    boolean isInRoutineBody = false;
    String previous = "";
    for (Token token : listTokens(sql, standardConformingStrings)) {
      // Semicolons also separate the actions of a rule, and the statements of BEGIN ATOMIC.
      switch (token.text()) {
        case "(" -> depth++;
        case ")" -> depth--;
        case "ATOMIC" ->
            isInRoutineBody |= depth == 0 && previous.equals("BEGIN") && createsRoutine(statement);
        case "END" -> isInRoutineBody &= !previous.equals(";") && !previous.equals("ATOMIC");
        default -> {}
      }
      previous = token.text();
      if (depth <= 0 && !isInRoutineBody && token.text().equals(";")) {
        statement = new LexedStatement(token.offset() + 1, new ArrayList<>());
      } else {
        if (statement.tokens().isEmpty()) {
          statements.add(statement);
        }
        statement.tokens().add(token);
      }
    }
    return statements;
  }

  private static boolean createsRoutine(LexedStatement statement) {
    return statement.tokens().stream()
        .limit(4)
        .map(Token::text)
        .collect(Collectors.joining(" "))
        .matches("CREATE (OR REPLACE )?(FUNCTION|PROCEDURE)( .*)?");
  }

  private static List<Token> listTokens(String sql, boolean standardConformingStrings) {
    char[] characters = sql.toCharArray();
    List<Token> tokens = new ArrayList<>();
    for (int start = 0; start < characters.length; ) {
      char first = characters[start];
      int end = findLastIndex(characters, start, standardConformingStrings) + 1;
      boolean isComment = (first == '-' || first == '/') && end > start + 1;
      if (Parser.isIdentifierStartChar(first)) {
        tokens.add(new Token(sql.substring(start, end).toUpperCase(Locale.ROOT), start));
      } else if (!isComment && !Character.isWhitespace(first)) {
        tokens.add(new Token(String.valueOf(first), start));
      }
      start = end;
    }
    return tokens;
  }

  private static int findLastIndex(
      char[] characters, int start, boolean standardConformingStrings) {
    return switch (characters[start]) {
      case '\'' -> Parser.parseSingleQuotes(characters, start, standardConformingStrings);
      case '"' -> Parser.parseDoubleQuotes(characters, start);
      case '$' -> Parser.parseDollarQuotes(characters, start);
      case '-' -> Parser.parseLineComment(characters, start);
      case '/' -> Parser.parseBlockComment(characters, start);
      default -> {
        int index = start;
        while (Parser.isIdentifierStartChar(characters[start])
            && index + 1 < characters.length
            && Parser.isIdentifierContChar(characters[index + 1])) {
          index++;
        }
        yield index;
      }
    };
  }
}
