package io.phasegate.internal.postgres.statement;

import static io.phasegate.internal.postgres.jdbc.SqlNames.quoteLiteral;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.QueryTree.Clause;
import io.phasegate.internal.postgres.statement.RelationCache.Name;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A CREATE TABLE, CREATE VIEW or SELECT INTO. CREATE or INTO is the token {@code firstIndex}, and
 * the name ends at {@code lastNameIndex}.
 *
 * @param likeSources the tables that it copies with LIKE
 */
record TableCreation(
    QueryTree tree,
    int firstIndex,
    int lastNameIndex,
    Name name,
    boolean isTemporary,
    List<Name> likeSources) {
  private static final Set<String> MODIFIERS =
      Set.of("GLOBAL", "LOCAL", "TEMP", "TEMPORARY", "UNLOGGED", "OR", "REPLACE", "MATERIALIZED");

  /** One statement, because a batch allows only one update count for it. */
  private static final String BLOCK_TEMPLATE =
      """
      DECLARE
        table_id regclass := to_regclass(%2$s);
        action text;
      BEGIN
        EXECUTE %1$s;
        IF table_id IS NOT NULL THEN RETURN; END IF;
        table_id := to_regclass(%2$s);
        FOR action IN WITH hidden AS (
            SELECT attname, attnum FROM pg_attribute WHERE attrelid = table_id AND attname IN (%3$s) AND attidentity = ''
              AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisprimary AND attnum = ANY(indkey)))
          SELECT format('ALTER %%I DROP NOT NULL', attname) FROM hidden
          UNION SELECT format('DROP CONSTRAINT %%I', conname) FROM hidden
            JOIN pg_constraint ON conrelid = table_id AND contype = 'c' AND attnum = ANY(conkey)
        LOOP
          EXECUTE format('ALTER TABLE %%s %%s', table_id, action);
        END LOOP;
      END
      """;

  /** In a block, {@code isCode}, the target of SELECT INTO is a variable. */
  static Optional<TableCreation> find(QueryTree tree, boolean isCode) {
    for (int index = 0; index < tree.tokens().size(); index = tree.skipGroup(index)) {
      if (tree.getText(index).equals("CREATE")) {
        return read(tree, index, /* needsKeyword= */ true);
      }
      if (!isCode
          && tree.getText(index).equals("INTO")
          && !tree.getText(index - 1).matches("INSERT|MERGE")
          && tree.positions().get(index).clause() == Clause.NAMES) {
        return read(tree, index, /* needsKeyword= */ false);
      }
    }
    return Optional.empty();
  }

  private static Optional<TableCreation> read(
      QueryTree tree, int firstIndex, boolean needsKeyword) {
    int index = firstIndex + 1;
    boolean isTemporary = false;
    for (; MODIFIERS.contains(tree.getText(index)); index++) {
      isTemporary |= tree.getText(index).startsWith("TEMP");
    }
    if (tree.getText(index).equals("TABLE")
        || (needsKeyword && tree.getText(index).equals("VIEW"))) {
      index += tree.getText(index + 2).equals("NOT") ? 4 : 1;
    } else if (needsKeyword) {
      return Optional.empty();
    }
    if (!tree.isName(index)) {
      return Optional.empty();
    }
    Reference table = TableReferences.readReference(tree.sql(), tree.tokens(), index);
    List<Name> likeSources = new ArrayList<>();
    if (tree.getText(table.lastIndex() + 1).equals("(")) {
      for (index = table.lastIndex() + 2;
          !tree.getText(index).matches("[)]?");
          index = tree.skipGroup(index)) {
        if (tree.getText(index).equals("LIKE")
            && tree.getText(index - 1).matches("[(,]")
            && tree.isName(index + 1)) {
          likeSources.add(
              Name.of(TableReferences.readReference(tree.sql(), tree.tokens(), index + 1)));
        }
      }
    }
    return Optional.of(
        new TableCreation(
            tree,
            firstIndex,
            table.lastIndex(),
            Name.of(table),
            isTemporary || table.schema().equals("pg_temp"),
            likeSources));
  }

  /** Returns whether column names, definitions or LIKE follow the name. */
  boolean hasElementList() {
    return tree.getText(lastNameIndex + 1).equals("(");
  }

  boolean hasOneElement() {
    int index = lastNameIndex + 2;
    while (!tree.getText(index).matches("[,)]?")) {
      index = tree.skipGroup(index);
    }
    return !tree.getText(index).equals(",") && !tree.getText(index + 1).equals("INHERITS");
  }

  /** The server describes no columns for SELECT INTO. */
  String formatWithoutInto() {
    TextEdits edits = new TextEdits(tree.sql());
    if (tree.getText(firstIndex).equals("INTO")) {
      edits.replace(tree.tokens().get(firstIndex), tree.tokens().get(lastNameIndex), "");
    }
    return edits.formatRange(tree.tokens().get(0), tree.tokens().get(tree.tokens().size() - 1));
  }

  /**
   * A permanent copy keeps them, because it can become a partition. The driver would replace no
   * escape inside the block.
   */
  boolean canRemoveConstraints() {
    return isTemporary && tree.tokens().stream().noneMatch(token -> token.text().matches("[?{]"));
  }

  /**
   * Returns the statement, followed by the removal of NOT NULL and the checks from {@code
   * hiddenNames}. LIKE copies those, but not the trigger that fills the columns.
   */
  String formatWithoutConstraints(List<String> hiddenNames) {
    List<String> columns = hiddenNames.stream().sorted().map(SqlNames::quoteLiteral).toList();
    return (firstIndex == 0 ? "" : tree.formatRange(0, firstIndex - 1) + " ")
        + "DO "
        + quoteLiteral(
            BLOCK_TEMPLATE.formatted(
                quoteLiteral(tree.formatRange(firstIndex, tree.tokens().size() - 1)),
                quoteLiteral("pg_temp." + SqlNames.quoteName(name.name())),
                String.join(", ", columns)));
  }
}
