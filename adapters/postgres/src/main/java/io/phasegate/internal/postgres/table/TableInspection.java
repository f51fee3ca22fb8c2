package io.phasegate.internal.postgres.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.SinglePayloadColumn.PayloadType;
import io.phasegate.internal.postgres.table.KeyColumns.KeyType;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the columns of a mapping with those of its table. */
final class TableInspection {
  private final Pipeline pipeline;
  private final TableMapping mapping;
  private final TableColumns columns;

  TableInspection(Pipeline pipeline, TableMapping mapping) throws SQLException {
    this.pipeline = pipeline;
    this.mapping = mapping;
    columns = TableColumns.load(pipeline, mapping);
  }

  /** Returns the definition of a table that is not yet enforced, or throws INVALID_ARGUMENT. */
  TableDefinition createDefinition() {
    String payloadColumn = mapping.payloadColumn();
    return TableDefinition.create(
        mapping,
        mapping.keyColumns().stream().map(this::getKeyType).toList(),
        payloadColumn == null ? PayloadType.JSON : getPayloadType(payloadColumn));
  }

  /**
   * Describes each column of {@code versions} that is absent or has another type. A length, scale
   * or precision may differ, because writes are checked against the column's own.
   */
  List<String> listColumnMismatches(Collection<Integer> versions) throws SQLException {
    Map<String, String> declaredTypes = mapping.getColumnTypes(versions);
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'column=' || name
              || coalesce(' has type=' || atttypid::regtype || '; expected ' || type, ' does not exist')
            FROM unnest($1, $2) declared(name, type)
              LEFT JOIN pg_attribute ON attrelid = $3 AND attname = name
            WHERE (atttypid = to_regtype(type)) IS NOT TRUE
            """,
            Sql.bindTexts(declaredTypes.keySet()),
            Sql.bindTexts(declaredTypes.values()),
            mapping.getTableId()));
  }

  /**
   * Checks the types of new columns. None may exist but {@code ownedColumns}, because a write would
   * replace its values and a rollback would drop it.
   */
  List<String> listNewColumnProblems(Map<String, String> newTypes, Set<String> ownedColumns)
      throws SQLException {
    List<String> problems =
        new ArrayList<>(TableProperties.listTypeProblems(pipeline, newTypes.values()));
    for (String column : newTypes.keySet()) {
      Sql.checkIdentifier(column);
      if (columns.types().containsKey(column) && !ownedColumns.contains(column)) {
        problems.add("column=" + column + " of a new version exists already");
      }
    }
    return problems;
  }

  private KeyType getKeyType(String column) {
    String type = getTypeName(column);
    if (!columns.notNullNames().contains(column)) {
      throw createError("key column=" + column + " must be NOT NULL");
    }
    return KeyType.findType(type.replaceFirst("\\(\\d+\\)", ""))
        .orElseThrow(
            () -> createTypeError(column, "text, varchar, smallint, integer, bigint or uuid"));
  }

  private PayloadType getPayloadType(String column) {
    return Stream.of(PayloadType.values())
        .filter(type -> type.name().equalsIgnoreCase(getTypeName(column)))
        .findFirst()
        .orElseThrow(() -> createTypeError(column, "bytea, jsonb, json or text"));
  }

  private String getTypeName(String column) {
    ColumnType type = columns.types().get(column);
    if (type == null) {
      throw createError("column=" + column + " is not among columns=" + columns.types().keySet());
    }
    return type.name();
  }

  private PhasegateException createTypeError(String column, String expectedTypes) {
    return createError(
        "column=" + column + " has type=" + getTypeName(column) + "; expected " + expectedTypes);
  }

  private PhasegateException createError(String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "table=" + mapping.quoteTableName().text() + ": " + problem);
  }
}
