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
import org.postgresql.core.TransactionState;

/** Adapts a build's SQL to tables that also have the columns of other versions. Thread-safe. */
final class BuildStatements {
  final UndeclaredTables undeclaredTables;
  private final HiddenColumnNames hiddenColumns = new HiddenColumnNames();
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
    String text = sql;
    List<InsertColumnList.Insert> inserts = InsertColumnList.listInserts(sql, statements);
    // The string itself can set another version.
    if (!inserts.isEmpty()
        && !sql.contains("phasegate.versions")
        && connection.getTransactionState() != TransactionState.FAILED
        && hiddenColumns.hasDroppedColumns(connection, state.get(), versions)) {
      text = InsertColumnList.addColumnLists(text, inserts, connection, versions);
    }
    text = CopyColumnList.addColumnList(text, connection, versions);
    return text.equals(sql)
        ? StatementTagger.tagStatements(sql, statements, comment)
        : StatementTagger.tagStatements(text, comment, standardConformingStrings);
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
