package io.phasegate.internal.postgres.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.PayloadColumns;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One column for each top-level field of a JSON payload. A write sends one JSON object per row, in
 * which {@code cN} is the value of the column with index N, and {@code eN} repeats the value if the
 * server must check that the column holds it exactly.
 */
final class FieldColumns implements PayloadColumns {
  private final TableMapping mapping;
  private final TableColumns existingColumns;
  private final Set<Integer> versions;
  private final List<String> columnNames;
  private final Map<String, ColumnType> types = new HashMap<>();

  FieldColumns(TableMapping mapping, Collection<Integer> versions, TableColumns existingColumns) {
    this.mapping = mapping;
    this.existingColumns = existingColumns;
    this.versions = new TreeSet<>(versions);
    Map<String, String> declaredTypes = mapping.getColumnTypes(versions);
    columnNames = List.copyOf(declaredTypes.keySet());
    types.putAll(existingColumns.types());
    // The server then names the absent column in its error.
    declaredTypes.forEach(
        (column, type) -> types.computeIfAbsent(column, unused -> new ColumnType(type, type)));
  }

  @Override
  public PayloadColumns prepareWrite(Pipeline pipeline, Collection<Integer> writtenVersions) {
    pipeline.addStatement(Sql.of("LOCK $1 IN ROW EXCLUSIVE MODE", mapping.quoteTableName()));
    pipeline.addStatement(
        Sql.of(
            "SELECT phasegate.check_columns($1, $2)",
            mapping.getTableId(),
            existingColumns.hash()));
    return new FieldColumns(
        mapping, writtenVersions.stream().filter(versions::contains).toList(), existingColumns);
  }

  @Override
  public Sql getReadExpression() {
    return Sql.of(
        "convert_to(CASE t.phasegate_version $1 END, 'UTF8')",
        Sql.join(
            " ",
            mapping.versions().keySet().stream()
                .filter(this::isReadable)
                .map(this::createReadCase)));
  }

  /** A restored table can hold rows of a version that is no longer live. */
  private boolean isReadable(int version) {
    return types.keySet().containsAll(mapping.getColumnTypes(List.of(version)).keySet());
  }

  /** The expression for a version that is not live stays valid after its columns are dropped. */
  private Sql readColumn(int version, String column) {
    ColumnType type = getType(column);
    if (!versions.contains(version)) {
      return Sql.of("$1 -> $2::text", type.convertToJson(Sql.of("t.*")), column);
    }
    Sql value = Sql.of("t.$1", Sql.quoteIdentifier(column));
    return type.kind() == ColumnType.Kind.DEFAULT_NOTATION ? type.convertToJson(value) : value;
  }

  private Sql createReadCase(int version) {
    Stream<Sql> fields =
        new TreeMap<>(getFields(version))
            .entrySet().stream()
                .map(
                    field ->
                        Sql.of(
                            "$1 AS $2",
                            readColumn(version, field.getValue().column()),
                            Sql.quoteIdentifier(field.getKey())));
    return Sql.of(
        "WHEN $1 THEN (SELECT to_json(fields.*)::text FROM (SELECT $2) fields)",
        Sql.formatInteger(version),
        Sql.join(", ", fields));
  }

  @Override
  public Sql listNames() {
    return Sql.join(", ", columnNames.stream().map(Sql::quoteIdentifier));
  }

  @Override
  public Sql listValues() {
    return Sql.join(", ", columnNames.stream().map(this::getValue));
  }

  @Override
  public Sql listUpdatedValues() {
    return Sql.join(", ", columnNames.stream().map(this::getUpdatedValue));
  }

  private Sql getValue(String column) {
    return Sql.of(
        "CASE WHEN v.e$1 IS NULL OR phasegate.require_exact($2::jsonb, v.e$1, $3) THEN v.c$1 END",
        formatIndex(column),
        getType(column).convertToJson(Sql.of("v.c$1", formatIndex(column))),
        getType(column).describeColumn(column));
  }

  private Sql getUpdatedValue(String column) {
    return getType(column).hasAmbiguousJsonForm()
        ? Sql.of(
            """
            CASE WHEN coalesce(to_json(t.$1)::text, 'null') = coalesce(to_json($2)::text, 'null')
              THEN t.$1 ELSE v.c$3 END
            """,
            Sql.quoteIdentifier(column),
            getValue(column),
            formatIndex(column))
        : getValue(column);
  }

  @Override
  public Sql decodeInput(Sql relation) {
    Stream<Sql> definitions =
        columnNames.stream()
            .map(
                column ->
                    Sql.of(
                        "c$1 $2, e$1 jsonb",
                        formatIndex(column),
                        Sql.ofVerbatim(getType(column).name())));
    return Sql.of(
        "$1 CROSS JOIN json_to_record(convert_from(u.payload, 'UTF8')::json) v($2)",
        relation,
        Sql.join(", ", definitions));
  }

  @Override
  public Envelope encodeEnvelope(Envelope envelope, List<Envelope> olderForms) throws IOException {
    StringJoiner values = new StringJoiner(",", "{", "}");
    Set<String> unassignedColumns = new HashSet<>(columnNames);
    Envelope.Builder encoded = addValues(envelope, unassignedColumns, values);
    for (Envelope olderForm : olderForms) {
      addValues(olderForm, unassignedColumns, values);
    }
    return encoded.setPayload(ByteString.copyFromUtf8(values.toString())).build();
  }

  /** Assigns the columns of {@code envelope}, and returns it with what they cannot express. */
  private Envelope.Builder addValues(
      Envelope envelope, Set<String> unassignedColumns, StringJoiner values) throws IOException {
    Envelope.Builder encoded = envelope.toBuilder();
    Map<String, TableMapping.Column> remainingFields =
        new HashMap<>(getFields(envelope.getVersion()));
    try (JsonText json = new JsonText(envelope.getPayload())) {
      if (json.parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("it is not a JSON object");
      }
      for (String field = json.parser.nextFieldName();
          field != null;
          field = json.parser.nextFieldName()) {
        TableMapping.Column mapped = remainingFields.remove(field);
        if (mapped == null) {
          throw new IOException(
              "the table mapping lacks field=" + field + ", or the field is repeated");
        }
        if (unassignedColumns.remove(mapped.column())) {
          addValue(json, mapped.column(), values);
          if (getType(mapped.column()).changesJsonType(json.parser.currentToken())) {
            encoded.addRetypedFields(field);
          }
        } else {
          json.readValue(parser -> null);
        }
      }
      json.checkEnd();
    }
    remainingFields.values().forEach(mapped -> unassignedColumns.remove(mapped.column()));
    return encoded.addAllOmittedFields(remainingFields.keySet());
  }

  private void addValue(JsonText json, String column, StringJoiner values) throws IOException {
    ColumnType type = getType(column);
    String suffix =
        columnNames.indexOf(column)
            + "\":"
            + json.readValue(parser -> type.encodeScalar(column, parser));
    values.add("\"c" + suffix);
    if (type.needsServerCheck(json.parser.currentToken())) {
      values.add("\"e" + suffix);
    }
  }

  @Override
  public Envelope decodeEnvelope(Envelope stored) throws IOException {
    Map<String, TableMapping.Column> fields = getFields(stored.getVersion());
    if (stored.getOmittedFieldsCount() == 0
        && stored.getRetypedFieldsCount() == 0
        && fields.values().stream().noneMatch(mapped -> getType(mapped.column()).needsDecoding())) {
      return stored;
    }
    StringJoiner payload = new StringJoiner(",", "{", "}");
    try (JsonText json = new JsonText(stored.getPayload())) {
      json.parser.nextToken();
      for (String field = json.parser.nextFieldName();
          field != null;
          field = json.parser.nextFieldName()) {
        ColumnType type = getType(requireNonNull(fields.get(field)).column());
        String value = json.readValue(type::decodeScalar);
        if (stored.getRetypedFieldsList().contains(field)) {
          value = type.restoreJsonType(value);
        }
        if (!value.equals("null") || !stored.getOmittedFieldsList().contains(field)) {
          payload.add(JsonText.quoteString(field) + ":" + value);
        }
      }
    }
    return stored.toBuilder()
        .setPayload(ByteString.copyFromUtf8(payload.toString()))
        .clearOmittedFields()
        .clearRetypedFields()
        .build();
  }

  @Override
  public Map<String, ColumnType> getFieldTypes(int version) {
    Map<String, ColumnType> fieldTypes = new HashMap<>();
    getFields(version).forEach((field, mapped) -> fieldTypes.put(field, getType(mapped.column())));
    return fieldTypes;
  }

  private Sql formatIndex(String column) {
    return Sql.formatInteger(columnNames.indexOf(column));
  }

  private ColumnType getType(String column) {
    return requireNonNull(types.get(column));
  }

  private Map<String, TableMapping.Column> getFields(int version) {
    return mapping.versions().getOrDefault(version, Map.of());
  }
}
