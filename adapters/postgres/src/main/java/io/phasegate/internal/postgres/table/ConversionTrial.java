package io.phasegate.internal.postgres.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.Row;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Predicts which converted rows a table would refuse. It evaluates the columns' types and the
 * table's row constraints in a query, so it writes nothing and needs no new column. It also refuses
 * a new value in a column that both versions have, which plain SQL would take for an old one.
 */
final class ConversionTrial {
  private final Pipeline pipeline;
  private final RecordTable table;
  private final List<String> keptColumns;
  private final List<Sql> checks;

  ConversionTrial(Pipeline pipeline, TableDefinition definition, int targetVersion)
      throws SQLException {
    this.pipeline = pipeline;
    TableMapping mapping = definition.mapping();
    TableColumns existing = TableColumns.load(pipeline, mapping);
    Map<String, String> declaredTypes = mapping.getColumnTypes(List.of(targetVersion));
    Map<String, ColumnType> types = new HashMap<>(existing.types());
    pipeline
        .commitQuery(
            Sql.of(
                "SELECT name, type, phasegate.get_scalar_type(type::regtype, -1) FROM unnest($1, $2) declared(name, type)",
                Sql.bindTexts(declaredTypes.keySet()),
                Sql.bindTexts(declaredTypes.values())),
            row -> Map.entry(row.getString(1), new ColumnType(row.getString(2), row.getString(3))))
        .forEach(column -> types.putIfAbsent(column.getKey(), column.getValue()));
    table =
        definition.createRecordTable(
            List.of(targetVersion),
            new TableColumns(types, existing.notNullNames(), existing.hash()));
    Set<String> writtenColumns = new HashSet<>(declaredTypes.keySet());
    writtenColumns.addAll(List.of(InputRows.METADATA_NAMES.text().split(", ", -1)));
    keptColumns =
        existing.types().keySet().stream()
            .filter(
                column ->
                    !writtenColumns.contains(column) && !column.equals(mapping.payloadColumn()))
            .toList();
    checks = new ArrayList<>(loadChecks(pipeline, mapping));
    for (int version : mapping.versions().keySet()) {
      mapping.listUnchangedColumns(version, targetVersion).stream()
          .filter(column -> version != targetVersion && existing.types().containsKey(column))
          .forEach(column -> checks.add(createUnchangedCheck(version, targetVersion, column)));
    }
  }

  /** The stored row is absent if it has been written since it was read. */
  private static Sql createUnchangedCheck(int sourceVersion, int targetVersion, String column) {
    return Sql.of(
        """
        count(phasegate.require_condition(CASE
          WHEN (phasegate_stored).phasegate_version = $1 AND (phasegate_stored).$2::text COLLATE "C" IS DISTINCT FROM $2::text
          THEN coalesce(to_jsonb((phasegate_stored).$2), 'null') = coalesce(to_jsonb($2), 'null') ELSE true END, $3))
        """,
        sourceVersion,
        Sql.quoteIdentifier(column),
        "the conversion changes column=%s, which versions=[%d, %d] share, so plain SQL would read both meanings; map the field to a new column, or set `convertedInPlace: true` for it"
            .formatted(column, sourceVersion, targetVersion));
  }

  private static List<Sql> loadChecks(Pipeline pipeline, TableMapping mapping) throws SQLException {
    return pipeline.commitQuery(
        Sql.of(
            """
            SELECT pg_get_expr(conbin, conrelid), 'constraint=' || conname
              FROM pg_constraint WHERE conrelid = $1 AND contype = 'c'
            UNION ALL SELECT format('num_nulls(%I) = 0', attname), 'NOT NULL of column=' || attname
              FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND attnotnull
            UNION ALL SELECT format('num_nulls(%s) >= 0', pg_get_expr(indexprs, indrelid)), ''
              FROM pg_index WHERE indrelid = $1 AND indexprs IS NOT NULL AND indpred IS NULL
            """,
            mapping.getTableId()),
        row ->
            Sql.of(
                "count(phasegate.require_condition(($1) IS NOT FALSE, $2))",
                Sql.ofVerbatim(row.getString(1)),
                "the converted row violates " + row.getString(2)));
  }

  /** Returns the reason for each refused row, by key. */
  Map<String, String> findRefusals(List<Row> rows) throws SQLException {
    Optional<String> refusal = findFirstRefusal(rows);
    if (refusal.isEmpty()) {
      return Map.of();
    }
    if (rows.size() == 1) {
      return Map.of(rows.get(0).getKey(), refusal.get());
    }
    Map<String, String> refusals = new HashMap<>(findRefusals(rows.subList(0, rows.size() / 2)));
    refusals.putAll(findRefusals(rows.subList(rows.size() / 2, rows.size())));
    return refusals;
  }

  private Optional<String> findFirstRefusal(List<Row> rows) throws SQLException {
    try {
      pipeline.addStatement(createQuery(rows));
      pipeline.commit();
      return Optional.empty();
    } catch (PhasegateException e) {
      return Optional.of(e.getFailure().getMessage());
    } catch (SQLException e) {
      Failure failure = SqlErrors.createRefusal(e).getFailure();
      if (failure.getCode() == ErrorCode.INVALID_ARGUMENT
          || failure.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        return Optional.of(failure.getMessage());
      }
      return Optional.of(SqlErrors.findFailedCondition(e).orElseThrow(() -> e));
    }
  }

  private Sql createQuery(List<Row> rows) {
    InputRows<Row> input =
        table.createInput(rows, Row::getEnvelope).addLongs("revision", Row::getRevision);
    Sql keyValues = table.keys().addInputColumns(input, Row::getKey);
    return Sql.of(
        """
        WITH converted(phasegate_stored, $1, $2) AS MATERIALIZED (
          SELECT CASE WHEN t.phasegate_revision = u.revision THEN t.*::$5 END, $3, $4 FROM $5 t, $6 WHERE ($7) = ($8))
        SELECT $9 FROM converted
        """,
        Sql.join(", ", keptColumns.stream().map(Sql::quoteIdentifier)),
        table.listEnvelopeNames(),
        Sql.join(
            ", ", keptColumns.stream().map(column -> Sql.of("t.$1", Sql.quoteIdentifier(column)))),
        table.listEnvelopeValues(),
        table.name(),
        table.decodeInput(input),
        table.keys().listColumns(),
        keyValues,
        Sql.join(", ", checks.stream()));
  }
}
