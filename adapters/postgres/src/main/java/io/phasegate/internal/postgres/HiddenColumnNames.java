package io.phasegate.internal.postgres;

import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Keeps a column of another version from capturing a name in a build's SQL. If a statement has such
 * a name without a qualifier, and something else in it has that name, the statement reads the table
 * through a {@link SourceProjection} of the build's columns. Thread-safe.
 */
final class HiddenColumnNames {
  private static final Set<String> COMMANDS =
      Set.of("SELECT", "WITH", "INSERT", "UPDATE", "DELETE", "MERGE", "(");

  /** After a closing parenthesis, these are not the alias of a subquery or a function. */
  private static final Set<String> KEYWORDS_BEFORE_PARENTHESIS =
      Set.of(
          ("AND OR NOT IN AS ON OVER FILTER WHERE HAVING FROM JOIN USING SELECT VALUES THEN ELSE WHEN"
                  + " LIKE ILIKE BETWEEN UNION INTERSECT EXCEPT MATERIALIZED RETURNING")
              .split(" "));

  /** Returns the build's columns, the key, the other relations' columns and the open changes. */
  private static final String COLUMNS_QUERY =
      """
      SELECT columns, ARRAY(SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
          WHERE indrelid = id AND indisprimary),
        ARRAY(SELECT attname::text FROM unnest(%4$s) relation_name JOIN pg_attribute ON attrelid = to_regclass(relation_name)
          WHERE attrelid <> id AND attnum > 0),
        ARRAY(SELECT version FROM phasegate.column_changes WHERE format = %1$s AND stage <> 'CONTRACTED')
      FROM (SELECT phasegate.find_sql_table(%1$s)::oid) target(id),
        LATERAL (SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped
          AND attname NOT IN (SELECT hidden ->> 'name' FROM phasegate.column_changes stored,
              json_array_elements(plan::json -> CASE WHEN stored.version > %2$s THEN 'added' ELSE 'dropped' END) hidden
            WHERE stored.format = %1$s AND stage <> 'CONTRACTED')
          ORDER BY attnum)) visible(columns)
      WHERE id = to_regclass(%3$s) AND has_table_privilege(id, 'SELECT')
      """;

  private record Attempt(String format, long startEpoch) {}

  private record Replacement(int startOffset, int endOffset, String text) {}

  /** The changes whose dropped columns are known to be gone, which stay in the state. */
  private final Set<Attempt> contractedAttempts = ConcurrentHashMap.newKeySet();

  /** Returns the names that {@code state} gives to other versions of a table than the build's. */
  Set<String> listHiddenNames(FleetState state, String format, int version) {
    FormatState table = state.getFormatsOrDefault(format, FormatState.getDefaultInstance());
    if (table.getColumnChangesCount() == 0) {
      return Set.of();
    }
    Set<String> names = new HashSet<>();
    for (ColumnChange change : table.getColumnChangesList()) {
      if (change.getVersion() > version) {
        change.getAddedColumnsList().forEach(column -> names.add(column.getName()));
      } else if (!contractedAttempts.contains(new Attempt(format, change.getStartEpoch()))) {
        change.getDroppedColumnsList().forEach(column -> names.add(column.getName()));
      }
    }
    return names;
  }

  /**
   * Returns whether a table may still have a column that the build's version has dropped, and the
   * role can read the plans.
   */
  boolean hasDroppedColumns(
      BaseConnection connection, FleetState state, Map<String, Integer> versions)
      throws SQLException {
    for (Map.Entry<String, Integer> build : versions.entrySet()) {
      FormatState table =
          state.getFormatsOrDefault(build.getKey(), FormatState.getDefaultInstance());
      for (ColumnChange change : table.getColumnChangesList()) {
        Attempt attempt = new Attempt(build.getKey(), change.getStartEpoch());
        if (change.getVersion() > build.getValue()
            || change.getDroppedColumnsCount() == 0
            || contractedAttempts.contains(attempt)) {
          continue;
        }
        if (!ColumnReadiness.canReadChanges(connection)) {
          return false;
        }
        if (change.getVersion() > table.getLiveVersions(0)) {
          return true;
        }
        try (ResultSet row =
            connection.execSQLQuery(
                "SELECT 1 FROM phasegate.column_changes WHERE format = %s AND version = %d AND stage <> 'CONTRACTED'"
                    .formatted(SqlNames.quoteLiteral(build.getKey()), change.getVersion()))) {
          if (row.next()) {
            return true;
          }
        }
        contractedAttempts.add(attempt);
      }
    }
    return false;
  }

  /** Returns {@code sql} itself unless a name in one of its {@code statements} needs protection. */
  String projectSources(
      String sql,
      List<LexedStatement> statements,
      BaseConnection connection,
      FleetState state,
      Map<String, Integer> versions)
      throws SQLException {
    Map<String, Set<String>> hiddenNamesByFormat = new HashMap<>();
    versions.forEach(
        (format, version) -> {
          Set<String> names = listHiddenNames(state, format, version);
          if (!names.isEmpty()) {
            hiddenNamesByFormat.put(format, names);
          }
        });
    // An earlier statement of the string could change the catalog or the search path.
    if (hiddenNamesByFormat.isEmpty()
        || connection.getTransactionState() == TransactionState.FAILED
        || !statements.stream()
            .allMatch(statement -> COMMANDS.contains(statement.tokens().get(0).text()))) {
      return sql;
    }
    List<Replacement> replacements = new ArrayList<>();
    for (LexedStatement statement : statements) {
      List<Reference> references = TableReferences.listReferences(sql, statement.tokens());
      for (Reference source : references) {
        for (Map.Entry<String, Set<String>> table : hiddenNamesByFormat.entrySet()) {
          String format = table.getKey();
          if (source.isSource() && source.table().equals(SqlTableRules.getTableName(format))) {
            Source candidate =
                new Source(new SourceProjection(sql, statement.tokens(), source), references);
            Set<String> names = candidate.listCapturableNames(table.getValue());
            if (!names.isEmpty()) {
              addReplacement(
                  candidate,
                  names,
                  connection,
                  format,
                  versions.getOrDefault(format, 0),
                  state.getFormatsOrThrow(format),
                  replacements);
            }
          }
        }
      }
    }
    replacements.sort(Comparator.comparingInt(Replacement::startOffset).reversed());
    StringBuilder text = new StringBuilder(sql);
    replacements.forEach(part -> text.replace(part.startOffset(), part.endOffset(), part.text()));
    return replacements.isEmpty() ? sql : text.toString();
  }

  private void addReplacement(
      Source source,
      Set<String> names,
      BaseConnection connection,
      String format,
      int version,
      FormatState state,
      List<Replacement> replacements)
      throws SQLException {
    if (!ColumnReadiness.canReadChanges(connection)) {
      return;
    }
    SourceProjection projection = source.projection();
    String query =
        COLUMNS_QUERY.formatted(
            SqlNames.quoteLiteral(format),
            CopyColumnList.formatVersion(format, version),
            projection.source().formatNameLiteral(),
            source.references().stream()
                .map(Reference::formatNameLiteral)
                .distinct()
                .collect(Collectors.joining(", ", "ARRAY[", "]::text[]")));
    // Unlike a statement, this begins no transaction.
    try (ResultSet row = connection.execSQLQuery(query)) {
      if (!row.next()) {
        return;
      }
      List<String> columns = ResultColumns.readList(row, 1, String[].class);
      Set<String> otherNames = new HashSet<>(ResultColumns.readList(row, 3, String[].class));
      otherNames.addAll(source.listAliases());
      List<Integer> uncontractedVersions = ResultColumns.readList(row, 4, Integer[].class);
      for (ColumnChange change : state.getColumnChangesList()) {
        if (change.getVersion() <= state.getLiveVersions(0)
            && !uncontractedVersions.contains(change.getVersion())) {
          contractedAttempts.add(new Attempt(format, change.getStartEpoch()));
        }
      }
      List<String> hiddenNames = names.stream().filter(name -> !columns.contains(name)).toList();
      if (hiddenNames.stream().anyMatch(otherNames::contains)
          && projection.keepsMeaning(
              columns, ResultColumns.readList(row, 2, String[].class), source.references())) {
        replacements.add(
            new Replacement(
                projection.getStartOffset(),
                projection.getEndOffset(),
                projection.formatSubquery(columns)));
      }
    }
  }

  /** An item of a FROM clause, and all {@code references} of its statement. */
  private record Source(SourceProjection projection, List<Reference> references) {
    /** Returns those of {@code hiddenNames} that the statement may resolve without a qualifier. */
    Set<String> listCapturableNames(Set<String> hiddenNames) {
      List<Token> tokens = projection.tokens();
      Set<String> names = new HashSet<>();
      for (int index = 0; index < tokens.size(); index++) {
        if (tokens.get(index).text().equals("NATURAL")) {
          names.addAll(hiddenNames);
        } else if (SqlLexer.isName(tokens.get(index))
            && !Set.of(".", ":", "AS").contains(SqlLexer.getText(tokens, index - 1))
            && !Set.of(".", "(").contains(SqlLexer.getText(tokens, index + 1))) {
          names.add(SqlLexer.readName(projection.sql(), tokens.get(index)));
        }
      }
      names.retainAll(hiddenNames);
      // In a query of one relation, only an alias can be the name's other meaning.
      if (references.size() == 1) {
        names.retainAll(listAliases());
      }
      return names;
    }

    /** Returns the names after AS, and those in the column list of an alias or a WITH query. */
    Set<String> listAliases() {
      List<Token> tokens = projection.tokens();
      Set<String> aliases = new HashSet<>();
      for (int index = 1; index < tokens.size(); index++) {
        if (tokens.get(index - 1).text().equals("AS") && SqlLexer.isName(tokens.get(index))) {
          aliases.add(SqlLexer.readName(projection.sql(), tokens.get(index)));
        }
        if (tokens.get(index).text().equals("(") && startsColumnList(index)) {
          for (int next = index + 1;
              next < tokens.size() && !tokens.get(next).text().equals(")");
              next++) {
            if (SqlLexer.isName(tokens.get(next))) {
              aliases.add(SqlLexer.readName(projection.sql(), tokens.get(next)));
            }
          }
        }
      }
      return aliases;
    }

    private boolean startsColumnList(int index) {
      List<Token> tokens = projection.tokens();
      return SqlLexer.isName(tokens.get(index - 1))
          && !KEYWORDS_BEFORE_PARENTHESIS.contains(tokens.get(index - 1).text())
          && Set.of("AS", ")", "WITH", "RECURSIVE").contains(SqlLexer.getText(tokens, index - 2));
    }
  }
}
