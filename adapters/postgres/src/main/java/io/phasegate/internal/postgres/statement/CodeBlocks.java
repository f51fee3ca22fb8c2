package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.RelationCache.Name;
import io.phasegate.internal.postgres.statement.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Adapts the statements of a DO block, and those of a literal that it executes. */
record CodeBlocks(boolean standardConformingStrings, Adapter adapter) {
  private static final Pattern PLACEHOLDER_FOR_SQL = Pattern.compile("%[-0-9$*]*[Is]");

  /**
   * Where a statement is.
   *
   * @param variableTypes the declared type of each variable of the block
   * @param statements those of the block, and of the blocks around it
   * @param isComplete false if the block adds further text to it
   */
  record Context(Map<String, Name> variableTypes, List<QueryTree> statements, boolean isComplete) {
    static final Context TOP_LEVEL = new Context(Map.of(), List.of(), true);

    /** Returns the variables of type record, also the implicit one of a loop over a cursor. */
    Set<String> listRecordNames() {
      Set<String> names = new HashSet<>();
      for (QueryTree tree : statements) {
        for (int index = 0; index < tree.tokens().size(); index++) {
          boolean isCursorLoop =
              tree.getText(index - 1).equals("FOR")
                  && tree.getText(index + 1).equals("IN")
                  && tree.getText(index + 3).matches("LOOP|[(]");
          if (tree.isName(index) && (isCursorLoop || tree.getText(index + 1).equals("RECORD"))) {
            names.add(tree.readName(index));
          }
        }
      }
      return names;
    }
  }

  /** Returns the text for a statement, which can begin with keywords of PL/pgSQL. */
  @FunctionalInterface
  interface Adapter {
    String adaptStatement(QueryTree tree, Context context) throws SQLException;
  }

  /** Returns the statement {@code sql} with its code adapted. */
  String adaptLiterals(String sql, Context context) throws SQLException {
    List<Token> tokens = SqlLexer.listTokens(sql, standardConformingStrings);
    TextEdits edits = new TextEdits(sql);
    boolean isBlock = SqlLexer.getText(tokens, 0).equals("DO");
    for (int index = 1; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      String previous = SqlLexer.getText(tokens, index - 1);
      if (isBlock && previous.equals("LANGUAGE")) {
        if (!sql.substring(token.offset(), token.endOffset()).matches("(?i)['\"]?plpgsql['\"]?")) {
          return sql;
        }
        continue;
      }
      int firstIndex = previous.equals("E") ? index - 1 : index;
      boolean isFormat =
          SqlLexer.getText(tokens, firstIndex - 2).equals("FORMAT")
              && SqlLexer.getText(tokens, firstIndex - 3).equals("EXECUTE");
      String literal = sql.substring(token.offset(), token.endOffset());
      String quote =
          token.text().equals("$") ? literal.substring(0, literal.indexOf('$', 1) + 1) : "'";
      if (!(isBlock || isFormat || SqlLexer.getText(tokens, firstIndex - 1).equals("EXECUTE"))
          || !token.text().matches("['$]")
          || quote.isEmpty()
          || literal.length() < 2 * quote.length()) {
        continue;
      }
      String code = literal.substring(quote.length(), literal.length() - quote.length());
      boolean hasEscapes =
          quote.equals("'")
              && code.contains("\\")
              && (firstIndex < index || !standardConformingStrings);
      code = quote.equals("'") ? code.replace("''", "'") : code;
      boolean isComplete =
          context.isComplete()
              && !hasEscapes
              && !SqlLexer.getText(
                      tokens, isFormat ? SqlLexer.skipGroup(tokens, firstIndex - 1) : index + 1)
                  .equals("|")
              && !(isFormat && PLACEHOLDER_FOR_SQL.matcher(code).find());
      String adapted = adaptCode(code, context, isComplete);
      if (!adapted.equals(code)) {
        edits.replace(tokens.get(firstIndex), token, SqlNames.quoteLiteral(adapted));
      }
    }
    return edits.formatAll();
  }

  private String adaptCode(String code, Context outer, boolean isComplete) throws SQLException {
    List<LexedStatement> statements = SqlLexer.splitStatements(code, standardConformingStrings);
    Map<String, Name> variableTypes = new HashMap<>(outer.variableTypes());
    addDeclarations(code, statements, variableTypes);
    List<QueryTree> trees =
        statements.stream().map(statement -> QueryParser.parse(code, statement.tokens())).toList();
    Context context =
        new Context(
            variableTypes,
            Stream.concat(outer.statements().stream(), trees.stream()).toList(),
            isComplete);
    TextEdits edits = new TextEdits(code);
    for (QueryTree tree : trees) {
      List<Token> tokens = tree.tokens();
      // The nested code comes first, because the adapter can add a block of its own.
      String sql = adaptLiterals(tree.formatStatement(), context);
      edits.replaceExactly(
          tokens.get(0),
          tokens.get(tokens.size() - 1),
          adapter.adaptStatement(QueryTree.parse(sql, standardConformingStrings), context));
    }
    return edits.formatAll();
  }

  /** Reads {@code name type} and {@code name type%ROWTYPE} between DECLARE and BEGIN. */
  private static void addDeclarations(
      String code, List<LexedStatement> statements, Map<String, Name> variableTypes) {
    boolean isDeclaration = false;
    for (LexedStatement statement : statements) {
      List<Token> tokens = statement.tokens();
      isDeclaration &= !tokens.get(0).text().equals("BEGIN");
      int nameIndex = 0;
      for (int index = 0; index < tokens.size(); index++) {
        if (tokens.get(index).text().equals("DECLARE")) {
          isDeclaration = true;
          nameIndex = index + 1;
        }
      }
      if (isDeclaration
          && nameIndex + 1 < tokens.size()
          && SqlLexer.isName(tokens.get(nameIndex + 1))) {
        TableReferences.Reference type = TableReferences.readReference(code, tokens, nameIndex + 1);
        if (!type.table().equals("record")
            && !SqlLexer.getText(tokens, type.lastIndex() + 2).equals("TYPE")) {
          variableTypes.put(SqlLexer.readName(code, tokens.get(nameIndex)), Name.of(type));
        }
      }
    }
  }
}
