package io.phasegate.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.postgres.KeyColumns.KeyType;
import io.phasegate.postgres.SinglePayloadColumn.PayloadType;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares a mapping with the server's description of its table. */
final class TableInspection {
  private record ExistingColumn(String name, String type, boolean notNull) {}

  private final Pipeline pipeline;
  private final TableMapping mapping;
  private final Map<String, ExistingColumn> columns = new TreeMap<>();

  /** Throws INVALID_ARGUMENT unless the table is an ordinary one whose key columns are unique. */
  TableInspection(Pipeline pipeline, TableMapping mapping) throws SQLException {
    this.pipeline = pipeline;
    this.mapping = mapping;
    Sql table = Sql.of("to_regclass($1)", mapping.quoteTableName().text());
    List<ExistingColumn> existing =
        pipeline.addQuery(
            Sql.of(
                """
        SELECT attname, atttypid::regtype::text, attnotnull FROM pg_attribute
        WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
        """,
                table),
            row -> new ExistingColumn(row.getString(1), row.getString(2), row.getBoolean(3)));
    List<String> problems =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT 'it does not exist' WHERE $1 IS NULL
        UNION ALL SELECT 'views, partitioning and inheritance are not supported' FROM pg_class
          WHERE oid = $1 AND (relkind <> 'r'
            OR EXISTS (SELECT FROM pg_inherits WHERE $1 IN (inhrelid, inhparent)))
        UNION ALL SELECT 'no unique index has exactly keyColumns=' || $2::text[]::text
          WHERE NOT EXISTS (SELECT FROM pg_index
            WHERE indrelid = $1 AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL
              AND indnkeyatts = cardinality($2::text[])
              AND $2::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute
                WHERE attrelid = indrelid AND attnum = ANY(indkey[0:indnkeyatts - 1])))
        """,
                table,
                mapping.keyColumns().toArray(String[]::new)),
            row -> row.getString(1));
    if (!problems.isEmpty()) {
      throw createError(problems.get(0));
    }
    existing.forEach(column -> columns.put(column.name(), column));
  }

  /** Returns the definition of a table that is not yet enforced. */
  TableDefinition createDefinition() {
    String payloadColumn = mapping.payloadColumn();
    return new TableDefinition(
        mapping,
        mapping.keyColumns().stream().map(this::getKeyType).toList(),
        payloadColumn == null ? PayloadType.JSON : getPayloadType(payloadColumn),
        /* enforced= */ false);
  }

  /** Checks that the baseline version's columns exist with their declared types. */
  void checkBaselineColumns() throws SQLException {
    for (Map.Entry<String, String> declared :
        mapping.selectColumns(List.of(mapping.baselineVersion())).getColumnTypes().entrySet()) {
      ExistingColumn column = getColumn(declared.getKey());
      if (!column.type().equals(resolveType(declared.getValue()))) {
        throw createTypeError(column, declared.getValue());
      }
    }
  }

  /**
   * Checks the columns that none of {@code knownVersions} uses. They must not exist, because a
   * write clears them and a rollback drops them.
   */
  void checkNewColumns(Collection<Integer> knownVersions) throws SQLException {
    FieldColumns allColumns = new FieldColumns(mapping.versions());
    mapping
        .versions()
        .values()
        .forEach(
            fields ->
                fields.forEach(
                    (field, column) -> {
                      Sql.checkIdentifier(field);
                      Sql.checkIdentifier(column.column());
                    }));
    Map<String, String> newTypes = allColumns.getColumnTypes();
    newTypes.keySet().removeAll(mapping.selectColumns(knownVersions).getColumnTypes().keySet());
    for (Map.Entry<String, String> declared : newTypes.entrySet()) {
      if (columns.containsKey(declared.getKey())) {
        throw createError("column=" + declared.getKey() + " of a new version exists already");
      }
      resolveType(declared.getValue());
    }
  }

  /** Returns the server's name for {@code type}, or throws if it has no such type. */
  private String resolveType(String type) throws SQLException {
    List<String> names =
        pipeline.commitQuery(
            Sql.of("SELECT name::text FROM to_regtype($1) name WHERE name IS NOT NULL", type),
            row -> row.getString(1));
    return names.stream()
        .findFirst()
        .orElseThrow(() -> createError("type=" + type + " does not exist"));
  }

  private KeyType getKeyType(String name) {
    ExistingColumn column = getColumn(name);
    if (!column.notNull()) {
      throw createError("key column=" + name + " must be NOT NULL");
    }
    return switch (column.type()) {
      case "text", "character varying" -> KeyType.TEXT;
      case "smallint", "integer", "bigint" -> KeyType.BIGINT;
      case "uuid" -> KeyType.UUID;
      default -> throw createTypeError(column, "text, varchar, smallint, integer, bigint or uuid");
    };
  }

  private PayloadType getPayloadType(String name) {
    ExistingColumn column = getColumn(name);
    return Stream.of(PayloadType.values())
        .filter(type -> type.name().equalsIgnoreCase(column.type()))
        .findFirst()
        .orElseThrow(() -> createTypeError(column, "bytea, jsonb, json or text"));
  }

  private ExistingColumn getColumn(String name) {
    ExistingColumn column = columns.get(name);
    if (column == null) {
      throw createError("column=" + name + " is not among columns=" + columns.keySet());
    }
    return column;
  }

  private PhasegateException createTypeError(ExistingColumn column, String expectedTypes) {
    return createError(
        "column=" + column.name() + " has type=" + column.type() + "; expected " + expectedTypes);
  }

  private PhasegateException createError(String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "table=" + mapping.quoteTableName().text() + ": " + problem);
  }
}
