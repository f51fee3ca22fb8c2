package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.Exposures.Exposure;
import io.phasegate.internal.postgres.statement.Exposures.Kind;
import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Clause;
import io.phasegate.internal.postgres.statement.QueryTree.Position;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Follows a whole row through the expressions around it, to tell whether an anonymous record with
 * fewer fields can replace it.
 *
 * @param isCode whether a DO block receives the result, and not the client
 * @param followsSubquery whether a row that a subquery outputs is followed into the outer query
 */
record RowUses(QueryTree tree, boolean isCode, boolean followsSubquery) {
  /** Each constant restricts the rewriting more than the previous one. */
  enum Use {
    /** Only the client receives it, possibly as text or JSON. */
    RESULT,
    /** The statement serializes or compares it, so another value must have the same fields. */
    FIELDS,
    /** It is stored or passed on, and needs the table's row type. */
    TYPE
  }

  private static final Pattern SERIALIZERS =
      Pattern.compile("(?!.*POPULATE).*JSON.*|HSTORE|CONCAT(_WS)?|FORMAT");

  /** The result of each has the row as its value, element or field. */
  private static final Pattern CONTAINERS = Pattern.compile("ARRAY(_AGG)?|COALESCE|ROW");

  private static final Pattern SERIALIZED_TYPES = Pattern.compile("TEXT|VARCHAR|JSONB?");

  RowUses(QueryTree tree, boolean isCode) {
    this(tree, isCode, /* followsSubquery= */ true);
  }

  Use findUse(Exposure row) {
    return findUse(row.firstIndex(), row.lastIndex(), row.kind() != Kind.WHOLE_ROW);
  }

  /** The expression from {@code firstIndex} to {@code lastIndex} contains the row. */
  private Use findUse(int firstIndex, int lastIndex, boolean isSerialized) {
    String previous = tree.getText(firstIndex - 1);
    String next = tree.getText(lastIndex + 1);
    Position position = tree.positions().get(firstIndex);
    if (next.equals(":") && SERIALIZED_TYPES.matcher(tree.getText(lastIndex + 3)).matches()) {
      return findUse(firstIndex, lastIndex + 3, /* isSerialized= */ true);
    }
    if (next.matches("FILTER|OVER")) {
      return findUse(firstIndex, tree.skipGroup(lastIndex + 2) - 1, isSerialized);
    }
    Use otherUse = isSerialized ? Use.FIELDS : Use.TYPE;
    if (previous.matches("THEN|ELSE") && next.matches("WHEN|ELSE|END")) {
      int caseIndex = findUnmatchedWord(firstIndex, -1, "CASE", "END");
      int endIndex = findUnmatchedWord(lastIndex, 1, "END", "CASE");
      return caseIndex < 0 || endIndex < 0 ? otherUse : findUse(caseIndex, endIndex, isSerialized);
    }
    int openIndex = position.openIndex();
    int closeIndex = openIndex < 0 ? -1 : tree.skipGroup(openIndex) - 1;
    Block block = position.block();
    if (block != null && isOutputItem(firstIndex, lastIndex)) {
      if (openIndex < 0) {
        return !isCode && tree.returnsToClient(block) ? Use.RESULT : otherUse;
      }
      List<Source> readers = followsSubquery && !isSerialized ? listReaders(block) : List.of();
      if (!readers.isEmpty()) {
        return findOutputUse(readers, findLabel(firstIndex, lastIndex), openIndex);
      }
      boolean isArray = tree.getText(openIndex - 1).equals("ARRAY");
      return previous.equals("SELECT") && next.equals("FROM")
          ? findUse(openIndex - (isArray ? 1 : 0), closeIndex, isSerialized)
          : otherUse;
    }
    if (!position.isDirect()
        && openIndex >= 0
        && previous.matches("[(\\[,]|DISTINCT")
        && next.matches("[)\\],]|ORDER|AS")) {
      String function = tree.getText(openIndex - 1);
      if (!tree.isName(openIndex - 1) || Exposures.isOperatorWord(function)) {
        return findUse(openIndex, closeIndex, isSerialized);
      }
      boolean serializes =
          SERIALIZERS.matcher(function).matches()
              || (function.equals("CAST")
                  && SERIALIZED_TYPES.matcher(tree.getText(lastIndex + 2)).matches());
      return serializes || CONTAINERS.matcher(function).matches()
          ? findUse(openIndex - 1, closeIndex, isSerialized || serializes)
          : otherUse;
    }
    boolean isCompared =
        next.matches("[=<>!]|IS|IN|NOT")
            || (!next.matches("[.:\\[#]")
                && (previous.matches("[=<>]|IN")
                    || (previous.equals("FROM")
                        && tree.getText(firstIndex - 2).equals("DISTINCT"))));
    return isCompared ? Use.FIELDS : otherUse;
  }

  /**
   * Searches from {@code startIndex} in the direction {@code step}, within its brackets, for a
   * {@code word} that no {@code partner} matches. Returns its index, or -1.
   */
  private int findUnmatchedWord(int startIndex, int step, String word, String partner) {
    int openIndex = tree.positions().get(startIndex).openIndex();
    int depth = 0;
    for (int index = startIndex + step;
        index > openIndex && index < tree.tokens().size();
        index += step) {
      if (!tree.getText(index - 1).matches("AS|[.]")) {
        depth += tree.getText(index).equals(partner) ? 1 : 0;
        if (tree.getText(index).equals(word) && depth-- == 0) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Returns the FROM items that are {@code block}, as a subquery or as a WITH query. */
  private List<Source> listReaders(Block block) {
    int openIndex = block.outer.openIndex();
    int nameIndex = openIndex - 2;
    if (block.comparesOutput || block.firstIndex != openIndex + 1) {
      return List.of();
    }
    boolean isWithQuery =
        tree.getText(openIndex - 1).equals("AS")
            && tree.isName(nameIndex)
            && tree.getText(nameIndex - 1).matches("WITH|RECURSIVE|,");
    return tree.sources().stream()
        .filter(source -> source.kind == SourceKind.OTHER)
        .filter(
            source ->
                isWithQuery
                    ? source.reference.table().equals(tree.readName(nameIndex))
                    : source.firstIndex == openIndex)
        .toList();
  }

  /** Returns the name of the output item from {@code firstIndex} to {@code lastIndex}, if known. */
  private Optional<String> findLabel(int firstIndex, int lastIndex) {
    int labelIndex = lastIndex + (tree.getText(lastIndex + 1).equals("AS") ? 2 : 1);
    if (!tree.getText(lastIndex + 1).matches("FROM|[,)]")) {
      boolean endsItem = tree.getText(labelIndex + 1).matches("FROM|[,)]");
      return endsItem ? Optional.of(tree.readName(labelIndex)) : Optional.empty();
    }
    return firstIndex == lastIndex ? Optional.of(tree.readName(firstIndex)) : Optional.empty();
  }

  /**
   * Returns the strictest use of the column {@code label} of {@code readers}, by its name or in
   * their rows. The query that outputs it is in the brackets at {@code openIndex}.
   */
  private Use findOutputUse(List<Source> readers, Optional<String> label, int openIndex) {
    if (label.isEmpty() || readers.stream().anyMatch(reader -> !reader.columnAliases.isEmpty())) {
      return Use.TYPE;
    }
    RowUses outerUses = new RowUses(tree, isCode, /* followsSubquery= */ false);
    List<Use> uses = new ArrayList<>(List.of(Use.RESULT));
    for (Exposure exposure :
        Exposures.listExposures(
            tree, source -> readers.contains(source) ? Set.of(label.get()) : Set.of())) {
      if (exposure.isRow()) {
        uses.add(outerUses.findUse(exposure));
      } else if (exposure.isList() ? isCode || !exposure.isInResult() : exposure.isAtSource()) {
        uses.add(Use.TYPE);
      }
    }
    int endIndex = tree.skipGroup(openIndex);
    for (int index = 0; index < tree.tokens().size(); index++) {
      if ((index < openIndex || index >= endIndex)
          && tree.isName(index)
          && tree.readName(index).equals(label.get())
          && !tree.getText(index - 1).equals("AS")) {
        int firstIndex = tree.getText(index - 1).equals(".") ? index - 2 : index;
        uses.add(outerUses.findUse(firstIndex, index, /* isSerialized= */ false));
      }
    }
    return Collections.max(uses);
  }

  private boolean isOutputItem(int firstIndex, int lastIndex) {
    Position position = tree.positions().get(firstIndex);
    String next = tree.getText(lastIndex + 1);
    return position.isDirect()
        && position.clause() == Clause.OUTPUT
        && tree.getText(firstIndex - 1).matches("SELECT|RETURNING|DISTINCT|,")
        && (next.matches("[,)]?")
            || (tree.isName(lastIndex + 1) && !next.matches("IS|IN|NOT|I?LIKE|BETWEEN")));
  }
}
