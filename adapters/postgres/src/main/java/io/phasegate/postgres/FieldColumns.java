package io.phasegate.postgres;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One column for each top-level field of a JSON payload. A row has NULL in the columns that only
 * other versions use.
 *
 * @param versions the columns of each live version, by field name
 */
record FieldColumns(Map<Integer, Map<String, TableMapping.Column>> versions)
    implements PayloadColumns {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  /** Returns the SQL type of each column, by column name. */
  Map<String, String> getColumnTypes() {
    Map<String, String> types = new TreeMap<>();
    versions
        .values()
        .forEach(
            fields -> fields.values().forEach(field -> types.put(field.column(), field.type())));
    return types;
  }

  /** Returns whether every version uses {@code column}. */
  boolean isShared(String column) {
    return versions.keySet().stream().allMatch(version -> findField(version, column).isPresent());
  }

  @Override
  public Sql getReadExpression() {
    return Sql.of(
        "convert_to(CASE t.phasegate_version $1 END, 'UTF8')",
        joinVersions(
            version ->
                Sql.of(
                    "WHEN $1 THEN (SELECT to_json(fields.*)::text FROM (SELECT $2) fields)",
                    Sql.formatInteger(version),
                    joinFields(
                        version,
                        (field, column) ->
                            Sql.of("t.$1 AS $2", Sql.quoteIdentifier(column.column()), field)))));
  }

  @Override
  public Sql listNames() {
    return Sql.join(", ", getColumnTypes().keySet().stream().map(Sql::quoteIdentifier));
  }

  @Override
  public Sql listValues() {
    return Sql.join(", ", getColumnTypes().keySet().stream().map(this::getValue));
  }

  /** Adds a relation for each version, whose fields are NULL for a record of another version. */
  @Override
  public Sql decodeInput(Sql relation) {
    return Sql.of(
        "$1 $2",
        relation,
        joinVersions(
            version ->
                Sql.of(
                    """
        LEFT JOIN json_to_record(
          CASE u.version WHEN $1 THEN convert_from(u.payload, 'UTF8')::json END) v$1($2) ON true
        """,
                    Sql.formatInteger(version),
                    joinFields(
                        version,
                        (field, column) -> Sql.of("$1 $2", field, Sql.of(column.type()))))));
  }

  @Override
  public void checkPayload(Envelope envelope) {
    try (JsonParser parser = JSON_FACTORY.createParser(envelope.getPayload().newInput())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw createPayloadError(envelope, "is not a JSON object");
      }
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (!getFields(envelope.getVersion()).containsKey(field)) {
          throw createPayloadError(
              envelope, "has field=" + field + ", which the table mapping lacks");
        }
        parser.nextToken();
        parser.skipChildren();
      }
    } catch (IOException e) {
      throw createPayloadError(envelope, "is not valid JSON: " + e.getMessage());
    }
  }

  private Sql getValue(String column) {
    Stream<Sql> candidates =
        versions.keySet().stream()
            .flatMap(
                version ->
                    findField(version, column).stream()
                        .map(
                            field ->
                                Sql.of(
                                    "v$1.$2",
                                    Sql.formatInteger(version),
                                    Sql.quoteIdentifier(field))));
    return Sql.of("coalesce($1)", Sql.join(", ", candidates));
  }

  private Optional<String> findField(int version, String column) {
    return getFields(version).entrySet().stream()
        .filter(field -> field.getValue().column().equals(column))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private Map<String, TableMapping.Column> getFields(int version) {
    return versions.getOrDefault(version, Map.of());
  }

  private Sql joinVersions(Function<Integer, Sql> createPart) {
    return Sql.join(" ", versions.keySet().stream().map(createPart));
  }

  private Sql joinFields(int version, BiFunction<Sql, TableMapping.Column, Sql> createPart) {
    return Sql.join(
        ", ",
        getFields(version).entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(field -> createPart.apply(Sql.quoteIdentifier(field.getKey()), field.getValue())));
  }

  private static PhasegateException createPayloadError(Envelope envelope, String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "a payload of version=" + envelope.getVersion() + " " + problem);
  }
}
