package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;

import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.SqlLexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the statements of a DO block, and those of a literal that it executes. */
final class CodeBlocks {
  /** {@code tokens} are ranges of {@code sql}, and can begin with keywords of PL/pgSQL. */
  record Statement(String sql, List<Token> tokens) {}

  private CodeBlocks() {}

  /** {@code tokens} are those of the DO statement. */
  static List<Statement> listStatements(
      String sql, List<Token> tokens, boolean standardConformingStrings) {
    List<Statement> statements = new ArrayList<>();
    addStatements(sql, tokens, standardConformingStrings, statements);
    return statements;
  }

  private static void addStatements(
      String sql, List<Token> tokens, boolean standardConformingStrings, List<Statement> result) {
    for (int index = 1; index < tokens.size(); index++) {
      boolean isCode =
          getText(tokens, 0).equals("DO")
              || getText(tokens, index - 1).equals("EXECUTE")
              || (getText(tokens, index - 2).equals("FORMAT")
                  && getText(tokens, index - 3).equals("EXECUTE"));
      Optional<String> code = isCode ? readLiteral(sql, tokens.get(index)) : Optional.empty();
      if (code.isPresent()) {
        for (LexedStatement nested :
            SqlLexer.splitStatements(code.get(), standardConformingStrings)) {
          result.add(new Statement(code.get(), nested.tokens()));
          addStatements(code.get(), nested.tokens(), standardConformingStrings, result);
        }
      }
    }
  }

  /** Returns nothing if {@code token} is no complete string literal. */
  private static Optional<String> readLiteral(String sql, Token token) {
    String text = sql.substring(token.offset(), token.endOffset());
    int quoteLength =
        switch (token.text()) {
          case "'" -> 1;
          case "$" -> text.indexOf('$', 1) + 1;
          default -> 0;
        };
    if (quoteLength == 0 || text.length() < 2 * quoteLength) {
      return Optional.empty();
    }
    if (token.text().equals("$")) {
      return Optional.of(text.substring(quoteLength, text.length() - quoteLength));
    }
    // A doubled quote ends one token, and begins the next.
    int end = sql.indexOf('\'', token.offset() + 1);
    while (end >= 0 && sql.startsWith("''", end)) {
      end = sql.indexOf('\'', end + 2);
    }
    return end < 0 || sql.startsWith("'", token.offset() - 1)
        ? Optional.empty()
        : Optional.of(sql.substring(token.offset() + 1, end).replace("''", "'"));
  }
}
