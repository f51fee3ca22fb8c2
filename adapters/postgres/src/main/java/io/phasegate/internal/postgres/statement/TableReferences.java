package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.util.ArrayList;
import java.util.List;

/** Finds the relations that a query or a write names. */
public final class TableReferences {
  /**
   * The name that the tokens from {@code firstIndex} to {@code lastIndex} form.
   *
   * @param schema empty if the name is not qualified
   */
  record Reference(String schema, String table, int firstIndex, int lastIndex) {
    String formatName() {
      return RelationCache.Name.of(this).formatQuotedName();
    }
  }

  private TableReferences() {}

  public static List<Reference> listReferences(String sql, List<Token> tokens) {
    return listReferences(QueryParser.parse(sql, tokens));
  }

  static List<Reference> listReferences(QueryTree tree) {
    List<Reference> references = new ArrayList<>();
    for (QueryTree.Source source : tree.sources()) {
      if (source.kind == SourceKind.TABLE || source.kind == SourceKind.TARGET) {
        references.add(source.reference);
      }
    }
    return references;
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
