package io.phasegate.internal.postgres;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.TableReferences.Reference;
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
  /** A statement after any other command may see other tables, columns or versions. */
  private static final Set<String> QUERY_COMMANDS =
      Set.of("SELECT", "WITH", "(", "INSERT", "UPDATE", "DELETE", "MERGE");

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
    boolean canResolveNames = connection.getTransactionState() != TransactionState.FAILED;
    for (LexedStatement statement : statements) {
      List<Reference> references = TableReferences.listReferences(sql, statement.tokens());
      undeclaredTables.recordReferences(references, versions.keySet());
      canResolveNames &= QUERY_COMMANDS.contains(statement.tokens().get(0).text());
      if (canResolveNames && references.size() > 1) {
        checkSubqueries(
            new SubqueryNames(sql, statement.tokens(), references), connection, versions);
      }
    }
    if (connection.getTransactionState() == TransactionState.IDLE) {
      undeclaredTables.loadPartitions(connection, versions.keySet());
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

  private void checkSubqueries(
      SubqueryNames names, BaseConnection connection, Map<String, Integer> versions)
      throws SQLException {
    for (Reference table : names.references()) {
      for (Map.Entry<String, Integer> build : versions.entrySet()) {
        if (!table.table().equals(SqlTableRules.getTableName(build.getKey()))) {
          continue;
        }
        if (listCandidates(names, table, build).isEmpty()) {
          continue;
        }
        // This records a contract, after which the dropped names need no check.
        hiddenColumns.hasDroppedColumns(connection, state.get(), Map.ofEntries(build));
        for (SubqueryNames.Candidate candidate : listCandidates(names, table, build)) {
          names.checkCandidate(connection, candidate, build.getKey(), build.getValue());
        }
      }
    }
  }

  private List<SubqueryNames.Candidate> listCandidates(
      SubqueryNames names, Reference table, Map.Entry<String, Integer> build) {
    return names.listCandidates(
        table, hiddenColumns.listHiddenNames(state.get(), build.getKey(), build.getValue()));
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
