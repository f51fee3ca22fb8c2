package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.Exposures.Exposure;
import io.phasegate.internal.postgres.statement.Exposures.Kind;
import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Clause;
import io.phasegate.internal.postgres.statement.QueryTree.Position;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Resolves an unqualified name from the catalog and the text, where they suffice. The server cannot
 * analyze every statement in advance.
 *
 * @param relations of every source that the catalog has
 */
record NameLookup(QueryTree tree, Map<Source, Relation> relations) {
  /** Returns whether an inner relation or an output column has priority over the hidden column. */
  boolean isResolvedElsewhere(Exposure exposure) {
    if (exposure.kind() != Kind.NAME || exposure.isAtSource()) {
      return false;
    }
    int index = exposure.firstIndex();
    String name = tree.readName(index);
    if (isItemOfClause("ORDER", index) && findLabelIndex(index) >= 0) {
      return true;
    }
    for (Position scope : tree.listScopes(index)) {
      Block block = scope.block();
      if (block == null || block.equals(exposure.source().block)) {
        return false;
      }
      // A FROM clause sees only some of its own items.
      if (scope.clause() != Clause.FROM
          && block.sources.stream().anyMatch(source -> hasColumn(source, name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the name is an item of GROUP BY that only an output column has. */
  boolean isGroupingLabel(Exposure exposure) {
    int index = exposure.firstIndex();
    Block block = exposure.source().block;
    return exposure.kind() == Kind.NAME
        && !exposure.isAtSource()
        && isItemOfClause("GROUP", index)
        && block.equals(tree.positions().get(index).block())
        && findLabelPosition(index).isPresent()
        && block.sources.stream()
            .allMatch(source -> isKnown(source) && !hasColumn(source, tree.readName(index)));
  }

  /** Returns the 1-based position of the output column that has the name at {@code index}. */
  OptionalInt findLabelPosition(int index) {
    Block block = tree.positions().get(index).block();
    int labelIndex = findLabelIndex(index);
    if (block == null || labelIndex < 0) {
      return OptionalInt.empty();
    }
    int position = 1;
    for (int next = block.firstIndex; next < labelIndex; next = tree.skipGroup(next)) {
      if (tree.getText(next).equals("*")) {
        return OptionalInt.empty();
      }
      position += tree.getText(next).equals(",") ? 1 : 0;
    }
    return OptionalInt.of(position);
  }

  /** Returns whether the name of a row also names a column, which has priority where visible. */
  boolean mayDenoteColumn(Exposure row) {
    if (row.isAtSource() || row.firstIndex() != row.lastIndex() || !row.isRow()) {
      return false;
    }
    String name = row.source().name;
    for (int index = 0; index < tree.tokens().size(); index++) {
      Position position = tree.positions().get(index);
      boolean isInnerLabel =
          isLabel(index)
              && position.openIndex() >= 0
              && !row.source().block.equals(position.block());
      if ((isInnerLabel || isColumnOfWithQuery(index)) && tree.readName(index).equals(name)) {
        return true;
      }
    }
    return tree.sources().stream()
        .anyMatch(source -> hasColumn(source, name) || source.columnAliases.contains(name));
  }

  private boolean isColumnOfWithQuery(int index) {
    return tree.isName(index)
        && tree.positions().get(index).clause() == Clause.NAMES
        && tree.positions().get(index).block() == null
        && tree.getText(index + 1).matches("[,)]");
  }

  private boolean isKnown(Source source) {
    Relation relation = relations.get(source);
    return (source.kind == SourceKind.TABLE || source.kind == SourceKind.TARGET)
        && source.columnAliases.isEmpty()
        && !source.isInAliasedJoin
        && relation != null
        && !relation.columns().isEmpty();
  }

  private boolean hasColumn(Source source, String name) {
    Relation relation = relations.get(source);
    return relation != null
        && isKnown(source)
        && relation.columns().contains(name)
        && !relation.getInvisibleNames().contains(name);
  }

  /** Returns whether the name at {@code index} is a whole item of ORDER BY or GROUP BY. */
  private boolean isItemOfClause(String keyword, int index) {
    Position position = tree.positions().get(index);
    if (position.clause() != Clause.ORDERING
        || !position.isDirect()
        || !tree.getText(index - 1).matches("BY|,")
        || !tree.getText(index + 1)
            .matches("[,)]?|ASC|DESC|NULLS|HAVING|ORDER|LIMIT|OFFSET|FETCH|FOR|UNION|LOOP")) {
      return false;
    }
    int byIndex = index - 1;
    while (byIndex > 0
        && !(tree.getText(byIndex).equals("BY")
            && tree.positions().get(byIndex).equals(position))) {
      byIndex--;
    }
    return tree.getText(byIndex - 1).equals(keyword);
  }

  /** Returns the index of the name at {@code index} as a label in its own block, or -1. */
  private int findLabelIndex(int index) {
    Block block = tree.positions().get(index).block();
    for (int earlier = 0; block != null && earlier < index; earlier++) {
      if (isLabel(earlier)
          && block.equals(tree.positions().get(earlier).block())
          && tree.readName(earlier).equals(tree.readName(index))) {
        return earlier;
      }
    }
    return -1;
  }

  /** Reads {@code AS name}, {@code f() name}, and an item that is {@code alias.name}. */
  private boolean isLabel(int index) {
    Position position = tree.positions().get(index);
    return position.clause() == Clause.OUTPUT
        && position.isDirect()
        && tree.isName(index)
        && tree.getText(index + 1).matches("[,)]?|FROM|INTO")
        && (tree.getText(index - 1).equals("AS")
            || (tree.getText(index - 1).equals(")") && !followsDistinctOn(index))
            || (tree.getText(index - 1).equals(".")
                && tree.getText(index - 3).matches("SELECT|DISTINCT|,")));
  }

  private boolean followsDistinctOn(int index) {
    return tree.getText(tree.positions().get(index - 2).openIndex() - 1).equals("ON");
  }
}
