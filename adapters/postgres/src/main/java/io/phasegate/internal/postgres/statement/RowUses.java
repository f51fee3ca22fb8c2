package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.Exposures.Exposure;
import io.phasegate.internal.postgres.statement.Exposures.Kind;
import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Clause;
import io.phasegate.internal.postgres.statement.QueryTree.Position;
import java.util.regex.Pattern;

/**
 * Follows a whole row through the expressions around it, to tell whether an anonymous record with
 * fewer fields can replace it.
 *
 * @param isCode whether a DO block receives the result, and not the client
 */
record RowUses(QueryTree tree, boolean isCode) {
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
    int openIndex = position.openIndex();
    int closeIndex = openIndex < 0 ? -1 : tree.skipGroup(openIndex) - 1;
    Block block = position.block();
    if (block != null && isOutputItem(firstIndex, lastIndex)) {
      if (openIndex < 0) {
        return !isCode && tree.returnsToClient(block) ? Use.RESULT : otherUse;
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
