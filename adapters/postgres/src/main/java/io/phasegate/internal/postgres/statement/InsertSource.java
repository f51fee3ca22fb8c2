package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.InsertColumnList.Insert;
import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.RelationCache.Name;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The query that supplies the values of {@code insert}.
 *
 * @param variableTypes the declared type of each variable of the enclosing DO block
 */
record InsertSource(QueryTree tree, Insert insert, Map<String, Name> variableTypes) {
  private int findFirstIndex() {
    return InsertColumnList.findSourceIndex(tree.tokens(), insert.listIndex());
  }

  /** Returns the table whose columns are the values, if the query has no others. */
  Optional<Name> findExpandedTable() {
    int index = findFirstIndex();
    while (tree.getText(index).equals("(")) {
      index++;
    }
    Block block = tree.positions().get(index).block();
    if (block == null || !tree.getText(index).matches("TABLE|SELECT|VALUES")) {
      return Optional.empty();
    }
    boolean isTable = tree.getText(index).equals("TABLE");
    index +=
        tree.getText(index).equals("VALUES") || tree.getText(index + 1).equals("DISTINCT") ? 2 : 1;
    if (isTable || (tree.getText(index).equals("*") && tree.getText(index + 1).equals("FROM"))) {
      return getOnlyTable(block.sources);
    }
    int parenthesisCount = tree.getText(index).equals("(") ? 1 : 0;
    int nameIndex = index + parenthesisCount;
    int asteriskIndex = nameIndex + parenthesisCount + 2;
    if (!tree.isName(nameIndex)
        || !tree.getText(asteriskIndex - 1).equals(".")
        || !tree.getText(asteriskIndex).equals("*")
        || tree.getText(asteriskIndex + 1).equals(",")) {
      return Optional.empty();
    }
    String name = tree.readName(nameIndex);
    List<Source> candidates = tree.resolveName(name, nameIndex);
    return candidates.isEmpty()
        ? Optional.ofNullable(variableTypes.get(name))
        : getOnlyTable(candidates);
  }

  private static Optional<Name> getOnlyTable(List<Source> sources) {
    return sources.size() == 1 && sources.get(0).kind == SourceKind.TABLE
        ? Optional.of(Name.of(sources.get(0).reference))
        : Optional.empty();
  }

  /** Returns the names of the values, or nothing if the server cannot analyze the query alone. */
  Optional<List<String>> loadLabels(ServerProbe probe) throws SQLException {
    int firstIndex = findFirstIndex();
    ServerProbe.Verdict verdict =
        probe.describeQuery(
            "%s SELECT * FROM (%s) source"
                .formatted(formatWithClause(), formatRange(firstIndex, findEndIndex(firstIndex))));
    return Optional.of(verdict.labels()).filter(labels -> !labels.isEmpty());
  }

  /** Returns the names of the values, if they are a list of {@code alias.column}. */
  Optional<List<String>> listLabelsOfText() {
    List<String> labels = new ArrayList<>();
    int index = findFirstIndex();
    while (tree.getText(index).matches("[(]|SELECT|VALUES|DISTINCT")) {
      index++;
    }
    do {
      if (!tree.getText(index + 1).equals(".") || !tree.isName(index + 2)) {
        return Optional.empty();
      }
      labels.add(tree.readName(index + 2));
      index += 4;
    } while (tree.getText(index - 1).equals(","));
    return Optional.of(labels)
        .filter(found -> insert.valueCount().equals(Optional.of(found.size())));
  }

  /** Omits a WHERE clause where that is valid, because its parameters need types. */
  private int findEndIndex(int firstIndex) {
    boolean needsLaterClauses =
        tree.tokens().stream().anyMatch(token -> Set.of("GROUP", "WINDOW").contains(token.text()));
    int index = firstIndex;
    while (!Set.of("", ")", "RETURNING").contains(tree.getText(index))
        && !(tree.getText(index).equals("ON") && tree.getText(index + 1).equals("CONFLICT"))
        && (needsLaterClauses || !tree.getText(index).equals("WHERE"))) {
      index = tree.skipGroup(index);
    }
    return index;
  }

  /** Returns the WITH queries that precede the INSERT, or the WITH query that contains it. */
  private String formatWithClause() {
    int insertIndex = insert.target().block.firstIndex;
    int withIndex = -1;
    int commaIndex = -1;
    int index = 0;
    for (; index < insertIndex; index = tree.skipGroup(index)) {
      if (withIndex < 0 && tree.getText(index).equals("WITH")) {
        withIndex = index;
      } else if (tree.getText(index).equals(",")) {
        commaIndex = index;
      }
    }
    return withIndex < 0 ? "" : formatRange(withIndex, index == insertIndex ? index : commaIndex);
  }

  /** Returns the text of a range of tokens, with NULL for each parameter of the driver. */
  private String formatRange(int firstIndex, int endIndex) {
    if (firstIndex >= endIndex) {
      return "";
    }
    List<Token> tokens = tree.tokens();
    TextEdits edits = new TextEdits(tree.sql());
    for (int index = firstIndex; index < endIndex; index++) {
      if (tree.sql().startsWith("??", tokens.get(index).offset())) {
        index++;
      } else if (tree.getText(index).equals("?")) {
        edits.replace(tokens.get(index), tokens.get(index), "NULL");
      }
    }
    return edits.formatRange(tokens.get(firstIndex), tokens.get(endIndex - 1));
  }
}
