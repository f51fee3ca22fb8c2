package io.phasegate.internal.postgres.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.store.PayloadColumns;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.WrittenNotation;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Gives a payload that was read the notation that {@link NotationRecorder} has recorded. */
public final class NotationRestorer {
  private final JsonText json;
  private final WrittenNotation notation;

  private NotationRestorer(JsonText json, WrittenNotation notation) {
    this.json = json;
    this.notation = notation;
  }

  public static Envelope restoreNotation(
      Envelope stored, PayloadColumns columns, NotationScope scope) {
    if (!stored.hasWrittenNotation()) {
      return stored;
    }
    Envelope.Builder restored = stored.toBuilder().clearWrittenNotation();
    if (!scope.hasLiveVersionBelow(stored.getWrittenNotation().getMaxVersion())) {
      return restored.build();
    }
    Optional<ColumnType> payloadType = columns.findPayloadType();
    Map<String, ColumnType> fieldTypes = columns.getFieldTypes(stored.getVersion());
    if (payloadType.isEmpty() && fieldTypes.isEmpty()) {
      return restored.build();
    }
    try (JsonText json = new JsonText(stored.getPayload())) {
      NotationRestorer restorer = new NotationRestorer(json, stored.getWrittenNotation());
      json.readToken();
      restored.setPayload(
          ByteString.copyFromUtf8(
              payloadType.isPresent()
                  ? restorer.formatValue(payloadType.get(), NotationKeys.ROOT_HASH)
                  : restorer.formatFields(fieldTypes)));
    } catch (IOException replacedByPlainSql) {
      // The payload stays as stored, so that its codec fails on this row alone.
    }
    return restored.build();
  }

  private String formatFields(Map<String, ColumnType> fieldTypes) throws IOException {
    StringJoiner fields = new StringJoiner(",", "{", "}");
    while (json.readToken() != JsonToken.END_OBJECT) {
      String field = json.parser.currentName();
      ColumnType type = requireNonNull(fieldTypes.get(field));
      String value;
      if (type.kind() == ColumnType.Kind.JSON) {
        value = json.readValue(parser -> null);
      } else {
        json.readToken();
        value = formatValue(type, NotationKeys.extendHash(NotationKeys.ROOT_HASH, field));
      }
      fields.add(JsonText.quoteString(field) + ":" + value);
    }
    return fields.toString();
  }

  /** Formats the value that starts at the current token. */
  private String formatValue(ColumnType type, long pathHash) throws IOException {
    if (json.parser.hasToken(JsonToken.START_OBJECT)) {
      return formatObject(type, pathHash);
    }
    if (json.parser.hasToken(JsonToken.START_ARRAY)) {
      StringJoiner elements = new StringJoiner(",", "[", "]");
      for (int index = 0; json.readToken() != JsonToken.END_ARRAY; index++) {
        elements.add(formatValue(type, NotationKeys.extendHash(pathHash, Integer.toString(index))));
      }
      return elements.toString();
    }
    String text = json.getScalarText();
    return notation.getScalarsCount() == 0
        ? text
        : ScalarNotation.parseScalar(json.parser, type)
            .flatMap(scalar -> formatScalar(scalar, pathHash))
            .orElse(text);
  }

  private Optional<String> formatScalar(ScalarNotation scalar, long pathHash) {
    long key = NotationKeys.extendHash(pathHash, scalar.getCanonicalForm());
    return Optional.ofNullable(notation.getScalarsMap().get(key)).map(scalar::formatJson);
  }

  private String formatObject(ColumnType type, long pathHash) throws IOException {
    Map<String, String> valueByKey = new LinkedHashMap<>();
    while (json.readToken() != JsonToken.END_OBJECT) {
      String key = json.parser.currentName();
      json.readToken();
      valueByKey.put(key, formatValue(type, NotationKeys.extendHash(pathHash, key)));
    }
    return restoreOrder(List.copyOf(valueByKey.keySet()), pathHash).stream()
        .map(key -> JsonText.quoteString(key) + ":" + valueByKey.get(key))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private List<String> restoreOrder(List<String> keys, long pathHash) {
    List<String> sortedKeys = NotationKeys.sortKeys(keys);
    Map<Long, WrittenNotation.KeyOrder> orders = notation.getKeyOrdersMap();
    WrittenNotation.KeyOrder order = orders.get(NotationKeys.hashObject(pathHash, sortedKeys));
    if (order == null) {
      order = orders.get(NotationKeys.hashObject(NotationKeys.ANY_PATH_HASH, sortedKeys));
    }
    return order == null || order.getIndexesCount() != keys.size()
        ? keys
        : order.getIndexesList().stream().map(sortedKeys::get).toList();
  }
}
