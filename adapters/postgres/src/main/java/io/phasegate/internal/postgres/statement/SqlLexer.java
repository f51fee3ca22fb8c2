package io.phasegate.internal.postgres.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.core.Parser;

/** Splits SQL into statements and tokens, by the driver's rules for quotes and comments. */
public final class SqlLexer {
  /** A word in upper case, or the first character of anything else, and its range in the SQL. */
  record Token(String text, int offset, int endOffset) {}

  /** A statement that starts at {@code offset}, directly after the previous semicolon. */
  public record LexedStatement(int offset, List<Token> tokens) {}

  private SqlLexer() {}

  /** Returns the statements that have a token. */
  public static List<LexedStatement> splitStatements(
      String sql, boolean standardConformingStrings) {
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

  /** Returns the empty string if {@code index} is out of range. */
  static String getText(List<Token> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).text() : "";
  }

  /** Returns the index after the token at {@code index}, or after the brackets that it opens. */
  static int skipGroup(List<Token> tokens, int index) {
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

  /** Returns whether {@code token} is a word or a quoted identifier. */
  static boolean isName(Token token) {
    return token.text().equals("\"") || Parser.isIdentifierStartChar(token.text().charAt(0));
  }

  /** Returns the identifier of {@code token} as the catalog has it. */
  static String readName(String sql, Token token) {
    return token.text().equals("\"")
        ? sql.substring(token.offset() + 1, Math.max(token.offset() + 1, token.endOffset() - 1))
            .replace("\"\"", "\"")
        : foldCase(sql.substring(token.offset(), token.endOffset()));
  }

  static boolean containsName(String sql, List<Token> tokens, Set<String> names) {
    return tokens.stream().anyMatch(token -> isName(token) && names.contains(readName(sql, token)));
  }

  /** In UTF-8, the server folds only the letters of ASCII. */
  private static String foldCase(String word) {
    char[] characters = word.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  private static boolean createsRoutine(LexedStatement statement) {
    return statement.tokens().stream()
        .limit(4)
        .map(Token::text)
        .collect(Collectors.joining(" "))
        .matches("CREATE (OR REPLACE )?(FUNCTION|PROCEDURE)( .*)?");
  }

  static List<Token> listTokens(String sql, boolean standardConformingStrings) {
    char[] characters = sql.toCharArray();
    List<Token> tokens = new ArrayList<>();
    for (int start = 0; start < characters.length; ) {
      char first = characters[start];
      int end = findLastIndex(characters, start, standardConformingStrings) + 1;
      boolean isComment = (first == '-' || first == '/') && end > start + 1;
      if (Parser.isIdentifierStartChar(first)) {
        tokens.add(new Token(sql.substring(start, end).toUpperCase(Locale.ROOT), start, end));
      } else if (!isComment && !Character.isWhitespace(first)) {
        tokens.add(new Token(String.valueOf(first), start, Math.min(end, sql.length())));
      }
      start = end;
    }
    return tokens;
  }

  /** The driver takes a doubled quote for the end of one token and the start of the next. */
  private static int findClosingQuote(
      char[] characters, int start, boolean standardConformingStrings) {
    int end = start - 1;
    do {
      end =
          characters[start] == '"'
              ? Parser.parseDoubleQuotes(characters, end + 1)
              : Parser.parseSingleQuotes(characters, end + 1, standardConformingStrings);
    } while (end + 1 < characters.length && characters[end + 1] == characters[start]);
    return end;
  }

  private static int findLastIndex(
      char[] characters, int start, boolean standardConformingStrings) {
    return switch (characters[start]) {
      case '\'', '"' -> findClosingQuote(characters, start, standardConformingStrings);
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
