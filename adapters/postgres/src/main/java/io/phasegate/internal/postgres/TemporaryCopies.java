package io.phasegate.internal.postgres;

import io.phasegate.internal.postgres.SqlLexer.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * {@code CREATE TEMP TABLE ... (LIKE ...)} copies the constraints on another version's columns, but
 * not the trigger that fills those columns. This removes NOT NULL and the checks from them.
 */
final class TemporaryCopies {
  private static final Set<String> MODIFIERS =
      Set.of("GLOBAL", "LOCAL", "TEMP", "TEMPORARY", "TABLE");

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

  private TemporaryCopies() {}

  /**
   * Returns what replaces {@code sql}, whose only statement has {@code tokens}, if it creates such
   * a copy.
   *
   * @param getHiddenNames of a schema, which can be empty, and a table
   */
  static Optional<String> findReplacement(
      String sql, List<Token> tokens, BiFunction<String, String, Set<String>> getHiddenNames) {
    // The driver replaces no escape inside the block.
    if (!tokens.get(0).text().equals("CREATE")
        || tokens.stream()
            .anyMatch(token -> token.text().equals("?") || token.text().equals("{"))) {
      return Optional.empty();
    }
    int nameIndex = 1;
    boolean isTemporary = false;
    for (;
        MODIFIERS.contains(SqlLexer.getText(tokens, nameIndex))
            && !SqlLexer.getText(tokens, nameIndex - 1).equals("TABLE");
        nameIndex++) {
      isTemporary |= tokens.get(nameIndex).text().startsWith("TEMP");
    }
    if (!isTemporary || !tokens.get(nameIndex - 1).text().equals("TABLE")) {
      return Optional.empty();
    }
    if (SqlLexer.getText(tokens, nameIndex + 1).equals("NOT")) {
      nameIndex += 3;
    }
    if (!SqlLexer.getText(tokens, nameIndex + 1).equals("(")) {
      return Optional.empty();
    }
    Set<String> hiddenNames = new HashSet<>();
    for (int index = nameIndex + 2; index + 2 < tokens.size(); index++) {
      if (tokens.get(index).text().equals("LIKE")
          && Set.of("(", ",").contains(tokens.get(index - 1).text())) {
        String first = SqlLexer.readName(sql, tokens.get(index + 1));
        hiddenNames.addAll(
            tokens.get(index + 2).text().equals(".") && index + 3 < tokens.size()
                ? getHiddenNames.apply(first, SqlLexer.readName(sql, tokens.get(index + 3)))
                : getHiddenNames.apply("", first));
      }
    }
    if (hiddenNames.isEmpty()) {
      return Optional.empty();
    }
    String tableName = SqlNames.quoteName(SqlLexer.readName(sql, tokens.get(nameIndex)));
    return Optional.of(
        "DO "
            + SqlNames.quoteLiteral(
                BLOCK_TEMPLATE.formatted(
                    SqlNames.quoteLiteral(sql),
                    SqlNames.quoteLiteral("pg_temp." + tableName),
                    hiddenNames.stream()
                        .map(SqlNames::quoteLiteral)
                        .collect(Collectors.joining(", ")))));
  }
}
