package io.phasegate.internal.postgres;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FleetState;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.postgresql.core.BaseConnection;

/** Adapts a build's SQL to tables that also have the columns of other versions. Thread-safe. */
final class BuildStatements {
  final UndeclaredTables undeclaredTables;
  private final HiddenColumnNames hiddenColumns = new HiddenColumnNames();
  private final TableCopies tableCopies = new TableCopies();
  private final Supplier<FleetState> state;

  BuildStatements(Supplier<FleetState> state) {
    this.state = state;
    this.undeclaredTables = new UndeclaredTables(state);
  }

  /** Returns the adapted {@code sql}, with {@code comment} in each statement. */
  TaggedSql tagStatements(
      String sql, String comment, BaseConnection connection, Map<String, Integer> versions)
      throws SQLException {
    boolean standardConformingStrings = connection.getStandardConformingStrings();
    List<LexedStatement> statements = SqlLexer.splitStatements(sql, standardConformingStrings);
    for (LexedStatement statement : statements) {
      undeclaredTables.recordReferences(
          TableReferences.listReferences(sql, statement.tokens()), versions.keySet());
    }
    PositionalInserts inserts =
        new PositionalInserts(sql, statements, connection, versions, tableCopies);
    if (hiddenColumns.mayHaveDroppedColumns(state.get(), versions)) {
      inserts.adaptStatements(
          inserts.needsQueries()
              && hiddenColumns.hasDroppedColumns(connection, state.get(), versions));
    }
    if (statements.size() == 1) {
      Optional<String> replacement =
          TemporaryCopies.findReplacement(
              sql,
              statements.get(0).tokens(),
              (schema, table) -> listHiddenNames(schema, table, versions));
      if (replacement.isPresent()) {
        return new TaggedSql(comment + replacement.get(), Set.of(Property.MAY_WRITE));
      }
    }
    String text = CopyColumnList.addColumnList(inserts.addColumnLists(), connection, versions);
    return StatementTagger.tagStatements(
        text,
        text.equals(sql) ? statements : SqlLexer.splitStatements(text, standardConformingStrings),
        index -> comment + inserts.formatComment(index));
  }

  private Set<String> listHiddenNames(String schema, String table, Map<String, Integer> versions) {
    Set<String> names = new HashSet<>();
    versions.forEach(
        (format, version) -> {
          if (table.equals(SqlTableRules.getTableName(format))
              && (schema.isEmpty() || schema.equals(SqlTableRules.getSchema(format)))) {
            names.addAll(hiddenColumns.listHiddenNames(state.get(), format, version));
          }
        });
    return names;
  }
}
